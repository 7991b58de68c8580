package ledger_test

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/governance"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// In these tests a thief has nation 0's charter key.

func (w *world) replaceKey() {
	w.carry(w.motion(msg.Motion_REVOKE, 0))
	w.carry(w.motion(msg.Motion_GRANT, 0))
}

func (w *world) stolenVote(motion *msg.Motion) *msg.Signed {
	return w.accord.Sign(w.keys.Nations[0], &msg.Vote{Motion: motion, LastHour: w.now/hourS + 72})
}

// hearThief shows a nation the thief's continuation of nation 0's log.
func (w *world) hearThief(n int, notices ...*msg.Notice) error {
	forged := w.nations[0].store.Clone()
	for _, notice := range notices {
		authority(0).Append(forged, msg.Encode(notice))
	}
	after, _ := authority(0).End(w.nations[n].store)
	chunk := authority(0).Publish(forged, w.charter, w.keys.Nations[0], after, 1)
	return w.do(n, &ledger.Command{Does: &ledger.Command_Hear{Hear: &ledger.Hear{Chunk: chunk}}}).Err
}

func (w *world) voteOf(n, voter int, motion *msg.Motion) *msg.Signed {
	for _, m := range w.nations[n].Governance().Motions() {
		if m.ID == escrow.MotionID(motion) {
			return m.Votes[voter]
		}
	}
	return nil
}

func TestAReplacedKeySignsNoLog(t *testing.T) {
	w := newWorld(t)
	w.replaceKey()
	if err := w.hearThief(1, new(msg.Notice)); !errors.Is(err, chain.ErrReplacedKey) {
		t.Errorf("the thief's log got %v", err)
	}
	w.must(w.hear(1, 0, false))
}

func TestAReplacedKeyCompletesNoMajority(t *testing.T) {
	w := newWorld(t)
	w.replaceKey()
	motion := w.motion(msg.Motion_REVOKE, 2)
	w.voteFor(1, motion)
	honest, stolen := w.voteOf(1, 1, motion), w.stolenVote(motion)
	for _, votes := range [][]*msg.Signed{{honest, stolen}, {stolen, honest}} {
		// A satellite that has lost its disk knows of no grant.
		for _, judge := range []*escrow.Mandates{w.nations[2].Mandates().Clone(), escrow.NewMandates(w.charter)} {
			if _, err := judge.Add(&msg.Certificate{Votes: votes}); !errors.Is(err, escrow.ErrNoMajority) {
				t.Errorf("the thief's certificate got %v", err)
			}
		}
	}
	if err := w.do(0, &ledger.Command{Does: &ledger.Command_Vote{Vote: stolen}}).Err; !errors.Is(err, governance.ErrNoVoice) {
		t.Errorf("its own vote without the new key got %v", err)
	}

	w.voteFor(0, motion)
	w.must(w.hear(1, 0, false))
	rulings := w.nations[1].Mandates().Concerning(2)
	if len(rulings) != 1 {
		t.Fatalf("the vote under the new key made %d rulings", len(rulings))
	}
	if _, err := escrow.NewMandates(w.charter).Add(rulings[0].Certificate); err != nil {
		t.Errorf("its certificate is no good to one who knows of no grant: %v", err)
	}
}

// Nation 0 and 1 carry a motion, then 0 gets a new key, and then 2 adds its vote.
func TestACertificateOutlivesItsVotersKeys(t *testing.T) {
	w := newWorld(t)
	motion := w.motion(msg.Motion_REVOKE, 2)
	w.voteFor(0, motion)
	w.voteFor(1, motion)
	w.must(w.hear(1, 0, false))
	w.replaceKey()
	late, err := w.nations[2].Governance().Ballot(motion)
	w.must(err)
	late.LastHour--
	judge := w.nations[1].Mandates().Clone()
	votes := append(slices.Clone(judge.Concerning(2)[0].Certificate.Votes), w.accord.Sign(w.keys.Nations[2], late))
	if ruling, err := escrow.NewMandates(w.charter).Add(&msg.Certificate{Votes: votes}); ruling == nil {
		t.Errorf("the certificate is no longer good: %v", err)
	}
}

