package spec_test

import "testing"

func TestLife(t *testing.T) {
	const usedTwice = "granted>>0"
	checkModel(t, "life.pml", []check{
		{defines: "RESTORE"},
		{defines: "ROLLBACK"},
		{defines: "WITNESS", violates: "kept"},
		{defines: "ROLLBACK ONE_STATION", violates: "reported"},
		{defines: "ANY_LEDGER", violates: usedTwice},
		{defines: "NO_TESTIMONY", violates: usedTwice},
		{defines: "NO_REPORT", violates: usedTwice},
		{defines: "WITNESS_AGAIN", violates: "signed_for"},
		{defines: "DENIES", violates: "saved>>0"},
	})
}

func TestALostWitness(t *testing.T) {
	checkModel(t, "lost_witness.pml", []check{
		{defines: "BY_THE_HOUR"},
		{defines: "FAR", violates: "reborn"},
		{defines: "NEAR", violates: "reborn"},
		{defines: "FROM_COPY", violates: "counts"},
		{defines: "ABSTAINS", violates: "counts"},
	})
}
