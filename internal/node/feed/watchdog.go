package feed

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

var (
	errSilent = errors.New("the source has fallen silent")
	errSlow   = fmt.Errorf("%w, though its line is busy", errSilent)
)

// busyBytes is more than pings and probes bring while a watchdog waits.
const busyBytes = 256

// A watchdog tells a source that has fallen silent from a chunk that is crossing a thin link.
// gRPC shows a message only once it is whole, so the watchdog counts the bytes of the line. What
// we wait for may be among those or behind them, and hanging up would only have it sent again.
type watchdog struct {
	readBytes *atomic.Int64
	hangUp    func(error)

	mu       sync.Mutex
	timer    *time.Timer // nil while it is stopped
	hadBytes int64
}

// start waits for the limit, and then for at most the grace while the line stays busy.
func (w *watchdog) start(limit, grace time.Duration) {
	w.stop()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.hadBytes = w.readBytes.Load()
	last, step := time.Now().Add(limit+grace), max(limit, silence)
	var timer *time.Timer
	timer = time.AfterFunc(limit, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		switch readBytes := w.readBytes.Load(); {
		case w.timer != timer:
		case readBytes-w.hadBytes < busyBytes:
			w.hangUp(errSilent)
		case !time.Now().Before(last):
			w.hangUp(errSlow)
		default:
			w.hadBytes, step = readBytes, min(2*step, backlogSilence)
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
