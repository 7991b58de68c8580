package satellite

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/bubble"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// lastReport gives the satellite one event, and returns its last report to nation 0.
func lastReport(t *testing.T, s *Satellite, e event) *msg.Report {
	t.Helper()
	reports, err := s.step(e)
	if err != nil {
		t.Fatal(err)
	}
	report := new(msg.Report)
	for _, r := range reports {
		if r.Nation == 0 {
			report.Reset()
			if err := report.UnmarshalVT(r.Signed.Body); err != nil {
				t.Fatal(err)
			}
		}
	}
	return report
}

func uplink(s *Satellite, keys *charter.Keyring, segment *msg.Segment) event {
	return load(signedBy(s, keys, segment))
}

// lastReceipt is the newest receipt, or an empty one.
func lastReceipt(report *msg.Report) *msg.Receipt {
	if n := len(report.Receipts); n > 0 {
		return report.Receipts[n-1]
	}
	return new(msg.Receipt)
}

// The satellite starts with its clock a year ahead, and the stations set it right within seconds.
func TestASatelliteWhoseClockIsSetRightWorksAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, keys, err := charter.Reference(charter.Size{Nations: 3, Stations: 3, Satellites: 6})
		if err != nil {
			t.Fatal(err)
		}
		setting := clock.Setting{Mission: c.Start, Wall: time.Now(), Speed: 1}
		right := clock.Fixed(setting)
		setting.SkewS = 365 * 24 * 3600
		s, err := Open(Config{Charter: c, Key: keys.Satellites[0], Clock: clock.Fixed(setting), DataDir: t.TempDir()})
		if err != nil {
			t.Fatal(err)
		}
		defer func() { s.disk.Close() }()
		for range 2 {
			s.clock.Hear(0, right.NowMilli(), 2)
			s.clock.Hear(1, right.NowMilli(), 2)
			<-time.After(2 * time.Second)
		}
		if s.clock.Now() != right.Now() {
			t.Fatal("the stations did not set the clock")
		}

		boot, start := lastReport(t, s, (*onboard.Computer).Hail).Boot, c.Start.Unix()+600
		lastReport(t, s, uplink(s, keys, &msg.Segment{Nation: 1, Boot: boot, Written: right.Now()}))
		lastReport(t, s, uplink(s, keys, &msg.Segment{Boot: boot, Written: right.Now(), Commands: []*msg.Command{{Order: 1, Mandate: 1, Start: start, DurationS: 1}}}))
		s.clock.SleepUntil(t.Context(), start*1000, nil)
		lastReport(t, s, (*onboard.Computer).Advance)
		s.clock.SleepUntil(t.Context(), (start+1)*1000, nil)
		if last := lastReceipt(lastReport(t, s, (*onboard.Computer).Hail)); last.State != msg.State_EXECUTED {
			t.Errorf("ten minutes later an order is %s (%s), as will be all for a year", last.State.Word(), last.Reason.Word())
		}
	})
}

// Order numbers begin again under a new charter, so a satellite that named an old one would halt the new ledger.
func TestASatelliteRemembersNothingOfAnotherAccord(t *testing.T) {
	s, keys := launch(t)
	cancel := &msg.Command{Order: 18, Mandate: 1, Start: s.clock.Now() + 600, DurationS: 1, Cancel: true}
	if got := lastReceipt(lastReport(t, s, uplink(s, keys, &msg.Segment{Commands: []*msg.Command{cancel}}))); got.Order != 18 {
		t.Fatalf("the receipt is %v", got)
	}
	config := s.config
	next, nextKeys, err := charter.Reference(charter.Size{Nations: 3, Stations: 4, Satellites: 6})
	if err := errors.Join(err, s.disk.Close()); err != nil {
		t.Fatal(err)
	}
	config.Charter, config.Key = next, nextKeys.Satellites[0]
	again, err := Open(config)
	if err != nil {
		t.Fatal(err)
	}
	defer again.disk.Close()
	if report := lastReport(t, again, (*onboard.Computer).Hail); report.HighestOrder != 0 || len(report.Receipts) > 0 || report.Boot == 0 {
		t.Errorf("the new Accord is told %v", report)
	}
	if kept, _ := filepath.Glob(statePath(config.DataDir, 0) + ".accord-*"); len(kept) != 1 {
		t.Errorf("the old disk is kept as %q", kept)
	}
}
