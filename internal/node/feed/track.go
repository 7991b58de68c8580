package feed

import (
	"sync"
	"sync/atomic"
	"time"

	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/world/msg"
)

// staleAfter outlasts an election at a partner, and is well within the 10 s in which its orders are promised.
const staleAfter = 5 * time.Second

// unreachableAfter leaves time to find a relay before anyone is told of a cut.
const unreachableAfter = 1500 * time.Millisecond

// A track is what this process has heard of one log. It also wakes the streams that pass the log
// on. Its methods take the time as an argument, and read no clock.
type track struct {
	mu      sync.Mutex
	changed chan struct{}

	stamp *msg.Chunk // the newest heartbeat
	// wallMs is the time of the newest that wasn't dated well ahead of our clock, and aheadMs of the newest that was.
	// They are kept apart, or a clock that was wrong once would make all later ones seem old.
	wallMs, aheadMs int64
	asOf            time.Time // up to when it vouches for the log
	sureOf          time.Time // the same by our own clock, which takes the owner's own line or a Pulse
	wholeAt         time.Time // likewise, but with the difference of the clocks taken out, and one crossing later
	lateness        lateness  // of the heartbeats on the owner's own line
	via             int
	// The next chunk is due from the owner itself by directUntil, and from any source by until.
	directUntil, until time.Time
	// caughtUpUntil is when the owner's next heartbeat is due, which says that we lack nothing.
	caughtUpUntil time.Time
	// holding says that we are still taking in entries from the owner. If that time counted as the
	// owner's silence, a busy replica would turn to relays, and be sent everything again. Nor
	// do we cease to count as caught up meanwhile.
	holding bool
	heldAt  time.Time
	// saving counts the chunks with entries that are being taken in, from relays too.
	saving atomic.Int32
	// full says that the log's entries are being refused for lack of room, so that holding some is
	// no sign of news.
	full bool

	// begun is when following began, at a start or after damage. Our copy may have lost entries
	// before then. filled is set once it has caught up since, and stays set.
	begun  time.Time
	filled bool
	// drawing says that our copy is being brought level with a sibling's, and drawnAt when that last ended.
	drawing bool
	drawnAt time.Time

	suspected time.Time

	position   atomic.Uint64            // how far we have the log, as last heard
	takenBytes atomic.Int64             // of chunks with entries, ever
	replica    atomic.Int32             // of its owner, that was last called
	confirms   atomic.Pointer[uint64]   // how far its owner last said that it has our claims
	source     atomic.Pointer[supplier] // the last
}

// next returns a channel that is closed at the next change.
func (t *track) next() <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.changed == nil {
		t.changed = make(chan struct{})
	}
	return t.changed
}

func (t *track) wake() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.changed != nil {
		close(t.changed)
		t.changed = nil
	}
}

// heard notes a chunk that has been taken in. It returns how long to wait for the source's next
// one, or 0 if this one shows no sign of life.
//
// A heartbeat on the owner's own connection is live, whatever the owner's clock says. A relay could
// replay an old one, so its heartbeat counts only if it is newer than the last. Until the relay is level with us, it
// sends heads that it has kept, and a wrong clock may be all that makes one of those seem new.
func (t *track) heard(now time.Time, e *chain.Extension, via int, direct, level bool, rest time.Duration) (lease time.Duration) {
	defer t.wake()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.position.Store(max(t.position.Load(), e.Head.Position))
	newestMs := &t.wallMs
	if e.Head.WallMs > now.Add(maxRelayLag).UnixMilli() {
		newestMs = &t.aheadMs
	}
	stamped := e.Head.WallMs > 0 && (direct || e.Head.WallMs > *newestMs)
	if stamped && !direct && !level && now.Sub(time.UnixMilli(e.Head.WallMs)) < max(maxRelayLag, staleAfter) {
		if e.Grows() {
			lease = unreachableAfter
		}
		return lease
	}
	if stamped {
		t.filled = t.filled || direct || e.Head.WallMs >= t.begun.UnixMilli()
		*newestMs = e.Head.WallMs
		// A clock that is ahead must not make the view stay young.
		t.asOf = time.UnixMilli(min(e.Head.WallMs, now.UnixMilli()) - int64(e.Head.LagMs))
		t.stamp = &msg.Chunk{After: e.Head.Position, Previous: e.Head.Hash, Head: e.Chunk().Head, Checkpoint: e.Checkpoint}
	}
	switch written := time.UnixMilli(min(e.Head.WallMs, now.UnixMilli())); {
	case direct && stamped:
		lease, t.directUntil, t.until = silence+rest, now.Add(silence+rest), now.Add(silence+rest)
		t.caughtUpUntil, t.sureOf = t.directUntil, t.asOf
		t.lateness.heard(now, time.UnixMilli(e.Head.WallMs))
		t.lateness.rest, t.wholeAt = rest, t.lateness.writtenAt.Add(-time.Duration(e.Head.LagMs)*time.Millisecond)
	case direct && (e.Grows() || e.Repeats):
		lease, t.directUntil, t.until = backlogSilence, now.Add(backlogSilence), now.Add(backlogSilence)
		t.stamp = nil // it may be from before a cut, and would be passed on as news
	case stamped && now.Sub(written) < maxRelayLag:
		// The relay gets time to turn to another replica. The owner, though, was
		// last alive when it wrote this, however late it reaches us.
		lease, t.until, t.wholeAt = unreachableAfter, written.Add(silence), t.asOf
	default:
		return 0
	}
	t.via = via
	return lease
}