func TestANewKeyEndsTheThiefsForkAndItsOpenVotes(t *testing.T) {
	for name, filler := range map[string]int{"a short fork": 0, "a fork that is longer than the log": 100} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			spite := w.motion(msg.Motion_REVOKE, 2)
			notices := append(slices.Repeat([]*msg.Notice{{}}, filler), &msg.Notice{About: &msg.Notice_Vote{Vote: w.stolenVote(spite)}})
			w.must(w.hearThief(1, notices...))
			if w.voteOf(1, 0, spite) == nil {
				t.Fatal("the thief was not heard")
			}
			w.replaceKey()
			if w.voteOf(1, 0, spite) != nil {
				t.Error("the thief's vote still stands")
			}

			motion := w.motion(msg.Motion_REVOKE, 1)
			w.voteFor(0, motion)
			after, _ := authority(0).End(w.nations[1].store)
			chunk := authority(0).Publish(w.nations[0].store, w.charter, w.keys.Nations[0], after, 1, laterKey)
			w.do(1, &ledger.Command{Does: &ledger.Command_Hear{Hear: &ledger.Hear{Chunk: chunk}}})
			if err := w.hear(1, 0, false); err != nil || w.voteOf(1, 0, motion) == nil {
				t.Errorf("the nation is not heard again: %v", err)
			}
		})
	}
}

func TestALossStillHaltsANationWithANewKey(t *testing.T) {
	w := newWorld(t)
	w.replaceKey()
	newer := w.nations[0].store.Clone()
	authority(0).Append(newer, msg.Encode(new(msg.Notice)))
	head := authority(0).Publish(newer, w.charter, w.keys.Nations[0], 0, 0, laterKey).Head
	if w.do(0, &ledger.Command{Does: &ledger.Command_OwnHead{OwnHead: head}}); w.nations[0].Halted() == "" {
		t.Error("the nation goes on")
	}
}

// The lost entry is from before the grant, so its head is just like a thief's.
func TestEachPartnerHasOneSayOnWhatCameBeforeANewKey(t *testing.T) {
	w := newWorld(t)
	w.replaceKey()
	newer := w.nations[0].store.Clone()
	authority(0).Append(newer, msg.Encode(new(msg.Notice)))
	lost := authority(0).Publish(newer, w.charter, w.keys.Nations[0], 0, 0).Head
	halts := func(nation, replica int32, heads ...*msg.Signed) bool {
		w.do(0, &ledger.Command{Does: &ledger.Command_Say{Say: &ledger.Say{Nation: nation, Replica: replica, Heads: heads}}})
		return w.nations[0].Halted() != ""
	}
	if halts(1, 0) || halts(1, 0, lost) {
		t.Fatal("a partner that had shown nothing amiss halted the nation later")
	}
	if !halts(2, 0, lost) {
		t.Fatal("a partner's first say did not halt the nation")
	}
	w.newLife(0)
	w.wait(w.now + 2*dayS)
	if halts(2, 1, lost) {
		t.Error("the old key halted the nation again in its new life")
	}
}

// Nations 1 and 2 revoke nation 2, whose deed only one of them has seen.
func TestAReplacedKeyTakesNoDeedBack(t *testing.T) {
	w := newWorld(t)
	w.replaceKey()
	hour := w.start / hourS
	w.must(w.give(2, &ledger.Give{Receiver: 0, Hour: hour, EnergyJ: 1}).Err)
	w.carry(w.motion(msg.Motion_REVOKE, 2))
	carried := w.nations[0].Mandates().Concerning(2)[0]
	votes := append(slices.Clone(carried.Certificate.Votes), w.stolenVote(carried.Motion))
	w.do(0, &ledger.Command{Does: &ledger.Command_Certificate{Certificate: &msg.Certificate{Votes: votes}}})
	w.must(w.hear(0, 2, false))
	gainedJ := w.nations[0].Book().Balance(0, hour, 0).EnergyJ - w.charter.Share(0, 0).EnergyJ
	if gainedJ != 1 || w.nations[0].Mandates().Concerning(2)[0] != carried {
		t.Errorf("the stolen key changed the ruling, or the deed of 1 J brought %d J", gainedJ)
	}
}

