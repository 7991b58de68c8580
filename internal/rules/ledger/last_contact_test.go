package ledger_test

// In these tests a granted order loses its last contact, though no process or link fails.

import (
	"sort"
	"testing"

	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// As in TestOrdersThatShareALastContactFitItTogether, but the first order's loan is only promised when the second is granted.
func TestAPromisedLoanKeepsItsRoomInTheLastContact(t *testing.T) {
	w, _ := newLoanWorld(t)
	hour, share := w.start/hourS+1, w.charter.Share(0, 0).EnergyJ
	w.chain(1, 0, hour-1, 44, 10)
	w.chain(1, 0, hour, 20, 1)
	window := w.dealtBlock(1, hour)
	held := &ledger.Request{Id: "promised", NotBefore: window.Start, NotAfter: window.End, DurationS: window.Len(), Acknowledge: ledger.Request_IN_TURN}
	if o := w.grantRequestOn(0, held, w.promise(1, &ledger.Give{Hour: hour, Time: spanOf(window)})); len(o.GetAwaits()) != 1 {
		t.Fatalf("the order on the promise is %v", o)
	}
	w.order(0, &ledger.Request{NotBefore: w.start + 3000, DurationS: 1, EnergyJ: share + 10})
	w.must(w.hear(0, 1, false))
	w.lastChance()
}

// One small deed brings the first order's seconds and the second's energy. Without the first, the second is proved by a long chain.
func TestACancellationMakesNoOtherOrdersProofGrow(t *testing.T) {
	w := newWorld(t)
	hour, share := w.start/hourS+1, w.charter.Share(0, 0).EnergyJ
	window := w.dealtBlock(1, hour)
	w.chain(2, 0, hour, 80, 10)
	w.must(w.give(1, &ledger.Give{Hour: hour, Time: spanOf(window), EnergyJ: 10}).Err)
	w.must(w.hear(0, 1, false))
	first := w.order(0, &ledger.Request{NotBefore: window.Start, NotAfter: window.End, DurationS: 1})
	second := w.order(0, &ledger.Request{NotBefore: w.dealtBlock(0, hour).Start, NotAfter: hour*hourS + 600, DurationS: 1, EnergyJ: share + 10})
	if first.Start == 0 {
		t.Fatalf("the first order is %v", first)
	}
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Cancel{Cancel: first.Request.Id}}).Err)
	w.tick(0)
	w.downlink(0, w.uplink(0, w.sign(0, w.nations[0].Draft(0, w.contact()))))
	if o := w.findOrder(0, second.Request.Id); o.Start != 0 && o.State != msg.State_ON_BOARD {
		t.Errorf("the second order was granted, and after its last contact is %v", o.State)
	}
}

// The order's proof nearly fills the nation's share, and the certificate goes first.
func TestARulingTakesNoGrantedOrdersRoomInTheLastContact(t *testing.T) {
	w := newWorld(t)
	w.chain(1, 0, w.start/hourS+1, 52, 10)
	w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 1, EnergyJ: w.charter.Share(0, 0).EnergyJ + 10})
	w.revokeAmong(2, 0, 1)
	w.lastChance()
}

// Fresh elements put nation 0's contact after the order's window, and bring nation 2's forward to before it.
func TestNoOrderIsSpoiledWhileAPartnersReplanIsAwaited(t *testing.T) {
	w := acquainted(t)
	w.wait(w.start + 55*60)
	o := w.order(1, &ledger.Request{NotAfter: w.start + hourS + 1200, DurationS: 5})
	w.loadOrbit(0, 60, false)
	w.replan(0, 1, 1400)
	w.must(w.hear(1, 0, false))
	w.tick(1)
	w.replan(2, 1, 300)
	w.must(w.hear(1, 2, false))
	w.wait(w.start + hourS + 300)
	w.pass(1)
	if o = w.archive(1).Order(o.Serial); o.State != msg.State_ON_BOARD {
		t.Errorf("the order had a contact in time, and is %v %v", o.State, o.Reason)
	}
}

func TestAnOrderIsSpoiledOnceNoReplanCanComeInTime(t *testing.T) {
	w := acquainted(t)
	w.wait(w.start + 55*60)
	o := w.order(1, &ledger.Request{NotAfter: w.start + hourS + 1200, DurationS: 5})
	w.loadOrbit(0, 60, false)
	w.replan(0, 1, 1400)
	w.must(w.hear(1, 0, false))
	w.tick(1)
	w.wait(o.Start - w.charter.CutoffS)
	w.wait(w.start + hourS + 1400)
	w.pass(1)
	if o = w.archive(1).Order(o.Serial); o.State != msg.State_EXPIRED || o.Reason != msg.Reason_NEW_ORBIT {
		t.Errorf("the order that lost its contact is %v %v", o.State, o.Reason)
	}
}

// No contact has room for any number of certificates.
func TestManyRulingsTakeNoGrantedOrdersRoomInTheLastContact(t *testing.T) {
	if knownbug.Open(t, 515, `after its last contact is SEALED`) {
		return
	}
	w := withAFullLastContact(t)
	for mandate := range uint32(6) {
		change := w.motion(msg.Motion_GRANT, 2)
		change.Mandate = escrow.FirstMandate + 1 + mandate
		w.carry(change)
	}
	w.lastChance()
}

// withAFullLastContact has nation 0 grant an order on the longest chain of deeds that it will.
func withAFullLastContact(t *testing.T) *world {
	try := func(deeds int) (w *world, granted bool) {
		w = newWorld(t)
		w.chain(1, 0, w.start/hourS+1, deeds, 10)
		o := w.order(0, &ledger.Request{NotBefore: w.start + hourS, NotAfter: w.start + hourS + 600, DurationS: 1, EnergyJ: w.charter.Share(0, 0).EnergyJ + 10})
		return w, o.Start != 0
	}
	longest := sort.Search(64, func(deeds int) bool { _, granted := try(deeds); return !granted }) - 1
	w, granted := try(longest)
	if !granted || longest < 40 {
		t.Fatalf("the contact takes a chain of only %d deeds", longest)
	}
	return w
}

func TestARevocationAndAReinstatementFitBesideAFullLastContact(t *testing.T) {
	w := withAFullLastContact(t)
	w.revokeAmong(2, 0, 1)
	w.carry(w.motion(msg.Motion_GRANT, 2))
	w.lastChance()
}

// The first order rests on a long chain. Beside the second, both could be proved by one large deed, and a third could take their room.
func TestACancellationDoesNotBringBackAnEarlierOrdersLongProof(t *testing.T) {
	w := newWorld(t)
	hour, share := w.start/hourS, w.charter.Share(0, 0).EnergyJ
	w.chain(1, 0, hour, 32, 10)
	first := w.order(0, &ledger.Request{NotBefore: w.start + 3000, DurationS: 1, EnergyJ: share + 10})
	w.chain(2, 0, hour, 0, 1000)
	second := w.order(0, &ledger.Request{NotBefore: w.start + 3000, NotAfter: w.start + hourS, DurationS: 1, EnergyJ: 10})
	w.chain(1, 0, hour+1, 32, 10)
	w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 1, EnergyJ: share + 10})
	if first.Start == 0 || second.Start == 0 {
		t.Fatalf("the orders are %v and %v", first, second)
	}
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Cancel{Cancel: second.Request.Id}}).Err)
	w.lastChance(second.Serial)
}
