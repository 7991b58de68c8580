package node

import (
	"context"
	"sync"
	"time"

	"accord.example/boreal/internal/clock"
	"accord.example/boreal/internal/ledger"
)

const (
	// A replica that misses a whole beat of vigilEvery was paused or starved.
	vigilEvery = 200 * time.Millisecond
	// hearAgainWithin is the time to call a partner or a station anew, on a machine that is still slow.
	hearAgainWithin = 3 * time.Second
	hearAgainBeats  = int(hearAgainWithin / vigilEvery)
)

// A vigil notices when this replica itself has stalled. The silence of lenders and
// stations then says little of them, and is no ground for a refusal, which is final.
// A replica that has not stalled waits for nobody, so a real cut costs no more time.
type vigil struct {
	abreast func(nation int) bool

	mu                sync.Mutex
	beatAt, stalledAt time.Time
	beatsLeft         []int // by nation, until its silence is its own
}

func newVigil(nations int, abreast func(nation int) bool) *vigil {
	return &vigil{abreast: abreast, beatAt: time.Now(), beatsLeft: make([]int, nations)}
}

func (v *vigil) run(ctx context.Context) {
	for clock.Pause(ctx, clock.UntilBeat(vigilEvery, 0)) {
		v.mu.Lock()
		if v.overslept() {
			v.stalledAt = time.Now()
		}
		v.beatAt = time.Now()
		for nation, left := range v.beatsLeft {
			if v.beatsLeft[nation] = max(left-1, 0); v.abreast(nation) {
				v.beatsLeft[nation] = hearAgainBeats
			}
		}
		v.mu.Unlock()
	}
}

// overslept needs mu.
func (v *vigil) overslept() bool { return time.Since(v.beatAt) > 2*vigilEvery }

// stalled holds from the instant of waking, since an order may be read before the next beat.
func (v *vigil) stalled() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.overslept() || time.Since(v.stalledAt) < hearAgainWithin
}

// expected reports whether a partner is heard, or was until very lately.
func (v *vigil) expected(nation int) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.beatsLeft[nation] > 0 || v.abreast(nation)
}

// awaitLenders waits while only partners that the stall may have silenced could help an order.
func (s *submission) awaitLenders(ctx context.Context) {
	n := s.node
	for silenced := true; silenced; silenced = silenced && clock.Pause(ctx, clock.UntilBeat(vigilEvery/2, 0)) {
		n.look(func(l *ledger.Ledger) {
			heard, shortfalls := n.Lending(l), l.Shortfalls(s.request, s.sightings)
			expected := heard
			expected.Reachable = n.vigil.expected
			silenced = expected.WorthWaiting(shortfalls) && !heard.WorthWaiting(shortfalls)
		})
	}
}