// Nation 1 has a copy of each of nation 0's logs from before the new key, and nation 2 can reach only nation 1.
func TestAQuietLogIsStillRelayedAfterANewKey(t *testing.T) {
	for _, kind := range []msg.Log{msg.Log_AUTHORITY, msg.Log_CLAIMS} {
		w := newWorld(t)
		owner, log, relay := w.nations[0], chain.Log{Nation: 0, Kind: kind}, store.NewMemory()
		follow := func(voices ...ed25519.PrivateKey) {
			after, _ := log.End(relay)
			_, err := log.Accept(relay, w.charter, log.Publish(owner.store, w.charter, w.keys.Nations[0], after, 1, voices...))
			w.must(err)
		}
		for _, s := range []*store.Memory{owner.store, owner.twin} {
			log.Append(s, nil)
		}
		owner.keys = nil
		w.replaceKey()
		w.tick(0)
		follow()

		voice := owner.Mandates().Voices().Of(0)
		owner.keys = [][]byte{voice[0]}
		w.tick(0)
		follow(w.voices(0)...)
		chunk, err := log.Relay(relay, w.charter, 0)
		w.must(err)
		if _, err := log.Check(store.NewMemory(), w.charter, chunk, voice...); err != nil {
			t.Errorf("the relay's copy of the %v log got: %v", kind, err)
		}

		before, _ := log.End(owner.store)
		w.tick(0)
		if after, _ := log.End(owner.store); after != before {
			t.Errorf("the %v log went on growing", kind)
		}
	}
}

func TestAChunkThatALaterHeadVouchesForNeedsNoVoice(t *testing.T) {
	w := newWorld(t)
	w.replaceKey()
	w.voteFor(0, w.motion(msg.Motion_REVOKE, 2))
	after, _ := authority(0).End(w.nations[1].store)
	chunk := authority(0).Publish(w.nations[0].store, w.charter, w.keys.Nations[0], after, 0)
	w.must(w.do(1, &ledger.Command{Does: &ledger.Command_Hear{Hear: &ledger.Hear{Chunk: chunk, VouchedFor: true}}}).Err)
	if end, _ := authority(0).End(w.nations[1].store); end == after {
		t.Error("nothing was taken in")
	}
}

// A limit: that is just like a true certificate that comes late, until a renewal has voided the votes.
// TestAReplacedKeyCompletesNoMajority has the bound: the voter must not have known of the new key.
func TestAReplacedKeyCanCompleteARevocationWhoseVotesAreFromBeforeTheGrant(t *testing.T) {
	w := newWorld(t)
	motion := w.motion(msg.Motion_REVOKE, 1)
	w.voteFor(2, motion)
	honest := w.voteOf(2, 2, motion)
	w.replaceKey()
	w.must(certify(w, 1, honest, w.stolenVote(motion)))
	w.spreadNews()
	for n := range nations {
		w.expectMandate(n, 1, 1, false)
	}
}

