package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Nation 0 hears nothing for longer than nation 1's log reaches.
func TestAPartnerThatSkipsToACheckpointMissesNothingInForce(t *testing.T) {
	const dayS = 24 * hourS
	for _, horizonS := range []int64{3 * dayS, 20 * dayS, 30 * dayS} {
		w := newWorld(t)
		amended, keys, err := charter.Reference(charter.Size{Nations: nations, Stations: nations, Satellites: 1})
		w.must(err)
		amended.HorizonS = horizonS
		w.must(keys.SignAll(amended))
		w.charter, w.keys, w.accord = amended, keys, amended.Fingerprint()
		for n := range w.nations {
			w.restore(n, store.NewMemory())
			w.tick(n)
		}
		live := func(days int64) {
			for range 4 * days {
				w.now += dayS / 4
				w.tick(1)
			}
		}

		policy := ledger.DefaultPolicy()
		policy.ReservePercent = 50
		w.must(w.do(1, &ledger.Command{Does: &ledger.Command_Policy{Policy: policy}}).Err)
		ballot, err := w.nations[1].Governance().Ballot(w.motion(msg.Motion_REVOKE, 2))
		w.must(err)
		w.must(w.vote(1, ballot))
		w.tick(0)
		arrived := w.give(0, &ledger.Give{Receiver: 1, Hour: w.now/hourS + 1, EnergyJ: 1})
		w.must(arrived.Err)
		w.must(w.hear(1, 0, false))
		live(5)
		lastHour := (w.now + horizonS) / hourS
		w.must(w.give(1, &ledger.Give{Receiver: 0, Hour: lastHour, EnergyJ: 1000}).Err)
		live(horizonS / dayS)

		if first := authority(1).Publish(w.nations[1].store, w.charter, w.keys.Nations[1], 0, 0); first.After == 0 {
			t.Fatal("the log still reaches its start")
		}
		w.tick(0)
		behind := w.nations[0]
		had := behind.Free(0, lastHour).Budget.EnergyJ
		w.must(w.hear(0, 1, false))
		if got := behind.Free(0, lastHour).Budget.EnergyJ - had; got != 1000 {
			t.Errorf("with a horizon of %d s, a deed for this hour brought %d J", horizonS, got)
		}
		// With the longest horizon, the log outlasts the vote.
		lapsed := w.now-w.start > 30*dayS
		if motions := behind.Governance().Motions(); lapsed && len(motions) > 0 {
			t.Errorf("a lapsed vote is taken for open: %v", motions)
		} else if !lapsed && (len(motions) != 1 || motions[0].Votes[1] == nil) {
			t.Errorf("the open vote is missed: %v", motions)
		}
		if terms := behind.Terms(1); terms.ReservePercent != policy.ReservePercent {
			t.Errorf("the partner's terms are missed: %v", terms)
		}
		// With the longest horizon, the deed itself is past the retention.
		if !lapsed && w.archive(0).InTransit(arrived.Deed) {
			t.Error("a deed that arrived is still in transit")
		}
		w.compareTwins()
	}
}

// Nation 1 gives twice, and then nothing for longer than its log reaches. Nation 0 hears none of it until then.
func TestAPartnerThatSkipsToACheckpointKnowsHowManyDeedsWereGiven(t *testing.T) {
	w := newWorld(t)
	for range 2 {
		w.must(w.give(1, &ledger.Give{Receiver: 0, Hour: w.now/hourS + 1, EnergyJ: 1}).Err)
	}
	for range 4 * 10 {
		w.now += dayS / 4
		w.tick(1)
	}
	w.tick(0)
	w.must(w.hear(0, 1, false))
	if w.nations[0].LastDeed(1) != 0 {
		t.Fatal("the log still has the deeds")
	}
	if got := w.nations[0].DeedsGiven(1); got != 2 {
		t.Errorf("it counts %d deeds of 2", got)
	}
	w.compareTwins()
}
