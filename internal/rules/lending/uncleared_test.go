package lending_test

import (
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/world/msg"
)

// An order with a wide range can be short in one hour, and have uncleared ones before that.
func TestANationDoesNotBorrowForAnHourThatItCouldNotUse(t *testing.T) {
	a := newAccord(t)
	demand := ledger.Demand{Placement: ledger.Placement{Range: escrow.Hour(a.slot.Hour)}, DurationS: escrow.HourS / 2}
	asks := func() bool { return lending.NewRound(a.nations[0].View).Add([]ledger.Demand{demand}) }
	if !asks() {
		t.Fatal("it would not have borrowed anyway")
	}
	grant, certificate := &msg.Motion{Kind: msg.Motion_GRANT, Mandate: 2, Key: a.charter.Nations[0].Key}, new(msg.Certificate)
	for voter, key := range a.keys.Nations {
		certificate.Votes = append(certificate.Votes, msg.Accord(a.charter.Fingerprint()).Sign(key, &msg.Vote{Motion: grant, Voter: int32(voter)}))
	}
	if a.apply(0, &ledger.Command{Does: &ledger.Command_Certificate{Certificate: certificate}}); asks() {
		t.Error("it asks for an hour that no witness has cleared")
	}
}
