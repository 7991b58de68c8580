package satellite

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/bubble"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// The jump comes while the satellite sleeps until the window. The wall clock is fake, so a busy host can't wake it late.
func TestASatelliteRunsOnTimeThroughAJumpInItsClock(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, keys := launch(t)
		defer s.disk.Close()
		start := s.clock.Now() + 1200
		lastReport(t, s, uplink(s, keys, &msg.Segment{Commands: []*msg.Command{{Order: 1, Mandate: 1, Start: start, DurationS: 1}}}))
		running := clock.Setting{Mission: s.config.Charter.Start, Wall: time.Now(), Speed: 600}
		s.config.Clock.Set(running)
		skewed := running
		skewed.SkewS = 24 * 3600
		time.AfterFunc(time.Second, func() { s.config.Clock.Set(skewed) })
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		s.fly(ctx)

		log, err := os.ReadFile(LogPath(s.config.LogDir, 0))
		var ran []int64 // by the true clock
		for line := range bytes.Lines(log) {
			var e onboard.Entry
			if json.Unmarshal(line, &e) == nil && e.Event == onboard.Executed {
				ran = append(ran, running.At(time.UnixMilli(e.WallMs)).Unix())
			}
		}
		if err != nil || len(ran) != 1 || ran[0] != start {
			t.Errorf("the order for %d ran at %v (%v)", start, ran, err)
		}
	})
}

// The clock takes two steps of 0.6 s during the first order. Those are too small to be ignored.
func TestAnOrderRunsThoughTheClockGainsDuringTheOneBefore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, keys := launch(t)
		defer s.disk.Close()
		start := s.clock.Now() + 600
		lastReport(t, s, uplink(s, keys, &msg.Segment{Commands: []*msg.Command{
			{Order: 1, Mandate: 1, Start: start, DurationS: 10}, {Order: 2, Mandate: 1, Start: start + 10, DurationS: 10},
		}}))
		running := clock.Setting{Mission: s.config.Charter.Start, Wall: time.Now(), Speed: 1}
		s.config.Clock.Set(running)
		for at, skewS := range map[time.Duration]float64{603 * time.Second: 0.6, 606 * time.Second: 1.2} {
			skewed := running
			skewed.SkewS = skewS
			time.AfterFunc(at, func() { s.config.Clock.Set(skewed) })
		}
		ctx, cancel := context.WithTimeout(t.Context(), 11*time.Minute)
		defer cancel()
		s.fly(ctx)
		if receipt := lastReceipt(lastReport(t, s, (*onboard.Computer).Hail)); receipt.Order != 2 || receipt.State != msg.State_EXECUTED {
			t.Errorf("the satellite says %v", receipt)
		}
	})
}
