package node

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"accord.example/boreal/internal/rules/ledger"
)

func TestCommandsThatComeDuringARestShareABatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		type batch struct {
			at   time.Duration
			size int
		}
		began, sent := time.Now(), make(chan batch, 8)
		p := newProposer(func(_ context.Context, commands ...*ledger.Command) ([]ledger.Result, error) {
			sent <- batch{time.Since(began), len(commands)}
			return make([]ledger.Result, len(commands)), nil
		})
		p.rest = reportsEvery
		ctx, stop := context.WithCancel(t.Context())
		go p.run(ctx)

		p.do(ctx, new(ledger.Command))
		for range batchCommands + 2 {
			p.start(new(ledger.Command))
		}
		got := []batch{<-sent, <-sent, <-sent}
		slices.SortStableFunc(got[1:], func(a, b batch) int { return b.size - a.size })
		if want := []batch{{0, 1}, {reportsEvery, batchCommands}, {reportsEvery, 2}}; !slices.Equal(got, want) {
			t.Errorf("the batches were %v, and not %v: the first at once, and no rest within a backlog", got, want)
		}
		stop()
		<-p.stopped
	})
}
