package node

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"accord.example/boreal/internal/rules/ledger"
)

func TestCostlyOrdersGoInSmallerBatches(t *testing.T) {
	r := newRation()
	order := &ledger.Command{Does: &ledger.Command_Submit{Submit: new(ledger.Submit)}}
	limitAfter := func(each time.Duration) int {
		for range 30 {
			n := r.batchOrders()
			r.observe(&ledger.Batch{Commands: slices.Repeat([]*ledger.Command{order}, n)}, time.Duration(n)*each)
		}
		return r.batchOrders()
	}
	got := []int{limitAfter(8 * time.Microsecond), limitAfter(100 * time.Microsecond), limitAfter(5 * time.Millisecond), limitAfter(8 * time.Microsecond)}
	if want := []int{batchCommands, 100, leastBatch, batchCommands}; !slices.Equal(got, want) {
		t.Errorf("the limits were %v, want %v", got, want)
	}
}

func TestASlowCommitLengthensTheNoticeForAWhile(t *testing.T) {
	r, now := newRation(), time.Now()
	commit := func(takes time.Duration) time.Duration {
		began := now
		now = now.Add(takes)
		r.committed(began, now)
		return r.delay(now)
	}
	got := []time.Duration{commit(5 * time.Millisecond), commit(600 * time.Millisecond), commit(5 * time.Millisecond), commit(time.Minute)}
	if want := []time.Duration{0, 1500 * time.Millisecond, 1500 * time.Millisecond, mostDelay}; !slices.Equal(got, want) {
		t.Errorf("the delays were %v, want %v", got, want)
	}
	if delay := r.delay(now.Add(time.Minute)); delay != 0 {
		t.Errorf("after a minute of silence the delay is %v", delay)
	}
	for range 200 {
		commit(50 * time.Millisecond)
	}
	if delay := r.delay(now); delay != 0 {
		t.Errorf("after ten seconds of quick commits the delay is %v", delay)
	}
}

func TestALoneOrderSearchesAheadOfBatchesThatCameFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &Node{ration: newRation()}
		ctx, cancel := context.WithCancel(t.Context())
		var searching atomic.Int32
		search := func() {
			if searching.Add(1) > searchersAtOnce {
				t.Error("too many search at once")
			}
			<-time.After(time.Millisecond)
			searching.Add(-1)
		}
		var orders sync.WaitGroup
		for range 8 {
			batch := &submission{node: n, together: make(turns, 1)}
			for range 1000 {
				orders.Go(func() { _ = batch.search(ctx, search) })
			}
		}
		synctest.Wait()

		began := time.Now()
		if err := (&submission{node: n}).search(ctx, search); err != nil || time.Since(began) > 10*time.Millisecond {
			t.Errorf("it took %v (%v)", time.Since(began), err)
		}
		cancel()
		orders.Wait()
	})
}
