package satellite

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"accord.example/boreal/internal/clock"
	"accord.example/boreal/internal/msg"
	"accord.example/boreal/internal/onboard"
)

// The jump comes while the satellite sleeps until the window. The wall clock is fake, so a busy host can't wake it late.
func TestASatelliteRunsOnTimeThroughAJumpInItsClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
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
