package node

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/ledger"
)

// All three lenders keep faltering. Lender 1 is near, 2 is far or pretends to be, and 3 keeps lending late for other orders.
func TestEachOrderWaitsForASlowLenderButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVigil(4, 0, func(int) bool { return true })
		v.lenders[1].patience, v.lenders[2].patience = 0, 0
		b := &borrower{node: &Node{vigil: v}, partners: []*partner{nil, {}, {}, {}}}
		b.partners[2].took.Store(int64(time.Hour))
		for _, order := range []string{"first", "second"} {
			for began := time.Now(); time.Since(began) < longestWait+3*forgetWaitsAfter; time.Sleep(submitWithin) {
				for _, lender := range []int{1, 2, 3} {
					v.faltered(lender, time.Now())
				}
				v.forgive(3)
				var want []int
				if waited := time.Since(began); waited < mostPatience {
					want = []int{2, 3}
				} else if waited < longestWait {
					want = []int{3}
				}
				if got := b.doubtedFor(order, time.Now()); !slices.Equal(got, want) {
					t.Fatalf("after %v the %s order waits for %v, want %v", time.Since(began), order, got, want)
				}
			}
		}
		if _, kept := b.waits.older["first"]; kept || len(b.waits.recent) > 1 {
			t.Errorf("the first is not forgotten: %v and %v", b.waits.recent, b.waits.older)
		}
	})
}

// Either lender could cover the order, so they are asked in turn. Each ask runs out, and the two outlast a sending.
func TestAnOrderGetsItsLastTryThoughEveryRoundOutlastsASending(t *testing.T) {
	n, _ := firstOfThreeNations(t)
	synctest.Test(t, func(t *testing.T) {
		n.config.Clock = clock.Fixed(clock.Setting{Mission: n.charter.Start, Speed: 1})
		n.time, n.ration, n.vigil = newTimekeeper(n), newRation(), newVigil(3, 0, func(int) bool { return true })
		b, err := newBorrower(n)
		if err != nil {
			t.Fatal(err)
		}
		b.close()
		n.machine.changed = make(chan struct{}) // time stands still while one from outside is awaited
		slow := emptyLender{takes: 4 * askTimeout}
		n.borrower, b.partners = b, []*partner{nil, dialLender(t, slow), dialLender(t, slow)}
		for _, p := range b.partners[1:] {
			p.unanswered = nil // their hearing is not checked
		}
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer time.Sleep(longestCall) // for the lenders' last answers
		defer running.Wait()
		defer stop()
		running.Go(func() { b.run(ctx) })
		request := &ledger.Request{Id: "withheld", DurationS: 1, EnergyJ: n.charter.Share(0, 0).EnergyJ + 1}
		for began := time.Now(); time.Since(began) < 2*longestWait; {
			sending, cancel := context.WithTimeout(ctx, submitWithin)
			s := &submission{node: n, request: request, began: time.Now()}
			b.awaitRound(sending, s)
			if cancel(); s.hopeless {
				return
			}
			b.doubtedFor(request.Id, s.began)
		}
		t.Error("the desk is still told to try again")
	})
}

func TestAnOrdersWaitIsForgottenThoughNoOtherOrderIsInDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w orderWaits
		w.note("lone")
		time.Sleep(time.Second)
		w.note("lone")
		time.Sleep(forgetWaitsAfter)
		if got := w.note("lone"); got != time.Second+submitWithin {
			t.Errorf("after %v it has waited %v", forgetWaitsAfter, got)
		}
		time.Sleep(time.Hour)
		if got := w.note("lone"); got != 0 {
			t.Errorf("an hour later it has already waited %v", got)
		}
	})
}

// That wait reads the ledger, which is closed once the borrower has returned. The borrower waits only for its rounds.
func TestAWaitForALateLoanDoesNotOutliveItsRound(t *testing.T) {
	n, _ := firstOfThreeNations(t)
	synctest.Test(t, func(t *testing.T) {
		n.config.Clock = clock.Fixed(clock.Setting{Mission: n.charter.Start, Speed: 1})
		n.time, n.ration, n.vigil = newTimekeeper(n), newRation(), newVigil(3, 0, func(int) bool { return true })
		b, err := newBorrower(n)
		if err != nil {
			t.Fatal(err)
		}
		b.close()
		n.machine.changed = make(chan struct{}) // time stands still while one from outside is awaited
		slow := emptyLender{takes: 4 * askTimeout}
		n.borrower, b.partners = b, []*partner{nil, dialLender(t, slow), dialLender(t, slow)}
		defer b.close()
		ctx, stop := context.WithCancel(t.Context())
		defer time.Sleep(longestCall) // for the lenders' last answers
		defer stop()

		w, ended := &waiter{done: make(chan struct{})}, make(chan struct{})
		request := &ledger.Request{Id: "late", DurationS: 1, EnergyJ: n.charter.Share(0, 0).EnergyJ + 1}
		n.look(func(l *ledger.Ledger) { w.shortfalls = l.Shortfalls(request, nil) })
		go func() {
			b.round(ctx, []*waiter{w})
			close(ended)
		}()
		<-w.done
		synctest.Wait()
		select {
		case <-ended:
			t.Fatal("both lenders have just faltered, and the round has ended without waiting for their loans")
		default:
		}
		stopped := time.Now()
		stop()
		if <-ended; time.Since(stopped) > 0 {
			t.Errorf("the stop took %v", time.Since(stopped))
		}
	})
}
