package node

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"accord.example/boreal/internal/platform/store/disk"
	"accord.example/boreal/internal/rules/ledger"
)

// Watch returns the order with an id, if this replica's copy has one, and all orders as they change
// from exactly then on, for reading only. The channel closes when ctx ends, or as soon as a change
// would be missed, or does not become safe in time.
func (n *Node) Watch(ctx context.Context, id string) (*ledger.Order, <-chan []*ledger.Order, error) {
	return n.watch(ctx, id, &n.machine.watchers)
}

// WatchData is Watch, and also has an ended order again whenever there is news of its data.
func (n *Node) WatchData(ctx context.Context, id string) (*ledger.Order, <-chan []*ledger.Order, error) {
	return n.watch(ctx, id, &n.machine.dataWatchers)
}

func (n *Node) watch(ctx context.Context, id string, among *watchers) (*ledger.Order, <-chan []*ledger.Order, error) {
	awaitSafe := n.hold()
	order, changes, err := n.machine.watch(ctx, id, among, awaitSafe)
	if err == nil {
		err = awaitSafe(ctx)
	}
	if err != nil {
		return nil, nil, err
	}
	return order, changes, nil
}

func (m *machine) watch(ctx context.Context, id string, among *watchers, awaitSafe func(context.Context) error) (*ledger.Order, <-chan []*ledger.Order, error) {
	m.open.RLock()
	defer m.open.RUnlock()
	if m.db == nil {
		return nil, nil, fmt.Errorf("%w: it is catching up", ErrUnavailable)
	}
	m.untold.RLock()
	defer m.untold.RUnlock()
	return ledger.Archive{Reader: disk.Reader(m.db)}.Find(id), among.add(ctx, awaitSafe), nil
}

// A watcher may fall behind by so many batches, and so many orders. All watchers share the same
// changes, so that also bounds what they hold together.
const watchBacklog, watchBacklogOrders = 1024, 1 << 16

type watchers struct {
	mu  sync.Mutex
	all map[*watcher]struct{}
}

type watcher struct {
	backlog chan []*ledger.Order
	orders  atomic.Int64 // in the backlog
	drop    context.CancelFunc
}

// add returns a channel that has no buffer, so that a reader who is dropped keeps none of the backlog.
func (w *watchers) add(ctx context.Context, awaitSafe func(context.Context) error) <-chan []*ledger.Order {
	ctx, drop := context.WithCancel(ctx)
	one, out := &watcher{backlog: make(chan []*ledger.Order, watchBacklog), drop: drop}, make(chan []*ledger.Order)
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

func (one *watcher) pass(ctx context.Context, out chan<- []*ledger.Order, awaitSafe func(context.Context) error) {
	for safe := 0; ; safe-- { // batches
		select {
		case changed := <-one.backlog:
			if safe == 0 { // one wait serves the whole backlog
				if safe = 1 + len(one.backlog); awaitSafe(ctx) != nil {
					return
				}
			}
			one.orders.Add(-int64(len(changed)))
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

func (w *watchers) tell(changed []*ledger.Order) {
	if len(changed) == 0 {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for one := range w.all {
		if len(one.backlog) == watchBacklog || one.orders.Load() >= watchBacklogOrders {
			w.drop(one)
			continue
		}
		one.orders.Add(int64(len(changed)))
		one.backlog <- changed
	}
}
