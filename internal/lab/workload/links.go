package workload

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// These are the limits of the lab's links.
const (
	maxRTTMs = 60_000
	minMbitS = 0.001
	maxMbitS = 1e6
)

// A Link is the network between two nations, in wall time.
type Link struct {
	RTTMs float64
	MbitS float64 // 0 is no limit
}

// A SlowNation has the same link to every partner, wherever that is.
type SlowNation struct {
	Nation int     `json:"nation"`
	RTTMs  float64 `json:"rtt_ms"`
	MbitS  float64 `json:"mbit_s,omitempty"` // 0 leaves the header's
}

// Link is the link from one nation to another, with no fault in force.
func (h Header) Link(from, to int) Link {
	var slow []Link
	for _, s := range h.SlowNations {
		if s.Nation == from || s.Nation == to {
			slow = append(slow, Link{s.RTTMs, cmp.Or(s.MbitS, h.MbitS)})
		}
	}
	switch {
	case len(slow) > 0:
		a, b := slow[0], slow[len(slow)-1]
		return Link{max(a.RTTMs, b.RTTMs), min(cmp.Or(a.MbitS, b.MbitS), cmp.Or(b.MbitS, a.MbitS))}
	case h.Regions != nil:
		return Link{h.RegionRTTMs[h.Regions[from]][h.Regions[to]], h.MbitS}
	}
	return Link{h.RTTMs, h.MbitS}
}

// RoundTrip is that between two nations, with no fault in force.
func (h Header) RoundTrip(a, b int) time.Duration {
	if a == b {
		return 0
	}
	return milliseconds((h.Link(a, b).RTTMs + h.Link(b, a).RTTMs) / 2)
}

func (l Link) check() error {
	return cmp.Or(within("rtt_ms", l.RTTMs, 0, maxRTTMs), within("mbit_s", cmp.Or(l.MbitS, maxMbitS), minMbitS, maxMbitS))
}

func (l Link) checkSlow() error {
	if l.RTTMs == 0 {
		return errors.New("a slow link needs an rtt_ms above 0")
	}
	return l.check()
}

func (h Header) checkLinks() error {
	if (h.Regions == nil) != (h.RegionRTTMs == nil) {
		return errors.New("regions and region_rtt_ms go together")
	}
	if h.Regions != nil && len(h.Regions) != h.Nations {
		return fmt.Errorf("regions has %d numbers for %d nations", len(h.Regions), h.Nations)
	}
	err := Link{h.RTTMs, h.MbitS}.check()
	for _, region := range h.Regions {
		err = cmp.Or(err, within("a region", region, 0, len(h.RegionRTTMs)-1))
	}
	for _, row := range h.RegionRTTMs {
		if len(row) != len(h.RegionRTTMs) {
			return errors.New("region_rtt_ms needs a row and a column for each region")
		}
		for _, rttMs := range row {
			err = cmp.Or(err, within("a region_rtt_ms", rttMs, 0, maxRTTMs))
		}
	}
	for i, s := range h.SlowNations {
		if slices.ContainsFunc(h.SlowNations[:i], func(earlier SlowNation) bool { return earlier.Nation == s.Nation }) {
			return fmt.Errorf("slow_nations has nation %d twice", s.Nation)
		}
		err = cmp.Or(err, within("a slow nation", s.Nation, 0, h.Nations-1), Link{s.RTTMs, s.MbitS}.checkSlow())
	}
	return err
}
