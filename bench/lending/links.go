package main

import (
	"slices"
	"time"

	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/health"
)

// links is the network between the nations.
type links struct {
	usual  func(from, to int) workload.Link
	faults []*workload.Fault // in force
}

func (l *links) roundTrip(one, other int) time.Duration {
	ms := l.usual(one, other).RTTMs
	for _, f := range l.faults {
		if f.Do == workload.Slow && (len(f.Nations) == 0 || slices.Contains(f.Nations, one) || slices.Contains(f.Nations, other)) {
			ms = max(ms, f.RTTMs)
		}
	}
	return time.Duration(ms * float64(time.Millisecond))
}

func (l *links) oneWayMs(from, to int) int64 {
	if from == to {
		return 0
	}
	return l.roundTrip(from, to).Milliseconds() / 2
}

func (l *links) linked(one, other int) bool {
	return !slices.ContainsFunc(l.faults, func(f *workload.Fault) bool {
		return f.Do == workload.Cut && slices.Contains(f.Nations, one) != slices.Contains(f.Nations, other)
	})
}

func (l *links) dead(station int) bool {
	return slices.ContainsFunc(l.faults, func(f *workload.Fault) bool { return f.Station != nil && *f.Station == station })
}

// strike puts a fault in force for some mission seconds.
func (a *accord) strike(f *workload.Fault, forS float64) {
	a.faults = append(a.faults, f)
	a.refresh()
	a.after(a.wallMs(forS), func() {
		a.faults = slices.DeleteFunc(a.faults, func(other *workload.Fault) bool { return other == f })
		a.refresh()
	})
}

// watchPartners runs the nation's failure detector, so a cut shows as late as it does on a node.
func (n *nation) watchPartners() {
	const everyMs = 50
	detector := health.NewDetector(0, len(n.partners), health.PartnerBeat)
	judge := func() {
		now := time.Duration(n.nowMs) * time.Millisecond
		for i := range n.partners {
			if now%health.PartnerBeat == 0 && n.linked(n.index, i) {
				detector.Heard(now, i, 0)
				detector.Measured(i, 2*time.Duration(n.oneWayMs(n.index, i))*time.Millisecond)
			}
			p := &n.partners[i]
			if p.State, p.Mirror, p.RoundTrip = detector.State(now, i), health.Up, detector.RoundTrip(i); p.State == health.Down {
				p.Mirror = health.Down
			}
		}
		for i := range n.partners {
			n.partners[i].Unwitnessed = control.Quorum(n.partners, n.charter.Witnesses(i), n.charter.Quorum()) == health.Down
		}
	}
	judge()
	n.every(everyMs, judge)
}

// usualOneWayMs is the median of a nation's links, with no fault. Its claims reach the one mirror after so long.
func (a *accord) usualOneWayMs(nation int) int64 {
	var each []float64
	for partner := range a.nations {
		each = append(each, a.usual(nation, partner).RTTMs)
	}
	slices.Sort(each)
	return int64(each[len(each)/2] / 2)
}
