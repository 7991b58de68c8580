package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"accord.example/boreal/internal/rules/ledger"
)

// planFor is how long a batch searches for its orders before it tries those that are ready. A batch
// that runs out of time has then saved something, and gets further when it is sent again.
const planFor = 100 * time.Millisecond

// SubmitAll is Submit for several orders, which are decided in the order given. If one can have no
// answer for now, those after it get none either, so the same holds when they are sent again.
func (n *Node) SubmitAll(ctx context.Context, requests []*ledger.Request, by string) ([]*ledger.Order, []error) {
	b := &batch{
		node: n, requests: requests, by: by, together: make(turns, 1),
		orders: make([]*ledger.Order, len(requests)), errs: make([]error, len(requests)),
	}
	err := n.throttle.admit(ctx, len(requests))
	for err == nil && (len(b.open) > 0 || b.next < len(requests)) {
		err = b.advance(ctx)
	}
	for i, o := range b.orders {
		if o == nil && b.errs[i] == nil {
			b.errs[i] = err
		}
	}
	return b.orders, b.errs
}

// A batch is a desk's orders on their way to their answers. They are tried together, and the ledger
// saves none that comes after one that is short. It does say which of those are short too, so
// they borrow together and share their commits.
type batch struct {
	node     *Node
	requests []*ledger.Request
	by       string
	together turns

	next   int         // the first request that has not been taken up
	open   []openOrder // taken up and undecided, in turn
	orders []*ledger.Order
	errs   []error
}

type openOrder struct {
	*submission
	place int // in requests
}

// advance makes one commit, in which the first undecided order has a try.
func (b *batch) advance(ctx context.Context) error {
	n, most := b.node, b.node.ration.batchOrders()
	ready, err := b.mend(ctx, b.open[:min(len(b.open), most)])
	if err != nil {
		return err
	}
	for began := time.Now(); ready == len(b.open) && ready < most && b.next < len(b.requests); b.next++ {
		if ready > 0 && time.Since(began) > planFor {
			break
		}
		s, err := n.prepare(ctx, b.requests[b.next], b.by, b.together)
		if err == nil {
			b.open, ready = append(b.open, openOrder{s, b.next}), ready+1
		} else if b.errs[b.next] = err; !isAnswer(err) {
			return err
		}
	}
	if ready == 0 {
		return nil
	}

	commands := make([]*ledger.Command, ready)
	for i, o := range b.open[:ready] {
		o.try.InTurn = true
		commands[i] = o.command()
	}
	var results []ledger.Result
	if late := n.ration.bulk.take(ctx, func() { results, err = n.propose(ctx, commands...) }); late != nil || err != nil {
		return cmp.Or(late, err)
	}
	for i, result := range results {
		if o := b.open[i]; result.Short {
			o.fellShort()
		} else if !result.Early {
			b.orders[o.place], b.errs[o.place] = o.answer(result)
			if result.Err != nil && !isAnswer(result.Err) {
				err = result.Err
			}
		}
	}
	b.open = slices.DeleteFunc(b.open, func(o openOrder) bool { return b.orders[o.place] != nil || b.errs[o.place] != nil })
	return err
}

// mend gets the first few open orders ready for another try, and returns how many in a row are.
func (b *batch) mend(ctx context.Context, open []openOrder) (ready int, err error) {
	if len(open) == 0 {
		return 0, nil
	}
	ctx, cancel := context.WithDeadline(ctx, open[0].began.Add(submitWithin))
	defer cancel()
	errs := make([]error, len(open))
	var borrowing sync.WaitGroup
	for i, o := range open {
		if o.needs {
			borrowing.Go(func() { errs[i] = o.borrow(ctx, i > 0) })
		}
	}
	borrowing.Wait()
	if err := cmp.Or(errs...); err != nil {
		return 0, err
	}
	began := time.Now()
	for i, o := range open {
		if o.try != nil {
			continue
		}
		if i > 0 && time.Since(began) > planFor {
			return i, nil
		}
		if err := o.plan(ctx); err != nil {
			return 0, err
		}
	}
	return len(open), nil
}

// isAnswer reports whether an error is about one request, and so need not hold up those after it.
func isAnswer(err error) bool {
	_, invalid := errors.AsType[*ledger.InvalidError](err)
	return invalid || errors.Is(err, ledger.ErrConflict) || errors.Is(err, ledger.ErrNoRoom)
}
