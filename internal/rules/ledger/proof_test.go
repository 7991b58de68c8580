package ledger_test

import (
	"fmt"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// A share of a five-minute contact holds about 125 of these tests' deeds.

func (w *world) order(n int, r *ledger.Request) *ledger.Order {
	r.Id, r.Acknowledge = fmt.Sprint("order-", len(w.orders(n))), ledger.Request_IN_TURN
	result := w.do(n, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: r}}})
	w.must(result.Err)
	return result.Order
}

// chain has a nation give away some energy in a deed that comes after many others.
func (w *world) chain(giver, receiver int, hour int64, deeds int, energyJ int64) {
	for range deeds {
		w.must(w.give(giver, &ledger.Give{Receiver: int32(nations - giver - receiver), Hour: hour, EnergyJ: 1}).Err)
	}
	w.must(w.give(giver, &ledger.Give{Receiver: int32(receiver), Hour: hour, EnergyJ: energyJ}).Err)
	w.must(w.hear(receiver, giver, false))
}

// lastChance sends nation 0's share of the contact at 0:45, and no other. Every
// order that was granted must then be on board.
func (w *world) lastChance() {
	w.tick(0)
	w.downlink(0, w.uplink(0, w.sign(0, w.nations[0].Draft(0, w.contact()))))
	for _, o := range w.orders(0) {
		if o.Start != 0 && o.Start < w.start+hourS+600 && o.State != msg.State_ON_BOARD {
			w.t.Fatalf("order %d was granted for %s, and after its last contact is %v %v", o.Serial, w.clock(o.Start), o.State, o.Reason)
		}
	}
	w.compareTwins()
}

// Each order's deeds would fit the contact, but not those of both.
func TestOrdersThatShareALastContactFitItTogether(t *testing.T) {
	w := newWorld(t)
	hour, share := w.start/hourS, w.charter.Share(0, 0, 0).EnergyJ
	w.chain(1, 0, hour, 75, 10)
	w.chain(1, 0, hour+1, 75, 10)
	first := w.order(0, &ledger.Request{NotBefore: w.start + 3000, DurationS: 1, EnergyJ: share + 10})
	second := w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 1, EnergyJ: share + 10})
	if first.Start == 0 || first.Start >= w.start+hourS || second.Start < w.start+hourS+600 {
		t.Errorf("they start at %s and %s; want the second to wait for the next contact", w.clock(first.Start), w.clock(second.Start))
	}
	w.lastChance()
}

func TestAProofDoesNotGrowAfterItsGrant(t *testing.T) {
	w := newWorld(t)
	hour, share := w.start/hourS+1, w.charter.Share(0, 0, 0).EnergyJ
	w.chain(1, 0, hour, 0, 10)
	w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 1, EnergyJ: share + 10})

	// The nation borrows more, by a longer way. It passes some of that on.
	w.chain(2, 0, hour, 150, 1000)
	w.must(w.give(0, &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: 500, Back: true}).Err)
	w.lastChance()
}

// fallenCredit gives nation 0 some energy that falls when nation 1 is revoked, since nobody else has seen it.
func (w *world) fallenCredit(hour, energyJ int64) (revoke func()) {
	motion := w.motion(msg.Motion_REVOKE, 0, 1)
	votes := map[int]*msg.Vote{0: w.ballot(0, motion), 2: w.ballot(2, motion)}
	w.chain(1, 0, hour, 0, energyJ)
	return func() {
		w.must(w.vote(0, votes[0]))
		w.must(w.vote(2, votes[2]))
		w.must(w.hear(0, 2, false))
		w.must(w.hear(2, 0, false))
		if w.nations[0].Book().CountFallen(escrow.Slot{Hour: hour}) == 0 {
			w.t.Fatalf("no deed has fallen")
		}
	}
}

func TestAProofDoesNotGrowAfterItsGrantInAnHourWithAFallenDeed(t *testing.T) {
	w := newWorld(t)
	hour, share := w.start/hourS+1, w.charter.Share(0, 0, 0).EnergyJ
	revoke := w.fallenCredit(hour, 10)
	w.chain(2, 0, hour, 0, 10)
	w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 1, EnergyJ: share + 5})
	revoke()

	w.chain(2, 0, hour, 150, 1000)
	w.must(w.give(0, &ledger.Give{Receiver: 2, Hour: hour, EnergyJ: 500, Back: true}).Err)
	w.lastChance()
}

// The order needed no credit when it was granted. Then a debit that named one went on board, and that credit fell.
func TestAProofMakesUpForACreditThatFellUnderALaterDebit(t *testing.T) {
	w := newWorld(t)
	hour, share := w.start/hourS+1, w.charter.Share(0, 0, 0).EnergyJ
	w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 1, EnergyJ: share})
	w.tick(0)
	revoke := w.fallenCredit(hour, 100)
	w.must(w.give(0, &ledger.Give{Receiver: 2, Hour: hour, EnergyJ: 100, StorageMb: 10}).Err)
	w.must(w.hear(2, 0, false))
	w.must(w.hear(2, 1, false))
	w.collect(2)
	w.order(2, &ledger.Request{NotBefore: w.start + hourS, DurationS: 1, StorageMb: w.charter.Share(0, 2, 0).StorageMB + 10})
	w.pass(2)
	revoke()
	w.pass(2)
	w.chain(2, 0, hour, 0, 100)
	w.lastChance()
}

func TestAHeavyOrderIsNotLeftBehindForLaterOnes(t *testing.T) {
	w := newWorld(t)
	w.chain(1, 0, w.start/hourS+1, 110, 10)
	w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 1, EnergyJ: w.charter.Share(0, 0, 0).EnergyJ + 10})
	for range 200 {
		w.order(0, &ledger.Request{NotBefore: w.start + 2*hourS, DurationS: 1})
	}
	w.lastChance()
}

