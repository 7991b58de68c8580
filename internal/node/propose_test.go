package node

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"accord.example/boreal/internal/platform/bubble"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/access"
	"accord.example/boreal/internal/world/charter"
)

// stuck is a log that never commits anything.
func stuck(ctx context.Context, _ ...*ledger.Command) ([]ledger.Result, error) {
	<-ctx.Done()
	return nil, translate(errors.Join(replica.ErrUnknownOutcome, ctx.Err()))
}

func TestNoOrderOutwaitsThePatienceOfAStuckProposer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newProposer(stuck)
		p.patience = submitWithin
		go p.run(t.Context())
		var desks sync.WaitGroup
		for range 10 * batchesInFlight {
			desks.Go(func() {
				began := time.Now()
				if result := p.start(t.Context(), new(ledger.Command)).await(); !errors.Is(result.Err, ErrUnavailable) || time.Since(began) > submitWithin {
					t.Errorf("got %v after %v", result.Err, time.Since(began))
				}
			})
			<-time.After(submitWithin / 20)
		}
		desks.Wait()
	})
}

func TestAProposerThatStopsAnswersEveryone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newProposer(stuck)
		ctx, stop := context.WithCancel(t.Context())
		go p.run(ctx)
		var desks sync.WaitGroup
		order := func() {
			if result := p.start(t.Context(), new(ledger.Command)).await(); !errors.Is(result.Err, ErrUnavailable) {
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

// paced sends a proposer whose commits take a while so many commands at a time, each millisecond for a second.
// It returns how long each waited for its batch to leave, and the most commands that were in flight at once.
func paced(t *testing.T, commit time.Duration, atOnce int) (waits []time.Duration, mostInFlight int) {
	var mu sync.Mutex
	inFlight := 0
	count := func(commands int) {
		mu.Lock()
		defer mu.Unlock()
		inFlight += commands
		mostInFlight = max(mostInFlight, inFlight)
	}
	p := newProposer(func(_ context.Context, commands ...*ledger.Command) ([]ledger.Result, error) {
		count(len(commands))
		defer count(-len(commands))
		<-time.After(commit)
		return make([]ledger.Result, len(commands)), nil
	})
	p.most = func() int { return 128 }
	go p.run(t.Context())
	var desks sync.WaitGroup
	waits = make([]time.Duration, 1000*atOnce)
	for i := range waits {
		c := p.start(t.Context(), new(ledger.Command))
		desks.Go(func() {
			c.await()
			waits[i] = time.Since(c.began) - commit
		})
		if i%atOnce == 0 {
			<-time.After(time.Millisecond)
		}
	}
	desks.Wait()
	return waits, mostInFlight
}

// That is a follower's commit, where replicas are 15 ms apart.
func TestFarReplicasOrdersDoNotWaitForEarlierCommits(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		if waits, _ := paced(t, 38*time.Millisecond, 1); slices.Max(waits) > 2*batchTakes {
			t.Errorf("an order waited %v for its batch to leave", slices.Max(waits))
		}
	})
}

func TestLightBatchesPutAtMostOneMoreInATicksWay(t *testing.T) {
	for _, atOnce := range []int{1, 2, 4, 12} {
		bubble.Test(t, func(t *testing.T) {
			if _, most := paced(t, time.Second, atOnce); most > (batchesInFlight+1)*128 {
				t.Errorf("at %d a millisecond, %d commands were in flight", atOnce, most)
			}
		})
	}
}

