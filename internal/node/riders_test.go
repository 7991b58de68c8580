package node

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"accord.example/boreal/internal/platform/bubble"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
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

func TestLongReportsFromManyStationsGoThroughTheLogAFewAtATime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const stations, inTick = 100, fewReceipts
		n := &Node{ration: newRation()}
		var inLog, most atomic.Int64
		propose := func(_ context.Context, commands ...*ledger.Command) ([]ledger.Result, error) {
			receipts := int64(0)
			for _, c := range commands {
				receipts += int64(len(c.GetDownlink().GetReport().GetReceipts()))
			}
			all := inLog.Add(receipts)
			for seen := most.Load(); all > seen && !most.CompareAndSwap(seen, all); seen = most.Load() {
			}
			time.Sleep(10 * time.Millisecond)
			inLog.Add(-receipts)
			return make([]ledger.Result, len(commands)), nil
		}
		n.reports = newProposer(propose)
		n.reports.most = n.ration.bulkOrders
		go n.reports.run(t.Context())
		go clock.Every(t.Context(), tickInterval, func() { n.riders.proposeWith(t.Context(), new(ledger.Command), propose) })
		flood := func(receipts int) int64 {
			most.Store(0)
			var lines sync.WaitGroup
			for range stations {
				lines.Go(func() {
					report := &msg.Report{Heard: true, Receipts: make([]*msg.Receipt, receipts)}
					if err := (&stationStream{node: n}).commit(t.Context(), report, nil, 0).Err; err != nil {
						t.Error(err)
					}
				})
			}
			lines.Wait()
			return most.Load()
		}
		for _, receipts := range []int{inTick, 500} {
			if ahead := flood(receipts); ahead > 2*batchesInFlight*leastBulk {
				t.Errorf("with reports of %d receipts, an order would wait behind %d", receipts, ahead)
			}
		}
		n.ration.countSent(time.Now(), 5000)
		if ahead := flood(500); ahead < 5000 {
			t.Errorf("beside a flood of orders, only %d receipts go at once", ahead)
		}
	})
}
