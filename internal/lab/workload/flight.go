package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/truth"
)

// More values of Fault.Do. These break no process and no link.
const (
	Blackout = "blackout" // a satellite's pilot closes it, from Notice seconds later
	Outage   = "outage"   // a station's nation does
	Burn     = "burn"     // a satellite's speed changes, and its pilot publishes the new orbit after For
)

// OfFlight reports whether a fault is a blackout, an outage or a burn.
func (f *Fault) OfFlight() bool { return f.Do == Blackout || f.Do == Outage || f.Do == Burn }

// Closed returns the span of a blackout or an outage that is announced at some time of a run which began at another.
func (f *Fault) Closed(at float64, began int64) [2]int64 {
	start := began + int64(at+f.Notice)
	return [2]int64{start, start + int64(f.For)}
}

// Truth says where the satellites really are, in a run that begins at some mission time.
func (w *Workload) Truth(began int64) truth.Truth {
	t := truth.Truth{Drifts: w.Header.Size().Physical}
	for _, event := range w.Events {
		if f := event.Fault; f != nil && f.Do == Burn {
			t.Burns = append(t.Burns, truth.Burn{Satellite: *f.Satellite, At: began + int64(event.At), MS: f.MS})
		}
	}
	return t
}

func (f *faultLine) checkFlight(h Header) error {
	noun, subject, subjects := "satellite", f.Satellite, h.Satellites
	if f.Do == Outage {
		noun, subject, subjects = "station", f.Station, h.Stations
	}
	switch err := required(noun, subject, 0, subjects-1); {
	case err != nil:
		return err
	case count(f.Nations != nil, f.Nation != nil, f.Replica != nil, f.Station != nil, f.Satellite != nil) > 1:
		return fmt.Errorf("%s needs only a %s", f.Do, noun)
	case (f.Do == Burn) != (f.MS != 0):
		return errors.New("a burn needs m_s, and nothing else has it")
	case f.Do == Burn:
		return cmp.Or(within("m_s", f.MS, -truth.MaxBurnMS, truth.MaxBurnMS), within("notice", f.Notice, 0, 0))
	}
	return cmp.Or(within("notice", f.Notice, 0, maxSeconds), required("for", f.For, pilot.MinClosureS, maxSeconds))
}

// offCourse adds ten burns, blackouts and outages each. A satellite is struck as often as it is asked for.
func (s *script) offCourse() *script {
	orders := slices.DeleteFunc(s.orders(), func(o *Order) bool { return o.Satellite == nil })
	satellite := func() *int { return orders[s.random.IntN(len(orders))].Satellite }
	draw := func(least, most float64) float64 { return math.Round(s.draw(span{least, most})) }
	for range 10 {
		at := draw(10*minute, s.Header.Ends/2)
		s.fault(at, Fault{Do: Burn, Satellite: satellite(), MS: draw(-10, 10) + 0.5, For: draw(5*minute, hour)})
		s.fault(at, Fault{Do: Blackout, Satellite: satellite(), Notice: draw(0, hour), For: draw(10*minute, hour)})
		s.fault(at, Fault{Do: Outage, Station: new(s.random.IntN(s.Header.Stations)), Notice: draw(0, hour), For: draw(10*minute, hour)})
	}
	return s
}

// fortnight is long enough for the charter's elements to become useless. Most of its images are ordered by place.
func fortnight(seed uint64) *script {
	s := newScript(Header{Nations: 3, Replicas: 1, Satellites: 12, Stations: 6, Speed: 1000, RTTMs: 2, Ends: 14 * 24 * hour}, seed)
	s.send(s.routine(60))
	return s.madePhysical(0.8)
}
