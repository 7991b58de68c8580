package links

import (
	"context"
	"sync"
	"time"
)

// Conditions describe the link between two nations, in wall time.
type Conditions struct {
	RTT   time.Duration
	MbitS float64 // each way, for all connections together; 0 is no cap
	// OneQueue has all connections wait in one queue without a limit, where they would take turns.
	OneQueue bool
}

// worse combines two sets of conditions that hold at once.
func (c Conditions) worse(other Conditions) Conditions {
	c.RTT, c.OneQueue = max(c.RTT, other.RTT), c.OneQueue || other.OneQueue
	if c.MbitS == 0 || other.MbitS != 0 && other.MbitS < c.MbitS {
		c.MbitS = other.MbitS
	}
	return c
}

// A Break is how a cut looks from the ends of the link.
type Break int

const (
	// Silent is a lost cable: bytes stall, connects hang, and nobody is told.
	Silent Break = iota + 1
	// Reset is a firewall: connections are reset and connects are refused.
	Reset
)

// An impairment is one cut or slowdown. Each has its own address, by which it
// is undone.
type impairment struct {
	cut  Break
	slow Conditions
}

// turn is about the longest that one connection holds a link while others wait.
const turn = 4 * time.Millisecond

// A link carries what one nation sends to another.
type link struct {
	usual Conditions

	mu          sync.Mutex // guards all below
	impairments map[*impairment]struct{}
	state       state
	busyUntil   time.Time
}

// A state is what a link's impairments come to.
type state struct {
	Conditions
	cut     Break         // 0 if bytes pass
	changed chan struct{} // closes when this state is replaced
}

func newLink(usual Conditions) *link {
	return &link{
		usual:       usual,
		impairments: map[*impairment]struct{}{},
		state:       state{Conditions: usual, changed: make(chan struct{})},
	}
}

func (l *link) impair(i *impairment, on bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if on {
		l.impairments[i] = struct{}{}
	} else {
		delete(l.impairments, i)
	}
	next := state{Conditions: l.usual}
	for i := range l.impairments {
		next.Conditions = next.worse(i.slow)
		// No reset gets through a cable that is also lost.
		if i.cut != 0 && next.cut != Silent {
			next.cut = i.cut
		}
	}
	l.enter(next.Conditions, next.cut)
}

// enter replaces the state. The caller holds mu.
func (l *link) enter(c Conditions, cut Break) {
	close(l.state.changed)
	l.state = state{c, cut, make(chan struct{})}
}

func (l *link) now() state {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.state
}

// awaitOpen waits out any cut. It reports false if ctx ends first.
func (l *link) awaitOpen(ctx context.Context) bool {
	for s := l.now(); s.cut != 0; s = l.now() {
		select {
		case <-s.changed:
		case <-ctx.Done():
			return false
		}
	}
	return ctx.Err() == nil
}

// book takes the link for a number of bytes. It returns when their last bit
// leaves, and when it arrives.
func (l *link) book(bytes int) (leaves, arrives time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	leaves = time.Now()
	if l.state.MbitS > 0 {
		if l.busyUntil.After(leaves) {
			leaves = l.busyUntil
		}
		leaves = leaves.Add(time.Duration(float64(bytes) * 8000 / l.state.MbitS))
		l.busyUntil = leaves
	}
	return leaves, leaves.Add(l.state.RTT / 2)
}

// turnBytes is how much a connection may send in one turn.
func (c Conditions) turnBytes() int {
	const packetBytes, mostBytes = 1500, 64 << 10
	if c.MbitS == 0 {
		return mostBytes
	}
	return int(max(packetBytes, min(mostBytes, c.MbitS*1e6/8*turn.Seconds())))
}
