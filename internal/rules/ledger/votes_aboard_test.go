package ledger_test

import (
	"fmt"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// addVoteOnBoard has the thief of nation 0's key vote for each ruling, and show that to the satellite alone.
func (w *world) addVoteOnBoard() {
	segment := &msg.Segment{Mandate: escrow.FirstMandate}
	for _, ruling := range w.nations[1].Mandates().Rulings(0) {
		vote := w.accord.Sign(w.keys.Nations[0], &msg.Vote{Motion: ruling.Motion, LastHour: ruling.LastHour})
		segment.Certificates = append(segment.Certificates, &msg.Certificate{Votes: []*msg.Signed{vote, ruling.Certificate.Votes[0]}})
	}
	w.uplink(0, w.accord.Sign(w.keys.Nations[0], segment))
}

func TestVotesThatOnlyASatelliteHasKeepNoOrderOffIt(t *testing.T) {
	w := newWorld(t)
	for i := range 20 { // more than fit in a share of one contact
		motion := w.motion(msg.Motion_REVOKE, 1, 0)
		motion.Reason = fmt.Sprintf("%0*d", escrow.MaxReasonBytes, i)
		w.carry(motion)
	}
	w.addVoteOnBoard()
	w.order(1, &ledger.Request{DurationS: 1})
	for range 3 {
		w.pass(1)
	}
	if o := w.orders(1)[0]; o.State != msg.State_ON_BOARD {
		t.Errorf("after three contacts the order is %v", o.State)
	}
	w.compareTwins()
}

func TestVotesThatOnlyASatelliteHasKeepNoInventoryOffIt(t *testing.T) {
	w := newWorld(t)
	for i := range int64(200) {
		w.must(w.give(0, &ledger.Give{Receiver: 1, Hour: w.start/hourS + 1 + i%10, EnergyJ: 1}).Err)
	}
	w.must(w.hear(1, 0, false))
	w.carry(w.motion(msg.Motion_REVOKE, 1, 0))
	w.addVoteOnBoard()
	for range 10 {
		w.pass(1)
	}
	if report := w.uplink(1, w.sign(1, w.nations[1].Answer(new(msg.Report), w.contact()))); len(report.BranchesLacking) > 0 {
		t.Errorf("after ten contacts the satellite lacks %d branches", len(report.BranchesLacking))
	}
}
