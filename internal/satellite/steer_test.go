package satellite

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"

	"accord.example/boreal/internal/platform/bubble"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

func (antenna) SendHeader(metadata.MD) error { return nil }

// The owners have held back a clock that started ahead. A station then sets it right, and no contact follows.
func TestAClockThatWasHeldBackAndIsThenSetMissesNoWindow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, keys := launch(t)
		s.disk.Close()
		right := clock.Setting{Mission: s.config.Charter.Start, Wall: time.Now(), Speed: 1}
		ahead := right
		ahead.SkewS = 10
		s.config.Clock.Set(ahead)
		s, err := Open(s.config)
		if err != nil {
			t.Fatal(err)
		}
		defer s.disk.Close()
		now, boot := s.config.Charter.Start.Unix(), lastReport(t, s, (*onboard.Computer).Hail).Boot
		lastReport(t, s, load(signedBy(s, keys, &msg.Segment{Boot: boot, ReportedBy: now, Commands: []*msg.Command{{Order: 1, Mandate: 1, Start: now + 1200, DurationS: 1}}})))
		if _, err := s.step(load(signedBy(s, keys, &msg.Segment{Nation: 1, Boot: boot, ReportedBy: now}))); err != nil {
			t.Fatal(err)
		}

		s.config.Clock.Set(right)
		site := s.config.Charter.Stations[0]
		pass := s.flight(0).Passes([]orbit.Site{{LonDeg: site.LonDeg, LatDeg: site.LatDeg, MaskDeg: site.MaskDeg}}, now+3600, now+86400)[0]
		l := &link{stream: antenna{}, uplinks: make(chan *wire.Uplink, 1)}
		l.uplinks <- &wire.Uplink{About: &wire.Uplink_Contact{Contact: &msg.Contact{Start: pass.Start, End: pass.End}}, MissionMs: now * 1000}
		if err := s.serve(t.Context(), wire.Identity{Role: wire.Station}, l); err == nil || s.clock.Now() != now {
			t.Fatalf("the clock is %d s ahead, and the call ended with %v", s.clock.Now()-now, err)
		}

		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		s.fly(ctx)
		if receipt := lastReceipt(lastReport(t, s, (*onboard.Computer).Hail)); receipt.State != msg.State_EXECUTED {
			t.Errorf("the satellite says %v", receipt)
		}
	})
}
