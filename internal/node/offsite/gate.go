package offsite

import (
	"context"
	"errors"
	"sync"
)

// ErrOvertaken means that what was held may never become safe.
var ErrOvertaken = errors.New("the ledger has halted or been replaced before most stations had its last changes")

// A Mark is a position in the nation's log of changes, and the log's hash there.
type Mark struct {
	Position uint64
	Hash     []byte
}

// A Gate keeps a replica from telling anyone of a change until that is safe: a quorum of the nation's stations has flushed it.
// The zero Gate is that of an empty log.
type Gate struct {
	mu     sync.Mutex
	end    Mark
	safe   uint64 // a position
	wanted uint64 // the furthest that anyone has waited for
	halted bool   // such a ledger sends no copy, and confirms no order
	unkept bool   // the nation has no station
	epoch  uint64 // counts halts, and replacements of the ledger

	moved signal // when a wait may have ended
	urged signal // when more is wanted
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
		g.moved.give()
	}
	if g.wanted > g.end.Position {
		g.urged.give()
	}
	g.end, g.halted, g.unkept = end, halted, unkept
}

// Forget is for a ledger that a snapshot replaces, perhaps with another history.
func (g *Gate) Forget() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.safe, g.wanted = 0, 0
	g.epoch++
	g.moved.give()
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
		g.safe = safe
		g.moved.give()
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

// AwaitPosition returns nil once the holder may tell of the log up to a position. It hurries the copy meanwhile.
func (h Hold) AwaitPosition(ctx context.Context, position uint64) error {
	for {
		moved, err := h.want(position)
		if moved == nil {
			return err
		}
		select {
		case <-moved:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// want returns no channel if the wait is over.
func (h Hold) want(position uint64) (moved <-chan struct{}, _ error) {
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
	return g.moved.next(), nil
}
