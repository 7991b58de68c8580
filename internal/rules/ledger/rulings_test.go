package ledger_test

import (
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// Nation 2 casts the last vote for its own revocation, and then again and again with other
// dates. A new ruling is saved for good, published, and entered in the audit trail.
func TestReissuedCertificatesCostALedgerLittle(t *testing.T) {
	w := newWorld(t)
	const hours, deedsEach, reissues = 70, 250, 256
	number := uint64(0)
	for hour := w.start/hourS + 2; hour < w.start/hourS+2+hours; hour++ {
		var after *msg.DeedID
		for range deedsEach {
			number++
			id := &msg.DeedID{Giver: 2, Mandate: escrow.FirstMandate, Number: number}
			w.forgeDeed(&msg.Deed{Id: id, Receiver: 1, Hour: hour, EnergyJ: 1, After: after})
			after = id
		}
	}
	victim := w.nations[0]
	hearAll := func() (longest time.Duration) {
		for {
			after, _ := authority(2).End(victim.store)
			chunk := authority(2).Publish(w.nations[2].store, w.charter, w.keys.Nations[2], after, 0)
			if len(chunk.Entries) == 0 {
				return longest
			}
			began := time.Now()
			hear := &ledger.Command{Does: &ledger.Command_Hear{Hear: &ledger.Hear{Nation: 2, Chunk: chunk}}}
			w.must(victim.Apply(victim.store, &ledger.Batch{Now: w.now, Commands: []*ledger.Command{hear}}).Results[0].Err)
			longest = max(longest, time.Since(began))
		}
	}
	usual := hearAll()

	honest := w.castBallot(1, w.motion(msg.Motion_REVOKE, 2))
	for i := range int64(reissues) {
		w.forgeCertificate(2, honest, i)
	}
	before, _ := authority(0).End(victim.store)
	took := hearAll()
	after, _ := authority(0).End(victim.store)
	if after-before > 16 {
		t.Errorf("one motion made %d rulings, each published by the honest nation; their one chunk held up all orders for %v, and a chunk of deeds for %v",
			after-before, took.Round(time.Millisecond), usual.Round(time.Millisecond))
	}
}

// Nation 1 voted truthfully. Nation 2 signs one vote after another, each with another date.
func TestOneVoterCannotMakeEndlessRulings(t *testing.T) {
	const reissues = 2000
	w := newWorld(t)
	motion := w.motion(msg.Motion_REVOKE, 0)
	w.voteFor(1, motion)
	honest := w.nations[1].Governance().Motions()[0].Votes[1]
	l, saved := w.nations[1].Ledger, w.nations[1].store
	ballot, err := l.Governance().Ballot(motion)
	w.must(err)
	before, _ := authority(1).End(saved)
	for i := range int64(reissues) {
		lie := w.accord.Sign(w.keys.Nations[2], &msg.Vote{Motion: motion, Voter: 2, LastHour: ballot.LastHour + escrow.VoteLifeHours - i})
		certificate := &msg.Certificate{Votes: []*msg.Signed{honest, lie}}
		l.Apply(saved, &ledger.Batch{Now: w.now, Commands: []*ledger.Command{{Does: &ledger.Command_Certificate{Certificate: certificate}}}})
	}
	after, _ := authority(1).End(saved)
	acts := len(slices.Collect(ledger.Archive{Reader: saved}.Acts(0)))
	if after-before > 100 || acts > 100 {
		t.Errorf("for one motion an honest nation published %d certificates, and has %d entries in its audit trail", after-before, acts)
	}
}

// Nation 2 gives after the others have voted to revoke it, and is the first to count the votes.
func TestOneVoterCannotMakeALateDeedCount(t *testing.T) {
	w := newWorld(t)
	motion, hour := w.motion(msg.Motion_REVOKE, 2), w.start/hourS+9
	w.voteFor(0, motion)
	honest := w.castBallot(1, motion)
	w.must(w.give(2, &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: 1000}).Err)
	w.forgeCertificate(2, honest, 0)
	for n := range 2 {
		w.must(w.hear(n, 2, false))
	}
	w.spreadNews()
	for n := range 2 {
		if held := w.nations[n].Book().Balance(0, hour, 1); held != w.charter.Share(0, 1) {
			t.Errorf("nation %d honours a deed that was made after a majority's votes: its receiver holds %+v", n, held)
		}
	}
	w.compareTwins()
}
