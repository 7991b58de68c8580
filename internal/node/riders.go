package node

import (
	"context"
	"slices"
	"sync"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/ledger"
)

// mostRiders bounds their weight, since orders wait behind a tick's batch.
const mostRiders = 128

// riders are commands that no desk waits for. They ride in the batch of the leader's next tick,
// because a commit costs far more than applying one of them.
type riders struct {
	mu      sync.Mutex
	waiting []*rider
}

type rider struct {
	command *ledger.Command
	result  chan ledger.Result
	recheck clock.Bell
}

// ride returns the ledger's answer to a command, after the next tick. It returns false, with the command not proposed, if that
// batch is full or urgent holds. It calls urgent at once, and again whenever an order begins to wait.
func (all *riders) ride(ctx context.Context, command *ledger.Command, urgent func() bool) (_ ledger.Result, rode bool) {
	r := &rider{command, make(chan ledger.Result, 1), clock.NewBell()}
	if !all.board(r) {
		return ledger.Result{}, false
	}
	for !urgent() || !all.leave(r) {
		select {
		case result := <-r.result:
			return result, true
		case <-r.recheck:
		case <-ctx.Done():
			all.leave(r)
			return ledger.Result{Err: ctx.Err()}, true
		}
	}
	return ledger.Result{}, false
}

func (all *riders) board(r *rider) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	weight := weightOf(r.command)
	for _, other := range all.waiting {
		weight += weightOf(other.command)
	}
	if weight > mostRiders {
		return false
	}
	all.waiting = append(all.waiting, r)
	return true
}

// leave reports false if the rider has been proposed already.
func (all *riders) leave(r *rider) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	i := slices.Index(all.waiting, r)
	if i >= 0 {
		all.waiting = slices.Delete(all.waiting, i, i+1)
	}
	return i >= 0
}

// observe is told of every batch, and never blocks.
func (all *riders) observe(outcome *ledger.Outcome) {
	if !slices.ContainsFunc(outcome.Results, func(r ledger.Result) bool { return r.Waits != 0 }) {
		return
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, r := range all.waiting {
		r.recheck.Ring()
	}
}

// proposeWith commits a tick after the commands that wait for it, and returns the tick's result.
func (all *riders) proposeWith(ctx context.Context, tick *ledger.Command, propose func(context.Context, ...*ledger.Command) ([]ledger.Result, error)) ledger.Result {
	all.mu.Lock()
	riding := all.waiting
	all.waiting = nil
	all.mu.Unlock()
	var commands []*ledger.Command
	for _, r := range riding {
		commands = append(commands, r.command)
	}
	results, err := propose(ctx, append(commands, tick)...)
	if err != nil {
		results = slices.Repeat([]ledger.Result{{Err: err}}, len(riding)+1)
	}
	for i, r := range riding {
		r.result <- results[i]
	}
	return results[len(riding)]
}

// doWithTick commits a command with the next tick, or through a proposer if it is or becomes urgent.
func (n *Node) doWithTick(ctx context.Context, command *ledger.Command, urgent func() bool, otherwise *proposer) ledger.Result {
	if result, rode := n.riders.ride(ctx, command, urgent); rode {
		return result
	}
	return otherwise.do(ctx, command)
}
