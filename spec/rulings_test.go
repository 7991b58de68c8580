package spec_test

import "testing"

func TestSequence(t *testing.T) {
	checkModel(t, "sequence.pml", []check{
		{defines: "N=4 BALLOTS=2"},
		{defines: "N=4", long: true},
		{defines: "N=5 BALLOTS=2", long: true},
		{defines: "N=7 LIARS=2 BALLOTS=2", long: true},
		{defines: "N=5 BALLOTS=1 MAJORITY", violates: "carried"},
		{defines: "LIARS=2", violates: "carried"},
		{defines: "NO_LOCK", violates: "carried"},
		{defines: "LATE_COMMIT", violates: "carried"},
		{defines: "ONE_STEP", violates: "carried"},
		{defines: "ONE_BALLOT", violates: "willing"},
		{defines: "LOST=1 BALLOTS=2"},
		{defines: "LOST=2 LIARS=0 BALLOTS=2", long: true},
		{defines: "LOST=2 LIARS=0 BALLOTS=2 FOLLOW_ONE", violates: "carried"},
	})
}

func TestGrants(t *testing.T) {
	checkModel(t, "grants.pml", []check{
		{defines: "SOUND"},
		{defines: "NO_FOLLOWS", violates: "oldKeyReplaced"},
		{defines: "NO_POSSESSION", violates: "held"},
		{defines: "RENEW_STANDING", violates: "stands"},
		{defines: "RENEW_CARRIED", violates: "widelySeen"},
		{defines: "VOTE_CLOSED", violates: "stands"},
		{defines: "FIRST_WINS", violates: "revokedAboard"},
	})
}
