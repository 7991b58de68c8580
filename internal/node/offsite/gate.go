package offsite

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"
)

// ErrOvertaken means that what was held may never become safe.
var ErrOvertaken = errors.New("the ledger has halted or been replaced before most keepers had its last changes")

// A Mark is a position in the nation's log of changes, and the log's hash there.
type Mark struct {
	Position uint64
	Hash     []byte
	Index    uint64 // of Raft's log, which has all the entries that led there
}

// A Gate keeps a replica from telling anyone of a change until that is safe: a quorum of the nation's stations has flushed it.
// The zero Gate is that of an empty log.
type Gate struct {
	mu     sync.Mutex
	end    Mark
	stored uint64 // the position up to which readers of the store see the log
	safe   uint64
	wanted uint64 // the furthest that anyone has waited for
	pushed uint64 // the index up to which Raft's log is to be sent at once, though nothing has changed
	halted bool   // such a ledger sends no copy, and confirms no order
	unkept bool   // the nation has no station
	epoch  uint64 // counts halts, and replacements of the ledger

	unsafeSince time.Time // since when something has been unsafe, and safe has not moved

	waits map[chan struct{}]uint64 // each is closed once its position is safe, or the ledger's state has changed
	urged signal                   // when more is wanted
	grown signal                   // when more is stored
}

// A signal wakes all who wait for it. Its owner's lock guards it.
type signal struct{ waiters chan struct{} }

func (s *signal) next() <-chan struct{} {
	if s.waiters == nil {
		s.waiters = make(chan struct{})
	}
	return s.waiters
}

func (s *signal) give() {
	if s.waiters != nil {
		close(s.waiters)
		s.waiters = nil
	}
}

// Note must be told how the ledger stands after each change, before any reader can see that change.
func (g *Gate) Note(end Mark, halted, unkept bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if halted && !g.halted {
		g.epoch++
	}
	if halted != g.halted || unkept != g.unkept {
		g.wake(math.MaxUint64)
	}
	if g.wanted > g.end.Position {
		g.urged.give()
	}
	g.end, g.halted, g.unkept = end, halted, unkept
}

// Stored must be told once readers of the store can see what Note was told of. The leader then sends that.
func (g *Gate) Stored() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.stored == g.end.Position {
		return
	}
	if g.stored <= g.safe {
		g.unsafeSince = time.Now()
	}
	g.stored = g.end.Position
	g.grown.give()
}

// storedEnd returns how far the store has the log, and a channel that is closed once it has more.
func (g *Gate) storedEnd() (position uint64, grown <-chan struct{}) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.stored, g.grown.next()
}

// logEnd returns the index of Raft's last entry, which covers all that has been read, and that up to which the log is pushed.
func (g *Gate) logEnd() (index, pushed uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.end.Index, g.pushed
}

// pushLog has all of Raft's log sent at once, and returns its end.
func (g *Gate) pushLog() (index uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.pushed = g.end.Index
	g.grown.give()
	return g.pushed
}

// stuckFor returns for how long nothing has become safe, though something is unsafe.
func (g *Gate) stuckFor() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.stored <= g.safe {
		return 0
	}
	return time.Since(g.unsafeSince)
}

// wake ends the waits for positions up to one. It needs mu.
func (g *Gate) wake(through uint64) {
	for wait, position := range g.waits {
		if position <= through {
			close(wait)
			delete(g.waits, wait)
		}
	}
}

// Forget is for a ledger that a snapshot replaces, perhaps with another history.
func (g *Gate) Forget() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.stored, g.safe, g.wanted, g.pushed = 0, 0, 0, 0
	g.epoch++
	g.wake(math.MaxUint64)
}

// Safe is the position up to which the log is known to be.
func (g *Gate) Safe() uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.safe
}

// A Wanted is the end of the log, and a hold on the ledger whose log that is.
type Wanted struct {
	Mark
	Hold Hold
}

// AwaitWanted returns the log's end, once someone waits for an entry after an earlier such end, or reports false as ctx ends.
func (g *Gate) AwaitWanted(ctx context.Context, after Wanted) (end Wanted, ok bool) {
	for ctx.Err() == nil {
		g.mu.Lock()
		end, urged := Wanted{g.end, Hold{g, g.epoch}}, g.urged.next()
		if end.Hold != after.Hold {
			after = Wanted{}
		}
		due := min(g.wanted, g.end.Position) > max(g.safe, after.Position) && !g.halted && !g.unkept
		g.mu.Unlock()
		if due {
			return end, true
		}
		select {
		case <-urged:
		case <-ctx.Done():
		}
	}
	return end, false
}

// A Hold is for what its holder reads or commits from the moment that it takes it. It may be awaited any number of times.
type Hold struct {
	gate  *Gate
	epoch uint64
}

// Hold must be called before the ledger is read.
func (g *Gate) Hold() Hold {
	g.mu.Lock()
	defer g.mu.Unlock()
	return Hold{g, g.epoch}
}

// Raise notes that the log is safe up to a position.
func (h Hold) Raise(safe uint64) {
	g := h.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	if h.epoch == g.epoch && safe > g.safe {
		g.safe, g.unsafeSince = safe, time.Now()
		g.wake(safe)
	}
}

// End returns the position that must be safe before the holder tells of what it has read so far, and whether that needs no wait.
func (h Hold) End() (position uint64, passes bool) {
	g := h.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.end.Position, h.epoch == g.epoch && g.passes(g.end.Position)
}

func (g *Gate) passes(position uint64) bool { return position <= g.safe || g.halted || g.unkept }

// Await returns nil once the holder may tell of all that it has read so far.
func (h Hold) Await(ctx context.Context) error {
	position, _ := h.End()
	return h.AwaitPosition(ctx, position)
}

// AwaitPosition returns nil once the holder may tell of the log up to a position.
func (h Hold) AwaitPosition(ctx context.Context, position uint64) error {
	for {
		moved, err := h.want(position)
		if moved == nil {
			return err
		}
		select {
		case <-moved:
		case <-ctx.Done():
			h.gate.mu.Lock()
			defer h.gate.mu.Unlock()
			delete(h.gate.waits, moved)
			return ctx.Err()
		}
	}
}

// want returns no channel if the wait is over.
func (h Hold) want(position uint64) (moved chan struct{}, _ error) {
	g := h.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	if h.epoch != g.epoch {
		return nil, ErrOvertaken
	} else if g.passes(position) {
		return nil, nil
	}
	if position > g.wanted {
		g.wanted = position
		g.urged.give()
	}
	if g.waits == nil {
		g.waits = map[chan struct{}]uint64{}
	}
	moved = make(chan struct{})
	g.waits[moved] = position
	return moved, nil
}
