package ledger_test

import (
	"fmt"
	"testing"

	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/msg"
	"accord.example/boreal/internal/onboard"
)

// A station can hold back our true answers to a new boot, and replay a report of
// the old one instead. The answer to that counts towards ending safe mode too.
func TestAnAnswerToAnOldBootBringsTheNewOneItsRulings(t *testing.T) {
	w := newWorld(t)
	for n := range 2 {
		ballot, err := w.nations[n].Ballot(w.motion(msg.Motion_REVOKE, n, 2))
		w.must(err)
		w.must(w.vote(n, ballot))
	}
	w.must(w.hear(0, 1, false))
	segment := w.sign(0, w.nations[0].Draft(0, w.contact()))
	old := w.uplink(0, segment)
	if len(old.CertificatesHeld) != 1 {
		t.Fatalf("the first boot holds %v, and not just the revocation", old.CertificatesHeld)
	}

	w.downlink(0, old)
	w.reboot(onboard.Disk{})
	w.downlink(0, w.uplink(0, w.sign(0, w.nations[0].Draft(0, w.contact()))))
	w.downlink(0, old)
	if answer := w.nations[0].Answer(old, w.contact()).Segment; answer.Boot != w.boots || len(answer.Certificates) != 1 {
		t.Errorf("the answer is for boot %d and has %d certificates; want boot %d and the revocation", answer.Boot, len(answer.Certificates), w.boots)
	}
}

// Nobody can refuse a gift, and an order takes the first free seconds whoever gave them.
func TestAGiftWithAHugeProofDoesNotBlockTheLane(t *testing.T) {
	w := newWorld(t)
	hour := w.start/hourS + 1
	for range 200 {
		w.must(w.give(1, &ledger.Give{Hour: hour, EnergyJ: 1}).Err)
	}
	gifted := w.nations[1].Free(0, hour).Time[0]
	w.must(w.give(1, &ledger.Give{Hour: hour, Time: []*msg.Span{{Start: gifted.Start, End: gifted.End}}}).Err)
	w.must(w.hear(0, 1, false))
	for id, from := range []int64{gifted.Start, w.nations[0].Free(0, hour).Time[3].Start} {
		request := &ledger.Request{Id: fmt.Sprint(id), NotBefore: from, DurationS: 1}
		w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request}}}).Err)
	}

	w.pass(0)
	if orders := w.orders(0); orders[0].State != msg.State_SEALED || orders[1].State != msg.State_ON_BOARD {
		t.Errorf("the order on the gift is %v and the nation's own is %v; want them sealed and on board", orders[0].State, orders[1].State)
	}
}
