package node

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"accord.example/boreal/internal/platform/store/disk"
	"accord.example/boreal/internal/rules/ledger"
)

// Watch shows this replica's copy to a function, and returns all orders as they change from exactly then on, for reading only.
// The function may only read: nothing of that may be told before Watch has returned, and nothing at all if the copy
// has not become safe. With data, an ended order comes again whenever there is news of its data. The channel closes when ctx ends,
// or as soon as a change would be missed, or does not become safe in time.
func (n *Node) Watch(ctx context.Context, data bool, begin func(ledger.Archive) error) (changes <-chan ledger.News, _ error) {
	awaitSafe := n.hold()
	err := n.Confirm(ctx, func() (err error) {
		changes, err = n.machine.watch(ctx, data, begin, awaitSafe)
		return err
	})
	if err != nil {
		return nil, err
	}
	return changes, nil
}

func (m *machine) watch(ctx context.Context, data bool, begin func(ledger.Archive) error, awaitSafe func(context.Context) error) (<-chan ledger.News, error) {
	m.open.RLock()
	defer m.open.RUnlock()
	if m.db == nil {
		return nil, fmt.Errorf("%w: it is catching up", ErrUnavailable)
	}
	among := &m.watchers
	if data {
		among = &m.dataWatchers
	}
	m.untold.RLock()
	snapshot, changes := m.db.NewSnapshot(), among.add(ctx, awaitSafe)
	m.untold.RUnlock()
	defer snapshot.Close()
	archive := ledger.Archive{Reader: disk.Reader(snapshot)}
	if err := archive.CheckNotReplaced(); err != nil {
		return nil, err
	}
	return changes, begin(archive)
}

// A watcher may fall behind by so many batches, and so many orders. All watchers share the same
// changes, so that also bounds what they hold together.
const watchBacklog, watchBacklogOrders = 1024, 1 << 16

type watchers struct {
	mu  sync.Mutex
	all map[*watcher]struct{}
}

type watcher struct {
	backlog chan ledger.News
	orders  atomic.Int64 // in the backlog
	drop    context.CancelFunc
}

// add returns a channel that has no buffer, so that a reader who is dropped keeps none of the backlog.
func (w *watchers) add(ctx context.Context, awaitSafe func(context.Context) error) <-chan ledger.News {
	ctx, drop := context.WithCancel(ctx)
	one, out := &watcher{backlog: make(chan ledger.News, watchBacklog), drop: drop}, make(chan ledger.News)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.all == nil {
		w.all = map[*watcher]struct{}{}
	}
	w.all[one] = struct{}{}
	go func() {
		one.pass(ctx, out, awaitSafe)
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.all, one)
		close(out)
	}()
	return out
}

func (one *watcher) pass(ctx context.Context, out chan<- ledger.News, awaitSafe func(context.Context) error) {
	for safe := 0; ; safe-- { // batches
		select {
		case changed := <-one.backlog:
			if safe == 0 { // one wait serves the whole backlog
				if safe = 1 + len(one.backlog); awaitSafe(ctx) != nil {
					return
				}
			}
			one.orders.Add(-int64(len(changed.Orders)))
			select {
			case out <- changed:
			case <-ctx.Done():
				return
			}
		case <-ctx.Done():
			return
		}
	}
}

// drop ends a watch. The caller holds mu, so no change gets into its backlog after one that it has missed.
func (w *watchers) drop(one *watcher) {
	delete(w.all, one)
	one.drop()
}

func (w *watchers) dropAll() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for one := range w.all {
		w.drop(one)
	}
}

func (w *watchers) tell(changed ledger.News) {
	if len(changed.Orders) == 0 {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for one := range w.all {
		if len(one.backlog) == watchBacklog || one.orders.Load() >= watchBacklogOrders {
			w.drop(one)
			continue
		}
		one.orders.Add(int64(len(changed.Orders)))
		one.backlog <- changed
	}
}
