package imaging

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"accord.example/boreal/internal/world/orbit"
)

// Steepest widens a pass by closeDeg at a time, or by a quarter of how far it has widened already if that is more.
const closeDeg = 0.5

// A rankedPart is the part of a pass whose windows are within an angle.
type rankedPart struct {
	pass              orbit.Opportunity
	bestDeg, angleDeg float64
}

// Steepest yields the Sightings for some seconds of work, from the nearest to straight down to the most slanted. A
// window's angle is that of its middle. Each pass comes several times, first around its best second and then ever wider.
// So the first that has room has about the best window that can be had, and the ledger needs to know no angles.
func (s Search) Steepest(from, to, durationS int64) iter.Seq[orbit.Opportunity] {
	return s.SteepestThenWhole(from, to, durationS, math.MaxInt)
}

// SteepestThenWhole is Steepest for so many parts, and then yields each remaining pass once, whole.
// That is a quick way to find that none has room, but says nothing of the best window in those that do.
func (s Search) SteepestThenWhole(from, to, durationS int64, mostParts int) iter.Seq[orbit.Opportunity] {
	before, after := durationS/2, durationS-durationS/2
	middles := func(o orbit.Opportunity) orbit.Opportunity {
		return orbit.Opportunity{Satellite: o.Satellite, Start: o.Start + before, End: o.End - after}
	}
	worstFirst := func(a, b rankedPart) int { return cmp.Or(cmp.Compare(b.angleDeg, a.angleDeg), Compare(b.pass, a.pass)) }
	return func(yield func(orbit.Opportunity) bool) {
		var parts []rankedPart
		// Days have thousands of passes, and most orders need only the few that go nearly overhead. So those are found first.
		knownDeg, limitsDeg := -1.0, []float64{2, 10, math.Inf(1)}
		hasNext := func() bool {
			for ; len(limitsDeg) > 0 && (len(parts) == 0 || parts[len(parts)-1].angleDeg > knownDeg+closeDeg); knownDeg, limitsDeg = limitsDeg[0], limitsDeg[1:] {
				for o := range s.reaching(limitsDeg[0], from, to) {
					if o.End-o.Start < durationS || s.Full[o] {
						continue
					}
					if _, deg := s.Sky.Nearest(middles(o), s.LonDeg, s.LatDeg); knownDeg < deg && deg <= limitsDeg[0] {
						parts = append(parts, rankedPart{o, deg, deg + closeDeg})
					}
				}
				slices.SortFunc(parts, worstFirst)
			}
			return len(parts) > 0
		}
		for count := 0; hasNext(); count++ {
			part := parts[len(parts)-1]
			parts = parts[:len(parts)-1]
			o := part.pass
			if count < mostParts && part.angleDeg < s.MaxOffNadirDeg {
				o = s.Sky.Narrow(middles(o), s.LonDeg, s.LatDeg, part.angleDeg)
				o.Start, o.End = o.Start-before, o.End+after
			}
			if !yield(o) {
				return
			}
			if o != part.pass {
				part.angleDeg += max(closeDeg, (part.angleDeg-part.bestDeg)/4)
				place, _ := slices.BinarySearchFunc(parts, part, worstFirst)
				parts = slices.Insert(parts, place, part)
			}
		}
	}
}

// reaching yields at least those of the Sightings that come within an angle of straight down, in any order.
func (s Search) reaching(deg float64, from, to int64) iter.Seq[orbit.Opportunity] {
	const secondDeg = 2.5 // more than the angle changes in a second, so that such a pass lasts that long within the narrow cone
	narrow, cones := s, s.cones()
	if narrow.MaxOffNadirDeg = deg + secondDeg; narrow.MaxOffNadirDeg >= s.MaxOffNadirDeg {
		return s.Sightings(from, to)
	}
	return func(yield func(orbit.Opportunity) bool) {
		for core := range s.Sky.SightingsWithin(narrow.cones(), s.LonDeg, s.LatDeg, s.pastNight(from, to)-MarginS, to+MarginS) {
			cone, _ := cones(core.Satellite, core.Start)
			if o := s.useful(s.Sky.Widen(core, s.LonDeg, s.LatDeg, cone), from, to); o.Start < o.End && !yield(o) {
				return
			}
		}
	}
}
