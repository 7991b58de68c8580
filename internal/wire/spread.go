package wire

import (
	"math/rand/v2"
	"time"

	"accord.example/boreal/internal/world/msg"
)

const (
	// spreadOver is the time over which peers are told of a roster. All their handshakes at once would delay orders.
	// Siblings are told at once.
	spreadOver = 1500 * time.Millisecond
	// A peer that still lacks something is told again, less and less often.
	firstRetell, lastRetell = 250 * time.Millisecond, 8 * time.Second
)

// spread has the peer of a connection that this process has dialled told of the rosters that it lacks. It needs the directory's mu.
func (e *Endpoint) spread(c *connection) {
	d, peer := &e.directory, c.peer
	if d.telling[peer] || !d.isBehind(c) {
		return
	}
	d.telling[peer] = true
	wait := rand.N(spreadOver)
	if relationOf(e.Self(), peer) == siblingToReplica {
		wait = 0
	}
	go func() {
		for ; c != nil; c = d.nextBehind(peer) {
			select {
			case <-c.closed.Done():
			case <-time.After(wait):
				if heads, err := e.tell(c.closed, c.path, peer, &exchange{endpoint: e}); err == nil {
					d.noteHeads(peer, heads)
				}
				wait = min(max(2*wait, firstRetell), lastRetell)
			}
		}
	}()
}

// isBehind needs mu.
func (d *directory) isBehind(c *connection) bool {
	return c.path != nil && len(d.rosters.News(c.heads, 0, 0)) > 0
}

func (d *directory) noteHeads(peer Identity, heads []*msg.RosterHead) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for c := range d.open {
		if c.peer == peer {
			c.heads = heads
		}
	}
}

// nextBehind returns any open connection to a peer that still lacks something. If there is none, the telling is over.
func (d *directory) nextBehind(peer Identity) *connection {
	d.mu.Lock()
	defer d.mu.Unlock()
	for c := range d.open {
		if c.peer == peer && d.isBehind(c) {
			return c
		}
	}
	delete(d.telling, peer)
	return nil
}
