package satellite

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/bubble"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// A slowDisk begins each commit with a wait, which may fail.
type slowDisk struct {
	disk
	wait func() error
}

func (d slowDisk) Commit(changes map[string][]byte, lines []byte) error {
	if err := d.wait(); err != nil {
		return err
	}
	return d.disk.Commit(changes, lines)
}

// flyOn flies a satellite at real speed. The segment has three orders of a second each, which begin in 2, 3 and 4 s.
func flyOn(t *testing.T, commitTakes time.Duration, commitErr error, test func(t *testing.T, s *Satellite, segment *msg.Signed)) {
	bubble.Test(t, func(t *testing.T) {
		s, keys := launch(t)
		s.disk = slowDisk{s.disk, func() error { <-time.After(commitTakes); return commitErr }}
		s.config.Clock.Set(clock.Setting{Mission: s.config.Charter.Start, Wall: time.Now(), Speed: 1})
		start := slices.Collect(s.config.Charter.Dealt(0, 0, s.clock.Now()+20, s.clock.Now()+3600))[1].Start
		clock.Pause(t.Context(), time.Duration(start-2-s.clock.Now())*time.Second)
		segment := &msg.Segment{Mandate: 1, Written: s.clock.Now()}
		for i := range uint64(3) {
			segment.Commands = append(segment.Commands, &msg.Command{Order: 1 + i, Mandate: 1, LaneNumber: 1 + i, Start: start + int64(i), DurationS: 1, StorageMb: 1})
		}
		ctx, land := context.WithCancel(t.Context())
		go s.fly(ctx)
		defer s.shutDown()
		defer land()
		test(t, s, msg.Accord(s.config.Charter.Fingerprint()).Sign(keys.Nations[0], segment))
	})
}

func TestNoWindowIsMissedDuringAFlush(t *testing.T) {
	for _, takes := range []time.Duration{0, 2100 * time.Millisecond, time.Minute} {
		flyOn(t, takes, nil, func(t *testing.T, s *Satellite, segment *msg.Signed) {
			ground := antenna{heard: make(chan *wire.Downlink, 100)}
			l := &link{stream: ground, uplinks: make(chan *wire.Uplink, 1)}
			l.uplinks <- &wire.Uplink{About: &wire.Uplink_Segment{Segment: segment}}
			if err := s.talk(t.Context(), l, s.clock.Now()+300); err != nil {
				t.Fatal(err)
			}
			var last *msg.Report
			for range len(ground.heard) {
				if d := <-ground.heard; d.Report != nil && d.Nation == 0 {
					last = new(msg.Report)
					if err := last.UnmarshalVT(d.Report.Body); err != nil {
						t.Fatal(err)
					}
				}
			}
			ran := map[uint64]bool{}
			for _, r := range last.GetReceipts() {
				if r.State == msg.State_EXECUTED {
					ran[r.Order] = true
				}
			}
			if len(ran) != 3 {
				t.Errorf("with commits of %v, %d of 3 orders ran: %v", takes, len(ran), last.GetReceipts())
			}
		})
	}
}

// The hail changes nothing, but it tells of runs that are still on their way to the disk.
func TestAReportWaitsForEveryCommitBeforeIt(t *testing.T) {
	for _, c := range []struct {
		hailAfter time.Duration
		err       error
	}{{10 * time.Second, nil}, {70 * time.Second, nil}, {10 * time.Second, errors.New("no space")}} {
		flyOn(t, time.Minute, c.err, func(t *testing.T, s *Satellite, segment *msg.Signed) {
			began := time.Now()
			s.apply(load(segment))
			clock.Pause(t.Context(), c.hailAfter)
			reports, err := s.step((*onboard.Computer).Hail)
			if c.err != nil && (len(reports) > 0 || !errors.Is(err, errDiskFailed)) ||
				c.err == nil && (len(reports) == 0 || time.Since(began) != 2*time.Minute) {
				t.Errorf("%+v: %d reports left after %v, with error %v", c, len(reports), time.Since(began), err)
			}
		})
	}
}

// The first commit has the loading of the orders, and the second their runs.
func TestAContactOpensAtOnceWithWhatIsSaved(t *testing.T) {
	flyOn(t, time.Minute, nil, func(t *testing.T, s *Satellite, segment *msg.Signed) {
		s.apply(load(segment))
		for _, want := range []int{0, 3, 6} {
			clock.Pause(t.Context(), 50*time.Second)
			began, report := time.Now(), new(msg.Report)
			reports, err := s.hail().await(t.Context())
			if err != nil || report.UnmarshalVT(reports[0].Signed.Body) != nil || time.Since(began) > 0 ||
				len(report.Receipts) != want || report.ReceiptsThrough != uint64(want) {
				t.Errorf("after %v the satellite says %v (%v); want %d receipts", time.Since(began), report, err, want)
			}
		}
	})
}
