package ledger_test

import (
	"errors"
	"slices"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// Nation 2 lies, and has nation 0's replaced key. Nation 1 is its honest witness.
func TestAReplacedKeyCountersignsNothing(t *testing.T) {
	w := newWorld(t)
	w.replaceKey()
	d := &msg.Deed{Id: &msg.DeedID{Giver: 2, Mandate: escrow.FirstMandate, Number: 1}, Receiver: 1, Hour: w.start/hourS + 2, EnergyJ: 1}
	signed, honest := w.accord.Sign(w.keys.Nations[2], d), w.countersign(1, w.pleaFor(d))
	informed, unaware := w.nations[1].Mandates(), escrow.NewMandates(w.charter)
	for _, panel := range []*escrow.Panel{informed.Panel(2), unaware.Panel(2)} {
		signed.Countersignatures, _ = panel.Pack(map[int][]byte{0: panel.Countersign(w.keys.Nations[0], signed.Body), 1: honest})
		for _, judge := range []*escrow.Mandates{informed, unaware} {
			if _, err := escrow.NewBook(w.charter, judge).Open(signed); err == nil {
				t.Error("the stolen key made a quorum")
			}
		}
	}
	signed = w.bestOf(d)
	opened, err := w.nations[1].Book().Open(signed)
	if err != nil || (&msg.Segment{Deeds: []*msg.Signed{signed}}).SizeVT() > escrow.UplinkBytes([]*escrow.Deed{opened}) {
		t.Errorf("with the new key the deed is refused, or larger than it was reckoned: %v", err)
	}
	if _, err := escrow.NewBook(w.charter, unaware).Open(signed); !errors.Is(err, escrow.ErrUnknownMandate) {
		t.Errorf("a book that lacks the grant does not ask for it: %v", err)
	}
}

// The satellite learns of the grant only from the segment that brings the deeds.
func TestDeedsFromBeforeAndAfterAWitnessesNewKeyAreAllGood(t *testing.T) {
	w := newWorld(t)
	hour := w.start/hourS + 2
	gift := func() { w.must(w.give(2, &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: 1}).Err) }
	gift()
	w.replaceKey()
	gift()
	w.spreadNews()
	w.orderExactly(1, "on both", w.dealtBlock(1, hour), w.charter.Share(0, 1).EnergyJ+2)
	w.pass(1)
	w.wait(w.start + 3*hourS)
	w.pass(1)
	if !slices.ContainsFunc(w.orders(1), func(o *ledger.Order) bool { return o.State == msg.State_EXECUTED }) {
		t.Errorf("the order on both deeds is %v", w.orders(1))
	}
	w.compareTwins()
}
