package spec_test

import "testing"

func TestALoanIsAllOrNothing(t *testing.T) {
	checkModelWithWitnesses(t, "loans.pml", []check{
		{defines: "HONEST_LENDER"},
		{defines: "LIAR VOTES"},

		{defines: "ON_PROMISE", violates: "backed"},
		{defines: "EARMARKS", violates: "settled"},
		{defines: "LIAR VOTES VOID_ON_REFUSAL", violates: grantedTwice},

		// This is a limit of the design itself.
		{defines: "VOTES", violates: "settled"},
	})
}
