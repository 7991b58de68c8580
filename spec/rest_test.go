package spec_test

import "testing"

func TestRest(t *testing.T) {
	checkModel(t, "rest.pml", []check{
		{defines: "AS_BUILT"},
		{defines: "NO_NUMBER", violates: "leaderRests"},
		{defines: "BOOK_AT_REST", violates: "leaderRests"},
		{defines: "NO_AGREEMENT", violates: "leaderRests"},
		{defines: "HEAR_AT_REST", violates: "leaderRests"},
	})
}
