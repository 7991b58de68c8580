package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A share of a five-minute contact holds about 54 of these tests' deeds.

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
func (w *world) lastChance(cancelled ...uint64) {
	w.tick(0)
	w.downlink(0, w.uplink(0, w.sign(0, w.nations[0].Draft(0, w.contact()))))
	for _, o := range w.orders(0) {
		if o.Start != 0 && o.Start < w.start+hourS+600 && o.State != msg.State_ON_BOARD && !slices.Contains(cancelled, o.Serial) {
			w.t.Fatalf("order %d was granted for %s, and after its last contact is %v %v", o.Serial, w.clock(o.Start), o.State, o.Reason)
		}
	}
	w.compareTwins()
}

// Each order's deeds would fit the contact, but not those of both.
func TestOrdersThatShareALastContactFitItTogether(t *testing.T) {
	w := newWorld(t)
	hour, share := w.start/hourS, w.charter.Share(0, 0).EnergyJ
	w.chain(1, 0, hour, 32, 10)
	w.chain(1, 0, hour+1, 32, 10)
	first := w.order(0, &ledger.Request{NotBefore: w.start + 3000, DurationS: 1, EnergyJ: share + 10})
	second := w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 1, EnergyJ: share + 10})
	if first.Start == 0 || first.Start >= w.start+hourS || second.Start < w.start+hourS+600 {
		t.Errorf("they start at %s and %s; want the second to wait for the next contact", w.clock(first.Start), w.clock(second.Start))
	}
	w.lastChance()
}

func TestAProofDoesNotGrowAfterItsGrant(t *testing.T) {
	w := newWorld(t)
	hour, share := w.start/hourS+1, w.charter.Share(0, 0).EnergyJ
	w.chain(1, 0, hour, 0, 10)
	w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 1, EnergyJ: share + 10})

	// The nation borrows more, by a longer way. It passes some of that on.
	w.chain(2, 0, hour, 150, 1000)
	w.must(w.give(0, &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: 500, Back: true}).Err)
	w.lastChance()
}

func TestAHeavyOrderIsNotLeftBehindForLaterOnes(t *testing.T) {
	w := newWorld(t)
	w.chain(1, 0, w.start/hourS+1, 47, 10)
	w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 1, EnergyJ: w.charter.Share(0, 0).EnergyJ + 10})
	for range 200 {
		w.order(0, &ledger.Request{NotBefore: w.start + 2*hourS, DurationS: 1})
	}
	w.lastChance()
}

