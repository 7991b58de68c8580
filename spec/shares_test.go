package spec_test

import "testing"

func TestShares(t *testing.T) {
	checkModel(t, "shares.pml", []check{
		{defines: "HONEST"},
		{defines: "EDITIONS=6", long: true},
		{defines: "NO_PLEDGE", violates: "assertion"},
		{defines: "NOT_BOUND", violates: "assertion"},
		{defines: "ANY_EDITION", violates: "assertion"},
		{defines: "IGNORES_LOANS", violates: "assertion"},
		{defines: "IGNORES_TAIL", violates: "assertion"},
		{defines: "NEVER_FREED", violates: "frozen"},
		{defines: "NO_STAMP", violates: "refused"},
		{defines: "ANSWERS_EARLY", violates: "refused"},
		{defines: "LOADS_EARLY", violates: "refused"},
		{defines: "TRUSTS_REVOKED", violates: "assertion"},
		{defines: "THIEF", violates: "assertion"},
	})
}
