package node

// Hitchers are riders that take whichever batch the replica proposes next, and not only a tick's. They are for news that is
// worth no commit of its own, but that a busy nation should have soon: others' deeds, and the ends of earmarks.

import (
	"context"
	"time"

	"accord.example/boreal/internal/rules/ledger"
)

// releaseWithin is how long the end of an earmark waits for a batch. That is less than its borrower allows for an answer.
const releaseWithin = 25 * time.Millisecond

// proposeWithHitchers is propose, with the hitchers first in the batch.
func (n *Node) proposeWithHitchers(ctx context.Context, commands ...*ledger.Command) ([]ledger.Result, error) {
	return n.hitchers.carry(ctx, commands, n.propose)
}

// doWithNext commits a command with the next batch, or at once if it is or becomes urgent.
func (n *Node) doWithNext(ctx context.Context, command *ledger.Command, urgent func() bool) ledger.Result {
	if result, rode := n.hitchers.ride(ctx, command, urgent); rode {
		return result
	}
	return n.duties.do(ctx, command)
}

// release commits a word that only ends earmarks. Any later word or plea takes it along, and so finds them ended.
func (n *Node) release(ctx context.Context, word *ledger.Command) ledger.Result {
	began := time.Now()
	defer time.AfterFunc(releaseWithin, n.hitchers.recheck).Stop()
	return n.doWithNext(ctx, word, func() bool { return n.barredPleas.Load() > 0 || time.Since(began) >= releaseWithin })
}
