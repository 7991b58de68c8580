package spec_test

import "testing"

const (
	twoLeaders = "value[term[_pid]]==0"
	lostCommit = "committed==value"
	five       = "N=5 CANDIDATES=3 "
	twoForget  = five + "TERMS=1 RESTARTS=2 RESTARTERS=12 ONE_ROLL_CALL"
)

func TestPair(t *testing.T) {
	checkModel(t, "rejoin.pml", []check{
		{defines: "PAIR=6 TERMS=1"},
		{defines: "PAIR=6 TERMS=1 RESTARTS=2 RESTARTERS=4"},
		{defines: "PAIR=3 TERMS=1 PAIR_WITNESS", violates: "forgetful"},
		{defines: "PAIR=6 TERMS=1 TIMEOUT", violates: twoLeaders},
		{defines: "PAIR=6 TERMS=1 NO_CATCH_UP", violates: twoLeaders},
		{defines: "PAIR=6 TERMS=1 RESTARTS=2 RESTARTERS=4 NO_RESUME", violates: twoLeaders},
		{defines: "PAIR=6 PLEDGES=0 RESTARTS=2 CANDIDATES=3 RESTARTERS=6 KEEP_PAIRED", violates: twoLeaders, long: true},
		{defines: "PAIR=6", long: true},
		{defines: "PAIR=3 BEGIN_PAIRED PLEDGES=0 RESTARTS=2", long: true},
		{defines: "PAIR=6 OTHER_PAIR=3 TERMS=1 RESTARTS=2", long: true},
		{defines: five + "TERMS=1 RESTARTERS=4 ONE_ROLL_CALL PAIR=7 BEGIN_PAIRED PLEDGES=0", long: true},
		{defines: twoForget + " PAIR=28 PLEDGES=0 ONE_COVERS", violates: twoLeaders, long: true},
	})
}

func TestStationsInPlaceOfPairs(t *testing.T) {
	checkModel(t, "rejoin.pml", []check{
		{defines: "MARKS"},
		{defines: "MARKS RESTARTS=2", long: true},
		{defines: "MARKS MARKS_WITNESS", violates: "forgetful"},
		{defines: "MARKS TERMS=1 NO_CLAIM", violates: twoLeaders},
		{defines: "MARKS BLIND_CLAIM", violates: lostCommit},
		{defines: "MARKS ANY_MARK", violates: lostCommit},
		{defines: "MARKS APPLY_FIRST", violates: lostCommit},
	})
}

func TestRejoin(t *testing.T) {
	checkModel(t, "rejoin.pml", []check{
		{defines: "RESTARTS=2"},
		{defines: "RESTARTS=2 TERMS=3", long: true},
		{defines: "WITNESS", violates: "forgot_commit"},
		{defines: "NO_ROLL_CALL", violates: twoLeaders},
		{defines: "ANY_MAJORITY", violates: twoLeaders},
		{defines: "NO_VOTED_TERM", violates: twoLeaders},
		{defines: "NO_FLOOR", violates: lostCommit},

		{defines: five + "TERMS=1 RESTARTERS=5"},
		{defines: five + "TERMS=1 RESTARTERS=5 LOCAL_FENCE", violates: twoLeaders},
		{defines: five + "RESTARTERS=4 ONE_ROLL_CALL", long: true},
		{defines: twoForget, long: true},
		{defines: twoForget + " COUNT_STARTING", violates: twoLeaders, long: true},
	})
}
