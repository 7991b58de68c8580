package node

import (
	"context"
	"sync"

	"accord.example/boreal/internal/rules/ledger"
)

// Changes are the orders that one batch changed, for reading only.
type Changes struct {
	Batch  uint64
	Orders []*ledger.Order
}

// Watch returns the orders as they change. The channel closes
// when ctx ends, or as soon as a change would be missed.
func (n *Node) Watch(ctx context.Context) <-chan Changes {
	return n.machine.watchers.add(ctx)
}

// watchBacklog is how many batches a watcher may fall behind.
const watchBacklog = 1024

type watchers struct {
	mu  sync.Mutex
	all map[chan Changes]struct{}
}

func (w *watchers) add(ctx context.Context) <-chan Changes {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.all == nil {
		w.all = map[chan Changes]struct{}{}
	}
	watcher := make(chan Changes, watchBacklog)
	w.all[watcher] = struct{}{}
	context.AfterFunc(ctx, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.drop(watcher)
	})
	return watcher
}

// drop ends a watch. The caller holds mu.
func (w *watchers) drop(watcher chan Changes) {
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

func (w *watchers) notify(outcome *ledger.Outcome) {
	changed := Changes{outcome.Version, outcome.Orders()}
	if len(changed.Orders) == 0 {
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
