package spec_test

import (
	"os"
	"testing"
)

// These tests check the two designs that lost to earmarks (journal/holds.md, journal/holds-on-quota.md), and direct delivery.
// CI has a minute of processor time for them, and -all-searches runs the rest.

const (
	grantedTwice = "twice"
	neverSettles = "settled"
	// occurs fails in a state that the model must have, so that it can't hold by doing nothing.
	occurs = "occurs"
)

func TestHoldsOnASecond(t *testing.T) {
	const liars = "LYING_LENDER LIARS=1"
	checkModel(t, "holds.pml", []check{
		{defines: liars + " TICKETS=1", long: true, small: true},
		{defines: liars, byHand: true},
		{defines: liars + " LYING_BORROWER", byHand: true},
		{defines: "SETTLES AWAY=2", byHand: true},
		{defines: liars + " TICKETS=1 REACH", violates: occurs, long: true, small: true},

		{defines: liars + " TICKETS=1 EXPIRES", violates: grantedTwice, byHand: true},
		{defines: liars + " TICKETS=1 EARLY_RELEASE", violates: grantedTwice, long: true, small: true},
		{defines: liars + " TICKETS=1 PLEAS_PASS", violates: grantedTwice, byHand: true},
		{defines: liars + " TICKETS=1 UNSAVED_RELEASE", violates: grantedTwice, long: true, small: true},
		{defines: liars + " NO_TICKET", violates: grantedTwice, byHand: true},
		{defines: liars + " LYING_BORROWER HELD_COUNTS", violates: grantedTwice, byHand: true},

		// This is a limit of the design itself.
		{defines: "LYING_LENDER LIARS=2", violates: grantedTwice, byHand: true},
	})
}

func TestHoldsOnABudget(t *testing.T) {
	checkModel(t, "holds_budget.pml", []check{
		{defines: "LIARS=1", byHand: true},
		{defines: "REACH", violates: occurs, byHand: true},

		{defines: "NO_HEAD", violates: grantedTwice, long: true, small: true},
		{defines: "ENDS_ON_PLEA", violates: grantedTwice, long: true, small: true},

		// This is a limit of the design itself.
		{defines: "LIARS=2", violates: grantedTwice, long: true, small: true},
	})
}

// checkModelWithWitnesses checks a model that includes holds_witnesses.h, and tells the test cache about that file.
func checkModelWithWitnesses(t *testing.T, model string, checks []check) {
	if _, err := os.Stat("holds_witnesses.h"); err != nil {
		t.Fatal(err)
	}
	checkModel(t, model, checks)
}

func TestHoldsInAChainOfProvisionalDeeds(t *testing.T) {
	checkModelWithWitnesses(t, "holds_chain.pml", []check{
		{defines: "HONEST=1", long: true, small: true},
		{defines: "HONEST=1 BUDGET", long: true, small: true},
		{defines: "HONEST=3", byHand: true},
		{defines: "HONEST=3 BUDGET", byHand: true},
		{defines: "HONEST=1 REACH=1", violates: occurs, long: true, small: true},
		{defines: "HONEST=3 BUDGET REACH=2", violates: occurs, byHand: true},

		{defines: "HONEST=1 HEAD_BY_AFTER", violates: grantedTwice, long: true, small: true},
		{defines: "HONEST=1 RELEASES_ON_COUNT", violates: grantedTwice, long: true, small: true},
		{defines: "HONEST=1 BUDGET FALLS_ALONE", violates: grantedTwice, long: true, small: true},
		{defines: "HONEST=1 KEEPS_ORDERS", violates: grantedTwice, long: true, small: true},
	})
}

func TestHoldsWhenTheLendersMandateEnds(t *testing.T) {
	checkModelWithWitnesses(t, "holds_lender.pml", []check{
		{defines: "FORGETS=0"},
		{defines: "FORGETS=5", byHand: true},
		{defines: "REACH=1", violates: occurs, long: true, small: true},
		{defines: "REACH=2", violates: occurs, long: true, small: true},

		{defines: "DEEDS_ONLY", violates: grantedTwice},
		{defines: "ANY_MANDATE", violates: grantedTwice, long: true, small: true},
		{defines: "YES_BINDS", violates: backdated, long: true, small: true},
		{defines: "FORGETS=1 TESTIFIES_AGAIN", violates: grantedTwice, long: true, small: true},
	})
}

