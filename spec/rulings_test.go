package spec_test

import "testing"

func TestRulings(t *testing.T) {
	checkModel(t, "rulings.pml", []check{
		{defines: "N=4 BALLOTS=2"},
		{defines: "N=4", long: true},
		{defines: "N=5 BALLOTS=2"},
		{defines: "N=5", long: true},
		{defines: "N=7 LIARS=2 BALLOTS=2", long: true},
		{defines: "N=5 BALLOTS=1 MAJORITY", violates: "carried"},
		{defines: "LIARS=2", violates: "carried"},
		{defines: "NO_LOCK", violates: "carried"},
		{defines: "LATE_COMMIT", violates: "carried"},
		{defines: "ONE_STEP", violates: "carried"},
		{defines: "ONE_BALLOT", violates: "willing"},
	})
}

func TestElectorates(t *testing.T) {
	checkModel(t, "electorates.pml", []check{
		{defines: "FOUNDERS=3"},
		{defines: "FOUNDERS=4", long: true},
		{defines: "NEWEST_ONLY", violates: "aboard"},
		{defines: "HEARD_BEHIND", violates: "aboard"},
		{defines: "KEYS FOUNDERS=7 RULINGS=6"},
		{defines: "KEYS FOUNDERS=7 RULINGS=6 NO_CLOSING", violates: "forgedCertificate"},
		{defines: "KEYS FOUNDERS=7 RULINGS=2 EMPTY_DISK"},
		{defines: "KEYS FOUNDERS=7 RULINGS=3 EMPTY_DISK", violates: "forgedCertificate"},
	})
}
