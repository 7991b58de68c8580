package node

import (
	"testing"
	"testing/synctest"
	"time"

	"accord.example/boreal/internal/rules/ledger"
)

// Whichever of three lenders each hears.
func TestNoTwoReplicasSendADeskToEachOther(t *testing.T) {
	defers := func(own, theirs int) (does bool) {
		lenders := func(set int) (heard []int32) {
			for lender := range int32(3) {
				if set>>lender&1 == 1 {
					heard = append(heard, lender)
				}
			}
			return heard
		}
		var s siblingLenders
		s.note(1, lenders(theirs))
		for lender := range 3 {
			does = does || own>>lender&1 == 0 && s.add(lender, func() []int32 { return lenders(own) })
		}
		return does
	}
	for own := range 8 {
		for theirs := range 8 {
			if got, hearsMore := defers(own, theirs), own != theirs && own&theirs == own; got != hearsMore {
				t.Errorf("one that hears %03b leaves the answer to one that hears %03b: %v", own, theirs, got)
			}
		}
	}
}

// The mirror shows that the sibling's lender could help, but no loan ever comes.
func TestAnOrderIsLeftToASiblingWithOtherLendersButNotForEver(t *testing.T) {
	n, _ := firstOfThreeNations(t)
	synctest.Test(t, func(t *testing.T) {
		n.ration, n.vigil = newRation(), newVigil(3, 0, func(int) bool { return false })
		b, err := newBorrower(n)
		if err != nil {
			t.Fatal(err)
		}
		b.close()
		n.borrower = b
		leaves := func(order string, shares int64) bool {
			request := &ledger.Request{Id: order, DurationS: 1, EnergyJ: shares*n.charter.Share(0, 0).EnergyJ + 1}
			return b.leavesToSibling(t.Context(), &submission{node: n, request: request})
		}
		if leaves("alone", 1) {
			t.Error("an order is left to a sibling that hears nobody")
		}
		n.siblingLenders.note(1, []int32{1})
		if leaves("too much", 3) {
			t.Error("an order that nobody could help is left to a sibling")
		}
		for _, order := range []string{"first", "second"} {
			for began := time.Now(); time.Since(began) < 3*forgetWaitsAfter; time.Sleep(time.Second) {
				if got := leaves(order, 1); got != (time.Since(began) < mostPatience) {
					t.Fatalf("after %v the %s order is left to the sibling: %t", time.Since(began), order, got)
				}
			}
		}
	})
}