func TestHoldsWhenTheBorrowersMandateEnds(t *testing.T) {
	checkModelWithWitnesses(t, "holds_borrower.pml", []check{
		{defines: "FORGETS=0"},
		{defines: "NEW_LIFE FORGETS=2", byHand: true},
		{defines: "THIEF FORGETS=2", byHand: true},
		{defines: "NEW_LIFE REACH", violates: occurs, long: true, small: true},

		{defines: "ENDS_ON_RULING", violates: grantedTwice, long: true, small: true},
		{defines: "NEW_LIFE OWN_TICKETS", violates: neverSettles, long: true, small: true},
		{defines: "NEW_LIFE BY_TERM", violates: grantedTwice, long: true, small: true},
		{defines: "NEW_LIFE KEEPS_PROVISIONAL", violates: grantedTwice, long: true, small: true},
		{defines: "THIEF UNSIGNED", violates: grantedTwice, long: true, small: true},
		{defines: "THIEF KEEPS_PROVISIONAL", violates: grantedTwice, long: true, small: true},
		{defines: "FORGETS=1 YES_AGAIN", violates: grantedTwice, long: true, small: true},
		{defines: "FORGETS=1 SIGNS_AGAIN", violates: grantedTwice, long: true, small: true},

		// These are limits of the design itself.
		{defines: "NEW_LIFE STRICT", violates: grantedTwice, long: true, small: true},
		{defines: "THIEF STRICT", violates: grantedTwice, long: true, small: true},
	})
}

func TestHoldsWaitInNoCircle(t *testing.T) {
	checkModel(t, "holds_waits.pml", []check{
		{defines: "ASKS=3", long: true, small: true},
		{defines: "ASKS=3 SECONDS", byHand: true},
		{defines: "ASKS=4 DEEDS=2", byHand: true},
		{defines: "REACH", violates: occurs, long: true, small: true},

		{defines: "ASKS=4 DEEDS=2 ALL_BELOW", violates: neverSettles, byHand: true},
		{defines: "LATE_ANSWER", violates: neverSettles, long: true, small: true},
		{defines: "PENDING_GROUNDS", violates: neverSettles, long: true, small: true},
	})
}

func TestHoldsOnQuotaThatIsLentOnOrComesBack(t *testing.T) {
	checkModel(t, "holds_onward.pml", []check{
		{defines: "DEEDS=3"},
		{defines: "DEEDS=4", long: true, small: true},
		{defines: "LIAR=0", long: true, small: true},
		{defines: "LIAR=1", byHand: true},
		{defines: "REACH=1", violates: occurs, long: true, small: true},
		{defines: "REACH=2", violates: occurs, long: true, small: true},

		{defines: "DEEDS=2 SETS_ASIDE", violates: notWhole},
		{defines: "DEEDS=2 LIAR=1 TAKES_AT_ONCE", violates: notRun, long: true, small: true},
		{defines: "DEEDS=2 NOT_ITS_OWN", violates: notWhole, long: true, small: true},
		{defines: "DEEDS=2 LIAR=0 LENDS_ON", violates: notWhole, long: true, small: true},
		{defines: "LIAR=0 UNFUNDED", violates: overlap, long: true, small: true},
	})
}

func TestHoldsOnAPlaceInTheChain(t *testing.T) {
	checkModelWithWitnesses(t, "holds_place.pml", []check{
		{defines: "FORGETS=0", long: true},
		{defines: "FORGETS=2", byHand: true},
		{defines: "REACH=1", violates: occurs, byHand: true},
		{defines: "REACH=2", violates: occurs, long: true, small: true},

		{defines: "PLEAS_PASS", violates: grantedTwice, byHand: true},
		{defines: "TWO_HOLDERS", violates: grantedTwice, byHand: true},
		{defines: "NO_RECORD", violates: grantedTwice},
		{defines: "OLD_WORD", violates: grantedTwice, long: true, small: true},
		{defines: "ENDS_UNRECORDED", violates: grantedTwice, byHand: true},
		{defines: "KEEPS_TICKETS", violates: grantedTwice, byHand: true},

		// This is a limit of the design itself.
		{defines: "HONEST=4", violates: grantedTwice, long: true, small: true},
	})
}
