package node

// Two nations may borrow one hour of one satellite from the same lender at once. The first one's earmark then bars the second
// one's deed, and its lender would plead again only after a round trip. So a witness keeps such a plea for a moment, and
// delivers its countersignatures as soon as the earmark ends. To the ledger that is only a plea that has come twice.

import (
	"context"
	"slices"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
)

const (
	mostBarredPleas = 32
	barredLookEvery = 4 * time.Millisecond
)

// keepBarred records a plea again once the holders that bar some of its deeds have changed, and then calls deliver.
// It doesn't wait, and gives up when the giver's next plea is due.
func (n *Node) keepBarred(witness *ledger.Witness, recorded []bool, holders []int32, deliver func(recorded []bool)) {
	if n.barredPleas.Add(1) > mostBarredPleas || n.CheckCorroborated() != nil {
		n.barredPleas.Add(-1)
		return
	}
	n.hitchers.recheck() // the release may be among them
	go func() {
		defer n.barredPleas.Add(-1)
		roundTrip, began := n.Partners()[witness.Giver].RoundTrip, time.Now()
		ctx, cancel := context.WithTimeout(context.Background(), health.CallTimeout(roundTrip))
		defer cancel()
		changed := false
		for !changed && time.Since(began) < roundTrip && clock.Pause(ctx, barredLookEvery) {
			n.look(func(l *ledger.Ledger) { changed = !slices.Equal(l.Holders(witness, recorded), holders) })
		}
		if !changed {
			return
		}
		if result := n.duties.do(ctx, &ledger.Command{Does: &ledger.Command_Witness{Witness: witness}}); result.Err == nil {
			deliver(result.Witnessed)
		}
	}()
}
