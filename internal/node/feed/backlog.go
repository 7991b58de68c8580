package feed

import (
	"math/rand/v2"
	"time"
)

const (
	// A backlog of claims is sent at spreadPerEntry for each entry, but within maxBacklogSpread
	// however large it is: that is about half of the 3 s that we allow for catching up.
	spreadPerEntry   = 100 * time.Microsecond
	maxBacklogSpread = 1600 * time.Millisecond
	// ownersHeadStart keeps a relay from sending what the owner is about to. When a cut
	// ends, both are reached at once, and the reader leaves the relay as it hears the owner.
	ownersHeadStart = time.Second
	// Fewer entries than this don't count as a backlog: they are too cheap to be worth delaying.
	minBacklogEntries = 1000
)

// A backlog is what a stream's reader lacked when it called. Sent at once, the backlogs
// after a cut would take every processor on both sides, and live orders would wait.
//
// Its schedule is fixed at the start. So a sender or reader that is slower than that is never held up,
// and nor is anything that the log gains meanwhile.
type backlog struct {
	from, to uint64 // positions
	begins   time.Time
	spread   time.Duration
}

func newBacklog(now time.Time, from, to uint64, relayed bool) backlog {
	if from >= to {
		return backlog{}
	}
	spread := spreadPerEntry * time.Duration(min(to-from, uint64(maxBacklogSpread/spreadPerEntry)))
	// Jitter, so that streams which begin together don't all send at once.
	wait := rand.N(spread / 8)
	if relayed && to-from >= minBacklogEntries {
		wait += ownersHeadStart
	}
	return backlog{from, to, now.Add(wait), spread}
}

// due is when to send what comes after a position.
func (b backlog) due(after uint64) time.Time {
	if after < b.from || after >= b.to {
		return time.Time{}
	}
	return b.begins.Add(time.Duration(float64(b.spread) * float64(after-b.from) / float64(b.to-b.from)))
}
