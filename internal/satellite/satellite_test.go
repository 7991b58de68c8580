package satellite

import (
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/rules/onboard/onboardtest"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// The tests of a satellite's radio are in package station, where it has someone to talk to.

func launch(t *testing.T) (*Satellite, *charter.Keyring) {
	c, keys, err := charter.Reference(charter.Size{Nations: 3, Stations: 3, Satellites: 6})
	if err != nil {
		t.Fatal(err)
	}
	s, err := Open(Config{
		Charter: c, Key: keys.Satellites[0], Clock: clock.Fixed(clock.Setting{Mission: c.Start}),
		DataDir: t.TempDir(), LogDir: t.TempDir(),
	})
	if err != nil {
		t.Fatal(err)
	}
	checkOut(t, s, keys, s.runDue)
	return s, keys
}

// checkOut gives the satellite a boot 0 that has heard every nation.
func checkOut(t *testing.T, s *Satellite, keys *charter.Keyring, meanwhile func()) {
	var err error
	if s.computer, _, err = onboard.Boot(onboard.Config{Charter: s.config.Charter, Key: s.config.Key, Meanwhile: meanwhile}, 0, s.clock.Now(), nil); err != nil {
		t.Fatal(err)
	}
	for _, segment := range onboardtest.Greetings(s.config.Charter, keys, 0, 0, s.clock.Now()) {
		s.computer.Receive(onboard.Moment{Now: s.clock.Now()}, segment)
	}
}

// expectSafeMode checks that all three nations are hailed, as only a new boot does.
func expectSafeMode(t *testing.T, reports []onboard.Report) {
	t.Helper()
	if len(reports) != 3 {
		t.Fatalf("%d nations were hailed", len(reports))
	}
	for _, signed := range reports {
		report := new(msg.Report)
		if err := report.UnmarshalVT(signed.Signed.Body); err != nil || report.Boot == 0 || len(report.Receipts) > 0 {
			t.Errorf("the satellite says %v (%v)", report, err)
		}
	}
}

func TestAFailingDiskConfirmsNothingAndThenReboots(t *testing.T) {
	s, keys := launch(t)
	if err := s.disk.Close(); err != nil {
		t.Fatal(err)
	}
	tombstone := msg.Accord(s.config.Charter.Fingerprint()).Sign(keys.Nations[0], &msg.Segment{
		Mandate: 1, Written: s.clock.Now(), Commands: []*msg.Command{{Order: 1, Mandate: 1, Start: s.clock.Now() + 600, DurationS: 1, Cancel: true}},
	})
	for range 2 {
		reports, err := s.step(func(c *onboard.Computer, m onboard.Moment) onboard.Output { return c.Receive(m, tombstone) })
		if len(reports) > 0 || !errors.Is(err, errDiskFailed) {
			t.Fatalf("it sent %d reports, with error %v", len(reports), err)
		}
	}

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithTimeout(t.Context(), 20*time.Second)
	ended := make(chan error)
	go func() { ended <- s.Run(ctx, listener) }()
	var reports []onboard.Report
	for polls := time.Tick(10 * time.Millisecond); reports == nil && ctx.Err() == nil; <-polls {
		reports, _ = s.step((*onboard.Computer).Hail)
	}
	if stop(); <-ended != nil {
		t.Error("the satellite didn't stop cleanly")
	}
	expectSafeMode(t, reports)
}

func TestASatelliteThatKeptItsDiskStartsInSafeMode(t *testing.T) {
	first, _ := launch(t)
	if err := first.disk.Close(); err != nil {
		t.Fatal(err)
	}
	again, err := Open(first.config)
	if err != nil {
		t.Fatal(err)
	}
	defer again.disk.Close()
	reports, _ := again.step((*onboard.Computer).Hail)
	expectSafeMode(t, reports)
}

func TestLyingStationsCannotBringAnOrderForward(t *testing.T) {
	s, keys := launch(t)
	defer s.disk.Close()
	start := s.clock.Now() + 600
	segment := msg.Accord(s.config.Charter.Fingerprint()).Sign(keys.Nations[0], &msg.Segment{
		Mandate: 1, Written: s.clock.Now(), Commands: []*msg.Command{{Order: 1, Mandate: 1, Start: start, DurationS: 1}},
	})
	if _, err := s.step(func(c *onboard.Computer, m onboard.Moment) onboard.Output { return c.Receive(m, segment) }); err != nil {
		t.Fatal(err)
	}
	for nation := range 2 {
		s.clock.Hear(nation, start*1000, 2)
	}
	moment, _ := s.moment()
	if log := s.computer.Advance(moment).Log; moment.Now != start || len(log) != 1 || log[0].Event != onboard.Expired {
		t.Errorf("%d s before the window by its clock, the satellite logged %+v", start-moment.Now, log)
	}
}

// To the rules, a clock that is set forward by a second makes an order that begins as another ends overlap it.
func TestAClockThatWasCorrectedDoesNotSeemToBeSetAtEveryReading(t *testing.T) {
	s, _ := standingStill(t)
	setting := clock.Setting{Mission: s.config.Charter.Start, Wall: time.Now(), Speed: 1}
	s.config.Clock.Set(setting)
	s.bootSetMs = s.clock.Read().SetMs + 400_000 // it booted so far ahead
	seen := map[int64]bool{}
	for _, jitter := range []time.Duration{-100, 100, -100, 100} {
		nudged := setting
		nudged.Mission = setting.Mission.Add(jitter * time.Millisecond)
		s.config.Clock.Set(nudged)
		m, _ := s.moment()
		seen[m.SetS] = true
	}
	if len(seen) != 1 || !seen[-400] {
		t.Errorf("it has been set by %v s, want -400", slices.Sorted(maps.Keys(seen)))
	}
}

func TestSmallStepsOfTheClockAreToldFromASettingByStations(t *testing.T) {
	s, _ := standingStill(t)
	setting := clock.Setting{Mission: s.config.Charter.Start, Wall: time.Now(), Speed: 1}
	for range 6 {
		s.config.Clock.Set(setting)
		s.clock.Now() // as a sleeper glances at it
		setting.Mission = setting.Mission.Add(-900 * time.Millisecond)
	}
	if m, _ := s.moment(); !m.Slipped || m.SetS > -3 {
		t.Errorf("after five steps the rules are told %+v", m)
	}
	s.clock.Hear(0, s.clock.NowMilli()+60_000, 1)
	if m, _ := s.moment(); m.Slipped {
		t.Errorf("after a setting the rules are told %+v", m)
	}
}
