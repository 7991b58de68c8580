package pilot

import (
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"accord.example/boreal/internal/lab/proptest"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

func accord(t *testing.T) (*charter.Charter, *charter.Keyring) {
	c, keys, err := charter.Reference(charter.Size{Nations: 3, Stations: 3, Satellites: 24})
	if err != nil {
		t.Fatal(err)
	}
	return c, keys
}

func TestWhoeverHasSeenTheSameNoticesAgrees(t *testing.T) {
	c, _ := accord(t)
	proptest.Check(t, func(t *rapid.T) {
		notices := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) *Notice {
			small := func() int { return rapid.IntRange(1, 2).Draw(t, "") }
			n, err := Parse(c, &msg.Signed{Body: msg.Encode(&msg.FlightNotice{
				Pilot: int32(small()), Appointment: uint32(small()), Number: uint64(small()), Blackouts: []*msg.Blackout{{Start: int64(small()), End: 1000}},
			})})
			if err != nil {
				t.Fatal(err)
			}
			return n
		}), 1, 8).Draw(t, "notices")
		last := func(notices []*Notice) (held *Notice) {
			for _, n := range notices {
				if n.Outranks(held) {
					held = n
				}
			}
			return held
		}
		held := last(notices)
		if other := last(rapid.Permutation(notices).Draw(t, "order")); held.id != other.id {
			t.Fatalf("one holds %v, and another %v", held, other)
		}
		for _, n := range notices {
			if n.Appointment > held.Appointment || n.Appointment == held.Appointment && n.Pilot == held.Pilot && n.Number > held.Number {
				t.Fatalf("%v is held, and not %v", held, n)
			}
		}
	})
}

func TestANoticeIsBoundedAndItsPilots(t *testing.T) {
	c, keys := accord(t)
	check := func(signer int, change func(*msg.FlightNotice)) error {
		fullest := &msg.FlightNotice{Satellite: 1, Pilot: 1, Appointment: 1, Number: math.MaxUint64, Elements: Pack(c.Satellites[1].Orbit)}
		fullest.Elements.Drag = 1e-4
		for range MaxBlackouts {
			fullest.Blackouts = append(fullest.Blackouts, &msg.Blackout{Start: Forever - MinBlackoutS, End: Forever, Reason: strings.Repeat("x", MaxReasonBytes)})
		}
		change(fullest)
		n, err := Parse(c, msg.Accord(c.Fingerprint()).Sign(keys.Nations[signer], fullest))
		if err != nil {
			return err
		}
		return n.Verify(c, escrow.NewMandates(c))
	}
	if err := check(1, func(*msg.FlightNotice) {}); err != nil {
		t.Fatal(err)
	}
	if err := check(2, func(*msg.FlightNotice) {}); !errors.Is(err, msg.ErrForged) {
		t.Errorf("in the pilot's name: %v", err)
	}
	if err := check(2, func(n *msg.FlightNotice) { n.Pilot = 2 }); !errors.Is(err, ErrNotAppointed) {
		t.Errorf("in its own name: %v", err)
	}
	for name, change := range map[string]func(*msg.FlightNotice){
		"no satellite":    func(n *msg.FlightNotice) { n.Satellite = -1 },
		"no pilot":        func(n *msg.FlightNotice) { n.Pilot = 3 },
		"one more span":   func(n *msg.FlightNotice) { n.Blackouts = append(n.Blackouts, &msg.Blackout{Start: 1, End: 1000}) },
		"a short span":    func(n *msg.FlightNotice) { n.Blackouts[0].Start++ },
		"an overflow":     func(n *msg.FlightNotice) { n.Blackouts[0].End = math.MinInt64 },
		"a long reason":   func(n *msg.FlightNotice) { n.Blackouts[0].Reason += "x" },
		"a terminal code": func(n *msg.FlightNotice) { n.Blackouts[0].Reason = "\x1b[2J" },
		"padding": func(n *msg.FlightNotice) {
			n.ProtoReflect().SetUnknown(append([]byte{0x7a, 120}, make([]byte, 120)...))
		},
	} {
		if err := check(1, change); !errors.Is(err, escrow.ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func judge(c *charter.Charter, old, fresh orbit.Elements, now int64) error {
	return errors.Join(Flyable(fresh, now, c.HorizonS), Follows(old, fresh, now, c.HorizonS))
}

func TestTrueElementsAreBelievedAfterAnyUsualBurn(t *testing.T) {
	c, _ := accord(t)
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
	c, _ := accord(t)
	old := c.Satellites[0].Orbit
	now := old.Epoch.Unix() + 3600
	for reason, change := range map[string]func(*orbit.Elements){
		"is older":             func(e *orbit.Elements) { e.Epoch = old.Epoch.Add(-time.Second) },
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
