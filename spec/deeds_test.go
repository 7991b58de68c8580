package spec_test

import "testing"

func TestDeeds(t *testing.T) {
	checkModel(t, "deeds.pml", []check{
		{defines: "DEEDS=2"},
		{defines: "DEEDS=3", long: true},
		{defines: "REFUND_ON_TIMEOUT", violates: "holders<=1"},
		{defines: "CREDIT_BEFORE_DEBIT", violates: "holders<=1"},
		{defines: "REUSE_REVOKED", violates: "holders<=1"},
		{defines: "ANSWER_BEFORE_COMMIT", violates: "acknowledged"},
		{defines: "NO_EPOCH_CHECK", violates: "runs<=1"},
	})
}
