package orbit

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestTheScreenPassesEveryStepThatHasAView(t *testing.T) {
	random, epoch, seen, screened := rand.New(rand.NewPCG(5, 6)), time.Unix(1_800_000_000, 0), 0, 0
	for range 20_000 {
		altitudeKm := 300 + 4000*cube(random.Float64())
		tr := track{propagator: NewPropagator(Elements{
			Epoch: epoch, InclinationDeg: 140 * random.Float64(), PerigeeDeg: 360 * random.Float64(), AnomalyDeg: 360 * random.Float64(),
			Eccentricity: random.Float64() * (altitudeKm - 250) / (equatorKm + altitudeKm), MotionRevDay: MotionAt(altitudeKm),
		})}
		step, cone := stepOf(epoch.Unix())+random.Int64N(100), NewCone(1+44*random.Float64())
		below, _ := tr.propagator.Position(step*stepS + random.Int64N(stepS))
		spreadDeg := 2 * altitudeKm / 111 * cone.sin
		camera := cameraView(below.LonDeg+spreadDeg*random.NormFloat64(), below.LatDeg+spreadDeg*random.NormFloat64())
		camera.cosCone = cone.cos
		sees := false
		for at := step * stepS; at <= (step+1)*stepS; at++ {
			sees = sees || tr.margin(&camera, at) >= 0
		}
		direction := func(step int64) [3]float32 {
			position, _ := tr.at(step*stepS + stepS/2)
			d := position.unit()
			return [3]float32{float32(d.x), float32(d.y), float32(d.z)}
		}
		aside := passesBy(direction(step), direction(step+1), tr.propagator.greatestHeight(), camera.place, cone)
		switch may := !aside && tr.mayReach(camera.place, cone, step); {
		case sees && !may:
			t.Fatalf("at %.0f km, %+v was screened out", altitudeKm, cone)
		case sees:
			seen++
		case !may:
			screened++
		}
	}
	if seen < 1000 || screened < 1000 {
		t.Errorf("only %d steps had a view, and %d were screened out", seen, screened)
	}
}
