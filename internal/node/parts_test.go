package node

import (
	"fmt"
	"testing"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
)

func TestAllPartsOfABatchBorrowInOneRoundTripAndAreDecidedInTurn(t *testing.T) {
	inVirtualTime(t, 4, 1, func(a *virtualAccord) {
		var requests []*ledger.Request
		for i := range int64(batchCommands + 100) {
			start := a.charter.Start.Unix() + 10*escrow.HourS + 2*i
			requests = append(requests, &ledger.Request{Id: fmt.Sprint(i), NotBefore: start, NotAfter: start + 2, DurationS: 2, Acknowledge: ledger.Request_IN_TURN})
		}
		began := time.Now()
		orders, errs := a.nodes[0][0].SubmitAll(a.Context(), requests, "")
		if took := time.Since(began); took > 110*time.Millisecond {
			a.Errorf("it took %v", took)
		}
		for i, o := range orders {
			if o.GetStart() != requests[i].NotBefore || o.Serial != uint64(i+1) {
				a.Fatalf("order %d is %v: %v", i, o, errs[i])
			}
		}
	})
}
