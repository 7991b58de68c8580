package orbit

import (
	"math"
	"slices"
)

// A Site is a place with an antenna.
type Site struct {
	LonDeg, LatDeg float64
	MaskDeg        float64 // the least elevation that counts
}

// A Pass is when a satellite is above a site's mask: from Start to End, both
// rounded inwards to a whole second.
type Pass struct {
	Site       int
	Start, End int64
}

// Passes lists the passes over any of the sites that start in [from, to), in no
// set order. The sites share one run of the propagator, so many cost little
// more than one.
func (p *Propagator) Passes(sites []Site, from, to int64) []Pass {
	views, near := make([]view, len(sites)), make([]float64, len(sites))
	for i, site := range sites {
		views[i] = site.view()
		near[i] = p.nearCos(&views[i])
	}
	var passes []Pass
	tr := track{propagator: p}
	for after := from - 1; after < to-1; {
		stepStart := stepOf(after) * stepS
		by := min(stepStart+stepS, to-1)
		middle, flying := tr.at(stepStart + stepS/2)
		middle = middle.unit()
		for i := range views {
			if !flying || middle.dot(views[i].up) < near[i] {
				continue
			}
			if start, ok := tr.opening(&views[i], after, by); ok {
				passes = append(passes, Pass{i, start, tr.closing(&views[i], start)})
			}
		}
		after = by
	}
	return passes
}

// InView reports whether a site sees the satellite at each of some times, as Passes would have it.
func (p *Propagator) InView(site Site, times ...int64) bool {
	v, tr := site.view(), track{propagator: p}
	return !slices.ContainsFunc(times, func(t int64) bool { return !(tr.margin(&v, t) >= 0) })
}

// Above is InView for one time.
func (p *Propagator) Above(site Site, t int64) bool {
	position, _, err := p.fixed(t)
	v := site.view()
	return err == nil && position.minus(v.place).unit().dot(v.up) >= v.sinMask
}

func (s Site) view() (v view) {
	v.place, v.up = ground(s.LonDeg, s.LatDeg)
	v.sinMask = math.Sin(s.MaskDeg * degree)
	return v
}
