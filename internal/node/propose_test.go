package node

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/replica"
)

// stuck is a log that never commits anything.
func stuck(ctx context.Context, _ ...*ledger.Command) ([]ledger.Result, error) {
	<-ctx.Done()
	return nil, translate(errors.Join(replica.ErrUnknownOutcome, ctx.Err()))
}

func TestNoOrderOutwaitsThePatienceOfAStuckProposer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newProposer(stuck)
		p.patience = submitWithin
		go p.run(t.Context())
		var desks sync.WaitGroup
		for range 10 * batchesInFlight {
			desks.Go(func() {
				began := time.Now()
				if result := p.await(new(ledger.Command)); !errors.Is(result.Err, ErrUnavailable) || time.Since(began) > submitWithin {
					t.Errorf("got %v after %v", result.Err, time.Since(began))
				}
			})
			<-time.After(submitWithin / 20)
		}
		desks.Wait()
	})
}

func TestAProposerThatStopsAnswersEveryone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newProposer(stuck)
		ctx, stop := context.WithCancel(t.Context())
		go p.run(ctx)
		var desks sync.WaitGroup
		order := func() {
			if result := p.await(new(ledger.Command)); !errors.Is(result.Err, ErrUnavailable) {
				t.Errorf("got %v", result.Err)
			}
		}
		for range 2 * batchesInFlight { // half are sent, and half wait
			desks.Go(order)
			synctest.Wait()
		}
		stop()
		desks.Wait()
		order()
	})
}
