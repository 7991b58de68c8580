package ledger_test

import (
	"slices"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// lateDeed has nation 0 give some seconds and energy to nation 1 after the votes to revoke
// it, and then get its next mandate. Nobody lies, and in the end all have heard everything.
func lateDeed(t *testing.T) (w *world, hour int64) {
	w = newWorld(t)
	hour = w.start/hourS + 9
	revoke, grant := w.motion(msg.Motion_REVOKE, 0), w.motion(msg.Motion_GRANT, 0)
	for _, motion := range []*msg.Motion{revoke, grant} {
		w.voteFor(1, motion)
		w.voteFor(2, motion)
	}
	w.must(w.give(0, &ledger.Give{Receiver: 1, Hour: hour, Seconds: 87, EnergyJ: 1000}).Err)
	w.nations[0].keys = [][]byte{grant.Key}
	w.tick(0)
	for range 3 {
		for pair := range nations * nations {
			if n, from := pair/nations, pair%nations; n != from {
				w.must(w.hear(n, from, false))
			}
		}
	}
	return w, hour
}

func TestHonestNationsAgreeOnWhatAReinstatedNationHolds(t *testing.T) {
	w, hour := lateDeed(t)
	own := w.nations[0].Book()
	for n := 1; n < nations; n++ {
		book := w.nations[n].Book()
		if !slices.Equal(book.Held(0, hour, 0), own.Held(0, hour, 0)) || book.Balance(0, hour, 0) != own.Balance(0, hour, 0) {
			t.Errorf("nation %d believes that nation 0 has %d s and %+v, but it has %d s and %+v",
				n, book.Held(0, hour, 0).Len(), book.Balance(0, hour, 0), own.Held(0, hour, 0).Len(), own.Balance(0, hour, 0))
		}
	}
}

func TestATransferThatMeetsARevocationIsAllOrNothing(t *testing.T) {
	w, hour := lateDeed(t)
	var seconds, energyJ, dealtJ int64
	for n, nation := range w.nations {
		seconds += nation.Book().Held(0, hour, n).Len()
		energyJ += nation.Book().Balance(0, hour, n).EnergyJ
		dealtJ += w.charter.Share(0, n).EnergyJ
	}
	if seconds != hourS || energyJ != dealtJ {
		t.Errorf("with nothing in transit the nations hold %d of %d s and %d of %d J: a deed was debited and never credited",
			seconds, hourS, energyJ, dealtJ)
	}
}

// Nation 0 shows its partners different deeds under one number. Nations 1 and 2 are honest.
func TestADeedThatWasNotCreditedIsNotShownAsArrived(t *testing.T) {
	w := newWorld(t)
	hour, share := w.start/hourS+2, w.charter.Share(0, 1).EnergyJ
	before := w.nations[0].store.Clone()
	tell := func(n int, energyJ int64, from *store.Memory) {
		w.restore(0, from)
		w.must(w.give(0, &ledger.Give{Id: "a", Receiver: 1, Hour: hour, EnergyJ: energyJ}).Err)
		w.must(w.hear(n, 0, false))
	}
	tell(1, 1000, before)
	tell(2, 1, before)

	passed := w.give(1, &ledger.Give{Id: "b", Receiver: 2, Hour: hour, EnergyJ: share + 500})
	own := w.give(1, &ledger.Give{Id: "c", Receiver: 2, Hour: hour, Seconds: 10})
	w.must(passed.Err)
	w.must(own.Err)
	heldS := w.nations[2].Book().Held(0, hour, 2).Len()
	w.must(w.hear(2, 1, false))
	w.must(w.hear(1, 2, false))

	book := w.nations[2].Book()
	if gained := book.Held(0, hour, 2).Len() - heldS; gained != 10 && !w.nations[1].InTransit(own.Deed) {
		t.Errorf("nation 1 gave 10 of its own seconds and is told that they arrived, but nation 2 gained %d", gained)
	}
	if gained := escrow.Minus(book.Balance(0, hour, 2), w.charter.Share(0, 2)).EnergyJ; gained == 0 && !w.nations[1].InTransit(passed.Deed) {
		t.Errorf("nation 1 gave %d J and is told that they arrived, but nation 2 gained none", share+500)
	}
}

// Nation 2 shows each partner a log of its own, in which it lends that partner the same seconds.
func TestALenderThatLendsTwiceGetsOnlyOneOrderAcknowledged(t *testing.T) {
	w := newWorld(t)
	hour, backup := w.start/hourS+2, w.nations[2].store.Clone()
	lent := w.nations[2].Book().Held(0, hour, 2)[0]
	var orders [2]*ledger.Order
	for n := range orders {
		w.restore(2, backup)
		w.must(w.give(2, &ledger.Give{Receiver: int32(n), Hour: hour, Time: []*msg.Span{{Start: lent.Start, End: lent.End}}}).Err)
		w.must(w.hear(n, 2, false))
	}
	for range 2 { // the two honest nations are in touch throughout
		w.must(w.hear(0, 1, false))
		w.must(w.hear(1, 0, false))
	}
	for n := range orders {
		orders[n] = w.submit(n, &ledger.Request{Id: "borrower", NotBefore: lent.Start, NotAfter: lent.End, DurationS: lent.Len(), Acknowledge: ledger.Request_NOW})
	}
	if orders[0].LaneNumber != 0 && orders[1].LaneNumber != 0 {
		t.Errorf("two honest nations have acknowledged orders at %s", w.clock(lent.Start))
	}
}

// A deed for an hour that is over is not in the book, which limits a slot's deeds, but is kept for the whole retention.
func TestDeedsForPastHoursAreBoundedToo(t *testing.T) {
	w := newWorld(t)
	w.wait(w.start + 3*hourS)
	for number := range uint64(8 * escrow.MaxDeeds) {
		id := &msg.DeedID{Giver: 2, Mandate: escrow.FirstMandate, Number: number + 1}
		deed := w.collude(2, msg.Encode(&msg.Deed{Id: id, Receiver: 0, Hour: w.start / hourS, EnergyJ: w.charter.Satellites[0].Budget.EnergyJ}))
		w.forge(2, msg.Encode(&msg.Notice{About: &msg.Notice_Deed{Deed: deed}}))
	}
	w.must(w.hear(0, 2, false))
	w.wait(w.start + 29*24*hourS)
	kept := 0
	for range (ledger.Archive{Reader: w.nations[0].store}).Deeds(ledger.DeedPlace{}) {
		kept++
	}
	if kept > escrow.MaxDeeds {
		t.Errorf("after 29 days the ledger has %d deeds of one partner for one hour of one satellite, each for its whole budget", kept)
	}
}

// Nation 0 gives nation 1 all its energy for an hour, and orders on a loan from nation 2, which is revoked before the
// satellite has seen the gift. Nation 1 has had no dealings with nation 2.
func TestAGiftIsGoodThoughItsGiverBorrowedFromANationThatIsRevoked(t *testing.T) {
	for _, lentFirst := range []bool{false, true} {
		w := newWorld(t)
		hour, shareJ := w.start/hourS+2, w.charter.Share(0, 0).EnergyJ
		w.must(w.give(0, &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: shareJ}).Err)
		w.must(w.hear(1, 0, false))
		revoke := w.motion(msg.Motion_REVOKE, 2)
		steps := []func(){
			func() { w.voteFor(0, revoke); w.voteFor(1, revoke) },
			func() { w.must(w.give(2, &ledger.Give{Receiver: 0, Hour: hour, EnergyJ: shareJ}).Err) },
		}
		if lentFirst {
			slices.Reverse(steps)
		}
		steps[0]()
		steps[1]()
		w.must(w.hear(0, 2, false))
		spent := w.order(0, &ledger.Request{NotBefore: hour * hourS, NotAfter: (hour + 1) * hourS, DurationS: 1, EnergyJ: shareJ})
		w.pass(0)
		w.wait(max(spent.Start, hour*hourS) + 60)
		if w.pass(0); w.orders(0)[0].State != map[bool]msg.State{false: msg.State_REFUSED, true: msg.State_EXECUTED}[lentFirst] {
			t.Errorf("the loan came before the votes: %t; the order on it is %s", lentFirst, w.orders(0)[0].State.Word())
		}

		w.must(w.hear(1, 0, false))
		onGift := w.order(1, &ledger.Request{NotBefore: hour*hourS + 2400, NotAfter: (hour + 1) * hourS, DurationS: 1, EnergyJ: 2 * shareJ})
		w.pass(1)
		w.wait(onGift.Start + 60)
		if w.pass(1); w.orders(1)[0].State != msg.State_EXECUTED {
			t.Errorf("the order on the gift is %s, %s", w.orders(1)[0].State.Word(), w.orders(1)[0].Reason.Word())
		}
	}
}

