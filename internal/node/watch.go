package node

import (
	"context"
	"fmt"
	"sync"

	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/store/disk"
)

// Watch returns the order with an id, if this replica's copy has one, and all orders as they change
// from exactly then on, for reading only. The channel closes when ctx ends, or as soon as a change
// would be missed.
func (n *Node) Watch(ctx context.Context, id string) (*ledger.Order, <-chan []*ledger.Order, error) {
	m := n.machine
	m.open.RLock()
	defer m.open.RUnlock()
	if m.db == nil {
		return nil, nil, fmt.Errorf("%w: it is catching up", ErrUnavailable)
	}
	m.untold.RLock()
	defer m.untold.RUnlock()
	return ledger.Archive{Reader: disk.Reader(m.db)}.Find(id), m.watchers.add(ctx), nil
}

// watchBacklog is how many batches a watcher may fall behind.
const watchBacklog = 1024

type watchers struct {
	mu  sync.Mutex
	all map[chan []*ledger.Order]struct{}
}

func (w *watchers) add(ctx context.Context) <-chan []*ledger.Order {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.all == nil {
		w.all = map[chan []*ledger.Order]struct{}{}
	}
	watcher := make(chan []*ledger.Order, watchBacklog)
	w.all[watcher] = struct{}{}
	context.AfterFunc(ctx, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.drop(watcher)
	})
	return watcher
}

// drop ends a watch. The caller holds mu.
func (w *watchers) drop(watcher chan []*ledger.Order) {
	if _, ok := w.all[watcher]; ok {
		delete(w.all, watcher)
		close(watcher)
	}
}

func (w *watchers) dropAll() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for watcher := range w.all {
		w.drop(watcher)
	}
}

func (w *watchers) tell(changed []*ledger.Order) {
	if len(changed) == 0 {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for watcher := range w.all {
		select {
		case watcher <- changed:
		default:
			w.drop(watcher)
		}
	}
}
