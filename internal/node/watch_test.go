package node

import (
	"context"
	"testing"
	"testing/synctest"

	"accord.example/boreal/internal/platform/bubble"
	"accord.example/boreal/internal/rules/ledger"
)

func TestAWatcherThatFallsBehindIsEndedAndKeepsNoBacklog(t *testing.T) {
	for _, c := range []struct{ batches, orders int }{{100, 1000}, {2000, 1}} {
		bubble.Test(t, func(t *testing.T) {
			var w watchers
			safe := func(context.Context) error { return nil }
			slow, fast := w.add(t.Context(), safe), w.add(t.Context(), safe)
			for range c.batches {
				w.tell(ledger.News{Orders: make([]*ledger.Order, c.orders)})
				if _, open := <-fast; !open {
					t.Fatal("a watcher that keeps up was dropped")
				}
			}
			synctest.Wait()
			if changed, open := <-slow; open {
				t.Errorf("after %d batches of %d, the slow watcher is still sent %d orders", c.batches, c.orders, len(changed.Orders))
			}
		})
	}
}
