package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"accord.example/boreal/internal/node/offsite"
	"accord.example/boreal/internal/node/timing"
	"accord.example/boreal/internal/rules/ledger"
)

// admitAheadFor is how long a batch goes on admitting parts while earlier ones wait for loans. It then waits for
// those, so that it keeps to the leader's pace and is not turned away for its own backlog.
const admitAheadFor = 200 * time.Millisecond

// openParts has the orders of a desk's batch that are committed, and whose answers have yet to be gathered.
// Their loans are sought together, where one part after another would take a round trip each.
type openParts struct {
	hold        offsite.Hold // from before the first part
	orders      []openOrder
	lastWaiting *ledger.Request // which the next part must be decided after
	heldUp      bool            // one of them can have no answer for now, so no more may be admitted
}

type openOrder struct {
	request          *ledger.Request
	admitted         ledger.Result
	began, committed time.Time // its part
	end              func(decided bool)
	// Where its answer goes.
	order **ledger.Order
	err   *error
}

func (p *openParts) add(o openOrder) {
	if p.orders = append(p.orders, o); o.admitted.Waits != 0 {
		p.lastWaiting = o.request
	}
	p.heldUp = p.heldUp || !isDecided(o.admitted)
}

// due is how many answers must be gathered before another part is admitted. The newer parts' loans go on meanwhile.
func (p *openParts) due() int {
	recent := slices.IndexFunc(p.orders, func(o openOrder) bool { return o.admitted.Waits != 0 && time.Since(o.committed) < admitAheadFor })
	if recent < 0 || p.heldUp {
		return len(p.orders)
	}
	return recent
}

// answer fills in the first so many answers, once they are safe. An error holds up all the rest, and leaves no part open.
func (p *openParts) answer(ctx context.Context, n *Node, count int) error {
	due := p.orders[:count]
	decided, undecided := decideInTurn(ctx, n, due)
	err := cmp.Or(p.tell(ctx, n, due, decided), undecided)
	if p.orders = p.orders[count:]; err != nil {
		for _, o := range p.orders {
			o.end(false)
		}
	}
	if err != nil || len(p.orders) == 0 {
		*p = openParts{hold: p.hold}
	}
	return err
}

// decideInTurn returns the decisions of some orders, up to the first that can have none for now.
func decideInTurn(ctx context.Context, n *Node, orders []openOrder) (decided []ledger.Result, err error) {
	var deadline time.Time
	for i, o := range orders {
		if i == 0 || !o.began.Equal(orders[i-1].began) { // each part has its own time
			deadline = time.Now().Add(submitWithin)
		}
		if err == nil {
			if result := n.decision(ctx, o.admitted, deadline); isDecided(result) {
				decided = append(decided, result)
			} else {
				err = result.Err
			}
		}
		o.end(err == nil)
	}
	return decided, err
}

// tell gives the first of some orders their decisions, after one wait for the stations.
func (p *openParts) tell(ctx context.Context, n *Node, orders []openOrder, decided []ledger.Result) error {
	if len(decided) == 0 {
		return nil
	}
	err := n.awaitSafe(ctx, p.hold)
	if timing.Of(ctx).Lap(timing.Stations); err != nil {
		return err
	}
	for i, result := range decided {
		o := orders[i]
		if *o.order, *o.err = n.answer(ctx, result, o.began); *o.err != nil && !ledger.ConcernsOneRequest(*o.err) {
			return *o.err
		}
	}
	return nil
}
