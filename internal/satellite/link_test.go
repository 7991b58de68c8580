package satellite

import (
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/bubble"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// An antenna keeps what the satellite sends down.
type antenna struct {
	wire.Satellite_PassServer
	heard chan *wire.Downlink
}

func (a antenna) Send(d *wire.Downlink) error { a.heard <- d; return nil }

func TestSegmentsAreReceivedWhileTheDiskIsBusy(t *testing.T) {
	s, keys := launch(t)
	defer s.disk.Close()
	s.config.Clock.Set(clock.Setting{Mission: s.config.Charter.Start, Wall: time.Now(), Speed: 1})
	ground := antenna{heard: make(chan *wire.Downlink, 100)}
	l := &link{stream: ground, uplinks: make(chan *wire.Uplink)}

	flushed := make(chan struct{})
	s.disk = slowDisk{s.disk, func() error { <-flushed; return nil }}
	ended := make(chan error)
	go func() { ended <- s.talk(t.Context(), l, s.clock.Now()+600) }()
	for nation, key := range keys.Nations {
		segment := msg.Accord(s.config.Charter.Fingerprint()).Sign(key, &msg.Segment{
			Nation: int32(nation), Mandate: 1, Written: s.clock.Now(), Commands: []*msg.Command{{Order: 1, Mandate: 1, Start: s.clock.Now() + 900, DurationS: 1, Cancel: true}},
		})
		select {
		case l.uplinks <- &wire.Uplink{About: &wire.Uplink_Segment{Segment: segment}}:
		case <-time.After(10 * time.Second):
			t.Errorf("nation %d's segment waits for the disk", nation)
		}
	}
	close(l.uplinks)
	close(flushed)
	<-ended

	answered := map[int32]bool{}
	for range len(ground.heard) {
		if d := <-ground.heard; d.Report != nil {
			answered[d.Nation] = true
		}
	}
	if len(answered) != len(keys.Nations) {
		t.Errorf("only these nations were answered: %v", answered)
	}
}

// A station can save up its bits, and then send a heap of segments that are all signatures to check.
func TestAWindowIsNotMissedBehindSegmentsThatShareACommit(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, keys := launch(t)
		defer s.disk.Close()
		s.config.Clock.Set(clock.Setting{Mission: s.config.Charter.Start.Add(time.Minute), Wall: time.Now(), Speed: 1})
		order := msg.Accord(s.config.Charter.Fingerprint()).Sign(keys.Nations[0], &msg.Segment{
			Mandate: 1, Written: s.clock.Now(), Commands: []*msg.Command{{Order: 1, Mandate: 1, Start: s.clock.Now() + 1, DurationS: 1}},
		})
		if _, err := s.step(load(order)); err != nil {
			t.Fatal(err)
		}
		costly := func(c *onboard.Computer, m onboard.Moment) onboard.Output {
			<-time.After(100 * time.Millisecond)
			return c.Receive(m, new(msg.Signed))
		}
		if _, err := s.step(slices.Repeat([]event{costly}, waitingSegments)...); err != nil {
			t.Fatal(err)
		}

		reports, err := s.step((*onboard.Computer).Hail)
		report := new(msg.Report)
		if err != nil || report.UnmarshalVT(reports[0].Signed.Body) != nil || report.Receipts[1].State != msg.State_EXECUTED {
			t.Errorf("the satellite says %v (%v)", report.Receipts, err)
		}
	})
}

func TestDataStaysOnBoardUnlessTheStationConfirmsIt(t *testing.T) {
	for _, paused := range []bool{false, true} {
		flyOn(t, 0, nil, func(t *testing.T, s *Satellite, segment *msg.Signed) {
			ground := antenna{heard: make(chan *wire.Downlink)}
			l := &link{stream: ground, uplinks: make(chan *wire.Uplink, 1), confirms: true}
			l.uplinks <- &wire.Uplink{About: &wire.Uplink_Segment{Segment: segment}}
			go func() { _ = s.talk(t.Context(), l, s.clock.Now()+300); close(ground.heard) }()
			down := false
			for d := range ground.heard {
				if d.Confirm && paused {
					close(l.uplinks) // as the contact's end does
				} else if d.Confirm {
					l.uplinks <- &wire.Uplink{About: &wire.Uplink_Confirmation{Confirmation: true}}
				}
				report := new(msg.Report)
				if err := report.UnmarshalVT(d.Report.GetBody()); err != nil {
					t.Error(err)
				}
				down = down || slices.ContainsFunc(report.Receipts, func(r *msg.Receipt) bool { return r.Data.GetFate() == msg.Data_DOWN })
			}
			if down == paused {
				t.Errorf("the station is paused: %v, and data is reported down: %v", paused, down)
			}
		})
	}
}
