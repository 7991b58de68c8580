package node

import (
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/rules/ledger"
)

func TestCostlyOrdersGoInSmallerBatches(t *testing.T) {
	r := newRation()
	order := &ledger.Command{Does: &ledger.Command_Admit{Admit: new(ledger.Admit)}}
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

func TestOnlyCommitsThatStaySlowShowASwampedReplica(t *testing.T) {
	r, now := newRation(), time.Now()
	for commits := 1; commits <= 100; commits++ {
		if r.committed(now, now.Add(time.Second)); commits <= 3*batchesInFlight && r.swamped() || commits == 100 && !r.swamped() {
			t.Fatalf("after %d slow commits it is swamped: %v", commits, r.swamped())
		}
	}
}

// An order that needs the further notice is refused cutoff_too_close, which says that commits are too slow "just now".
func TestOneSlowCommitIsNotBlamedAfterASecondOfQuickOnes(t *testing.T) {
	r, now := newRation(), time.Now()
	r.committed(now.Add(-600*time.Millisecond), now)
	for range 200 {
		now = now.Add(5 * time.Millisecond)
		r.committed(now.Add(-5*time.Millisecond), now)
	}
	if delay := r.delay(now); delay != 0 {
		t.Errorf("grants still need %v more notice", delay)
	}
}

func TestADiskThatStallsAgainIsNotTrustedAfterASecond(t *testing.T) {
	r, now := newRation(), time.Now()
	for range 2 {
		now = now.Add(10 * time.Second)
		r.committed(now.Add(-600*time.Millisecond), now)
		for range 300 {
			now = now.Add(5 * time.Millisecond)
			r.committed(now.Add(-5*time.Millisecond), now)
		}
	}
	if delay := r.delay(now); delay != 1500*time.Millisecond {
		t.Errorf("grants need %v more notice", delay)
	}
}
