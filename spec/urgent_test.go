package spec_test

import "testing"

func TestUrgentOrders(t *testing.T) {
	checkModel(t, "urgent.pml", []check{
		{defines: "BUDGET=3", long: true},
		{defines: "BUDGET=2", byHand: true},
		{defines: "NUMBERED_URGENT", violates: "outOfOrder"},
		{defines: "NEW_NUMBERS", violates: "outOfOrder", long: true},
		{defines: "SKIP_SEALED", violates: "outOfTurn"},
		{defines: "NO_SLEW_AFTER", violates: "overlap"},
		{defines: "FREED_BUDGET BUDGET=1", violates: "overBudget"},
		{defines: "FREES_SEALED", violates: "overlap"},
		{defines: "FORGETS", violates: "assertion"},
	})
}
