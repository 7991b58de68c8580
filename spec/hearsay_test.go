package spec_test

import "testing"

func TestHearsayGainsALiarNothing(t *testing.T) {
	checkModel(t, "hearsay.pml", []check{
		{},
		{defines: "NO_CHECK SAFETY_ONLY", violates: "provable"},
		{defines: "WAKES SAFETY_ONLY", violates: "provable"},
		{defines: "NO_DOUBT", violates: "true_view"},
		{defines: "NO_DIGEST", violates: "true_view"},
		{defines: "OWN_ROUTE", violates: "true_view"},
		{defines: "NO_REFETCH", violates: "true_view"},
		{defines: "GIVER_ONLY", violates: "true_view"},
	})
}
