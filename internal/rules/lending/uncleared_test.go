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
	demand := ledger.Demand{Placement: ledger.Placement{Range: escrow.Hour(a.Slot.Hour)}, DurationS: escrow.HourS / 2}
	asks := func() bool {
		_, found := a.Nations[0].Supply(nil).Market(nil).Find(demand, lending.Everyone)
		return found
	}
	if !asks() {
		t.Fatal("it would not have borrowed anyway")
	}
	grant, certificate := &msg.Motion{Kind: msg.Motion_GRANT, Mandate: 2, Key: a.Charter.Nations[0].Key}, new(msg.Certificate)
	for voter, key := range a.Keys.Nations {
		certificate.Votes = append(certificate.Votes, msg.Accord(a.Charter.Fingerprint()).Sign(key, &msg.Vote{Motion: grant, Voter: int32(voter)}))
	}
	if a.Apply(0, &ledger.Command{Does: &ledger.Command_Certificate{Certificate: certificate}}); asks() {
		t.Error("it asks for an hour that no witness has cleared")
	}
}
