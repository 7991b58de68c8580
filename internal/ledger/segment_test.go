package ledger_test

import (
	"testing"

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
