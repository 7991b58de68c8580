package ledger_test

import (
	"maps"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// changeKey gives nation 0 a new key, with no revocation.
func (w *world) changeKey() {
	w.putGrant(w.newKey(0), nil, 0, 1, 2)
	w.meet(0, 1, 2)
	w.tick(0)
}

// runs counts how often the satellite starts each of nation 0's orders from now on.
func (w *world) runs() map[uint64]int {
	bySerial := map[uint64]int{}
	w.onEntry = func(e onboard.Entry) {
		if e.Event == onboard.Executed && e.Nation == 0 {
			bySerial[e.Command.Order]++
		}
	}
	return bySerial
}

func (w *world) orderIn(hours int64) *ledger.Order {
	return w.order(0, &ledger.Request{NotBefore: w.start + hours*hourS, DurationS: 1})
}

func (w *world) expectStanding(o *ledger.Order, state msg.State, reason msg.Reason) {
	if o = w.archive(0).Order(o.Serial); o.State != state || o.Reason != reason {
		w.t.Fatalf("order %d is %v (%v), want %v (%v)", o.Serial, o.State, o.Reason, state, reason)
	}
}

// One order has run unreported, one is on board, and one is not yet sealed. The key is changed twice.
func TestAChangeOfKeyKeepsTheOpenOrders(t *testing.T) {
	for _, w := range []*world{newWorld(t), newLargerWorld(t, 4)} {
		runs, orders := w.runs(), []*ledger.Order{w.orderIn(1), w.orderIn(3), w.orderIn(11)}
		cancelled := w.orderIn(2)
		w.wait(w.start + hourS/2)
		w.passes(1, 2, 0)
		w.wait(orders[0].Start + 60)
		w.expectStanding(orders[0], msg.State_ON_BOARD, 0)
		w.expectStanding(cancelled, msg.State_ON_BOARD, 0)
		w.expectStanding(orders[2], msg.State_HELD, 0)
		for range 2 {
			w.changeKey()
			w.expectStanding(cancelled, msg.State_SEALED, 0)
			w.passes(1, 0)
			w.expectStanding(cancelled, msg.State_ON_BOARD, 0)
		}
		w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Cancel{Cancel: cancelled.Request.Id}}).Err)
		for w.now < w.start+13*hourS {
			w.pass(0)
			w.wait(w.now + hourS/2)
		}
		w.expectStanding(cancelled, msg.State_CANCELLED, 0)
		for _, o := range orders {
			if w.expectStanding(o, msg.State_EXECUTED, 0); runs[o.Serial] != 1 || len(runs) != len(orders) {
				t.Errorf("by serial, the orders ran %v times", runs)
			}
		}
		w.compareTwins()
	}
}

// A station has sealed a segment under the old key, and a partner's goes up first with the grant.
func TestASegmentUnderTheOldKeyEndsNoOrderAndGetsAReply(t *testing.T) {
	w := newWorld(t)
	o := w.orderIn(1)
	w.passes(1, 2)
	w.tick(0)
	stale := w.sign(0, w.nations[0].Draft(0, w.contact()))
	late := w.uplink(0, stale)
	w.changeKey()
	w.downlink(0, late)
	w.expectStanding(o, msg.State_SEALED, 0) // the receipt is from before the change
	w.pass(1)
	report := w.uplink(0, stale)
	if !w.downlink(0, report) {
		t.Fatal("the satellite did not ask for a segment under the new key")
	}
	w.downlink(0, w.uplink(0, w.sign(0, w.nations[0].Answer(report, w.contact()))))
	w.expectStanding(o, msg.State_ON_BOARD, 0)
}

func TestTheOldKeyLoadsNothingOnceTheSatelliteHasTheGrant(t *testing.T) {
	w := newWorld(t)
	w.reboot(w.disk)
	w.passes(0, 1, 2) // so that the ledger knows when the satellite booted
	runs, o := w.runs(), w.orderIn(1)
	w.tick(0)
	stale := w.sign(0, w.nations[0].Draft(0, w.contact()))
	w.changeKey()
	w.pass(1)
	w.uplink(0, stale)
	w.wait(w.start + 3*hourS)
	w.pass(0)
	if w.expectStanding(o, msg.State_EXPIRED, msg.Reason_MISSED); len(runs) > 0 {
		t.Error("it ran")
	}
}

// A partner brings the grant. The owner's own segment doesn't come, or is an old one and gets no reply, or has no room.
func TestAnOrderOnBoardRunsThoughItsOwnerIsCutOffAfterAChangeOfKey(t *testing.T) {
	for _, contactS := range []int64{-1, 300, 0} {
		w := newWorld(t)
		runs, o := w.runs(), w.orderIn(1)
		w.passes(1, 2, 0)
		w.changeKey()
		w.pass(1)
		if contactS >= 0 {
			segment := w.sign(0, w.nations[0].Draft(0, ledger.Contact{Start: w.now, End: w.now + contactS}))
			w.wait(w.now + 600)
			w.uplink(0, segment)
		}
		w.wait(w.start + 3*hourS)
		w.pass(0)
		if w.expectStanding(o, msg.State_EXECUTED, 0); runs[o.Serial] != 1 {
			t.Errorf("it ran %d times", runs[o.Serial])
		}
	}
}

