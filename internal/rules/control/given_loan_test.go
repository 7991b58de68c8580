package control_test

import (
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

func TestBorrowedSecondsThatAreGivenAwayStayWithTheirReceiver(t *testing.T) {
	a := newAccordOf(t, 3)
	lenders := a.holding(0).Time
	lent := escrow.Run{Start: lenders[len(lenders)-1].Start, End: lenders[len(lenders)-1].Start + 10}
	a.order(2, a.requestAt(lenders[1].Start, 10, 0))
	r := a.requestAt(lent.Start, 10, 0)
	a.order(1, r)
	a.cancelOrder(1, r)
	a.giveByHand(1, &ledger.Give{Receiver: 2, Time: []*msg.Span{{Start: lent.Start, End: lent.End}}})
	a.idle()
	deeds := a.deedCount()
	if a.idle(); a.deedCount() != deeds || len(a.holding(2).Time.Within(lent)) == 0 {
		t.Errorf("an idle Accord went from %d deeds to %d, and the receiver holds %v of the gift", deeds, a.deedCount(), a.holding(2).Time.Within(lent))
	}
}
