package orbit

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
)

var start = tern.Epoch.Unix()

// fleet has near-circular orbits of any inclination, and every fifth eccentric.
func fleet(count int) (orbits []Elements, all []int) {
	random := rand.New(rand.NewPCG(1, 2))
	for i := range count {
		e := Elements{tern.Epoch, 180 * random.Float64(), 360 * random.Float64(), 0.001, 360 * random.Float64(),
			360 * random.Float64(), MotionAt(400 + 600*random.Float64()), 0}
		if i%5 == 4 {
			e.Eccentricity, e.MotionRevDay = 0.3, 8
		}
		orbits, all = append(orbits, e), append(all, i)
	}
	return orbits, all
}

// everySecond is the naive twin of both searches: SGP4 at each second, with no
// steps, curves or screening. It lists the runs of seconds at which sees holds.
func everySecond(p *Propagator, from, to int64, sees func(position vector) bool) (runs [][2]int64) {
	for t := from; t <= to; t++ {
		if position, _, _ := p.fixed(t); !sees(position) {
			continue
		}
		if len(runs) == 0 || runs[len(runs)-1][1] != t-1 {
			runs = append(runs, [2]int64{t, t})
		}
		runs[len(runs)-1][1] = t
	}
	return runs
}

func angleDeg(a, b vector) float64 { return math.Acos(a.unit().dot(b.unit())) / degree }

// A curve's few metres of error can tip an edge into the next second.
func aboutEqual(a, b [2]int64) bool { return max(a[0]-b[0], b[0]-a[0], a[1]-b[1], b[1]-a[1]) <= 1 }

func TestPassesMatchALookEverySecond(t *testing.T) {
	orbits, _ := fleet(20)
	sites := []Site{{20, 80, 5}, {-100, -45, 0}, {170, 10, 40}}
	from, to := start+77, start+12*3600
	var glimpses int
	for i, elements := range orbits {
		p := NewPropagator(elements)
		passes := p.Passes(sites, from, to)
		for number, site := range sites {
			place, up := ground(site.LonDeg, site.LatDeg)
			want := everySecond(p, from-1, to+3*3600, func(r vector) bool { return 90-angleDeg(r.minus(place), up) >= site.MaskDeg })
			want = slices.DeleteFunc(want, func(run [2]int64) bool { return run[0] < from || run[0] >= to })
			var got [][2]int64
			for _, pass := range passes {
				if pass.Site == number {
					got = append(got, [2]int64{pass.Start, pass.End})
					if stepOf(pass.Start-1) == stepOf(pass.End) {
						glimpses++
					}
				}
			}
			if !slices.EqualFunc(got, want, aboutEqual) {
				t.Errorf("orbit %d, site %d: got %v, want %v", i, number, got, want)
			}
		}
	}
	if glimpses == 0 {
		t.Error("no pass fell inside one step, so the hardest case went untested")
	}
}

func TestPassesDoNotDependOnWhereTheSearchIsCut(t *testing.T) {
	p, sites := NewPropagator(tern), []Site{{20, 80, 5}}
	whole := p.Passes(sites, start, start+6*3600)
	for _, pass := range whole {
		for _, cut := range []int64{pass.Start - 1, pass.Start, pass.Start + 1, pass.End} {
			if parts := append(p.Passes(sites, start, cut), p.Passes(sites, cut, start+6*3600)...); !slices.Equal(parts, whole) {
				t.Errorf("cut at %d: got %v, want %v", cut, parts, whole)
			}
		}
	}
}

func TestOpportunitiesMatchALookEverySecond(t *testing.T) {
	orbits, all := fleet(30)
	imagers := all[1:]
	sky := NewSky(orbits, imagers)
	from, to := start+31, start+8*3600+13
	below, _ := sky.Position(1, from) // so that one chance is already open
	for _, target := range [][2]float64{{below.LonDeg, below.LatDeg}, {30, 50}, {-179.9, -20}} {
		place, up := ground(target[0], target[1])
		var want []Opportunity
		for _, i := range imagers {
			sees := func(r vector) bool { return angleDeg(r.minus(place), r) <= 45 && r.minus(place).dot(up) >= 0 }
			for _, run := range everySecond(sky.satellites[i], from, to, sees) {
				if run[1] > run[0] {
					want = append(want, Opportunity{i, run[0], run[1]})
				}
			}
		}
		slices.SortStableFunc(want, func(a, b Opportunity) int { return cmp.Compare(a.Start, b.Start) })
		got := sky.Opportunities(target[0], target[1], from, to, 1000)
		if len(want) < 5 || !slices.EqualFunc(got, want, func(a, b Opportunity) bool {
			return a.Satellite == b.Satellite && aboutEqual([2]int64{a.Start, a.End}, [2]int64{b.Start, b.End})
		}) {
			t.Fatalf("at %v: got %v, want %v", target, got, want)
		}
		if first := sky.Opportunities(target[0], target[1], from, to, 3); !slices.Equal(first, got[:3]) {
			t.Errorf("at %v: the first three are %v, want %v", target, first, got[:3])
		}
	}
}

func TestSkyIsRightWhileCallersFightOverItsSlots(t *testing.T) {
	orbits, imagers := fleet(40)
	shared := NewSky(orbits, imagers)
	var callers sync.WaitGroup
	for lap := range int64(4) {
		callers.Go(func() {
			from := start + lap*skySteps*stepS
			want := NewSky(orbits, imagers).Opportunities(30, 50, from, from+4*3600, 100)
			for range 20 {
				if got := shared.Opportunities(30, 50, from, from+4*3600, 100); !slices.Equal(got, want) {
					t.Errorf("got %v, want %v", got, want)
				}
			}
		})
	}
	callers.Wait()
}
