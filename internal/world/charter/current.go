package charter

import (
	"context"
	"sync/atomic"
)

// A Current holds the edition that some part of a running process uses. It is safe for concurrent use, by any number
// of readers and one writer.
type Current struct {
	held atomic.Pointer[watchedEdition]
}

type watchedEdition struct {
	charter  *Charter
	replaced chan struct{}
}

// Get returns the present edition, and takes no lock.
func (cur *Current) Get() *Charter { return cur.held.Load().charter }

// Watch is Get, with a channel that closes when there is another edition.
func (cur *Current) Watch() (*Charter, <-chan struct{}) {
	h := cur.held.Load()
	return h.charter, h.replaced
}

// Set replaces the edition. It must be called before any other method.
func (cur *Current) Set(c *Charter) {
	if old := cur.held.Swap(&watchedEdition{c, make(chan struct{})}); old != nil {
		close(old.replaced)
	}
}

// Follow calls do with the present edition, and then with the newest after each change, until ctx ends.
func (cur *Current) Follow(ctx context.Context, do func(*Charter)) {
	for ctx.Err() == nil {
		c, replaced := cur.Watch()
		do(c)
		select {
		case <-replaced:
		case <-ctx.Done():
		}
	}
}

// EachPartner calls meet once for every nation but one, and for each that is admitted, until ctx ends.
func (cur *Current) EachPartner(ctx context.Context, self int, meet func(nation int)) {
	met := 0
	cur.Follow(ctx, func(c *Charter) {
		for ; met < len(c.Nations); met++ {
			if met != self {
				meet(met)
			}
		}
	})
}
