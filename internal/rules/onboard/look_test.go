package onboard

import (
	"bytes"
	"testing"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/imaging"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

// A shot is nation 0's command for the point beneath the satellite, and the satellite that gets it.
type shot struct {
	commands []*msg.Command
	aim      imaging.Aim
	sentAt   int64
	lagS     int64 // how far the true satellite is behind its published orbit
}

func TestASatelliteRunsOnlyWhatItCanDoAndSaysWhyNot(t *testing.T) {
	for name, c := range map[string]struct {
		sensor charter.Sensor
		night  bool
		change func(*shot)
		want   msg.Reason
	}{
		"by day":                        {charter.Optical, false, func(*shot) {}, msg.Reason_NO_REASON},
		"radar at night":                {charter.Radar, true, func(*shot) {}, msg.Reason_NO_REASON},
		"optical at night":              {charter.Optical, true, func(*shot) {}, msg.Reason_TOO_DARK},
		"told that night is day":        {charter.Optical, true, func(s *shot) { s.aim.MinSunDeg = -90 }, msg.Reason_TOO_DARK},
		"below the order's sun":         {charter.Optical, false, func(s *shot) { s.aim.MinSunDeg = 89 }, msg.Reason_TOO_DARK},
		"beyond the Earth":              {charter.Radar, false, func(s *shot) { s.aim.LatDeg, s.aim.LonDeg = -s.aim.LatDeg, s.aim.LonDeg+180 }, msg.Reason_OUT_OF_VIEW},
		"drifted within its cone":       {charter.Radar, false, func(s *shot) { s.lagS = 30 }, msg.Reason_NO_REASON},
		"drifted out of its cone":       {charter.Radar, false, func(s *shot) { s.lagS, s.aim.MaxOffNadirDeg = 30, 10 }, msg.Reason_OUT_OF_VIEW},
		"told of a wider cone":          {charter.Radar, false, func(s *shot) { s.lagS, s.aim.MaxOffNadirDeg = 160, 80 }, msg.Reason_OUT_OF_VIEW},
		"too little energy":             {charter.Radar, false, func(s *shot) { s.commands[0].EnergyJ-- }, msg.Reason_UNDER_COST},
		"too little storage":            {charter.Radar, false, func(s *shot) { s.commands[0].StorageMb-- }, msg.Reason_UNDER_COST},
		"slewing on a partner's second": {charter.Radar, false, func(s *shot) { s.commands[0].Start-- }, msg.Reason_NOT_HOLDER},
		"sent during its slew":          {charter.Radar, false, func(s *shot) { s.sentAt = s.commands[0].Start - 2 }, msg.Reason_NO_TIME_TO_SLEW},
		"a slew before another":         {charter.Radar, false, func(s *shot) { s.follow(3) }, msg.Reason_NO_REASON},
		"too close before another":      {charter.Radar, false, func(s *shot) { s.follow(2) }, msg.Reason_NO_TIME_TO_SLEW},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGround(t)
			model := &g.charter.Satellites[0]
			model.Equip(c.sensor)
			if err := g.keys.SignAll(g.charter); err != nil {
				t.Fatal(err)
			}
			g.accord = g.charter.Fingerprint()
			s := g.shot(c.night)
			c.change(&s)
			receipt := g.take(t, s)
			if ran := receipt.State == msg.State_EXECUTED; receipt.Reason != c.want || ran != (c.want == msg.Reason_NO_REASON) {
				t.Errorf("the receipt is %v, want the reason %v", receipt, c.want)
			}
			if c.want != msg.Reason_NO_REASON {
				return
			}
			// The satellite turns half a degree a second.
			if deg := orbit.OffNadirFrom([3]float32(receipt.PositionKm), s.aim.LonDeg, s.aim.LatDeg); deg < 0.45*float64(s.lagS) || deg > 0.65*float64(s.lagS)+0.3 {
				t.Errorf("%d s behind, it reports %.2f degrees", s.lagS, deg)
			}
		})
	}
}

func TestAReceiptTellsTheStationThatCarriesItNothingOfItsTarget(t *testing.T) {
	g := newGround(t)
	g.charter.Satellites[0].Equip(charter.Radar)
	if err := g.keys.SignAll(g.charter); err != nil {
		t.Fatal(err)
	}
	g.accord = g.charter.Fingerprint()
	s := g.shot(false)
	one := g.take(t, s)
	s.aim.LatDeg -= 0.5
	if other := g.take(t, s); one.State != msg.State_EXECUTED || !bytes.Equal(msg.Encode(one), msg.Encode(other)) {
		t.Errorf("two targets get the receipts %v and %v", one, other)
	}
}

// follow puts another command so many seconds after the shot. That one is loaded first.
func (s *shot) follow(gapS int64) {
	first := s.commands[0]
	s.commands = []*msg.Command{{Order: 2, Mandate: first.Mandate, Start: first.Start + first.DurationS + gapS, DurationS: 1, EnergyJ: 150, StorageMb: 60}, first}
}

// shot finds the first block of nation 0's in which the satellite is over day, or over night.
func (g *ground) shot(night bool) shot {
	published := orbit.NewPropagator(g.charter.Satellites[0].Orbit)
	for block := range g.charter.Dealt(0, 0, g.start+600, g.start+86400) {
		start := block.Start + 3
		below, _ := published.Position(start + 2)
		if sun := orbit.SunElevationDeg(below.LonDeg, below.LatDeg, start); block.Start > g.start+600 && (night && sun < -5 || !night && sun > 12) {
			return shot{
				commands: []*msg.Command{{Order: 1, Mandate: escrow.FirstMandate, Start: start, DurationS: 4, EnergyJ: 600, StorageMb: 240}},
				aim:      imaging.Aim{LonDeg: below.LonDeg, LatDeg: below.LatDeg, MinSunDeg: 10, MaxOffNadirDeg: 45}, sentAt: g.start,
			}
		}
	}
	panic("the satellite never leaves the twilight")
}

// take plays a shot, and returns the last receipt for it.
func (g *ground) take(t *testing.T, s shot) (last *msg.Receipt) {
	elements := g.charter.Satellites[0].Orbit
	elements.Epoch = elements.Epoch.Add(time.Duration(s.lagS) * time.Second)
	c, _ := g.checkedOut(t, g.start)
	c.config.Flight = func(int64) *orbit.Propagator { return orbit.NewPropagator(elements) }
	var err error
	segment := &msg.Segment{Mandate: escrow.FirstMandate, Boot: c.boot, Written: s.sentAt, Commands: s.commands}
	if segment.Targets, err = msg.SealTargets(g.charter.Satellites[0].SealKey, segment, &msg.Targets{Targets: []*msg.Target{s.aim.Target(1)}}); err != nil {
		t.Fatal(err)
	}
	c.Receive(Moment{Now: s.sentAt}, g.sign(segment))
	end := s.commands[0].Start + 60
	runUntil(c, end, func(Output) {})
	for _, receipt := range g.open(t, c.Hail(Moment{Now: end}).Reports[0]).Receipts {
		if receipt.Order == 1 {
			last = receipt
		}
	}
	return last
}
