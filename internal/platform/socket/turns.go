package socket

import (
	"container/list"
	"net"
	"net/netip"
	"sync"
	"time"
)

// TLS has a server exchange keys and sign before it learns who is calling, so anyone can order that work.
//
// A limit on the rate would bound it, but a stranger could use up the limit and so shut everybody out. Here no
// handshake is refused. A listener runs as many at full speed as it has places, and as many again every
// freeAgainAfter. All others take turns on one processor, address by address.
const freeAgainAfter = 10 * time.Minute

// Handshake runs a server's side of a handshake on a listener's connection, perhaps in turns with others. It gives up
// its turn during each read and write, and must wait for nothing else.
func Handshake(conn net.Conn, shake func() error) error {
	g, ok := conn.(*caller)
	if !ok || g.listener.freeHandshakes.Allow() {
		return shake()
	}
	g.takesTurns.Store(true)
	defer func() {
		g.takesTurns.Store(false)
		g.giveUpTurn()
	}()
	return shake()
}

// pause comes before a read or a write, and resume after it. That returns its error, or waits until the caller may go on.
func (g *caller) pause() {
	if g.takesTurns.Load() {
		g.giveUpTurn()
	}
}

func (g *caller) resume(err error) error {
	if err != nil || !g.takesTurns.Load() {
		return err
	}
	g.turnMu.Lock()
	defer g.turnMu.Unlock()
	if g.takesTurns.Load() && !g.hasTurn {
		if g.hasTurn = g.listener.turns.await(g.from, g.gone); !g.hasTurn {
			return net.ErrClosed
		}
	}
	return nil
}

func (g *caller) giveUpTurn() {
	g.turnMu.Lock()
	defer g.turnMu.Unlock()
	if g.hasTurn {
		g.hasTurn = false
		g.listener.turns.pass()
	}
}

// turns is a lock that goes round the addresses that wait for it, and within each to whoever has waited longest.
type turns struct {
	mu     sync.Mutex
	taken  bool
	round  list.List // of *addressQueue, the next first
	queues map[netip.Prefix]*addressQueue
}

type addressQueue struct {
	from    netip.Prefix
	place   *list.Element // in the round
	waiting list.List     // of chan struct{}, which is closed to give the turn
}

// await reports whether the turn came before gone was closed.
func (t *turns) await(from netip.Prefix, gone <-chan struct{}) bool {
	t.mu.Lock()
	if !t.taken {
		t.taken = true
		t.mu.Unlock()
		return true
	}
	l, given := t.queues[from], make(chan struct{})
	if l == nil {
		l = &addressQueue{from: from}
		t.queues[from], l.place = l, t.round.PushBack(l)
	}
	place := l.waiting.PushBack(given)
	t.mu.Unlock()

	select {
	case <-given:
		return true
	case <-gone:
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	select {
	case <-given:
		t.handOn()
	default:
		t.leave(l, place)
	}
	return false
}

func (t *turns) pass() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.handOn()
}

// handOn and leave need mu.
func (t *turns) handOn() {
	if t.taken = t.round.Len() > 0; t.taken {
		l := t.round.Front().Value.(*addressQueue)
		t.round.MoveToBack(l.place)
		close(l.waiting.Front().Value.(chan struct{}))
		t.leave(l, l.waiting.Front())
	}
}

func (t *turns) leave(l *addressQueue, place *list.Element) {
	if l.waiting.Remove(place); l.waiting.Len() == 0 {
		t.round.Remove(l.place)
		delete(t.queues, l.from)
	}
}
