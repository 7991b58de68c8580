package spec_test

import "testing"

func TestAHandoverKeepsTrueBlackoutsAndAllowsNoMore(t *testing.T) {
	checkModel(t, "handover.pml", []check{
		{},
		{defines: "LIES"},
		{defines: "HASTY", violates: "true_blackouts_hold"},
		{defines: "FREEZE", violates: "true_blackouts_hold"},
		{defines: "LIES UNBOUNDED", violates: "adds_none"},
	})
}
