package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// reinstated has nation 0 lose its mandate, gain the next and put an order on board.
// The thief of its old key then signs that order's second away, under an old number.
func reinstated(t *testing.T) (w *world, backdated *msg.Signed) {
	w = newWorld(t)
	w.must(w.give(0, &ledger.Give{Receiver: 1, Hour: w.start / hourS, EnergyJ: 1}).Err)
	w.must(w.hear(1, 0, false))
	w.carry(w.motion(msg.Motion_REVOKE, 0))
	w.carry(w.motion(msg.Motion_GRANT, 0))
	w.must(w.hear(0, 2, false))
	w.nations[0].keys = [][]byte{w.motion(msg.Motion_GRANT, 0).Key}
	w.tick(0)
	o := w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 1})
	w.pass(0)
	return w, w.bestOf(&msg.Deed{
		Id: &msg.DeedID{Giver: 0, Mandate: escrow.FirstMandate, Number: 1}, Receiver: 2, Hour: o.Start / hourS,
		Time: []*msg.Seconds{{OffsetS: uint32(o.Start % hourS), LengthS: 1, Epoch: 1}},
	})
}

func TestARevokedKeyCannotPutABackdatedDeedOnBoard(t *testing.T) {
	w, backdated := reinstated(t)
	w.uplink(0, w.accord.Sign(w.keys.Nations[0], &msg.Segment{Nation: 0, Mandate: escrow.FirstMandate, Deeds: []*msg.Signed{backdated}}))
	w.wait(w.start + 2*hourS)
	w.pass(0)
	if o := w.orders(0)[0]; o.State != msg.State_EXECUTED {
		t.Errorf("the new mandate's order is %v %v", o.State, o.Reason)
	}
}

func TestAnAccompliceWithABackdatedDeedCausesNoWrongAnswer(t *testing.T) {
	w, backdated := reinstated(t)
	var ran []int
	w.onEntry = func(e onboard.Entry) {
		if e.Event == onboard.Executed {
			ran = append(ran, e.Nation)
		}
	}
	w.uplink(2, w.accord.Sign(w.keys.Nations[2], &msg.Segment{
		Nation: 2, Mandate: escrow.FirstMandate, Written: w.now, Deeds: []*msg.Signed{backdated},
		Commands: []*msg.Command{{
			Order: 1, Mandate: escrow.FirstMandate, Start: w.orders(0)[0].Start, DurationS: 1, Epochs: []*msg.Stretch{{LengthS: 1, Epoch: 1}},
		}},
	}))
	w.wait(w.start + 2*hourS)
	w.pass(0)
	if o := w.orders(0)[0]; len(ran) != 1 || ran[0] != 0 || o.State != msg.State_EXECUTED {
		t.Errorf("the orders of nations %v ran, and nation 0's is %v %v; want only nation 0's", ran, o.State, o.Reason)
	}
}

func TestAnAccompliceCannotUseABackdatedDeed(t *testing.T) {
	w, backdated := reinstated(t)
	w.uplink(2, w.accord.Sign(w.keys.Nations[2], &msg.Segment{Nation: 2, Mandate: escrow.FirstMandate, Deeds: []*msg.Signed{backdated}}))
	w.wait(w.start + 2*hourS)
	w.pass(0)
	if o := w.orders(0)[0]; o.State != msg.State_EXECUTED {
		t.Errorf("the thief took the second of an acknowledged order, which is %v %v", o.State, o.Reason)
	}
}

// The thief pleads before anybody has voted, and keeps the deed to itself until the nation is reinstated.
func TestAThiefCannotUseADeedThatWasCountersignedBeforeTheRevocation(t *testing.T) {
	w := newWorld(t)
	second := w.dealtBlock(0, w.start/hourS+2)
	stolen := w.bestOf(&msg.Deed{
		Id: &msg.DeedID{Giver: 0, Mandate: escrow.FirstMandate, Number: 1}, Receiver: 2, Hour: second.Start / hourS,
		Time: []*msg.Seconds{{OffsetS: uint32(second.Start % hourS), LengthS: 1, Epoch: 1}},
	})
	w.carry(w.motion(msg.Motion_REVOKE, 0))
	w.carry(w.motion(msg.Motion_GRANT, 0))
	w.nations[0].keys = [][]byte{w.motion(msg.Motion_GRANT, 0).Key}
	w.spreadNews()
	w.tick(0)
	w.orderExactly(0, "own", second, 0)
	w.pass(0)
	w.bringUp(2, stolen)
	w.wait(w.start + 3*hourS)
	w.pass(0)
	if o := w.orders(0)[0]; o.LaneNumber != 0 && o.State != msg.State_EXECUTED {
		t.Errorf("the thief took the second of an acknowledged order, which is %v %v", o.State, o.Reason)
	}
}
