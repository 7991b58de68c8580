package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/escrow"
	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/msg"
)

// spreadNews has every nation hear all that every other has published.
func (w *world) spreadNews() {
	for range 3 {
		for n := range nations {
			for from := range nations {
				if n != from {
					w.must(w.hear(n, from, false))
				}
			}
		}
	}
}

// forgeDeed puts a deed into its giver's log, whatever that nation's ledger says.
func (w *world) forgeDeed(d *msg.Deed) {
	giver := int(d.Id.Giver)
	w.forge(giver, msg.Encode(&msg.Notice{About: &msg.Notice_Deed{Deed: w.accord.Sign(w.keys.Nations[giver], d)}}))
}

// forgeCertificate has a nation add its own vote, with any cut, to an honest one, and
// publish the two as a certificate.
func (w *world) forgeCertificate(liar int, honest *msg.Vote, cut uint64) {
	own := &msg.Vote{Motion: honest.Motion, Voter: int32(liar), LastDeedSeen: cut, LastHour: honest.LastHour}
	votes := []*msg.Signed{w.accord.Sign(w.keys.Nations[honest.Voter], honest), w.accord.Sign(w.keys.Nations[liar], own)}
	w.forge(liar, msg.Encode(&msg.Notice{About: &msg.Notice_Certificate{Certificate: &msg.Certificate{Votes: votes}}}))
}

// castBallot casts a nation's vote, and returns it.
func (w *world) castBallot(n int, motion *msg.Motion) *msg.Vote {
	ballot, err := w.nations[n].Ballot(motion)
	w.must(err)
	w.must(w.vote(n, ballot))
	return ballot
}

// dealtBlock is the first seconds of an hour that the charter deals to a nation.
func (w *world) dealtBlock(n int, hour int64) escrow.Run {
	for block := range w.charter.Dealt(0, n, hour*hourS+60, (hour+1)*hourS) {
		if block.End-block.Start >= 10 {
			return escrow.Run{Start: block.Start, End: block.Start + 10}
		}
	}
	panic("the nation has no block in that hour")
}

// orderExactly asks for exactly some seconds, to be acknowledged at once.
func (w *world) orderExactly(n int, id string, window escrow.Run, energyJ int64) *ledger.Order {
	r := &ledger.Request{
		Id: id, NotBefore: window.Start, NotAfter: window.End, DurationS: window.Len(), EnergyJ: energyJ, Acknowledge: ledger.Request_NOW,
	}
	result := w.do(n, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: r}}})
	w.must(result.Err)
	return result.Order
}

func (w *world) findOrder(n int, id string) *ledger.Order {
	return ledger.Archive{Reader: w.nations[n].store}.Find(id)
}

func bothAcknowledged(a, b *ledger.Order) bool {
	return a.LaneNumber != 0 && b.LaneNumber != 0 && !a.State.Ended() && !b.State.Ended() && a.Window().Clip(b.Window()).Len() > 0
}

// Nation 2's deed 2 waits, and is then refused, so that its deed 1 is honoured. Nation 0's own
// deeds rest on that one. A ruling then makes deed 2 fall, which would spare it all checks. If it
// were judged again, it would take deed 1's place.
func TestARulingNeverRefundsANationsOwnDebit(t *testing.T) {
	w := newWorld(t)
	hour := w.start/hourS + 2
	id := func(giver int32, number uint64) *msg.DeedID {
		return &msg.DeedID{Giver: giver, Mandate: escrow.FirstMandate, Number: number}
	}
	whole := w.charter.Satellites[0].Budget
	w.forgeDeed(&msg.Deed{Id: id(2, 1), Receiver: 0, Hour: hour, EnergyJ: 1000, Loan: true, FundedBy: []*msg.DeedID{id(0, 2)}})
	w.must(w.hear(1, 2, false))
	honest := w.castBallot(1, w.motion(msg.Motion_REVOKE, 1, 2))
	w.forgeDeed(&msg.Deed{Id: id(2, 2), Receiver: 0, Hour: hour, EnergyJ: whole.EnergyJ, FundedBy: []*msg.DeedID{id(0, 1)}})
	w.must(w.hear(0, 2, false))

	// Nation 2 asks twice for a little. Nation 0's own orders have the rest of its share, so what it
	// lends next is funded by nation 2's deed 1.
	for range 2 {
		w.must(w.give(0, &ledger.Give{Receiver: 2, Hour: hour, EnergyJ: 1}).Err)
	}
	lent := w.dealtBlock(0, hour)
	w.order(0, &ledger.Request{NotBefore: lent.End + 600, NotAfter: (hour + 1) * hourS, DurationS: 1, EnergyJ: w.charter.Share(0, 0).EnergyJ})
	w.must(w.give(0, &ledger.Give{Receiver: 1, Hour: hour, Time: []*msg.Span{{Start: lent.Start, End: lent.End}}}).Err)
	w.spreadNews()
	if o := w.orderExactly(1, "borrower", lent, 0); o.LaneNumber == 0 {
		t.Fatalf("the loan did not reach nation 1: its order is %v %v", o.State, o.Reason)
	}
	w.pass(1)

	w.forgeCertificate(2, honest, 1)
	w.spreadNews()
	if w.nations[0].Book().Held(0, hour, 0).Covers(lent) {
		t.Errorf("nation 0 again holds the seconds that it lent to nation 1")
	}
	lender, borrower := w.orderExactly(0, "lender", lent, 0), w.findOrder(1, "borrower")
	if bothAcknowledged(lender, borrower) {
		t.Errorf("two honest nations have acknowledged orders at %s, on nation 0's charter seconds: its own is %v, and nation 1's is %v",
			w.clock(lent.Start), lender.State, borrower.State)
	}
	w.compareTwins()
}
