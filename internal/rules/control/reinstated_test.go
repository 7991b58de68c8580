package control_test

import (
	"testing"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// voteUnheard has a nation vote, and returns the vote, of which nobody else hears.
func (a *accord) voteUnheard(voter int, motion *msg.Motion) *msg.Signed {
	ballot, err := a.Nations[voter].Ledger.Governance().Ballot(motion)
	if err != nil {
		a.T.Fatal(err)
	}
	return escrow.SignVote(a.Charter.Fingerprint(), ballot, a.Keys.Nations[voter])
}

// tellRuling gives some nations the certificate of a motion for which nations 1 and 2 have voted.
func (a *accord) tellRuling(motion *msg.Motion, nations ...int) {
	certificate := new(msg.Certificate)
	for voter := range a.Charter.Majority() {
		certificate.Votes = append(certificate.Votes, a.voteUnheard(1+voter, motion))
	}
	for _, i := range nations {
		a.Apply(i, &ledger.Command{Does: &ledger.Command_Certificate{Certificate: certificate}})
	}
}

// Nation 1 is revoked, and nation 0 has not heard of its reinstatement.
func TestNoFinalRefusalRestsOnARevocationThatMayHaveBeenLifted(t *testing.T) {
	final := func(a *accord, borrower, lender int) bool {
		return a.order(borrower, a.requestAt(a.holding(lender).Time[0].Start, 4, 0)).Order.Reason == msg.Reason_NO_TIME
	}
	a := newAccordOf(t, 3)
	a.tellRuling(&msg.Motion{Nation: 1, Mandate: 1}, 0, 1, 2)
	a.cutOff(1)
	if a.run(5 * time.Second); !final(a, 0, 1) {
		t.Error("a borrower that hears a majority, which has voted for no grant, still hopes for a revoked lender")
	}
	a.cutOff(2)
	a.tellRuling(&msg.Motion{Kind: msg.Motion_GRANT, Nation: 1, Mandate: 2, Key: a.Charter.Nations[1].Key}, 1, 2)
	a.leaders[1].keeps, a.leaders[2].keeps = true, true
	if a.run(5 * time.Second); final(a, 0, 1) {
		t.Error("a borrower that is cut off refused the order for good")
	}
	a = newAccordOf(t, 3)
	a.leaders[0].keeps = true
	if a.tellRuling(&msg.Motion{Nation: 1, Mandate: 1}, 0); final(a, 1, 0) {
		t.Error("the answer of a lender that knows of other rulings was taken as final")
	}
}
