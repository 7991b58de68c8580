package spec_test

import "testing"

func TestRoster(t *testing.T) {
	checkModel(t, "roster.pml", []check{
		{defines: "HONEST"},
		{defines: "THIEF"},
		{defines: "NO_BRIEFS", violates: "heard"},
		{defines: "LAST_HEARD", violates: "highest"},
		{defines: "THIEF VERSION_ONLY", violates: "heard"},
		{defines: "THIEF TRUSTS_OWN", violates: "own[0]<100"},
		{defines: "THIEF NO_ANSWER", violates: "heard"},
		{defines: "THIEF NO_RESIGN", violates: "heard"},
	})
}

func TestCountersignatures(t *testing.T) {
	checkModel(t, "countersign.pml", []check{
		{defines: "CHARTER_KEY"},
		{defines: "MACHINE"},
		{defines: "KEY_ALONE", violates: "stolen!=255"},
		{defines: "NO_CHAIN", violates: "signer"},
		{defines: "MACHINE REPLAY", violates: "<=stolen"},
		{defines: "MACHINE OLD_KEY", violates: "ruling"},
		{defines: "MACHINE NO_OVERRULE", violates: "misled"},
	})
}