// Nation 0 gives nation 1 something, and shows nation 2 nothing. Nation 1 passes it on.
func TestADeedThatItsGiverWithholdsIsFetchedFromWhoeverPassedItOn(t *testing.T) {
	w := newWorld(t)
	hour, shareJ := w.start/hourS+2, w.charter.Share(0, 1).EnergyJ
	w.must(w.give(0, &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: 1000}).Err)
	w.must(w.hear(1, 0, false))
	passed := w.give(1, &ledger.Give{Id: "b", Receiver: 2, Hour: hour, EnergyJ: shareJ + 500})
	w.must(passed.Err)
	w.must(w.do(1, &ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Receiver: 2, Hour: hour, EnergyJ: 1}}}).Err)
	if deeds := w.nations[1].DeedsFor(2, 0, &msg.DeedsHeld{Hour: hour}); len(deeds) != 2 {
		t.Errorf("nation 1 would send %d deeds, and not just the two that are published", len(deeds))
	}
	arrived := func() (gainedJ int64, told bool) {
		w.must(w.hear(2, 1, false))
		w.must(w.hear(1, 2, false))
		return w.nations[2].Book().Balance(0, hour, 2).EnergyJ - w.charter.Share(0, 2).EnergyJ, !w.nations[1].InTransit(passed.Deed)
	}
	if gainedJ, told := arrived(); gainedJ != 0 || told {
		t.Errorf("while the deed waits, nation 2 has gained %d J, and nation 1 is told that it arrived: %t", gainedJ, told)
	}
	for _, lack := range w.nations[2].Lacking() {
		fetched := &ledger.Fetched{Deeds: w.nations[lack.Giver].DeedsFor(2, lack.Satellite, w.nations[2].Holds(lack.Slot))}
		w.must(w.do(2, &ledger.Command{Does: &ledger.Command_Fetched{Fetched: fetched}}).Err)
	}
	if gainedJ, told := arrived(); gainedJ != shareJ+501 || !told || len(w.nations[2].Lacking()) > 0 {
		t.Errorf("after the fetch, nation 2 has gained %d J, and nation 1 is told that it arrived: %t", gainedJ, told)
	}

	w.wait(w.start + 6*hourS)
	w.must(w.hear(2, 0, false))
	kept := 0
	for range w.archive(2).Deeds(ledger.DeedPlace{}) {
		kept++
	}
	if kept != 3 {
		t.Errorf("once the first has come by its giver's log too, nation 2 lists %d deeds, not 3", kept)
	}
	w.compareTwins()
}

