package spec_test

import "testing"

func TestCarriage(t *testing.T) {
	checkModel(t, "carriage.pml", []check{
		{defines: "DEEDS=3"},
		{defines: "DEEDS=3 LIAR"},
		{defines: "DEEDS=2 TARGET=0"},
		{defines: "DEEDS=2 TARGET=1"},
		{defines: "DEEDS=3 TARGET=0", long: true},
		{defines: "DEEDS=3 TARGET=1", long: true},
		{defines: "ANSWERS_ONLY", violates: "own[0]"},
		{defines: "TORN_READ", violates: "own[0]"},
		{defines: "NO_SECOND_LOOK", violates: "own[0]"},
		{defines: "PROOF_FROM_MIRROR", violates: "applied"},
		{defines: "WHOLE_SLOT", violates: "needed"},
		{defines: "LIAR NAMED_ONLY", violates: "holders"},
		{defines: "DEEDS=2 TARGET=0 LEDGER_VOTES", violates: "readTo"},
		{defines: "DEEDS=2 TARGET=0 MIRROR_VOTES", violates: "known"},
		{defines: "DEEDS=2 TARGET=0 UNFILLED_VOTES", violates: "known"},
	})
}
