package node

import (
	"context"
	"sync"
	"time"

	"accord.example/boreal/internal/platform/clock"
)

const (
	// A replica that misses a whole check was paused, or starved of processor time.
	stallCheckEvery = 200 * time.Millisecond
	// reconnectWithin is how long reconnecting to a partner or a station may take after a stall, on a
	// machine that is still slow.
	reconnectWithin = 3 * time.Second
	reconnectChecks = int(reconnectWithin / stallCheckEvery)
)

// A stallDetector notices when this replica itself has stalled. Lenders and stations then seem silent
// through no fault of theirs, and an order must not be refused for that, since a refusal is final.
// A replica that has not stalled waits for nobody, so a real cut costs no extra time.
type stallDetector struct {
	inTouch func(nation int) bool

	mu                   sync.Mutex
	checkedAt, stalledAt time.Time
	checksLeft           []int // by nation: how much longer our stall may explain its silence
}

func newStallDetector(nations int, inTouch func(nation int) bool) *stallDetector {
	return &stallDetector{inTouch: inTouch, checkedAt: time.Now(), checksLeft: make([]int, nations)}
}

func (v *stallDetector) run(ctx context.Context) {
	for clock.Pause(ctx, clock.UntilBeat(stallCheckEvery, 0)) {
		v.mu.Lock()
		if v.missedCheck() {
			v.stalledAt = time.Now()
		}
		v.checkedAt = time.Now()
		for nation, left := range v.checksLeft {
			if v.checksLeft[nation] = max(left-1, 0); v.inTouch(nation) {
				v.checksLeft[nation] = reconnectChecks
			}
		}
		v.mu.Unlock()
	}
}

// missedCheck reports whether a whole check has been missed. The caller holds mu.
func (v *stallDetector) missedCheck() bool { return time.Since(v.checkedAt) > 2*stallCheckEvery }

// stalled reports whether the replica has stalled lately. It is true from the instant of waking, since
// an order may be read before the next check notices.
func (v *stallDetector) stalled() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.missedCheck() || time.Since(v.stalledAt) < reconnectWithin
}

// hears reports whether a partner is heard, or was until a stall of our own that may have silenced it.
func (v *stallDetector) hears(nation int) bool {
	if v.inTouch(nation) {
		return true
	}
	stalled := v.stalled()
	v.mu.Lock()
	defer v.mu.Unlock()
	return stalled && v.checksLeft[nation] > 0
}
