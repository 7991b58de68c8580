package spec_test

import "testing"

func TestRecovery(t *testing.T) {
	checkModel(t, "recovery.pml", []check{
		{defines: "NEAR"},
		{defines: "FAR"},
		{defines: "NEAR THAWS", violates: "ran[0]!=2"},
		{defines: "FAR THAWS", violates: "ran[0]!=2"},
		{defines: "NO_FREEZE", violates: "byPartner"},
		{defines: "MAJORITY_PROVES", violates: "byPartner"},
		{defines: "TAKES_LATE", violates: "byPartner"},
		{defines: "EARLY_PROVES", violates: "byPartner"},
		{defines: "FAR NO_EXCUSE", violates: "byPartner"},
		{defines: "FAR NO_REPORT", violates: "byNew"},
		{defines: "NO_FENCE", violates: "==1"},
		{defines: "NO_LIFE_IN_DEED", violates: "byNew[1]"},
		{defines: "ANY_LOAN", violates: "byNew[1]"},
		{defines: "EXPIRE_UNSEALED", violates: "endedRevoked"},
		{defines: "FORGETFUL", violates: "endedRevoked"},
	})
}
