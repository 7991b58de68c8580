package lending

import (
	"iter"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/imaging"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

const (
	// An order is first proposed with fewSightings. Each time that none of them will do, it is tried again with four
	// times as many, up to manySightings.
	fewSightings  = 16
	manySightings = 1024
	// SurveyMs is how long, in wall time, calls of Sight may share one Market. Reading the mirror afresh for an
	// order's hundred sightings would cost each order a millisecond.
	SurveyMs = 100
	// An order that prefers the best angle gets one within closeDeg of the best that can be had.
	closeDeg = 0.5
)

// A sightingFinder finds sightings for one request.
type sightingFinder struct {
	imaging.Search
	request *ledger.Request
	allowed escrow.Run
	look    func(func(View, *Market))
}

// Sight returns the command that submits an order which names a place, with the first few sightings that the nation
// or a partner could cover. tries counts the earlier attempts that ended in ledger.ErrLookFurther. Other orders wait
// while look runs, so it is called for only a few sightings at a time.
func Sight(c *charter.Charter, sky *orbit.Sky, r *ledger.Request, now int64, tries int, look func(func(View, *Market))) *ledger.Submit {
	s := sightingFinder{r.Search(c, sky), r, r.Range(now+c.CutoffS, c.HorizonS), look}
	sightings, narrowed := s.Sightings(s.allowed.Start, s.allowed.End), false
	if r.Image.GetBestAngle() {
		sightings, narrowed = s.steepest(sightings, tries)
	}
	submit := s.pick(sightings, tries)
	submit.MoreSightings = submit.MoreSightings || narrowed
	longEnough := func(one *ledger.Sighting) bool { return one.End-one.Start >= r.DurationS }
	if !submit.MoreSightings && !slices.ContainsFunc(submit.Sightings, longEnough) && s.dark() {
		submit.Dark, submit.NextLight = true, s.nextLight(now+c.HorizonS)
	}
	return submit
}

func first(limit int, all iter.Seq[orbit.Opportunity]) (sightings []*ledger.Sighting) {
	for o := range all {
		if sightings = append(sightings, sightingOf(o)); len(sightings) == limit {
			break
		}
	}
	return sightings
}

// fewAtATime yields up to manySightings in small batches, and computes each batch only when it is needed.
func fewAtATime(all iter.Seq[orbit.Opportunity]) iter.Seq[[]*ledger.Sighting] {
	return func(yield func([]*ledger.Sighting) bool) {
		var some []*ledger.Sighting
		seen := 0
		for o := range all {
			if some = append(some, sightingOf(o)); len(some) < fewSightings {
				continue
			}
			if seen += len(some); !yield(some) || seen == manySightings {
				return
			}
			some = nil
		}
		if some != nil {
			yield(some)
		}
	}
}

func sightingOf(o orbit.Opportunity) *ledger.Sighting {
	return &ledger.Sighting{Satellite: int32(o.Satellite), Start: o.Start, End: o.End}
}

func (s sightingFinder) pick(all iter.Seq[orbit.Opportunity], tries int) *ledger.Submit {
	r, most := s.request, min(fewSightings<<(2*min(tries, 8)), manySightings)
	submit := &ledger.Submit{Request: r, Sightings: first(most, all), Patient: true}
	enough := len(submit.Sightings) < most
	if enough || most == manySightings {
		return submit
	}
	s.look(func(v View, _ *Market) { enough = v.Ledger.Place(r, submit.Sightings).Reason == msg.Reason_NO_REASON })
	if submit.MoreSightings = true; enough {
		return submit
	}

	var open, covered []*ledger.Sighting
	for some := range fewAtATime(all) {
		s.look(func(v View, m *Market) {
			for i, one := range some {
				chances := v.Ledger.Chances(r, some[i:i+1])
				if len(chances) > 0 {
					open = append(open, one)
				}
				if _, ok := m.Find(chances, Anyone); ok {
					covered = append(covered, one)
				}
			}
		})
		if len(covered) >= most {
			break
		}
	}
	// If nobody could cover any sighting, the order still needs a few: for the ledger to explain the refusal, or to
	// queue the order on them.
	switch submit.MoreSightings = len(covered) >= most; {
	case len(covered) > 0:
		submit.Sightings = covered
	case len(open) > 0 && r.Queue:
		submit.Sightings = open[:min(len(open), fewSightings)]
	case len(open) > 0:
		submit.Sightings = open[:1]
	}
	return submit
}

// covered finds a window that the nation or a partner could cover, in the first batch of sightings that has one.
func (s sightingFinder) covered(r *ledger.Request, all iter.Seq[orbit.Opportunity]) (booking Booking, ok bool) {
	for some := range fewAtATime(all) {
		if s.look(func(v View, m *Market) { booking, ok = m.Find(v.Ledger.Chances(r, some), Anyone) }); ok {
			break
		}
	}
	return booking, ok
}

// steepest serves an order that prefers the best angle. It narrows the sightings to the smallest angle off nadir at
// which a window can be had, and reports whether it narrowed them. Any window in the result will do, so the ledger
// and the Broker need not know about angles. Each further try widens the angle by twice as much as the last.
func (s sightingFinder) steepest(all iter.Seq[orbit.Opportunity], tries int) (_ iter.Seq[orbit.Opportunity], narrowed bool) {
	var passes []orbit.Opportunity
	var bestDeg []float64 // by pass
	for o := range all {
		_, deg := s.Sky.Nearest(o, s.LonDeg, s.LatDeg)
		if passes, bestDeg = append(passes, o), append(bestDeg, deg); len(passes) == manySightings {
			break
		}
	}
	within := func(coneDeg float64) iter.Seq[orbit.Opportunity] {
		return func(yield func(orbit.Opportunity) bool) {
			for i, o := range passes {
				if bestDeg[i] > coneDeg {
					continue
				}
				if o = s.Sky.Narrow(o, s.LonDeg, s.LatDeg, coneDeg); o.End-o.Start >= s.request.DurationS && !yield(o) {
					return
				}
			}
		}
	}
	if _, ok := s.covered(s.request, slices.Values(passes)); !ok {
		return slices.Values(passes), false
	}
	tooNarrow, enough := slices.Min(bestDeg), s.MaxOffNadirDeg
	for enough-tooNarrow > closeDeg {
		middle := (tooNarrow + enough) / 2
		if _, ok := s.covered(s.request, within(middle)); ok {
			enough = middle
		} else {
			tooNarrow = middle
		}
	}
	if enough += closeDeg * float64(int(1)<<min(tries, 8)-1); enough >= s.MaxOffNadirDeg {
		return slices.Values(passes), false
	}
	return within(enough), true
}

// dark reports whether an optical imager would have had a sighting if the target had been lit.
func (s sightingFinder) dark() bool {
	unlit := s.Search
	unlit.MinSunDeg = -180
	unlit.Suits = func(satellite int) bool {
		return s.Charter.Satellites[satellite].Sensor == charter.Optical && s.Suits(satellite)
	}
	for o := range unlit.Sightings(s.allowed.Start, s.allowed.End) {
		if o.End-o.Start >= s.request.DurationS {
			return true
		}
	}
	return false
}

// nextLight suggests a time for a request that was refused for darkness: the first window after its range. If there
// is none within the horizon, it is when the sun is next high enough after that, or 0 if it never is.
func (s sightingFinder) nextLight(horizon int64) int64 {
	r := s.request
	open := &ledger.Request{
		Target: r.Target, DurationS: r.DurationS, EnergyJ: r.EnergyJ, StorageMb: r.StorageMb, Acknowledge: r.Acknowledge,
	}
	if booking, ok := s.covered(open, s.Sightings(s.allowed.End-r.DurationS, horizon)); ok {
		return booking.Window.Start
	}
	t, _ := orbit.SunReaches(s.LonDeg, s.LatDeg, s.MinSunDeg+imaging.MarginDeg, horizon)
	return t
}
