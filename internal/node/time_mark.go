package node

import (
	"context"
	"encoding/json"
	"hash/crc32"
	"os"
	"path/filepath"
	"time"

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
	BridgedMs     int64  `json:",omitempty"`
	Sum           uint32 // of the rest
}

func (m timeMark) sum() uint32 {
	m.Sum = 0
	return sumOf(m)
}

// savedAnchors let a replica read the time from its stations after its machine has restarted.
type savedAnchors struct {
	Era     uint64
	Anchors []timekeeping.Anchor
	Sum     uint32 // of the rest
}

func (a savedAnchors) sum() uint32 {
	a.Sum = 0
	return sumOf(a)
}

func sumOf(value any) uint32 {
	text, _ := json.Marshal(value)
	return crc32.ChecksumIEEE(text)
}

const markFile, anchorsFile = "time.json", "anchors.json"

func (t *timekeeper) load(file string, value any) (ok bool) {
	text, err := os.ReadFile(filepath.Join(t.node.config.Dir, file))
	return err == nil && json.Unmarshal(text, value) == nil
}

func (t *timekeeper) save(file string, value any) (ok bool) {
	text, err := json.Marshal(value)
	if err == nil {
		err = durable.Replace(filepath.Join(t.node.config.Dir, file), text, 0o600)
	}
	if err != nil {
		t.unsaved.Do(func() { t.node.log.Warn("the kept time could not be saved", "error", err) })
	}
	return err == nil
}

// resume takes up the kept clock of the last process.
func (t *timekeeper) resume() {
	var anchors savedAnchors
	if t.load(anchorsFile, &anchors) && anchors.Sum == anchors.sum() {
		t.keeper.ResumeAnchors(anchors.Era, anchors.Anchors)
	}
	var mark timeMark
	if !t.load(markFile, &mark) || mark.Sum != mark.sum() {
		return
	}
	t.with(func(k *timekeeping.Keeper, m timekeeping.Moment) {
		if nowMs, ok := t.node.config.Clock.Carry(mark.Mark); ok {
			k.Resume(m, timekeeping.Reading{KeptMs: nowMs, Era: mark.Era, CountedFromMs: mark.CountedFromMs, BridgedMs: mark.BridgedMs})
		}
	})
}

// keepMark saves a new mark whenever the last one no longer leads to the kept clock's time.
func (t *timekeeper) keepMark(ctx context.Context) {
	const closeWallMs = 100
	var saved timeMark
	own := t.node.config.Clock
	clock.Every(ctx, compareEvery, func() {
		r := t.reading()
		mark, ok := own.Mark(r.KeptMs)
		carriedMs, carried := own.Carry(saved.Mark)
		offMs := max(carriedMs-r.KeptMs, r.KeptMs-carriedMs)
		sameCount := saved.Era == r.Era && saved.CountedFromMs == r.CountedFromMs && saved.BridgedMs == r.BridgedMs
		if !ok || r.KeptMs == 0 || carried && sameCount && float64(offMs) <= closeWallMs*max(r.Speed, 1) {
			return
		}
		next := timeMark{Mark: mark, Era: r.Era, CountedFromMs: r.CountedFromMs, BridgedMs: r.BridgedMs}
		if next.Sum = next.sum(); t.save(markFile, next) {
			saved = next
		}
	})
}

// keepAnchors saves the anchors whenever they have changed.
func (t *timekeeper) keepAnchors(ctx context.Context) {
	var saved savedAnchors
	clock.Every(ctx, time.Second, func() {
		next := saved
		t.with(func(k *timekeeping.Keeper, m timekeeping.Moment) {
			if k.Read(m).KeptMs != 0 {
				next = savedAnchors{Era: m.Era, Anchors: k.Anchors()}
				next.Sum = next.sum()
			}
		})
		if next.Sum != saved.Sum && t.save(anchorsFile, next) {
			saved = next
		}
	})
}
