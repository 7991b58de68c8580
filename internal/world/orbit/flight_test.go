package orbit

import (
	"math"
	"testing"
	"time"
)

const flightStart = 1_798_761_600

func flightElements(drag float64) Elements {
	return Elements{
		Epoch: time.Unix(flightStart, 0), InclinationDeg: 98.2, NodeDeg: 40, Eccentricity: 0.001,
		PerigeeDeg: 90, AnomalyDeg: 10, MotionRevDay: MotionAt(700), Drag: drag,
	}
}

func kmBetween(t *testing.T, p, q *Propagator, at int64) float64 {
	t.Helper()
	here, _, err := p.fixed(at)
	there, _, otherErr := q.fixed(at)
	if err != nil || otherErr != nil {
		t.Fatal(err, otherErr)
	}
	return here.minus(there).length()
}

func TestAFlightDriftsFromEachFitAlike(t *testing.T) {
	for _, drag := range []float64{0, 1e-4} {
		f := NewFlight(flightElements(drag), 2, nil)
		for _, fitted := range []int64{flightStart, flightStart + 5*86400} {
			published := NewPropagator(f.Fit(fitted))
			for days := range int64(4) {
				at := fitted + days*86400
				if km := kmBetween(t, f.At(at), published, at); math.Abs(km-2*float64(days)) > 0.1 {
					t.Errorf("drag %v: %.2f km from a fit that is %d days old", drag, km, days)
				}
			}
		}
	}
}

// The burn is checked against Newton's law and the Earth's bulge, integrated step by step.
func TestABurnMovesASatelliteAsIntegratingDoes(t *testing.T) {
	const at, laterS = flightStart + 5000, 4 * 3600
	for _, ms := range []float64{-5, 0.5, 20} {
		f := NewFlight(flightElements(0), 0, []Burn{{at, ms}})
		before, after := f.At(at-1), f.At(at)
		if km := kmBetween(t, before, after, at); km > 0.2 {
			t.Errorf("%v m/s: it jumps %.2f km", ms, km)
		}
		r, v, _ := before.inertial((at - before.epochS) / 60)
		want := coast(r, v.plus(v.unit().times(ms/1000)), laterS).minus(coast(r, v, laterS)).length()
		if got := kmBetween(t, before, after, at+laterS); math.Abs(got-want) > 0.02*want {
			t.Errorf("%v m/s: it is %.1f km from where it would have been, and should be %.1f", ms, got, want)
		}
	}
}

func coast(r, v vector, seconds int) vector {
	const stepsASecond = 10
	for range seconds * stepsASecond {
		r = r.plus(v.times(0.5 / stepsASecond))
		bulge, polar := 3*k2*square(modelRadiusKm/r.length()), 5*square(r.z/r.length())
		pull := vector{r.x * (1 + bulge*(1-polar)), r.y * (1 + bulge*(1-polar)), r.z * (1 + bulge*(3-polar))}
		v = v.minus(pull.times(gravityKm3S2 / cube(r.length()) / stepsASecond))
		r = r.plus(v.times(0.5 / stepsASecond))
	}
	return r
}
