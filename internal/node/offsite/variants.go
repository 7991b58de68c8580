package offsite

import (
	"os"
	"strings"
	"time"

	"accord.example/boreal/internal/platform/clock"
)

// These are for a comparison; see journal/streamed-rounds.md.
var (
	// onDemand sends a change before the beat only if something waits for it.
	onDemand = strings.Contains(os.Getenv("BOREAL_STREAM"), "demand")
	// quickest sends it only to the quickest majority, and to the others once the gate has been stuck for overdue.
	quickest = strings.Contains(os.Getenv("BOREAL_STREAM"), "quickest")
)

const overdue = 20 * time.Millisecond

func (s *sending) awaitTurn(to *stream, k *keeper, sent uint64) {
	beat := time.After(clock.UntilBeat(sendEvery, 0))
	for g := s.Gate; ; {
		g.mu.Lock()
		due, grown := g.stored, g.grown.next()
		var urged <-chan struct{}
		if onDemand {
			due, urged = min(due, g.wanted), g.urged.next()
		}
		needed := due > sent && (!quickest || due > g.safe)
		g.mu.Unlock()
		var late <-chan time.Time
		if stuck := g.stuckFor(); needed && (!quickest || !k.slow.Load() || stuck >= overdue) {
			return
		} else if needed {
			late = time.After(overdue - stuck)
		}
		select {
		case <-grown:
		case <-urged:
		case <-late:
		case <-beat:
			return
		case <-to.ctx.Done():
			return
		}
	}
}
