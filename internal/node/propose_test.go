package node

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/rules/ledger"
)

// stuck is a log that never commits anything.
func stuck(ctx context.Context, _ ...*ledger.Command) ([]ledger.Result, error) {
	<-ctx.Done()
	return nil, translateRaftError(errors.Join(replica.ErrUnknownOutcome, ctx.Err()))
}

func TestNoOrderOutwaitsThePatienceOfAStuckProposer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newProposer(stuck)
		p.timeout = submitWithin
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

func TestNoAnswerDeniesATryWhoseOutcomeIsUnknown(t *testing.T) {
	granted := ledger.Result{Order: new(ledger.Order)}
	for name, second := range map[string]struct {
		result ledger.Result
		err    error
	}{
		"the log is busy":            {err: replica.ErrBusy},
		"the token has been revoked": {result: ledger.Result{Err: ledger.ErrTokenRevoked}},
		"it is granted":              {result: granted},
	} {
		tries := 0
		p := newProposer(func(context.Context, ...*ledger.Command) ([]ledger.Result, error) {
			if tries++; tries == 1 {
				return nil, translateRaftError(replica.ErrUnknownOutcome)
			}
			return []ledger.Result{second.result}, translateRaftError(second.err)
		})
		go p.run(t.Context())
		got := p.do(t.Context(), new(ledger.Command))
		if second.result.Order != nil {
			if got.Order != granted.Order || got.Err != nil {
				t.Errorf("%s: got %+v", name, got)
			}
		} else if !errors.Is(got.Err, ErrUnavailable) || errors.Is(got.Err, ErrOverloaded) || errors.Is(got.Err, ledger.ErrTokenRevoked) {
			t.Errorf("%s at the second try: the answer %+v hides that the first may have been applied", name, got)
		}
	}
}

// The order may have waited because of another request, or of a try that is still in doubt.
func TestAnOrderThatHasWaitedIsNotToldThatNothingChanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &submission{node: &Node{machine: newMachine(nil, 0, nil)}, began: time.Now()}
		pending, waits := &s.node.machine.pending, ledger.Result{Waits: "a"}
		pending.observe(&ledger.Outcome{Results: []ledger.Result{waits}})
		time.AfterFunc(time.Second, func() {
			pending.observe(&ledger.Outcome{Released: map[string]ledger.Result{"a": {Err: ledger.ErrTokenRevoked}}})
		})
		if _, err := s.finish(t.Context(), waits); !errors.Is(err, ErrUnavailable) || errors.Is(err, ledger.ErrTokenRevoked) {
			t.Errorf("got %v", err)
		}
	})
}
