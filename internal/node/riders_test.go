package node

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"accord.example/boreal/internal/platform/bubble"
	"accord.example/boreal/internal/rules/ledger"
)

func TestCommandsShareATicksBatchUntilAnOrderNeedsThem(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var all riders
		var orderWaits atomic.Bool
		var rode, left atomic.Int32
		ride := func(urgent func() bool) {
			if result, ok := all.ride(t.Context(), new(ledger.Command), urgent); !ok {
				left.Add(1)
			} else if result.Err == nil && !result.More {
				rode.Add(1)
			}
		}
		expect := func(when string, wantRode, wantLeft int32) {
			if synctest.Wait(); rode.Load() != wantRode || left.Load() != wantLeft {
				t.Fatalf("%s, %d have ridden and %d have left; want %d and %d", when, rode.Load(), left.Load(), wantRode, wantLeft)
			}
		}
		go ride(orderWaits.Load)
		expect("at first", 0, 0)
		for range mostRiders {
			go ride(func() bool { return false })
		}
		expect("with one too many", 0, 1)
		orderWaits.Store(true)
		all.observe(&ledger.Outcome{Results: []ledger.Result{{}, {Waits: 1}}})
		expect("once an order waits", 0, 2)

		tick := all.proposeWith(t.Context(), new(ledger.Command), func(_ context.Context, commands ...*ledger.Command) ([]ledger.Result, error) {
			if len(commands) != mostRiders {
				t.Errorf("the batch has %d commands", len(commands))
			}
			return append(make([]ledger.Result, len(commands)-1), ledger.Result{More: true}), nil
		})
		if expect("after the tick", mostRiders-1, 2); !tick.More {
			t.Error("the tick got another command's result")
		}
	})
}
