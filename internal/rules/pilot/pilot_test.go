package pilot

import (
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

func accord(t *testing.T) *charter.Charter {
	c, _, err := charter.Reference(charter.Size{Nations: 3, Stations: 3, Satellites: 24})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func judge(c *charter.Charter, old, fresh orbit.Elements, now int64) error {
	return errors.Join(Flyable(fresh, now, c.HorizonS), Follows(old, fresh, now, c.HorizonS))
}

func TestTrueElementsAreBelievedAfterAnyUsualBurn(t *testing.T) {
	c := accord(t)
	for _, satellite := range c.Satellites {
		old := satellite.Orbit
		for _, ms := range []float64{0, 1, -20, 20} {
			for _, burnS := range []int64{0, 1700, 20 * dayS} {
				flight := orbit.NewFlight(old, 3, []orbit.Burn{{At: old.Epoch.Unix() + burnS, MS: ms}})
				for _, laterS := range []int64{1, 600, 4 * 3600, 2 * dayS, 60 * dayS} {
					now := old.Epoch.Unix() + burnS + laterS
					if err := judge(c, old, flight.Fit(now), now); err != nil {
						t.Fatalf("%s, %d s after a burn of %v m/s at %d: %v", satellite.Name, laterS, ms, burnS, err)
					}
				}
			}
		}
	}
}

func TestFalseElementsAreRefusedWithTheReason(t *testing.T) {
	c := accord(t)
	old := c.Satellites[0].Orbit
	now := old.Epoch.Unix() + 3600
	for reason, change := range map[string]func(*orbit.Elements){
		"more than a day":      func(e *orbit.Elements) { e.Epoch = e.Epoch.Add(25 * time.Hour) },
		"the height differs":   func(e *orbit.Elements) { e.MotionRevDay -= 0.5 },
		"the plane differs":    func(e *orbit.Elements) { e.InclinationDeg += 3 },
		"the position differs": func(e *orbit.Elements) { e.AnomalyDeg = math.Mod(e.AnomalyDeg+15, 360) },
		"eccentricity is NaN":  func(e *orbit.Elements) { e.Eccentricity = math.NaN() },
		"near-Earth":           func(e *orbit.Elements) { e.MotionRevDay = 1 },
		"the year":             func(e *orbit.Elements) { *e = Unpack(&msg.Elements{EpochUs: math.MaxInt64}) },
		"implausibly far":      func(e *orbit.Elements) { e.Drag = 1 },
	} {
		fresh := orbit.NewFlight(old, 0, nil).Fit(now)
		change(&fresh)
		if err := judge(c, old, fresh, now); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("want %q, got %v", reason, err)
		}
	}
}

func TestTheNewestUsableEntryOfAFileCounts(t *testing.T) {
	c := accord(t)
	satellite := c.Satellites[5]
	entry := func(name string, hours time.Duration) orbit.Entry {
		e := orbit.Entry{Aliases: []string{"99999", name}, Elements: satellite.Orbit}
		e.Elements.Epoch = e.Elements.Epoch.Add(hours * time.Hour)
		return e
	}
	file := []orbit.Entry{entry(satellite.Name, 1), entry(strings.ToUpper(satellite.Name), 3), entry(satellite.Name, 2), entry(satellite.Name, 99), entry("debris", 4)}
	offers, unknown := Match(c, file, satellite.Orbit.Epoch.Unix())
	if len(offers) != 1 || offers[0] != (Offer{Satellite: 5, Elements: file[1].Elements}) || unknown != 1 {
		t.Errorf("got %v, and %d unknown", offers, unknown)
	}
}
