package spec_test

import "testing"

func TestRoster(t *testing.T) {
	checkModel(t, "roster.pml", []check{
		{defines: "OLD_MACHINE"},
		{defines: "NEW_MACHINE"},
		{defines: "MAJORITY"},
		{defines: "OLD_MACHINE ONE_SIGNER", violates: "hijacked"},
		{defines: "OLD_MACHINE LAST_HEARD", violates: "goesBack"},
		{defines: "OLD_MACHINE OLD_RECLAIMS", violates: "hijacked"},
		{defines: "MAJORITY LONGEST", violates: "assertion"},
		{defines: "NEW_MACHINE FIRST_RECLAIM", violates: "converged"},
	})
}

func TestReplacedMachine(t *testing.T) {
	checkModel(t, "replace.pml", []check{
		{defines: "SOUND"},
		{defines: "LATE_NEWS", violates: "found"},
		{defines: "KEEP_ANSWERS", violates: "found"},
		{defines: "UNSAVED", violates: "found"},
	})
}
