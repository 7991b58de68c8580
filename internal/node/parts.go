package node

import (
	"context"
	"slices"
	"time"

	"accord.example/boreal/internal/rules/ledger"
)

// admitAheadFor is how long a batch goes on admitting parts while earlier ones wait for loans. It then waits for
// those, so that it keeps to the leader's pace and is not turned away for its own backlog.
const admitAheadFor = 200 * time.Millisecond

// openParts has the orders of a desk's batch that are committed, and whose answers have yet to be gathered.
// Their loans are sought together, where one part after another would take a round trip each.
type openParts struct {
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
	p.heldUp = p.heldUp || o.admitted.Err != nil && !ledger.ConcernsOneRequest(o.admitted.Err)
}

// due is how many answers must be gathered before another part is admitted. The newer parts' loans go on meanwhile.
func (p *openParts) due() int {
	recent := slices.IndexFunc(p.orders, func(o openOrder) bool { return o.admitted.Waits != 0 && time.Since(o.committed) < admitAheadFor })
	if recent < 0 || p.heldUp {
		return len(p.orders)
	}
	return recent
}

// answer fills in the first so many answers. An error holds up all the rest, and leaves no part open.
func (p *openParts) answer(ctx context.Context, n *Node, count int) (err error) {
	var deadline time.Time
	for i, o := range p.orders {
		if i == count && err == nil {
			p.orders = p.orders[count:]
			return nil
		}
		if i == 0 || !o.began.Equal(p.orders[i-1].began) { // each part has its own time
			deadline = time.Now().Add(submitWithin)
		}
		if err == nil {
			if *o.order, *o.err = n.answer(ctx, o.admitted, o.began, deadline); !ledger.ConcernsOneRequest(*o.err) {
				err = *o.err
			}
		}
		o.end(err == nil)
	}
	*p = openParts{}
	return err
}
