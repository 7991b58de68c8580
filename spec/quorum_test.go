package spec_test

import "testing"

func TestTheStationsQuorums(t *testing.T) {
	const lost = "answered"
	checkModel(t, "quorum.pml", []check{
		{defines: "ROLLBACK"},
		{defines: "THAW"},
		{defines: "LIFE"},
		{defines: "ROLLBACK OLD_DISK HEAR_ALL"},
		{defines: "ROLLBACK OLD_DISK", violates: lost},
		{defines: "ROLLBACK NO_WAIT", violates: lost},
		{defines: "ROLLBACK COUNT_EMPTY", violates: lost},
		{defines: "ROLLBACK COUNT_PARTIAL", violates: lost},
		{defines: "ROLLBACK ANY_REFILLS", violates: lost},
		{defines: "ROLLBACK READ_HALF", violates: lost},
		{defines: "ROLLBACK HASTY_CHANGE", violates: lost},
		{defines: "LIFE READ_FIRST", violates: lost},
		{defines: "LIFE UNSEALS", violates: lost},
		{defines: "THAW TRUSTS_MEMORY", violates: lost},
	})
}

func TestTheStreamToAStation(t *testing.T) {
	const unflushed, hole = "through<=flushed", "disk"
	checkModel(t, "stream.pml", []check{
		{defines: "SOUND"},
		{defines: "ANSWER_FIRST", violates: unflushed},
		{defines: "CHECK_STREAM", violates: unflushed},
		{defines: "CHECK_FIRST", violates: hole},
		{defines: "COUNT_SENT", violates: unflushed},
		{defines: "IGNORE_HEAD", violates: unflushed},
		{defines: "MANY_RECORDS", violates: hole},
	})
}

func TestRemovalsAndTheEndOfAFolder(t *testing.T) {
	checkModel(t, "removals.pml", []check{
		{long: true},
		{defines: "PRESENT_ONLY", violates: "kept", long: true},
		{defines: "ONLY_REFUSES", violates: "kept", long: true},
		{defines: "SPARES_UNCHECKED", violates: "kept", long: true},
		{defines: "IN_ROSTER", violates: "kept", long: true},
		{defines: "ANY_REMOVAL", violates: "dropped", long: true},
		{defines: "ANY_LOSS", violates: "dropped", long: true},
		{defines: "ANY_PIECE", violates: "kept", long: true},
		{defines: "AFTER_REMOVAL", violates: "kept", long: true},
		{defines: "REMOVES_IN_HALT", violates: "dropped", long: true},
	})
}

func TestChangesOfTheKeepers(t *testing.T) {
	const lost = "confirmed"
	checkModel(t, "keepers.pml", []check{
		{defines: "ENTRIES=2"},
		{defines: "ENTRIES=4", long: true},
		{defines: "ENTRIES=3 WIPE", long: true},
		{defines: "ENTRIES=2 SITES=3", byHand: true},
		{defines: "ENTRIES=5", byHand: true},
		{defines: "ENTRIES=3 NO_JOINT", violates: lost},
		{defines: "ENTRIES=3 HASTY_END", violates: lost},
		{defines: "ENTRIES=3 NEW_ONLY", violates: lost},
		{defines: "ENTRIES=3 SPARES_COUNT", violates: lost},
		{defines: "ENTRIES=3 KEEPS_OWN_SET", violates: lost},
		{defines: "ENTRIES=3 WIPE ALL_KEEPERS", violates: lost},
		{defines: "ENTRIES=4 OLD_ONLY", violates: lost, long: true},
		{defines: "ENTRIES=5 ABORT", violates: lost, byHand: true},
		{defines: "ENTRIES=4 REACH", violates: "found_rank", long: true},
	})
}

func TestARecoveryFromTheKeepersLog(t *testing.T) {
	const lost = "confirmed"
	checkModel(t, "sites.pml", []check{
		{defines: "ENTRIES=3"},
		{defines: "WIPE", long: true},
		{defines: "SITES=3", long: true},
		{defines: "CHANGE ENTRIES=4", long: true},
		{defines: "NO_CLAIM", violates: lost},
		{defines: "ANY_LEDGER", violates: lost},
		{defines: "FORCE", violates: lost},
		{defines: "SITES=3 ENTRIES=4 LONGEST", violates: lost, long: true},
		{defines: "WIPE EMPTY_COUNTS", violates: lost},
		{defines: "WIPE BLIND_REFILL", violates: lost},
		{defines: "WIPE ONE_ROUND", violates: lost},
		{defines: "CHANGE ENTRIES=5 CHARTERS_SET", violates: lost, byHand: true},
		{defines: "REACH", violates: "ballot"},
	})
}

func TestOnlyOneSideGoesOnAlone(t *testing.T) {
	const both = "alone"
	checkModel(t, "alone.pml", []check{
		{defines: "N=1 ENTRIES=5"},
		{defines: "N=2 ENTRIES=4", long: true},
		{defines: "ENTRIES=3", byHand: true},
		{defines: "N=2 ENTRIES=5", byHand: true},
		{defines: "N=2 NO_NOTICE", violates: both},
		{defines: "N=2 ENTRIES=4 ONE_NOTICE", violates: both, long: true},
		{defines: "N=2 EACH_ALONE", violates: both},
		{defines: "N=2 ENTRIES=4 FORGETS_NOTICE", violates: both, long: true},
		{defines: "FORGETS_REMOVAL", violates: both, long: true},
		{defines: "N=1 LAST_KEEPER", violates: both},
		{defines: "N=1 HASTY_CHOICE", violates: both},
		{defines: "N=1 RECOVERS_ANYWAY", violates: both},
		{defines: "N=1 ENTRIES=5 SWITCH_BACK", violates: both},
		{defines: "N=2 SHARED_APPEAL", violates: both},
		{defines: "REACH_VOTE", violates: "rival", long: true},
		{defines: "N=2 REACH_FREE", violates: "free"},
		{defines: "N=1 REACH_BACK", violates: "mandate"},
	})
}
