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
		for o := range s.Sightings(from, to) {
			if o.End-o.Start >= durationS {
				_, deg := s.Sky.Nearest(middles(o), s.LonDeg, s.LatDeg)
				parts = append(parts, rankedPart{o, deg, deg + closeDeg})
			}
		}
		slices.SortFunc(parts, worstFirst)
		for count := 0; len(parts) > 0; count++ {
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
