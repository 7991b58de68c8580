package area

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/paulmach/orb"
)

// A span is a range of longitudes or of latitudes.
type span struct{ from, to float64 }

// merged sorts spans, and joins those that touch.
func merged(spans []span) (joined []span) {
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for _, s := range spans {
		if last := len(joined) - 1; last >= 0 && s.from <= joined[last].to {
			joined[last].to = max(joined[last].to, s.to)
		} else {
			joined = append(joined, s)
		}
	}
	return joined
}

// mergedRound is merged for longitudes, which repeat. The result begins after the widest gap, and may run on past 180.
func mergedRound(spans []span) []span {
	var onMap []span
	for _, s := range spans {
		west := math.Remainder(s.from, 360)
		east := west + min(s.to-s.from, 360)
		if onMap = append(onMap, span{west, min(east, 180)}); east > 180 {
			onMap = append(onMap, span{-180, east - 360})
		}
	}
	if onMap = merged(onMap); len(onMap) < 2 {
		return onMap
	}
	first, widest := 0, onMap[0].from+360-onMap[len(onMap)-1].to
	for i := 1; i < len(onMap); i++ {
		if gap := onMap[i].from - onMap[i-1].to; gap > widest {
			first, widest = i, gap
		}
	}
	for i, s := range onMap[:first] {
		onMap[i] = span{s.from + 360, s.to + 360}
	}
	return merged(onMap)
}

// An edge has its southern end first.
type edge struct{ south, north Position }

func (e edge) lonAt(lat float64) float64 {
	return e.south[0] + (e.north[0]-e.south[0])*((lat-e.south[1])/(e.north[1]-e.south[1]))
}

func edges(polygon orb.Polygon) iter.Seq[edge] {
	return func(yield func(edge) bool) {
		for _, ring := range polygon {
			for i, to := range ring[1:] {
				e := edge{ring[i], to}
				if to[1] < ring[i][1] {
					e = edge{to, ring[i]}
				}
				if !yield(e) {
					return
				}
			}
		}
	}
}

// along returns the parts of a parallel that lie in each polygon.
func (a *Area) along(lat float64) (inside []span) {
	for _, polygon := range a.polygons {
		var lons []float64
		for e := range edges(polygon) {
			if e.south[1] <= lat && lat < e.north[1] {
				lons = append(lons, e.lonAt(lat))
			}
		}
		slices.Sort(lons)
		for pair := range slices.Chunk(lons, 2) {
			inside = append(inside, span{pair[0], pair[1]})
		}
	}
	return inside
}

// within returns the longitudes at which the area has any point between two parallels. There a meridian
// either meets an edge, or is inside all the way, and so at the middle.
func (a *Area) within(lats span) []span {
	reached := a.along((lats.from + lats.to) / 2)
	for _, polygon := range a.polygons {
		for e := range edges(polygon) {
			if e.north[1] < lats.from || e.south[1] > lats.to {
				continue
			}
			one, other := e.south[0], e.north[0]
			if e.south[1] < lats.from {
				one = e.lonAt(lats.from)
			}
			if e.north[1] > lats.to {
				other = e.lonAt(lats.to)
			}
			reached = append(reached, span{min(one, other), max(one, other)})
		}
	}
	return mergedRound(reached)
}

// Km2 is the surface on a sphere. What several polygons share counts once, and places have none.
// It sums thin slices, none of which straddles a corner's latitude.
func (a *Area) Km2() (km2 float64) {
	const fewestSlices, thickestDeg = 1000, 0.25
	var lats []float64
	for _, polygon := range a.polygons {
		for e := range edges(polygon) {
			lats = append(lats, e.south[1], e.north[1])
		}
	}
	slices.Sort(lats)
	lats = slices.Compact(lats)
	for i := 1; i < len(lats); i++ {
		heightDeg := lats[i] - lats[i-1]
		parts := math.Ceil(max(heightDeg/thickestDeg, fewestSlices/float64(len(lats))))
		for part := 0.5; part < parts; part++ {
			lat := lats[i-1] + heightDeg*part/parts
			for _, s := range mergedRound(a.along(lat)) {
				km2 += (s.to - s.from) * math.Cos(lat*radians) * heightDeg / parts * kmPerDeg * kmPerDeg
			}
		}
	}
	return km2
}