// Nation 2 brings the deeds that nation 0's gift comes after.
func TestDeedsOnBoardAreNotSentAgainUntilARestart(t *testing.T) {
	w := newWorld(t)
	hour, share := w.start/hourS+1, w.charter.Share(0, 0).EnergyJ
	w.chain(1, 2, hour, 42, 10)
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

// The gift's seconds come first, and their proof is too large. The search strides on from them, over the nation's own.
func TestAGiftThatCannotBeProvedHidesNoOwnSeconds(t *testing.T) {
	w := newWorld(t)
	hour := w.start/hourS + 1
	var gift, own charter.Block
	for block := range w.charter.Deal(0, hour*hourS, (hour+1)*hourS) {
		if gift, own = own, block; own.Nation == 0 && gift.End != 0 {
			break
		}
	}
	w.chain(gift.Nation, 0, hour, 80, 1)
	w.must(w.give(gift.Nation, &ledger.Give{Hour: hour, Time: []*msg.Span{{Start: gift.End - 1, End: gift.End}}}).Err)
	w.must(w.hear(0, gift.Nation, false))
	if o := w.order(0, &ledger.Request{NotBefore: gift.End - 1, NotAfter: own.End, DurationS: 1}); o.Start != own.Start {
		t.Fatalf("the order is %s %s; want it granted at %s", o.State.Word(), o.Reason.Word(), w.clock(own.Start))
	}
	w.lastChance()
}

// As above, but the order also needs a little energy from a third nation's gift, which can be proved.
func TestAGiftThatCannotBeProvedHidesNoOwnSecondsFromAnOrderOnOtherCredit(t *testing.T) {
	w := newWorld(t)
	hour, shareJ := w.start/hourS+1, w.charter.Share(0, 0).EnergyJ
	var gift, own charter.Block
	for block := range w.charter.Deal(0, hour*hourS, (hour+1)*hourS) {
		if gift, own = own, block; own.Nation == 0 && gift.End != 0 {
			break
		}
	}
	third := 3 - gift.Nation
	w.must(w.give(third, &ledger.Give{Hour: hour, EnergyJ: shareJ / 2}).Err)
	w.must(w.hear(0, third, false))
	w.chain(gift.Nation, 0, hour, 80, 1)
	w.must(w.give(gift.Nation, &ledger.Give{Hour: hour, Time: []*msg.Span{{Start: gift.End - 1, End: gift.End}}}).Err)
	w.must(w.hear(0, gift.Nation, false))
	if o := w.order(0, &ledger.Request{NotBefore: gift.End - 1, NotAfter: own.End, DurationS: 1, EnergyJ: shareJ + 1}); o.Start != own.Start {
		t.Fatalf("the order is %s %s; want it granted at %s", o.State.Word(), o.Reason.Word(), w.clock(own.Start))
	}
}

// Two partners each give one second, side by side. Only the later gift can be proved.
func TestAGiftThatCannotBeProvedHidesNoOtherPartnersSeconds(t *testing.T) {
	w := newWorld(t)
	hour := w.start/hourS + 1
	var heavy, light charter.Block
	for block := range w.charter.Deal(0, hour*hourS, (hour+1)*hourS) {
		if heavy, light = light, block; heavy.Nation != 0 && light.Nation != 0 && heavy.Nation != light.Nation {
			break
		}
	}
	w.must(w.give(light.Nation, &ledger.Give{Hour: hour, Time: []*msg.Span{{Start: light.Start, End: light.Start + 1}}}).Err)
	w.must(w.hear(0, light.Nation, false))
	w.chain(heavy.Nation, 0, hour, 80, 1)
	w.must(w.give(heavy.Nation, &ledger.Give{Hour: hour, Time: []*msg.Span{{Start: heavy.End - 1, End: heavy.End}}}).Err)
	w.must(w.hear(0, heavy.Nation, false))
	if o := w.order(0, &ledger.Request{NotBefore: heavy.End - 1, NotAfter: light.End, DurationS: 1}); o.Start != light.Start {
		t.Fatalf("the order is %s %s; want it granted at %s", o.State.Word(), o.Reason.Word(), w.clock(light.Start))
	}
}

func TestAGiftThatCannotBeProvedHidesNoEarlierGiftOfTheSameGiver(t *testing.T) {
	w := newWorld(t)
	hour := w.start/hourS + 1
	var block charter.Block
	for block = range w.charter.Dealt(0, 1, hour*hourS, (hour+1)*hourS) {
		break
	}
	heavy, light := block.Start, block.Start+2
	w.must(w.give(1, &ledger.Give{Hour: hour, Time: []*msg.Span{{Start: light, End: light + 1}}}).Err)
	w.chain(1, 0, hour, 80, 1)
	w.must(w.give(1, &ledger.Give{Hour: hour, Time: []*msg.Span{{Start: heavy, End: heavy + 1}}}).Err)
	w.must(w.hear(0, 1, false))
	if o := w.order(0, &ledger.Request{NotBefore: heavy, NotAfter: light + 1, DurationS: 1}); o.Start != light {
		t.Fatalf("the order is %s %s; want it granted at %s", o.State.Word(), o.Reason.Word(), w.clock(light))
	}
}

// The order needs a gift of energy. In the first hour that can't be proved, and in the next it can.
func TestAnHourThatCannotBeProvedHidesNoneOfTheNext(t *testing.T) {
	w := newWorld(t)
	hour, shareJ := w.start/hourS+1, w.charter.Share(0, 0).EnergyJ
	w.chain(1, 0, hour, 80, 1)
	w.chain(2, 0, hour+1, 0, 1)
	var last, first charter.Block
	for last = range w.charter.Dealt(0, 0, hour*hourS, (hour+1)*hourS) {
	}
	for first = range w.charter.Dealt(0, 0, (hour+1)*hourS, (hour+2)*hourS) {
		break
	}
	if o := w.order(0, &ledger.Request{NotBefore: last.End - 1, NotAfter: first.Start + 1, DurationS: 1, EnergyJ: shareJ + 1}); o.Start != first.Start {
		t.Fatalf("the order is %s %s; want it granted at %s", o.State.Word(), o.Reason.Word(), w.clock(first.Start))
	}
}

// A partner lends by a way that is too long for the uplink, and the nation gives the loan back.
func TestALoanThatWasGivenBackAddsNothingToTheProofOfTheNationsOwnShare(t *testing.T) {
	w := newWorld(t)
	hour := w.start/hourS + 1
	w.chain(1, 0, hour, 80, 1000)
	w.must(w.give(0, &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: 1000, Back: true}).Err)
	o := w.order(0, &ledger.Request{NotBefore: hour * hourS, NotAfter: hour*hourS + 600, DurationS: 1, EnergyJ: w.charter.Share(0, 0).EnergyJ})
	if o.Start == 0 {
		t.Fatalf("the order is %s %s", o.State.Word(), o.Reason.Word())
	}
	w.lastChance()
}
