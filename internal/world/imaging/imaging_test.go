package imaging

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

func draft(t testing.TB, size charter.Size) *charter.Charter {
	c, err := charter.Draft(size)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func anyImager(int) bool { return true }

// The search works on interpolated tracks and by bisection. Here every second is judged by itself, as on board.
func TestSightingsAreTheUsefulSecondsLessTheMargins(t *testing.T) {
	c, random := draft(t, charter.Size{Satellites: 12, Physical: true}), rand.New(rand.NewPCG(1, 2))
	sky, sightings, twilights := c.NewSky(), 0, 0
	for range 40 {
		from, satellite := c.Start.Unix()+random.Int64N(86400), random.IntN(10)
		to, model := from+3000, &c.Satellites[satellite]
		overhead := from + random.Int64N(3000)
		below, _ := sky.Position(satellite, overhead)
		aim := Aim{below.LonDeg + 4*random.NormFloat64(), below.LatDeg, 30 * random.Float64(), min(45, 5+60*random.Float64())}
		if sun := orbit.SunElevationDeg(aim.LonDeg, aim.LatDeg, overhead); sun > 1 && model.Sensor == charter.Optical && random.IntN(2) == 0 {
			aim.MinSunDeg, twilights = sun-MarginDeg, twilights+1
		}
		found := slices.Collect(Search{Aim: aim, Charter: c, Sky: sky, Suits: func(s int) bool { return s == satellite }}.Sightings(from, to))
		sightings += len(found)

		flight := orbit.NewPropagator(model.Orbit)
		strict := Aim{aim.LonDeg, aim.LatDeg, aim.MinSunDeg + MarginDeg + 0.01, aim.MaxOffNadirDeg - MarginDeg - 0.01}
		for at := from; at <= to; at++ {
			offered := slices.ContainsFunc(found, func(o orbit.Opportunity) bool { return o.Start <= at && at <= o.End })
			if fault := aim.Fault(model.Sensor, flight, at-MarginS, at+MarginS); offered && fault != msg.Reason_NO_REASON {
				t.Fatalf("%+v: second %d of %v is %v for a satellite that is a margin early or late", aim, at, found, fault)
			}
			if !offered && strict.Fault(model.Sensor, flight, at-MarginS-1, at+MarginS+1) == msg.Reason_NO_REASON {
				t.Fatalf("%+v: second %d would do, and is not in %v", aim, at, found)
			}
		}
	}
	if sightings < 15 || twilights < 3 {
		t.Errorf("only %d sightings and %d twilights were tried", sightings, twilights)
	}
}

func TestSightingsComeInOrderAndTheIdealFleetsAreWhole(t *testing.T) {
	for _, physical := range []bool{false, true} {
		c := draft(t, charter.Size{Physical: physical})
		sky, from := c.NewSky(), c.Start.Unix()+1000
		aim := Aim{20, -80, DefaultMinSunDeg, DefaultMaxOffNadirDeg}
		if physical {
			aim.MaxOffNadirDeg = 20
		}
		found := slices.Collect(Search{Aim: aim, Charter: c, Sky: sky, Suits: anyImager}.Sightings(from, from+7200))
		if len(found) < 30 || !slices.IsSortedFunc(found, Compare) {
			t.Errorf("these are too few, or out of order: %v", found)
		}
		if whole := slices.Collect(sky.Sightings(20, -80, from, from+7200)); !physical && !slices.Equal(found, whole) {
			t.Errorf("got %v, want %v", found, whole)
		}
	}
}

func TestAWindowAtASightingsEdgeSurvivesDriftWithinTheMargin(t *testing.T) {
	c := draft(t, charter.Size{Satellites: 48, Physical: true})
	aim, windows := Aim{140, -37, DefaultMinSunDeg, DefaultMaxOffNadirDeg}, 0
	for o := range (Search{Aim: aim, Charter: c, Sky: c.NewSky(), Suits: anyImager}).Sightings(c.Start.Unix(), c.Start.Unix()+c.HorizonS) {
		for _, lag := range []time.Duration{-MarginS * time.Second, MarginS * time.Second} {
			elements := c.Satellites[o.Satellite].Orbit
			elements.Epoch = elements.Epoch.Add(lag)
			if fault := aim.Fault(c.Satellites[o.Satellite].Sensor, orbit.NewPropagator(elements), o.Start, o.End); fault != msg.Reason_NO_REASON {
				t.Errorf("%v behind, %v is %v", lag, o, fault)
			}
		}
		windows++
	}
	if windows < 50 {
		t.Errorf("only %d sightings were tried", windows)
	}
}

// Whatever seconds are free, the first part that has room must hold nearly the best window that has.
func TestTheFirstSteepPartWithRoomHasAboutTheBestAngle(t *testing.T) {
	c, random := draft(t, charter.Size{Satellites: 24, Physical: true}), rand.New(rand.NewPCG(3, 4))
	sky, from, worstDeg := c.NewSky(), c.Start.Unix(), 0.0
	for range 200 {
		s := Search{Aim: Aim{360*random.Float64() - 180, 140*random.Float64() - 70, 10, 45}, Charter: c, Sky: sky, Suits: anyImager}
		durationS, everyS := 1+random.Int64N(8), 1+random.Int64N(300)
		angles := func(o orbit.Opportunity) (free []float64) {
			for start := o.Start; start+durationS <= o.End; start++ {
				if start%everyS == 0 {
					free = append(free, sky.OffNadirDeg(o.Satellite, s.LonDeg, s.LatDeg, start+durationS/2))
				}
			}
			return free
		}
		bestDeg, gotDeg := 180.0, 180.0
		for o := range s.Sightings(from, from+86400) {
			bestDeg = slices.Min(append(angles(o), bestDeg))
		}
		for o := range s.Steepest(from, from+86400, durationS) {
			if free := angles(o); len(free) > 0 {
				gotDeg = slices.Max(free)
				break
			}
		}
		if worstDeg = max(worstDeg, gotDeg-bestDeg); gotDeg < bestDeg || gotDeg > bestDeg+max(closeDeg, bestDeg/4)+0.01 {
			t.Errorf("%+v: it got %.2f degrees, and the best is %.2f", s.Aim, gotDeg, bestDeg)
		}
	}
	t.Logf("at worst %.2f degrees from the best", worstDeg)
}

func TestTromsoHasItsFirstLightInFebruary(t *testing.T) {
	c := draft(t, charter.Size{Physical: true})
	s, from := Search{Aim: Aim{18.9, 69.6, 10, 45}, Charter: c, Sky: c.NewSky(), Suits: anyImager}, c.Start.Unix()
	next := func() string { return time.Unix(s.NextLight(from, from+c.HorizonS, 4), 0).UTC().Format("2006 Jan 2") }
	if !s.Dark(from, from+86400, 4) || s.Dark(from, from+86400, 600) || next() != "2027 Feb 22" {
		t.Errorf("its first light is on %s", next())
	}
	if s.MinSunDeg = 50; s.NextLight(from, from+c.HorizonS, 4) != 0 {
		t.Errorf("the sun reaches 50 degrees on %s", next())
	}
}
