package orbit

import (
	"math"
	"sync/atomic"
)

// Searches step through time on one fixed grid, so that an answer doesn't
// depend on where a search began. A step is far shorter than half an orbit, so
// the view from a place improves and worsens at most once in it.
const stepS = 120

// stepOf numbers the step that holds the second t.
func stepOf(t int64) int64 { return int64(math.Floor(float64(t) / stepS)) }

// A track runs SGP4 only at the ends of steps, and joins them with cubic
// curves. That is off by metres, and makes finding a pass's edges nearly free.
type track struct {
	propagator *Propagator
	knots      [16]knot               // the last used, by step
	shared     []atomic.Pointer[knot] // likewise, by all tracks of this satellite; may be nil
}

type knot struct {
	step               int64
	known, flying      bool
	position, velocity vector
}

func (tr *track) knot(step int64) *knot {
	k := &tr.knots[uint64(step)%uint64(len(tr.knots))]
	if !k.known || k.step != step {
		*k = tr.fetch(step)
	}
	return k
}

func (tr *track) fetch(step int64) knot {
	fly := func() knot {
		position, velocity, err := tr.propagator.fixed(step * stepS)
		return knot{step, true, err == nil, position, velocity}
	}
	if tr.shared == nil {
		return fly()
	}
	slot := &tr.shared[uint64(step)%uint64(len(tr.shared))]
	k := slot.Load()
	if k == nil || k.step != step {
		k = new(fly())
		slot.Store(k)
	}
	return *k
}

func (tr *track) at(t int64) (position vector, flying bool) {
	step := stepOf(t)
	a := tr.knot(step)
	if t == step*stepS {
		return a.position, a.flying
	}
	b := tr.knot(step + 1)
	x := float64(t-step*stepS) / stepS
	position = a.position.plus(b.position.minus(a.position).times(x * x * (3 - 2*x))).
		plus(a.velocity.times(stepS * x * (1 - x) * (1 - x))).
		minus(b.velocity.times(stepS * x * x * (1 - x)))
	return position, a.flying && b.flying
}

// A view is the condition for a place and a satellite to see each other.
type view struct {
	place, up vector
	sinMask   float64 // of the least elevation
	cosCone   float64 // of the greatest angle off nadir; 0 if there is none
}

// margin is at least 0 while the view holds, and grows towards its middle.
func (tr *track) margin(v *view, t int64) float64 {
	position, flying := tr.at(t)
	if !flying {
		return -2
	}
	sight := position.minus(v.place).unit()
	margin := sight.dot(v.up) - v.sinMask
	if v.cosCone > 0 {
		margin = min(margin, sight.dot(position.unit())-v.cosCone)
	}
	return margin
}

// opening is the first second in (after, by] at which the view holds, unless it
// holds already. The range is at most a step.
func (tr *track) opening(v *view, after, by int64) (int64, bool) {
	before := tr.margin(v, after)
	if before >= 0 {
		return 0, false
	}
	if last := tr.margin(v, by); last < 0 {
		// A glimpse may still open and close in between, around the peak.
		if tr.margin(v, after+1) <= before || tr.margin(v, by-1) <= last {
			return 0, false
		}
		by = bisect(after, by, func(t int64) bool { return tr.margin(v, t+1) <= tr.margin(v, t) })
		if tr.margin(v, by) < 0 {
			return 0, false
		}
	}
	return bisect(after, by, func(t int64) bool { return tr.margin(v, t) >= 0 }), true
}

// longestViewS is beyond any near-Earth pass. It stops a search on absurd elements.
const longestViewS = 5 * 3600

// opened is the first second of the view that holds at end.
func (tr *track) opened(v *view, end int64) int64 {
	seen, before := end, stepOf(end-1)*stepS
	for before > end-longestViewS && tr.margin(v, before) >= 0 {
		seen, before = before, before-stepS
	}
	return bisect(before, seen, func(t int64) bool { return tr.margin(v, t) >= 0 })
}

// closing is the last second of the view that holds at start.
func (tr *track) closing(v *view, start int64) int64 {
	seen, next := start, (stepOf(start)+1)*stepS
	for next < start+longestViewS && tr.margin(v, next) >= 0 {
		seen, next = next, next+stepS
	}
	return bisect(seen, next, func(t int64) bool { return tr.margin(v, t) < 0 }) - 1
}

// bisect finds where a condition that is false at no, and true at yes, turns true.
func bisect(no, yes int64, holds func(int64) bool) int64 {
	for yes-no > 1 {
		if middle := no + (yes-no)/2; holds(middle) {
			yes = middle
		} else {
			no = middle
		}
	}
	return yes
}

// nearCos screens steps cheaply. Take the angle at the Earth's centre between a
// place and the satellite, in the middle of a step. If its cosine is less than
// this, the view holds nowhere in that step.
func (p *Propagator) nearCos(v *view) float64 {
	if p.err != nil {
		return 2
	}
	const slack = 0.5 * degree // for the vertical's tilt
	height := p.greatestHeight()
	offNadir := math.Asin(math.Sqrt(1-square(v.sinMask)) / height)
	if v.cosCone > 0 {
		offNadir = min(offNadir, math.Acos(v.cosCone))
	}
	reach := math.Asin(min(1, height*math.Sin(offNadir))) - offNadir
	fastestRadS := p.n0/60*math.Sqrt((1+p.e0)/cube(1-p.e0)) + spinRadS
	return math.Cos(min(math.Pi, reach+fastestRadS*stepS/2+slack))
}

// greatestHeight bounds the satellite's distance from the Earth's centre, in polar radii.
func (p *Propagator) greatestHeight() float64 {
	const slackKm = 100 // for perturbations
	return (p.a0*(1+p.e0)*modelRadiusKm + slackKm) / poleKm
}
