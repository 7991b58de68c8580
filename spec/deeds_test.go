package spec_test

import "testing"

func TestDeeds(t *testing.T) {
	checkModel(t, "deeds.pml", []check{
		{defines: "DEEDS=2"},
		{defines: "DEEDS=3", long: true},
		{defines: "DEEDS=2 LATE_LISTS", long: true},
		{defines: "REFUND_ON_TIMEOUT", violates: "holders<=1"},
		{defines: "CREDIT_BEFORE_DEBIT", violates: "holders<=1"},
		{defines: "REUSE_REVOKED", violates: "holders<=1"},
		{defines: "DEEDS=2 REFUND_DISOWNED", violates: "promised<=1"},
		{defines: "ANSWER_BEFORE_COMMIT", violates: "acknowledged"},
		{defines: "NO_EPOCH_CHECK", violates: "runs<=1"},
		{defines: "NUMBERS_ONLY", violates: "after"},
		{defines: "UNSEEN_DEBITS", violates: "after"},
		{defines: "REFUND_UNSEEN", violates: "promised<=1"},
	})
}
