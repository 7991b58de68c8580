package node

import (
	"fmt"
	"testing"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
)

func TestAllPartsOfABatchBorrowAtOnceAndAreDecidedInTurn(t *testing.T) {
	inVirtualTime(t, 4, 1, func(a *virtualAccord) {
		var requests []*ledger.Request
		for i := range int64(batchCommands + 100) {
			start := a.charter.Start.Unix() + 10*escrow.HourS + 2*i
			requests = append(requests, &ledger.Request{Id: fmt.Sprint(i), NotBefore: start, NotAfter: start + 2, DurationS: 2, Acknowledge: ledger.Request_IN_TURN})
		}
		began := time.Now()
		orders, errs := a.nodes[0][0].SubmitAll(a.Context(), requests, "")
		if took := time.Since(began); took > 150*time.Millisecond { // one loan is three crossings of 40 ms
			a.Errorf("it took %v", took)
		}
		for i, o := range orders {
			if o.GetStart() != requests[i].NotBefore || o.Serial != uint64(i+1) {
				a.Fatalf("order %d is %v: %v", i, o, errs[i])
			}
		}
	})
}

func TestABatchWaitsOnlyForItsOlderPartsBeforeItAdmitsMore(t *testing.T) {
	inVirtualTime(t, 1, 1, func(a *virtualAccord) {
		const firstTurn = 1000 // which no real order has
		n, orders, errs, ended := a.nodes[0][0], make([]*ledger.Order, 3), make([]error, 3), 0
		open := openParts{hold: n.machine.gate.Hold()}
		for i := range orders {
			waits := ledger.Result{Waits: uint64(firstTurn + i)}
			open.add(openOrder{new(ledger.Request), waits, time.Now(), time.Now(), func(bool) { ended++ }, &orders[i], &errs[i]})
			time.Sleep(admitAheadFor * 2 / 5)
		}
		n.outcomes.tell([]ledger.Released{{Turn: firstTurn, Result: ledger.Result{Err: ledger.ErrConflict}}})
		if err := open.answer(a.Context(), n, open.due()); err != nil || errs[0] != ledger.ErrConflict || ended != 1 || len(open.orders) != 2 {
			a.Fatalf("%d have ended and %d are open: %v, %v", ended, len(open.orders), err, errs)
		}
		if err := open.answer(a.Context(), n, 1); err != errStillWaits || ended != 3 || open.orders != nil {
			a.Errorf("after an order with no answer, %d have ended and %d are open: %v", ended, len(open.orders), err)
		}
	})
}