// assure notes that we have all that the log had at some moment.
func (t *track) assure(of time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if of.After(t.sureOf) {
		t.sureOf = of
	}
}

// assured is progress, for claims: it takes no relay's word for the view's age.
func (t *track) assured(now time.Time) Progress {
	p := t.progress(now)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.sureOf.Before(p.AsOf) {
		p.AsOf = t.sureOf
	}
	return p
}

func (t *track) hold(now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.holding, t.heldAt = true, now
}

func (t *track) release() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.holding = false
}

func (t *track) taking() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.saving.Load() > 0 && !t.full
}

func (t *track) setFull(full bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.full = full
}

// forget takes back all that was heard, since our copy of the log is gone, and is to be filled again.
func (t *track) forget() {
	t.unhear()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.filled = false
}

// unhear makes the log's owner one that has yet to be heard.
func (t *track) unhear() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.position.Store(0)
	t.stamp, t.wallMs, t.aheadMs, t.asOf, t.sureOf = nil, 0, 0, time.Time{}, time.Time{}
	t.directUntil, t.until, t.caughtUpUntil, t.wholeAt = time.Time{}, time.Time{}, time.Time{}, time.Time{}
}

func (t *track) begin(now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.begun = now
}

func (t *track) fill() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.filled = true
}

func (t *track) setDrawing(now time.Time, drawing bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.drawing, t.drawnAt = drawing, now
}

// drewLately allows the owner time to answer, since it may be called only once the drawing is over.
func (t *track) drewLately(now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.drawing || now.Sub(t.drawnAt) < quietAfter
}

func (t *track) isFilled() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.filled
}

func (t *track) direct(now time.Time) bool { return t.progress(now).Direct }

// directFor is how much longer direct holds if nothing more is heard.
func (t *track) directFor(now time.Time) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return max(t.directUntil.Add(detourAfter).Sub(now), 0)
}

// punctual is direct without the grace: it ends as soon as the owner's next chunk is overdue.
func (t *track) punctual(now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.holding && !t.full || now.Before(t.directUntil)
}

func (t *track) caughtUp(now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.lasts(t.caughtUpUntil, now)
}

// inBacklog reports whether the owner's chunks have been stopping short of its log's end. A first
// chunk that is still being taken in shows no such thing, and a new leader has one of most logs.
func (t *track) inBacklog(now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.lasts(t.directUntil, now) && !t.lasts(t.caughtUpUntil, now)
}

// lasts reports whether a lease is still good. None runs out while entries are held. It needs mu.
func (t *track) lasts(until, now time.Time) bool {
	if t.holding && !t.full {
		now = t.heldAt
	}
	return now.Before(until.Add(detourAfter))
}

func (t *track) progress(now time.Time) Progress {
	t.mu.Lock()
	defer t.mu.Unlock()
	taking := t.holding && !t.full
	return Progress{
		AsOf:      t.asOf,
		Reachable: taking || now.Before(t.until.Add(unreachableAfter)),
		Direct:    taking || now.Before(t.directUntil.Add(detourAfter)),
		Via:       t.via,
	}
}

// heartbeat returns the newest heartbeat, if any, and whether more can be expected.
func (t *track) heartbeat(now time.Time) (stamp *msg.Chunk, reachable bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.stamp, now.Before(t.until.Add(detourAfter))
}

func (t *track) suspicionDue(now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now.Sub(t.suspected) < time.Second {
		return false
	}
	t.suspected = now
	return true
}
