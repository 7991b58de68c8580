package spec_test

import "testing"

func TestAnEarmarkKeepsWhatWasGrantedFromEveryoneElse(t *testing.T) {
	const few = "HONEST=3 QUORUM=2"
	checkModelWithWitnesses(t, "earmarks.pml", []check{
		{defines: few},
		{defines: "HONEST=5 QUORUM=3", long: true},
		{defines: few + " REACH", violates: occurs, long: true, small: true},

		{defines: few + " PLEAS_PASS", violates: grantedTwice, long: true, small: true},
		{defines: few + " NO_RECORD", violates: grantedTwice},
		{defines: few + " AFTER_UNCOUNTED", violates: grantedTwice, long: true, small: true},
		{defines: few + " PASSES_ANY", violates: grantedTwice, long: true, small: true},
		{defines: few + " RELEASES_ON_COUNT", violates: grantedTwice, long: true, small: true},
		{defines: few + " ENDS_ON_RECORD", violates: grantedTwice, long: true, small: true},

		// This is a limit of the design itself.
		{defines: "HONEST=4 QUORUM=2", violates: grantedTwice, long: true, small: true},
	})
}

func TestEarmarksWhenTheLendersMandateEnds(t *testing.T) {
	checkModelWithWitnesses(t, "earmarks_lender.pml", []check{
		{defines: "FORGETS=0", long: true, small: true},
		{defines: "FORGETS=2", byHand: true},
		{defines: "REACH", violates: occurs, long: true, small: true},

		{defines: "DEEDS_ONLY", violates: grantedTwice, byHand: true},
		{defines: "ANY_MANDATE", violates: grantedTwice, byHand: true},
		{defines: "REFRESHES", violates: grantedTwice, long: true, small: true},
		{defines: "FIRST_TESTIMONY", violates: neverSettles, long: true, small: true},
	})
}

func TestEarmarksWhenTheBorrowerHasASuccessor(t *testing.T) {
	checkModelWithWitnesses(t, "earmarks_borrower.pml", []check{
		{defines: "NEW_LEADER", long: true, small: true},
		{defines: "NEW_LIFE", long: true, small: true},
		{defines: "THIEF", long: true, small: true},
		{defines: "REACH", violates: occurs, long: true, small: true},

		{defines: "NO_EPOCH", violates: grantedTwice, long: true, small: true},
		{defines: "RELEASES_BLIND", violates: grantedTwice, long: true, small: true},
		{defines: "FORGETS_ORDERS", violates: grantedTwice, long: true, small: true},
		{defines: "THIEF LAST_TO_COME", violates: grantedTwice, long: true, small: true},
		{defines: "THIEF OLD_YESES", violates: grantedTwice, long: true, small: true},
		{defines: "ENDS_ON_RULING", violates: grantedTwice, long: true, small: true},

		// These are limits of the design itself.
		{defines: "NEW_LIFE STRICT", violates: grantedTwice, byHand: true},
		{defines: "THIEF STRICT", violates: grantedTwice, byHand: true},
	})
}

func TestEarmarksWaitInNoCircle(t *testing.T) {
	checkModel(t, "earmarks_waits.pml", []check{
		{defines: "NO_CUT", byHand: true},
		{defines: "CUT", byHand: true},
		{defines: "REACH", violates: occurs, long: true, small: true},

		{defines: "PASSES_WITH_GRANT", violates: neverSettles, long: true, small: true},
		{defines: "LATE_ANSWER", violates: neverSettles, byHand: true},
		{defines: "CUT BARE_QUORUM", violates: neverSettles, byHand: true},
	})
}