// Nation 1's deed waits at nation 2 for nation 0's, which comes only when their hour is long over.
func TestADeedThatWaitsPastItsHourDoesNotStayInTransit(t *testing.T) {
	w := newWorld(t)
	hour, shareJ := w.start/hourS+2, w.charter.Share(0, 1).EnergyJ
	w.must(w.give(0, &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: 1000}).Err)
	w.must(w.hear(1, 0, false))
	passed := w.give(1, &ledger.Give{Id: "b", Receiver: 2, Hour: hour, EnergyJ: shareJ + 500})
	w.must(passed.Err)
	w.must(w.hear(2, 1, false))
	inTransit := func() bool {
		w.must(w.hear(1, 2, false))
		return w.archive(1).InTransit(passed.Deed)
	}
	if w.wait((hour+1)*hourS - 1); !inTransit() {
		t.Error("it is shown as arrived while it waits, and its hour is not over")
	}
	w.wait((hour + 2) * hourS)
	if w.must(w.hear(2, 0, false)); inTransit() {
		t.Error("nation 2 has both deeds, and one is still in transit")
	}
	w.compareTwins()
}

// Arrivals are forgotten by the hour, and gifts' records by the day.
func TestTheRetryOfAnOldGiftIsNeverInTransitAgain(t *testing.T) {
	w := newWorld(t)
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Policy{Policy: &ledger.Policy{RetentionS: dayS}}}).Err)
	gift := &ledger.Give{Id: "a", Receiver: 1, Hour: w.start/hourS + 2, EnergyJ: 1000}
	w.must(w.give(0, gift).Err)
	w.must(w.hear(1, 0, false))
	w.must(w.hear(0, 1, false))
	for again := w.give(0, gift); again.Err == nil; again = w.give(0, gift) {
		if w.archive(0).InTransit(again.Deed) {
			t.Fatalf("it is in transit %d hours after its own", w.now/hourS-gift.Hour)
		}
		w.wait(w.now + hourS)
	}
	if w.now/hourS < gift.Hour+24 {
		t.Errorf("a retry fails within the retention")
	}
}
