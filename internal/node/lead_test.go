package node

import (
	"context"
	"testing"
	"testing/synctest"

	"accord.example/boreal/internal/rules/ledger"
)

func TestAnUnhurriedCommandIsCommittedWithTheNextTick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var batches [][]*ledger.Command
		o := &leaderLoop{deferred: make(chan *proposal, 1), node: &Node{duties: newProposer(func(_ context.Context, commands ...*ledger.Command) ([]ledger.Result, error) {
			batches = append(batches, commands)
			results := make([]ledger.Result, len(commands))
			results[len(results)-1].More = true
			return results, nil
		})}}
		report, answer := new(ledger.Command), make(chan ledger.Result)
		go func() { answer <- o.withNextTick(t.Context(), report) }()
		synctest.Wait()

		o.commit(t.Context(), &ledger.Command{Does: &ledger.Command_Publish{}})
		tick := o.commit(t.Context(), &ledger.Command{Does: &ledger.Command_Tick{Tick: new(ledger.Tick)}})
		if len(batches) != 2 || len(batches[0]) != 1 || len(batches[1]) != 2 || batches[1][0] != report {
			t.Fatalf("the batches were %v", batches)
		}
		if r := <-answer; r.Err != nil || r.More || !tick.More {
			t.Errorf("the report got %+v, and the tick %+v", r, tick)
		}
	})
}
