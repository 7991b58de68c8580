package feed

import (
	"math/rand/v2"
	"time"
)

const (
	// A backlog of claims is sent at entryTakes for each entry, but within longestSpread
	// however large it is: that is half of the 5 s that we allow for catching up.
	entryTakes    = 100 * time.Microsecond
	longestSpread = 2500 * time.Millisecond
	// ownersHeadStart keeps a relay from sending what the owner is about to. When a cut
	// ends, both are reached at once, and the reader leaves the relay as it hears the owner.
	ownersHeadStart = time.Second
	// Fewer entries than this cost a relay too little to make its reader wait. But an entry has all the claims
	// of a desk's batch, so it also waits once a chunk turns out to have so many bytes.
	leastHeldBack, leastHeldBackBytes = 1000, 64 << 10
)

// A backlog is what a stream's reader lacked when it called. Sent at once, the backlogs
// after a cut would take every processor on both sides, and live orders would wait.
//
// Its timetable is fixed at the start. So a sender or reader that is slower than
// that is never held up, and nor is anything that the log gains meanwhile.
type backlog struct {
	from, to uint64 // positions
	called   time.Time
	begins   time.Time
	spread   time.Duration
}

func newBacklog(now time.Time, from, to uint64, relayed bool) backlog {
	if from >= to {
		return backlog{}
	}
	spread := entryTakes * time.Duration(min(to-from, uint64(longestSpread/entryTakes)))
	// Streams that begin together must not keep in step.
	wait := rand.N(spread / 8)
	if relayed && to-from >= leastHeldBack {
		wait += ownersHeadStart
	}
	return backlog{from, to, now, now.Add(wait), spread}
}

// yieldToOwner gives the owner its head start, if a chunk that is about to be relayed is large.
func (b *backlog) yieldToOwner(chunkBytes int) {
	if earliest := b.called.Add(ownersHeadStart); chunkBytes >= leastHeldBackBytes && b.begins.Before(earliest) {
		b.begins = earliest
	}
}

// due is when to send what comes after a position.
func (b backlog) due(after uint64) time.Time {
	if after >= b.to {
		return time.Time{}
	}
	return b.begins.Add(time.Duration(float64(b.spread) * float64(after-b.from) / float64(b.to-b.from)))
}