func TestTheNewKeysFirstSegmentUnloadsAThiefsCommands(t *testing.T) {
	w := newWorld(t)
	w.passes(1, 2, 0)
	owner := w.nations[0]
	w.restore(0, owner.store) // the thief's copy
	logged := w.logged(0)
	w.orderIn(1)
	w.pass(0)
	w.nations[0] = owner
	w.changeKey()
	w.pass(0)
	if w.wait(w.start + 3*hourS); logged[onboard.Loaded] != 1 || logged[onboard.Executed] > 0 || owner.Halted() != "" {
		t.Errorf("the satellite logged %v, and the nation is halted for %q", logged, owner.Halted())
	}
}

// The order runs, and the satellite loses its disk and comes back with a clock that is before the window.
func TestAnAdoptedOrderDoesNotRunAgainAfterALostDisk(t *testing.T) {
	w := newWorld(t)
	runs, o := w.runs(), w.orderIn(1)
	w.passes(1, 2, 0)
	w.wait(o.Start + 60)
	w.changeKey()
	w.skewS = -600
	w.reboot(onboard.Disk{})
	w.passes(1, 2, 0)
	w.wait(w.now + hourS)
	w.passes(1, 2, 0)
	if o = w.archive(0).Order(o.Serial); !maps.Equal(runs, map[uint64]int{o.Serial: 1}) || !o.Reason.MayHaveRun() {
		t.Errorf("it ran %v times, and is %v (%v)", runs, o.State, o.Reason)
	}
}

func TestARevocationEndsAdoptedOrdersForGood(t *testing.T) {
	w := newLargerWorld(t, 4)
	runs, near, far := w.runs(), w.orderIn(1), w.orderIn(11)
	w.changeKey()
	w.passes(1, 2, 0)
	w.meet(0, 1, 2, 3)
	w.revokeAmong(0, 1, 2, 3)
	w.putGrant(w.newKey(0), nil, 1, 2, 3)
	w.meet(1, 2, 3)
	w.meet(1, 0)
	w.passes(1, 2, 0)
	w.wait(w.start + 3*hourS)
	w.pass(0)
	w.expectStanding(near, msg.State_EXPIRED, msg.Reason_REVOKED)
	if w.expectStanding(far, msg.State_EXPIRED, msg.Reason_REVOKED); len(runs) > 0 {
		t.Errorf("by serial, the orders ran %v times", runs)
	}
}

// The old key's segment has lain at a station for too long to give the time. The reply that does is under a newer key, and has no commands.
func TestANewKeyGivesTheTimeForWhatTheOldOneLoaded(t *testing.T) {
	for _, changesAgain := range []bool{false, true} {
		w := newWorld(t)
		w.passes(1, 2, 0)
		w.changeKey() // to one that has never given this satellite the time
		runs, o := w.runs(), w.orderIn(1)
		w.tick(0)
		booked := w.sign(0, w.nations[0].Draft(0, w.contact()))
		w.wait(w.now + hourS/2)
		w.changeKey()
		report := w.uplink(0, booked)
		w.downlink(0, report)
		reply := w.nations[0].Answer(report, w.contact())
		if len(reply.Segment.Commands) > 0 {
			t.Fatal("the reply has commands, so this shows nothing")
		}
		w.uplink(0, w.sign(0, reply))
		if changesAgain {
			w.changeKey()
			w.pass(1)
		}
		w.wait(w.start + 3*hourS)
		w.pass(0)
		if w.expectStanding(o, msg.State_EXECUTED, 0); runs[o.Serial] != 1 {
			t.Errorf("it ran %d times", runs[o.Serial])
		}
	}
}

// The nation's share of the contact is full, and its key changes after the segment was booked, more often than the grant left room
// for. The satellite has heard of the first change. It asks for one reply, which must bring the other certificates and the order.
func TestAReplysCertificatesTakeNoGrantedOrdersRoom(t *testing.T) {
	w := withAFullLastContact(t)
	w.tick(0)
	booked := w.sign(0, w.nations[0].Draft(0, w.contact()))
	w.changeKey()
	w.pass(1)
	for range 2 {
		w.changeKey()
	}
	report := w.uplink(0, booked)
	if !w.downlink(0, report) {
		t.Fatal("the nation doesn't reply")
	}
	w.downlink(0, w.uplink(0, w.sign(0, w.nations[0].Answer(report, w.contact()))))
	w.expectStanding(w.orders(0)[0], msg.State_ON_BOARD, 0)
}
