package feed

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"accord.example/boreal/internal/wire"
)

var (
	errSilent = errors.New("the source has fallen silent")
	errSlow   = fmt.Errorf("%w, though its line is busy", errSilent)
)

// A watchdog tells a source that has fallen silent from a chunk that is crossing a thin link.
// What we wait for may be among the bytes that the line brings, or behind them, and hanging up would only have it sent again.
type watchdog struct {
	inflow *wire.Inflow
	hangUp func(error)

	mu    sync.Mutex
	timer *time.Timer // nil while it is stopped
}

// start waits for the limit, and then for at most the grace while the line stays busy.
func (w *watchdog) start(limit, grace time.Duration) {
	w.stop()
	w.mu.Lock()
	defer w.mu.Unlock()
	lookedAt := time.Now()
	last, step := time.Now().Add(limit+grace), max(limit, silence)
	var timer *time.Timer
	timer = time.AfterFunc(limit, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		switch {
		case w.timer != timer:
		case !w.inflow.HeardAt(lookedAt).After(lookedAt):
			w.hangUp(errSilent)
		case !time.Now().Before(last):
			w.hangUp(errSlow)
		default:
			lookedAt, step = time.Now(), min(2*step, backlogSilence)
			timer.Reset(step)
		}
	})
	w.timer = timer
}

func (w *watchdog) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.timer != nil {
		w.timer.Stop()
		w.timer = nil
	}
}
