package ledger_test

import (
	"slices"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// spreadNews has every nation hear all that every other has published.
func (w *world) spreadNews() {
	for range 3 {
		for n := range w.nations {
			for from := range w.nations {
				if n != from {
					w.must(w.hear(n, from, false))
				}
			}
		}
	}
}

// forgeDeed puts a deed into its giver's log, whatever that nation's ledger or its witnesses' say.
func (w *world) forgeDeed(d *msg.Deed) {
	giver := int(d.Id.Giver)
	w.forge(giver, msg.Encode(&msg.Notice{About: &msg.Notice_Deed{Deed: w.collude(giver, msg.Encode(d))}}))
}

// forgeCertificate has a nation add its own vote, dated some hours later, to an honest one, and
// publish the two as a certificate.
func (w *world) forgeCertificate(liar int, honest *msg.Vote, laterHours int64) {
	own := &msg.Vote{Motion: honest.Motion, Voter: int32(liar), LastHour: honest.LastHour + laterHours}
	votes := []*msg.Signed{w.accord.Sign(w.keys.Nations[honest.Voter], honest), w.accord.Sign(w.keys.Nations[liar], own)}
	w.forge(liar, msg.Encode(&msg.Notice{About: &msg.Notice_Certificate{Certificate: &msg.Certificate{Votes: votes}}}))
}

// castBallot casts a nation's vote, and returns it.
func (w *world) castBallot(n int, motion *msg.Motion) *msg.Vote {
	ballot, err := w.nations[n].Governance().Ballot(motion)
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

// Nation 2's deeds name nation 0's before those are written, and its witnesses help it. Nation 0 then
// lends some seconds, and nation 2 has itself revoked.
func TestARulingNeverRefundsANationsOwnDebit(t *testing.T) {
	w := newWorld(t)
	hour := w.start/hourS + 2
	id := func(giver int32, number uint64) *msg.DeedID {
		return &msg.DeedID{Giver: giver, Mandate: escrow.FirstMandate, Number: number}
	}
	whole := w.charter.Satellites[0].Budget
	w.forgeDeed(&msg.Deed{Id: id(2, 1), Receiver: 0, Hour: hour, EnergyJ: 1000, Loan: true, FundedBy: []*msg.DeedID{id(0, 2)}})
	w.must(w.hear(1, 2, false))
	honest := w.castBallot(1, w.motion(msg.Motion_REVOKE, 2))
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

	w.forgeCertificate(2, honest, 0)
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

type noClaims struct{}

func (noClaims) Used(int, int, int64) mirror.Use     { return mirror.Use{} }
func (noClaims) Claimed(int, int, int64) escrow.Runs { return nil }

func (w *world) allUp() []health.Partner {
	return slices.Repeat([]health.Partner{{State: health.Up, Mirror: health.Up}}, len(w.nations))
}

// returnLoans does what a leader does by itself every five seconds.
func (w *world) returnLoans(n int) {
	view := lending.View{
		Ledger: w.nations[n].Ledger, Mirror: noClaims{}, Memory: lending.NewMemory(w.charter), Partners: w.allUp(),
	}
	for _, slot := range w.nations[n].Book().Loans() {
		for _, gift := range view.Returns(slot) {
			w.must(w.give(n, gift).Err)
		}
	}
}

// Nation 2 lends to nation 0, and is then revoked. Nation 0 uses none of the loan, and its leader sends it back by itself.
func TestGivingBackARevokedNationsLoanCostsNoneOfTheCharterShare(t *testing.T) {
	w := newWorld(t)
	hour, share := w.start/hourS+9, w.charter.Share(0, 0)
	if o := w.orderExactly(0, "own", w.dealtBlock(0, hour), 1000); o.State != msg.State_ACCEPTED || o.Borrowed {
		t.Fatalf("the order within the charter share is %v %v", o.State, o.Reason)
	}
	w.must(w.give(2, &ledger.Give{Receiver: 0, Hour: hour, EnergyJ: share.EnergyJ, StorageMb: share.StorageMB}).Err)
	motion := w.motion(msg.Motion_REVOKE, 2)
	w.voteFor(1, motion)
	w.voteFor(0, motion)

	w.must(w.hear(0, 2, false))
	w.returnLoans(0)
	w.spreadNews()

	if held := w.nations[0].Book().Balance(0, hour, 0); !escrow.Covers(held, share) {
		t.Errorf("nation 0 gave away nothing of its own, and holds %+v of its share of %+v", held, share)
	}
	if o := w.findOrder(0, "own"); o.State.Ended() {
		t.Errorf("its acknowledged order, which used no loan, is %v %v", o.State, o.Reason)
	}
}

// The same on purpose. Nation 2 lends nation 0 every hour unasked, and has itself revoked once the loans have come back.
func TestAPartnerCannotWipeOutAnothersShareWithUnaskedLoans(t *testing.T) {
	w := newWorld(t)
	first, share := w.start/hourS+2, w.charter.Share(0, 0)
	const hours = 70
	for hour := first; hour < first+hours; hour++ {
		w.must(w.give(2, &ledger.Give{Receiver: 0, Hour: hour, EnergyJ: share.EnergyJ, StorageMb: share.StorageMB}).Err)
	}
	w.must(w.hear(0, 2, false))
	w.returnLoans(0)
	w.forgeCertificate(2, w.castBallot(1, w.motion(msg.Motion_REVOKE, 2)), 0)
	w.spreadNews()

	empty := 0
	for hour := first; hour < first+hours; hour++ {
		if w.nations[0].FreeBudget(0, hour) == (charter.Budget{}) {
			empty++
		}
	}
	o := w.order(0, &ledger.Request{NotBefore: first * hourS, NotAfter: (first + hours) * hourS, DurationS: 1, EnergyJ: 1})
	if empty > 0 || o.Start == 0 {
		t.Errorf("nation 0 has no orders and never asked for a loan, yet has nothing in %d of %d hours; an order of 1 J is %v %v",
			empty, hours, o.State, o.Reason)
	}
}

// Nation 0 has given a loan back before it lends some of its own share to nation 1.
func TestALoanThatWasGivenBackSpoilsNoLaterDeed(t *testing.T) {
	w := newWorld(t)
	hour, shareJ := w.start/hourS+9, w.charter.Share(0, 0).EnergyJ
	w.must(w.give(2, &ledger.Give{Receiver: 0, Hour: hour, EnergyJ: shareJ}).Err)
	w.must(w.hear(0, 2, false))
	w.returnLoans(0)
	w.must(w.give(0, &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: 1000}).Err)
	w.forgeCertificate(2, w.castBallot(1, w.motion(msg.Motion_REVOKE, 2)), 0)
	w.spreadNews()
	for n := range 2 {
		book := w.nations[n].Book()
		if giverJ, receiverJ := book.Balance(0, hour, 0).EnergyJ, book.Balance(0, hour, 1).EnergyJ; giverJ != shareJ-1000 || receiverJ != w.charter.Share(0, 1).EnergyJ+1000 {
			t.Errorf("nation %d finds that the giver of 1000 J has %d J and the receiver %d J, of shares of %d J", n, giverJ, receiverJ, shareJ)
		}
	}
	w.compareTwins()
}

// Nation 0 lends nation 2's loan on to nation 1, which may give it back.
func TestALoanThatWasLentOnIsNotGivenBackFromTheCharterShare(t *testing.T) {
	for _, comesBack := range []bool{false, true} {
		w := newWorld(t)
		hour := w.start/hourS + 9
		lent := w.dealtBlock(2, hour)
		for _, hop := range [][2]int{{2, 0}, {0, 1}} {
			w.must(w.give(hop[0], &ledger.Give{Receiver: int32(hop[1]), Hour: hour, EnergyJ: 1000, Time: []*msg.Span{{Start: lent.Start, End: lent.End}}}).Err)
			w.spreadNews()
		}
		if comesBack {
			w.returnLoans(1)
			w.spreadNews()
		}
		w.returnLoans(0)
		if lenderJ := w.nations[0].Book().Balance(0, hour, 2).EnergyJ; comesBack && lenderJ != w.charter.Share(0, 2).EnergyJ {
			t.Errorf("the loan has not got back to its lender, which has %d J", lenderJ)
		}
		w.forgeCertificate(2, w.castBallot(1, w.motion(msg.Motion_REVOKE, 2)), 0)
		w.spreadNews()
		for n := range 2 {
			want := w.charter.Share(0, n)
			if n == 1 && !comesBack {
				want.EnergyJ += 1000
			}
			if held := w.nations[n].Book().Balance(0, hour, n); held != want {
				t.Errorf("it comes back: %t; nation %d holds %+v of its share of %+v", comesBack, n, held, w.charter.Share(0, n))
			}
		}
	}
}

// A top-up is a return too. Nation 2 has lent all it had, so that its cushion wants filling.
func TestALoanThatWasLentOnIsNotToppedUpFromTheCharterShare(t *testing.T) {
	w := newWorld(t)
	hour, share := w.start/hourS+9, w.charter.Share(0, 2)
	lent := w.dealtBlock(2, hour)
	for _, hop := range [][2]int{{2, 0}, {0, 1}} {
		w.must(w.give(hop[0], &ledger.Give{Receiver: int32(hop[1]), Hour: hour, EnergyJ: share.EnergyJ, Back: true, Time: []*msg.Span{{Start: lent.Start, End: lent.End}}}).Err)
		w.spreadNews()
	}
	w.must(w.give(2, &ledger.Give{Receiver: 0, Hour: hour, StorageMb: 1}).Err)
	w.spreadNews()
	view := lending.View{Ledger: w.nations[0].Ledger, Mirror: noClaims{}, Memory: lending.NewMemory(w.charter), Partners: w.allUp()}
	for _, gift := range view.TopUps(0) {
		w.must(w.give(0, gift).Err)
	}
	w.forgeCertificate(2, w.castBallot(1, w.motion(msg.Motion_REVOKE, 2)), 0)
	w.spreadNews()
	if held := w.nations[0].Book().Balance(0, hour, 0); held != escrow.Plus(w.charter.Share(0, 0), charter.Budget{StorageMB: 1}) {
		t.Errorf("nation 0 holds %+v of its share of %+v", held, w.charter.Share(0, 0))
	}
}
