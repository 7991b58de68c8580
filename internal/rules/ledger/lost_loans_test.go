package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// deliverLoan has nation 0 lend to nation 1, which gets the countersigned deed directly. Nobody hears nation 0's log.
func (w *world) deliverLoan(loan *ledger.Give) *msg.Signed {
	loan.Receiver = 1
	lent := w.give(0, loan)
	w.must(lent.Err)
	deed := w.nations[0].Book().Find(lent.Deed.Slot(), lent.Deed.ID).Signed
	w.handDeeds(1, deed)
	if w.timesListed(1, deed) != 1 {
		w.t.Fatalf("the borrower has not taken the deed")
	}
	return deed
}

func (w *world) handDeeds(n int, deeds ...*msg.Signed) {
	w.must(w.do(n, &ledger.Command{Does: &ledger.Command_Fetched{Fetched: &ledger.Fetched{Deeds: deeds}}}).Err)
}

// hearBorrower brings a nation the log of nation 1, and whatever deeds it then asks for.
func (w *world) hearBorrower(n int) {
	w.must(w.hear(n, 1, false))
	for _, lack := range w.nations[n].Lacking() {
		w.handDeeds(n, w.nations[lack.Giver].DeedsFor(n, lack.Satellite, w.nations[n].Holds(lack.Slot))...)
	}
	w.fetchUnseen(n, 1)
}

// The lender's disks go back to just before a debit that no keeper of its copy has yet. The borrower's word is the only trace.
func TestALenderThatIsRolledBackGrantsNoSecondsThatItsBorrowerSaysItHas(t *testing.T) {
	w := acquainted(t)
	start := w.nations[0].Place(w.inHour(2, 1), nil).Start
	claim := w.nations[0].ClaimOf(0, escrow.Run{Start: start, End: start + 5})
	grants := func(n int) bool {
		r := &ledger.Request{Id: "a", NotBefore: start, NotAfter: start + 5, DurationS: 5, Acknowledge: ledger.Request_NOW}
		return w.do(n, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: r}}}).Order.GetState() == msg.State_ACCEPTED
	}
	old := w.nations[0].store.Clone()
	deed, err := w.nations[1].Book().Parse(w.deliverLoan(&ledger.Give{Hour: start / hourS, Time: []*msg.Span{{Start: claim.Start, End: claim.End}}}))
	w.must(err)
	if !grants(1) {
		t.Fatal("the borrower can't use the loan")
	}

	w.restore(0, old)
	w.hearBorrower(0)
	if w.tick(0); w.nations[0].Halted() != "" {
		return
	}
	if w.nations[0].InTransit(deed) {
		t.Fatal("the lender has not heard that its deed arrived")
	}
	if grants(0) {
		t.Errorf("both nations have granted the window at %s", w.clock(start))
	}
}

// The deed's hour has left the books by the time that its giver begins a new life.
func TestEveryNationListsALostDeedWhoseHourEndedBeforeItsGiversNewLife(t *testing.T) {
	w := acquainted(t)
	hour, backup := w.start/hourS+2, w.nations[0].store.Clone()
	deed := w.deliverLoan(&ledger.Give{Hour: hour, EnergyJ: 1000})
	w.restoreMarked(0, backup)
	w.hearBorrower(2)
	w.wait((hour + 2) * hourS)
	w.newLife(0)
	w.hearBorrower(2)
	if times := w.timesListed(2, deed); times != 1 {
		t.Errorf("nation 2 lists the deed %d times", times)
	}
}