// doubtful returns a proposer whose first proposal is committed, but loses its leader and doesn't
// learn so. Another command is committed straight afterwards.
func doubtful(t *testing.T, meanwhile *ledger.Command) (*proposer, *ledger.Ledger) {
	c, keys, err := charter.Reference(charter.Size{Nations: 3, Stations: 3, Satellites: 1})
	if err != nil || keys.SignAll(c) != nil {
		t.Fatal("no charter", err)
	}
	disk := store.NewMemory()
	l, err := ledger.Load(c, 0, disk)
	if err != nil {
		t.Fatal(err)
	}
	commit := func(commands ...*ledger.Command) []ledger.Result {
		return l.Apply(disk, &ledger.Batch{Now: c.Start.Unix(), Commands: commands}).Results
	}
	if err := commit(addToken("", "desk"))[0].Err; err != nil {
		t.Fatal(err)
	}
	first := true
	p := newProposer(func(_ context.Context, commands ...*ledger.Command) ([]ledger.Result, error) {
		results := commit(commands...)
		if !first {
			return results, nil
		}
		first = false
		if err := commit(meanwhile)[0].Err; err != nil {
			t.Error(err)
		}
		return nil, translate(replica.ErrUnknownOutcome)
	})
	go p.run(t.Context())
	return p, l
}

func addToken(by, name string) *ledger.Command {
	hash := sha256.Sum256([]byte(name))
	return &ledger.Command{By: by, Does: &ledger.Command_AddToken{AddToken: &access.Token{Name: name, Role: access.Token_ADMINISTER, Hash: hash[:]}}}
}

// ErrTokenRevoked becomes a 401, which promises that the request changed nothing.
func TestNo401ForACommandThatWasApplied(t *testing.T) {
	p, l := doubtful(t, &ledger.Command{By: "chief", Does: &ledger.Command_RevokeToken{RevokeToken: "desk"}})
	err := p.do(t.Context(), addToken("desk", "new")).Err
	if len(l.Access().Tokens()) != 2 {
		t.Fatal("the command was not applied")
	}
	if err != nil && !errors.Is(err, ErrUnavailable) {
		t.Errorf("the command was applied, and its caller is told %q", err)
	}
}

// The second administrator has seen the first policy in force, and has been told that the next is saved.
func TestAPolicyIsNotAppliedAgainOverALaterOne(t *testing.T) {
	policy := func(by string, barred ...int32) *ledger.Command {
		p := ledger.DefaultPolicy()
		p.ReservePercent, p.RefusedPartners = 10, barred
		return &ledger.Command{By: by, Does: &ledger.Command_Policy{Policy: p}}
	}
	p, l := doubtful(t, policy("second", 2))
	p.do(t.Context(), policy("first"))
	if len(l.Policy().RefusedPartners) == 0 {
		t.Error("the first policy was applied twice, and has undone the second")
	}
}

func TestNo429FollowsAnUnknownOutcome(t *testing.T) {
	answers := []error{replica.ErrUnknownOutcome, replica.ErrBusy}
	p := newProposer(func(context.Context, ...*ledger.Command) ([]ledger.Result, error) {
		defer func() { answers = answers[1:] }()
		return nil, translate(answers[0])
	})
	go p.run(t.Context())
	if err := p.do(t.Context(), new(ledger.Command)).Err; !errors.Is(err, ErrUnavailable) {
		t.Errorf("a command that may have been applied is answered %q", err)
	}
}

func TestACommandWhoseCallerHasGoneIsNotProposed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var proposed []string
		p := newProposer(func(_ context.Context, commands ...*ledger.Command) ([]ledger.Result, error) {
			for _, c := range commands {
				proposed = append(proposed, c.By)
			}
			return make([]ledger.Result, len(commands)), nil
		})
		caller, leave := context.WithCancel(t.Context())
		gone, stays := p.start(caller, &ledger.Command{By: "gone"}), p.start(t.Context(), &ledger.Command{By: "stays"})
		leave()
		go p.run(t.Context())
		if !errors.Is(gone.await().Err, context.Canceled) || stays.await().Err != nil || !slices.Equal(proposed, []string{"stays"}) {
			t.Errorf("the commands of %q were proposed, and the answers were %v and %v", proposed, gone.result.Err, stays.result.Err)
		}
	})
}
