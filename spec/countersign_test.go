package spec_test

import "testing"

const (
	overlap   = "holders<=1"
	notRun    = "runs"
	notWhole  = "whole"
	backdated = "backdated"
)

func TestCountersigning(t *testing.T) {
	const lyingLender = "LIAR=0 NO_RULINGS"
	checkModel(t, "countersign.pml", []check{
		{defines: "N=2"},
		{defines: "N=3 DEEDS=3"},
		{defines: "N=3 THIEF"},
		{defines: "N=3 THIEF SELF_VOTE SAFETY_ONLY"},
		{defines: "N=3 THIEF LIAR=1 SAFETY_ONLY"},
		{defines: "N=3 THIEF LIAR=1 SAFETY_ONLY OLD_VOTES HEARD"},
		{defines: "N=3 LIAR=0 SAFETY_ONLY"},
		{defines: lyingLender},
		{defines: "LIAR=1 NO_RULINGS"},
		{defines: "LIAR=0", long: true},
		{defines: "LIAR=1 THIEF", long: true},
		{defines: lyingLender + " N=5 FORGETS=1 SAFETY_ONLY", long: true},

		{defines: lyingLender + " HALF", violates: notRun},
		{defines: lyingLender + " BY_NUMBER", violates: notRun},
		{defines: lyingLender + " BY_PLACE DEEDS=3", violates: notWhole, long: true},
		{defines: lyingLender + " NO_FETCH", violates: notWhole},
		{defines: lyingLender + " TRUSTING_SKY", violates: notRun},
		{defines: "LIAR=1 NO_RULINGS RESTS_ON_PENDING", violates: notRun},
		{defines: "LIAR=1 NO_RULINGS RESTS_ON_UNWRITTEN", violates: notRun},
		{defines: "N=3 IGNORES_VOTE", violates: backdated},
		{defines: "N=3 THIEF OLD_KEY_AGAIN", violates: backdated},
		{defines: "N=3 NO_RENEWAL", violates: notWhole},
		{defines: "N=3 REFUND", violates: notRun},

		// These are limits of the design itself.
		{defines: "N=3 LIAR=1 NO_RULINGS", violates: notWhole},
		{defines: lyingLender + " FORGETS=1", violates: overlap},
		{defines: "N=3 OLD_VOTES", violates: backdated},
		{defines: "N=3 THIEF SELF_VOTE", violates: notWhole},
		{defines: "N=3 THIEF SELF_VOTE LIAR=1 SAFETY_ONLY", violates: backdated},
		{defines: "N=3 THIEF EARLY", violates: notRun},
	})
}

func TestFourOfSixWitnessesKeepALiarWithinItsBudget(t *testing.T) {
	checkModel(t, "witnesses.pml", []check{
		{defines: "LIARS=1", long: true},
		{defines: "LIARS=2", violates: "oneChain"},
		{defines: "BY_MANDATE", violates: "oneChain"},
	})
}

func TestLettingGoIsEnoughOnlyIfNobodyLies(t *testing.T) {
	const smaller = "SMALLER N=3"
	checkModel(t, "countersign.pml", []check{
		{defines: smaller},
		{defines: smaller + " DEEDS=3", long: true},
		{defines: smaller + " NO_LETTING_GO", violates: notWhole},
		{defines: smaller + " LETS_GO_ALONE", violates: overlap},
		{defines: smaller + " STRICT", violates: notRun},
		{defines: smaller + " LIAR=0", violates: overlap},
		{defines: smaller + " LIAR=1", violates: overlap},
		{defines: smaller + " THIEF", violates: overlap},
	})
}
