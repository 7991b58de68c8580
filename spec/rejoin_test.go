package spec_test

import "testing"

func TestRejoin(t *testing.T) {
	const (
		twoLeaders = "value[term[_pid]]==0"
		lostCommit = "committed==value"
		five       = "N=5 CANDIDATES=3 "
		twoForget  = five + "TERMS=1 RESTARTS=2 RESTARTERS=12 ONE_ROLL_CALL"
	)
	checkModel(t, "rejoin.pml", []check{
		{defines: "RESTARTS=2"},
		{defines: "RESTARTS=2 TERMS=3", long: true},
		{defines: "WITNESS", violates: "forgot_commit"},
		{defines: "NO_ROLL_CALL", violates: twoLeaders},
		{defines: "ANY_MAJORITY", violates: twoLeaders},
		{defines: "NO_VOTED_TERM", violates: twoLeaders},
		{defines: "NO_FLOOR", violates: lostCommit},
		{defines: "CLEAN_STOP RESTARTS=2 RESTARTERS=3"},
		{defines: "CLEAN_STOP RESTARTS=3", long: true},
		{defines: "CLEAN_STOP RESTARTS=2 TERMS=1 UNSPENT_TOKEN", violates: twoLeaders},

		{defines: five + "TERMS=1 RESTARTERS=5"},
		{defines: five + "TERMS=1 RESTARTERS=5 LOCAL_FENCE", violates: twoLeaders},
		{defines: five + "RESTARTERS=4 ONE_ROLL_CALL", long: true},
		{defines: twoForget, long: true},
		{defines: twoForget + " COUNT_STARTING", violates: twoLeaders, long: true},
	})
}
