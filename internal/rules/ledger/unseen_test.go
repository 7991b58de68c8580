package ledger_test

import (
	"math"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
)

func (w *world) unseen(n, receiver int) []escrow.Slot {
	return w.archive(n).Unseen(receiver, escrow.Slot{}, math.MaxInt)
}

// fetchUnseen brings a nation the deeds that it lacks, of those that a partner says it has received.
func (w *world) fetchUnseen(n, receiver int) {
	l, partner := w.nations[n], w.nations[receiver]
	for _, slot := range w.unseen(n, receiver) {
		w.handDeeds(n, partner.AnswerFetch(partner.store, n, slot.Satellite, l.HoldsIn(l.BookWith(l.store, slot), slot))...)
	}
}

// The giver never has a new life, and nation 2 hears the borrower only when the books have dropped the hour.
func TestANationThatWasAwayListsLostDeedsOfAnHourThatIsOver(t *testing.T) {
	w := acquainted(t)
	hour, backup := w.start/hourS+2, w.nations[0].store.Clone()
	first, second := w.deliverLoan(&ledger.Give{Hour: hour, EnergyJ: 1000}), w.deliverLoan(&ledger.Give{Hour: hour, EnergyJ: 500})
	w.restoreMarked(0, backup)
	w.wait((hour + 5) * hourS)
	w.hearBorrower(2)
	w.handDeeds(2, first, second)
	if a, b := w.timesListed(2, first), w.timesListed(2, second); a != 1 || b != 1 || w.unseen(2, 1) != nil {
		t.Errorf("nation 2 lists the deeds %d and %d times, and still asks for %v", a, b, w.unseen(2, 1))
	}
}

func TestADeedThatItsGiversLogBringsIsNotFetched(t *testing.T) {
	w := acquainted(t)
	w.deliverLoan(&ledger.Give{Hour: w.start/hourS + 2, EnergyJ: 1000})
	w.must(w.hear(2, 0, false))
	w.deliverLoan(&ledger.Give{Hour: w.start/hourS + 3, EnergyJ: 1000})
	if w.must(w.hear(2, 1, false)); len(w.unseen(2, 1)) != 1 {
		t.Errorf("it has one deed of two, and asks for %v", w.unseen(2, 1))
	}
	if w.must(w.hear(2, 0, false)); w.unseen(2, 1) != nil {
		t.Errorf("it has both deeds, and asks for %v", w.unseen(2, 1))
	}
	w.compareTwins()
}

func TestADeedStaysArrivedWhenItsReceiverBeginsANewLife(t *testing.T) {
	w := acquainted(t)
	backup := w.nations[0].store.Clone()
	deed := w.give(1, &ledger.Give{Hour: w.start/hourS + 5, EnergyJ: 1}).Deed
	w.must(w.hear(0, 1, false))
	w.must(w.hear(1, 0, false))
	w.restoreMarked(0, backup)
	w.onOutcome = func(int, *ledger.Outcome) {
		if w.nations[1].InTransit(deed) || w.archive(1).InTransit(deed) {
			t.Fatal("the deed is in transit again")
		}
	}
	w.newLife(0)
}
