package node

import (
	"context"
	"encoding/json"
	"hash/crc32"
	"os"
	"path/filepath"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/durable"
	"accord.example/boreal/internal/rules/timekeeping"
)

// A timeMark lets the kept clock outlive its process, for as long as the machine stays up. So
// replicas that all restart under a bad time server still know the time. A mark that is lost or
// damaged costs only that.
type timeMark struct {
	clock.Mark
	Era           uint64
	CountedFromMs int64
	Sum           uint32 // of the rest
}

func (m timeMark) sum() uint32 {
	m.Sum = 0
	text, _ := json.Marshal(m)
	return crc32.ChecksumIEEE(text)
}

func (t *timekeeper) markPath() string { return filepath.Join(t.node.config.Dir, "time.json") }

// resume takes up the kept clock of the last process.
func (t *timekeeper) resume() {
	var mark timeMark
	if text, err := os.ReadFile(t.markPath()); err != nil || json.Unmarshal(text, &mark) != nil || mark.Sum != mark.sum() {
		return
	}
	t.with(func(k *timekeeping.Keeper, m timekeeping.Moment) {
		if nowMs, ok := t.node.config.Clock.Carry(mark.Mark); ok {
			k.Resume(m, mark.Era, mark.CountedFromMs, nowMs)
		}
	})
}

// keepMark saves a new mark whenever the last one no longer leads to the kept clock's time.
func (t *timekeeper) keepMark(ctx context.Context) {
	const closeWallMs = 100
	var saved timeMark
	own, warned := t.node.config.Clock, false
	clock.Every(ctx, compareEvery, func() {
		r := t.reading()
		mark, ok := own.Mark(r.KeptMs)
		carriedMs, carried := own.Carry(saved.Mark)
		offMs := max(carriedMs-r.KeptMs, r.KeptMs-carriedMs)
		if !ok || r.KeptMs == 0 || carried && saved.Era == r.Era && saved.CountedFromMs == r.CountedFromMs && float64(offMs) <= closeWallMs*max(r.Speed, 1) {
			return
		}
		next := timeMark{Mark: mark, Era: r.Era, CountedFromMs: r.CountedFromMs}
		next.Sum = next.sum()
		text, err := json.Marshal(next)
		if err == nil {
			err = durable.Replace(t.markPath(), text, 0o600)
		}
		if err == nil {
			saved = next
		} else if !warned {
			warned = true
			t.node.log.Warn("the kept time could not be saved", "error", err)
		}
	})
}