// Nation 2 brings the deeds that nation 0's gift comes after.
func TestDeedsOnBoardAreNotSentAgainUntilARestart(t *testing.T) {
	w := newWorld(t)
	hour, share := w.start/hourS+1, w.charter.Share(0, 0, 0).EnergyJ
	w.chain(1, 2, hour, 99, 10)
	w.order(2, &ledger.Request{NotBefore: w.start + hourS, DurationS: 1, EnergyJ: share + 10})
	w.pass(2)
	w.order(0, &ledger.Request{NotBefore: w.start + 2*hourS, DurationS: 1})
	w.pass(0)

	w.must(w.give(1, &ledger.Give{Receiver: 0, Hour: hour, EnergyJ: 500}).Err)
	w.must(w.hear(0, 1, false))
	w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 1, EnergyJ: share + 500})
	w.tick(0)
	if deeds := w.nations[0].Draft(0, w.contact()).Segment.Deeds; len(deeds) != 1 {
		t.Errorf("the segment has %d deeds, want only the new one", len(deeds))
	}
	w.lastChance()

	w.reboot(onboard.Disk{})
	w.pass(0)
	w.lastChance()
}

// The search strides past windows whose deeds don't fit, and here one stride passes the end of the range.
func TestAWindowThatNeedsNoDeedIsNotSkipped(t *testing.T) {
	w := newWorld(t)
	hour := w.start/hourS + 1
	w.chain(1, 0, hour, 150, 10)
	w.giveAll(1, 0, hour)
	w.asked(0, 1, hour)
	for block := range w.charter.Dealt(0, 1, hour*hourS, hour*hourS+400) {
		p := w.nations[0].Place(&ledger.Request{NotBefore: block.Start, NotAfter: block.Start + 140, DurationS: 5}, nil)
		if p.Start < block.End {
			t.Errorf("an order from %s on gets %+v; want the nation's next own block", w.clock(block.Start), p)
		}
	}
}

// The grant counted on a long contact, which is lost. Two short ones come before it.
func TestDeedsThatFitNoOneContactGoUpInInstalments(t *testing.T) {
	w := newWorld(t)
	w.chain(1, 0, w.start/hourS+1, 110, 10)
	w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 1, EnergyJ: w.charter.Share(0, 0, 0).EnergyJ + 10})
	w.tick(0)
	for range 2 {
		short := ledger.Contact{Start: w.now, End: w.now + 170}
		draft := w.nations[0].Draft(0, short)
		segment := w.sign(0, draft)
		if room := w.charter.UplinkPart(0, 0, w.now, w.charter.UplinkBytes(170)); int64(segment.WireBytes()) > room {
			t.Fatalf("the segment takes %d bytes of %d", segment.WireBytes(), room)
		}
		w.downlink(0, w.uplink(0, segment))
	}
	if o := w.orders(0)[0]; o.State != msg.State_ON_BOARD {
		t.Errorf("the order is %v", o.State)
	}
}

// Nation 1's orders use nation 2's energy. Seconds that it lends of its own must not fall if that energy does.
func TestSecondsDoNotRestOnTheirLendersBorrowedEnergy(t *testing.T) {
	w := newWorld(t)
	hour := w.start/hourS + 1
	w.chain(2, 1, hour, 0, 10)
	w.order(1, &ledger.Request{NotBefore: hour * hourS, NotAfter: (hour + 1) * hourS, DurationS: 1, EnergyJ: w.charter.Share(0, 1, 0).EnergyJ + 5})
	seconds, energy := w.give(1, &ledger.Give{Hour: hour, Seconds: 10}), w.give(1, &ledger.Give{Hour: hour, EnergyJ: 1})
	if len(seconds.Deed.FundedBy) != 0 || len(energy.Deed.FundedBy) != 1 {
		t.Errorf("the seconds rest on %v, and the energy on %v", seconds.Deed.FundedBy, energy.Deed.FundedBy)
	}
}

// Nation 1's deeds to a third nation are grounds of its gift, and so in nation 0's book.
func TestDeedsThatNoOrderRestsOnTakeNoRoomFromOrders(t *testing.T) {
	granted := func(deeds int) (soon int) {
		w := newWorld(t)
		if deeds > 0 {
			w.chain(1, 0, w.start/hourS, deeds, 10)
		}
		for range 200 {
			if o := w.order(0, &ledger.Request{NotBefore: w.start + 3000, DurationS: 1}); o.Start != 0 && o.Start < w.start+hourS+600 {
				soon++
			}
		}
		w.lastChance()
		return soon
	}
	if without, with := granted(0), granted(50); with != without {
		t.Errorf("%d orders count on the contact, and %d if there are no deeds", with, without)
	}
}

// The order's deeds would fit the contact, but not beside the rulings that its satellite lacks.
func TestAGrantLeavesRoomForTheChartersRulings(t *testing.T) {
	w := newWorld(t)
	for range 8 {
		w.rule(w.shareGift(2, 1, 1, w.start/hourS+9), 0, 1, 2)
	}
	w.chain(1, 0, w.start/hourS+1, 105, 10)
	borrowing := func() *ledger.Order {
		return w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 1, EnergyJ: w.charter.Share(0, 0, 0).EnergyJ + 10})
	}
	borrowing()
	w.lastChance()
	if o := borrowing(); o.Start == 0 {
		t.Errorf("with the rulings on board, it is %v %v", o.State, o.Reason)
	}
}