// The nation follows the runbook. Nation 2 keeps its say for days, and then shows a head that the thief has just signed.
// It tries again after a routine change of key, which gives it another say.
func TestAReplacedKeyHaltsNobodyThroughAnAccomplice(t *testing.T) {
	w := newWorld(t)
	halts := func(replica int32, voices ...ed25519.PrivateKey) bool {
		forged := w.nations[0].store.Clone()
		authority(0).Append(forged, msg.Encode(new(msg.Notice)))
		after, _ := authority(0).End(w.nations[0].store)
		head := authority(0).Publish(forged, w.charter, w.keys.Nations[0], after, 0, voices...).Head
		w.do(0, &ledger.Command{Does: &ledger.Command_Say{Say: &ledger.Say{Nation: 2, Replica: replica, Heads: []*msg.Signed{head}}}})
		return w.nations[0].Halted() != ""
	}
	ask := recovery(&ledger.Recover{Step: &ledger.Recover_Ask{Ask: lifeNumber}})
	if err := w.do(0, ask).Err; !errors.Is(err, ledger.ErrNotHalted) || w.nations[0].Halted() != "" {
		t.Fatalf("a nation in command asked for a new life, and got %v", err)
	}
	w.carry(w.motion(msg.Motion_REVOKE, 0))
	w.must(w.do(0, ask).Err)
	w.newLife(0)
	w.expectMandate(1, 0, 2, true)
	if w.wait(w.now + 2*dayS); halts(0) {
		t.Fatal("the accomplice halted the nation")
	}
	w.carry(w.nations[1].Governance().Propose(&msg.Motion{Kind: msg.Motion_GRANT, Key: w.newKey(0)}, false, false))
	if w.expectMandate(0, 0, 3, true); halts(0) {
		t.Fatal("the accomplice halted the nation after its next change of key")
	}
	if !halts(1, lifeKey) {
		t.Error("a loss of this life's entries did not halt the nation")
	}
}

// Nation 1 votes while nation 0's voice is a key that it has lost. The next grant mends that, and nation 0 votes too.
func TestAVoteThatNamesALostKeyCanBeCastAgain(t *testing.T) {
	w := newWorld(t)
	lost, next := w.motion(msg.Motion_GRANT, 0), w.motion(msg.Motion_GRANT, 0)
	lost.Key, _ = charter.NewKey()
	next.Mandate++
	w.carry(lost)
	motion := w.motion(msg.Motion_REVOKE, 2)
	w.voteFor(1, motion)
	w.carry(next)
	w.voteFor(0, motion)
	w.voteFor(1, motion)
	w.must(w.hear(0, 1, false))
	if len(w.nations[0].Mandates().Concerning(2)) == 0 {
		t.Error("a majority's votes did not carry the motion")
	}
}

// Nations 0 and 1 have each lost a key, and been given another. Nation 2 votes for its own revocation first, and names the lost ones.
func TestALiarCannotStrikeOutVotesByNamingLostKeys(t *testing.T) {
	w := newWorld(t)
	motion := w.motion(msg.Motion_REVOKE, 2)
	lie, err := w.nations[2].Governance().Ballot(motion)
	w.must(err)
	for of := range 2 {
		lost, next := w.motion(msg.Motion_GRANT, of), w.motion(msg.Motion_GRANT, of)
		lost.Key, _ = charter.NewKey()
		next.Mandate++
		lie.Voices = append(lie.Voices, &msg.Voice{Nation: int32(of), Key: lost.Key})
		for _, grant := range []*msg.Motion{lost, next} {
			certificate := new(msg.Certificate)
			for _, voter := range []int32{1, 2} {
				certificate.Votes = append(certificate.Votes, w.accord.Sign(w.keys.Nations[voter], &msg.Vote{Motion: grant, Voter: voter, LastHour: lie.LastHour}))
			}
			for n := range nations {
				w.must(w.do(n, &ledger.Command{Does: &ledger.Command_Certificate{Certificate: certificate}}).Err)
			}
		}
	}
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_PartnerVote{PartnerVote: w.accord.Sign(w.keys.Nations[2], lie)}}).Err)
	w.voteFor(0, motion)
	w.voteFor(1, motion)
	w.must(w.hear(0, 1, false))
	if len(w.nations[0].Mandates().Concerning(2)) == 0 {
		t.Error("the liar kept itself from being revoked")
	}
}
