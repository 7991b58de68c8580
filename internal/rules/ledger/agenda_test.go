package ledger_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/rules/sequence"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// newLargerWorld has enough nations for a sequence of rulings.
func newLargerWorld(t *testing.T, nations int) *world {
	c, keys, err := charter.Reference(charter.Size{Nations: nations, Stations: nations, Satellites: 2})
	if err != nil || keys.SignAll(c) != nil {
		t.Fatal("there is no charter: ", err)
	}
	return newWorldOf(t, c, keys)
}

// newKey makes a key, and gives it to a nation's replicas.
func (w *world) newKey(n int) []byte {
	public, private := charter.NewKey()
	w.laterKeys, w.nations[n].keys = append(w.laterKeys, private), append(w.nations[n].keys, public)
	return public
}

func (w *world) possession(grant *msg.Motion, replicas ...int) *msg.Possession {
	held, keys := escrow.KeyHeld(grant), w.keys.Replicas[grant.Nation]
	p := &msg.Possession{ByKey: w.accord.Sign(w.private(int(grant.Nation), grant.Key), held).Signature, ByReplicas: make([][]byte, len(keys))}
	for _, replica := range replicas {
		p.ByReplicas[replica] = w.accord.Sign(keys[replica], held).Signature
	}
	return p
}

// tryVote votes as a node does, with every check.
func (w *world) tryVote(n int, motion *msg.Motion, possession *msg.Possession) error {
	ballot, err := w.nations[n].Governance().Ballot(motion)
	w.must(err)
	if possession != nil {
		ballot.Possession = possession
	}
	return w.do(n, &ledger.Command{Does: &ledger.Command_CheckedVote{CheckedVote: escrow.SignVote(w.accord, ballot, w.keys.Nations[n], w.voices(n)...)}}).Err
}

// putGrant has the first voter word a grant to nation 0, and all of them vote for it without hearing each other.
func (w *world) putGrant(key []byte, satellites []int32, voters ...int) *msg.Motion {
	grant := w.nations[voters[0]].Governance().Propose(&msg.Motion{Kind: msg.Motion_GRANT, Key: key, Satellites: satellites}, false, false)
	for _, n := range voters {
		w.must(w.tryVote(n, grant, w.possession(grant, 0, 1)))
	}
	return grant
}

// meet has some nations hear each other and sign what their leaders would, until they have nothing more to sign.
func (w *world) meet(nations ...int) {
	timers := make([]sequence.Timer, len(w.nations))
	for round, idle := int64(0), 0; idle < 8; round, idle = round+1, idle+1 {
		for _, n := range nations {
			for _, from := range nations {
				if n != from {
					w.must(w.hear(n, from, false))
				}
			}
			if next := w.nations[n].NextAssent(&timers[n], 1000*round); next != nil && sequence.Sign(w.accord, next, n, w.keys.Nations[n], w.voices(n)...) {
				w.must(w.do(n, &ledger.Command{Does: &ledger.Command_Assent{Assent: next}}).Err)
				idle = 0
			}
		}
	}
	w.compareTwins()
}

func (w *world) revokeAmong(of int, voters ...int) {
	for _, n := range voters {
		w.must(w.tryVote(n, w.nations[n].Governance().Propose(w.motion(msg.Motion_REVOKE, of), false, false), nil))
	}
	w.meet(voters...)
}

func (w *world) expectMandate(believer, of int, mandate uint32, live bool) {
	if m, l := w.nations[believer].Mandates().Current(of, 0); m != mandate || l != live {
		w.t.Fatalf("at nation %d, nation %d has mandate %d, live: %t; want %d and %t", believer, of, m, l, mandate, live)
	}
}

func TestAGrantTakesAMajoritysVotesAndOverTwoThirdsInTouch(t *testing.T) {
	w := newLargerWorld(t, 7)
	w.revokeAmong(0, 1, 2, 3, 4)
	w.expectMandate(1, 0, 1, false) // a revocation needs only the four

	grant := w.putGrant(w.newKey(0), nil, 1, 2, 3)
	w.meet(0, 1, 2, 3, 4, 5, 6)
	w.expectMandate(1, 0, 1, false)
	w.must(w.tryVote(4, grant, nil))
	w.meet(1, 2, 3, 4)
	w.expectMandate(1, 0, 1, false)
	if err := certify(w, 5, w.voteOf(1, 1, grant), w.voteOf(1, 2, grant), w.voteOf(1, 3, grant), w.voteOf(1, 4, grant)); !errors.Is(err, sequence.ErrNoQuorum) {
		t.Errorf("a certificate of the votes alone got %v", err)
	}
	w.meet(1, 2, 3, 4, 5)
	w.expectMandate(5, 0, 2, true)
	w.meet(5, 6)
	w.expectMandate(6, 0, 2, true)
}

// The nation is revoked everywhere. Two reinstatements get their votes unseen, and the one with the old key has the later mandate.
func TestTwoReinstatementsThatCrossLeaveTheNewKeyInCommand(t *testing.T) {
	for winners := map[bool]bool{}; len(winners) < 2; { // which comes first goes by the motions' ids, and so by the random keys
		w := newLargerWorld(t, 4)
		w.revokeAmong(0, 1, 2, 3)
		key, old := w.newKey(0), w.charter.Nations[0].Key
		change, same := w.putGrant(key, nil, 1, 2, 3), w.putGrant(old, nil, 1, 2, 3)
		w.meet(0, 1, 2, 3)
		failed := w.nations[1].Mandates().Newest(0) == same.Mandate
		if winners[failed] = true; failed {
			w.expectCommanding(0, old)
			if !w.nations[1].Governance().Failed(change) || w.tryVote(0, change, nil) == nil {
				t.Fatal("the grant that came second is still open")
			}
			w.putGrant(key, nil, 1, 2, 3)
			w.meet(0, 1, 2, 3)
		}
		w.expectCommanding(0, key)
		w.expectCommanding(1, key)
	}
}

// All three are worded and voted for before any carries.
func TestThreeGrantsThatCrossBringNoOldKeyBack(t *testing.T) {
	w := newLargerWorld(t, 4)
	one, two := w.newKey(0), w.newKey(0)
	w.putGrant(one, []int32{0}, 1, 2, 3)
	w.putGrant(two, []int32{0}, 1, 2, 3)
	again := w.nations[1].Governance().Propose(&msg.Motion{Kind: msg.Motion_GRANT, Mandate: 4, Key: one, Satellites: []int32{0}}, false, false)
	for n := 1; n <= 3; n++ {
		w.must(w.tryVote(n, again, w.possession(again, 0, 1)))
	}
	w.meet(0, 1, 2, 3)
	rulings := w.nations[1].Mandates().Concerning(0)
	if len(rulings) != 1 {
		t.Fatalf("%d of them carried", len(rulings))
	}
	w.expectCommanding(0, rulings[0].Motion.Key)

	third := w.newKey(0)
	w.putGrant(third, []int32{0}, 1, 2, 3)
	w.meet(0, 1, 2, 3)
	w.expectCommanding(0, third)
	back := w.nations[1].Governance().Propose(&msg.Motion{Kind: msg.Motion_GRANT, Key: rulings[0].Motion.Key, Satellites: []int32{0}}, false, false)
	if w.nations[1].Governance().CheckVote(back) == nil {
		t.Error("nation 1 would vote the replaced key back")
	}
}

func TestAChangeOfKeyInTheSequenceKeepsARevocation(t *testing.T) {
	w := newLargerWorld(t, 4)
	for n := 1; n <= 3; n++ {
		w.voteFor(n, &msg.Motion{Mandate: escrow.FirstMandate, Satellites: []int32{0}})
	}
	w.meet(0, 1, 2, 3)
	key := w.newKey(0)
	w.putGrant(key, nil, 1, 2, 3)
	w.meet(0, 1, 2, 3)
	w.expectCommanding(0)
	w.expectCommanding(1, key)
	w.putGrant(key, []int32{0}, 1, 2, 3)
	w.meet(0, 1, 2) // so nation 0 must sign, with its new key
	w.expectCommanding(0)
	w.must(w.hear(0, 3, false))
	w.must(w.hear(1, 3, false))
	w.must(w.hear(2, 3, false))
	w.meet(0, 1, 2)
	w.expectCommanding(0, key)
}

func TestNoNationVotesForAKeyThatMostReplicasLack(t *testing.T) {
	for _, w := range []*world{newWorld(t), newLargerWorld(t, 4)} {
		grant := w.nations[1].Governance().Propose(&msg.Motion{Kind: msg.Motion_GRANT, Key: w.newKey(0)}, false, false)
		spoilt := func(spoil func(*msg.Possession)) *msg.Possession { p := w.possession(grant, 0, 1); spoil(p); return p }
		for name, p := range map[string]*msg.Possession{
			"no word at all":         nil,
			"one replica of three":   w.possession(grant, 2),
			"one replica twice":      spoilt(func(p *msg.Possession) { p.ByReplicas[1] = p.ByReplicas[0] }),
			"no signature by it":     spoilt(func(p *msg.Possession) { p.ByKey = p.ByReplicas[0] }),
			"word for another grant": w.possession(&msg.Motion{Key: grant.Key, Follows: 7}, 0, 1),
		} {
			if err := w.tryVote(1, grant, p); err == nil || !strings.Contains(err.Error(), "--mandate-keys") {
				t.Errorf("a vote with %s got %v", name, err)
			}
		}
		padded := &msg.Vote{Motion: grant, Voter: 2, Possession: &msg.Possession{ByKey: make([]byte, 9000)}}
		if _, err := w.nations[1].Mandates().OpenVote(w.accord.Sign(w.keys.Nations[2], padded)); !errors.Is(err, escrow.ErrMalformed) {
			t.Errorf("a liar's padded vote got %v", err)
		}
		w.must(w.tryVote(1, grant, w.possession(grant, 0, 2)))
		w.must(w.hear(2, 1, false))
		w.must(w.tryVote(2, grant, nil)) // it has the word from the first vote
	}
}

// A thief has nation 0's charter key. The others' votes are from before the grant of its new one.
func TestAReplacedKeyCompletesNoMotionFromBeforeTheGrant(t *testing.T) {
	w := newLargerWorld(t, 4)
	revocation := w.motion(msg.Motion_REVOKE, 1)
	grant := w.nations[2].Governance().Propose(&msg.Motion{Kind: msg.Motion_GRANT, Nation: 1, Key: w.newKey(1)}, false, false)
	var certificates [][]*msg.Signed
	for _, motion := range []*msg.Motion{grant, revocation} {
		w.voteFor(2, motion)
		w.voteFor(3, motion)
		certificates = append(certificates, []*msg.Signed{w.voteOf(2, 2, motion), w.voteOf(3, 3, motion), w.stolenVote(motion)})
	}
	w.revokeAmong(0, 1, 2, 3)
	w.putGrant(w.newKey(0), nil, 1, 2, 3)
	w.meet(0, 1, 2, 3)

	stolen := &msg.Assents{Place: 2, Ballot: 1, Subject: escrow.Subject(grant), Voices: make([][]byte, 4)}
	sequence.Sign(w.accord, stolen, 0, w.keys.Nations[0])
	for n := 1; n <= 3; n++ {
		_ = certify(w, n, certificates[0]...)
		w.do(n, &ledger.Command{Does: &ledger.Command_PartnerVote{PartnerVote: certificates[0][2]}})
		w.do(n, &ledger.Command{Does: &ledger.Command_PartnerAssents{PartnerAssents: stolen}})
	}
	w.meet(0, 1, 2, 3)
	if len(w.nations[1].Mandates().Concerning(1)) > 0 || len(w.nations[1].Sequence().Known()) > 0 {
		t.Error("the stolen key completed the grant, or signed in the sequence")
	}

	w.wait(w.start + 38*dayS)
	w.meet(0, 1, 2, 3)
	w.must(certify(w, 1, certificates[1]...))
	w.expectMandate(1, 1, 1, true)
}

// Nations 1 and 2 have committed a change of nation 0's key. Only nation 3 has seen it carry, and has told the satellite.
func TestARulingThatOnlyItsSignersKnowOfOutlivesTheSatellitesDisk(t *testing.T) {
	w := newLargerWorld(t, 4)
	logged := w.logged(0)
	w.putGrant(w.newKey(0), nil, 1, 2, 3)
	for range 2 { // they prepare, and commit
		w.spreadNews()
		for n := 1; n <= 3; n++ {
			next := w.nations[n].NextAssent(new(sequence.Timer), 0)
			sequence.Sign(w.accord, next, n, w.keys.Nations[n])
			w.must(w.do(n, &ledger.Command{Does: &ledger.Command_Assent{Assent: next}}).Err)
		}
	}
	w.must(w.hear(3, 1, false))
	w.must(w.hear(3, 2, false))
	w.pass(3)
	logged[onboard.OwnerResumed] = 0
	w.reboot(onboard.Disk{})
	if w.passes(1, 2, 0); logged[onboard.MandateGranted] != 1 || logged[onboard.OwnerResumed] > 0 {
		t.Fatalf("of a key that the satellite had known to be replaced, it logged %v", logged)
	}
	w.meet(0, 1, 2)
	w.tick(0)
	w.expectToRun(0, 1, 2, 0)
}

// Votes alone can't have carried it, so they hint at no lost certificate.
func TestAGrantThatAwaitsItsPlaceKeepsNobodyInSafeMode(t *testing.T) {
	w := newLargerWorld(t, 5)
	w.putGrant(w.newKey(0), nil, 0, 1, 2)
	w.meet(0, 1, 2)
	w.reboot(onboard.Disk{})
	w.expectToRun(0, 1, 2, 0)
}

// Such a grant follows no mandate, and its certificate is a majority's votes.
func TestAGrantFromBeforeTheSequenceKeepsItsEffect(t *testing.T) {
	w := newLargerWorld(t, 4)
	votesFor := func(grant *msg.Motion) (votes []*msg.Signed) {
		for n := int32(1); n <= 3; n++ {
			votes = append(votes, w.accord.Sign(w.keys.Nations[n], &msg.Vote{Motion: grant, Voter: n}))
		}
		return votes
	}
	old := &msg.Motion{Kind: msg.Motion_GRANT, Mandate: 2, Key: w.newKey(0), Continues: []uint32{1}, Replaces: [][]byte{w.charter.Nations[0].Key}}
	late := &msg.Motion{Kind: msg.Motion_GRANT, Mandate: 9, Key: w.newKey(0), Continues: []uint32{1}, Replaces: [][]byte{old.Key}}
	w.must(certify(w, 1, votesFor(old)...))
	w.meet(0, 1, 2, 3)
	w.tick(0)
	w.reboot(onboard.Disk{})
	w.expectToRun(0, 1, 2, 0)
	if w.nations[1].Governance().CheckVote(late) == nil {
		t.Error("nation 1 would vote for another grant outside the sequence")
	}

	// One that no quorum had seen gives way to the next in the sequence, whichever comes first.
	key := w.newKey(0)
	w.putGrant(key, nil, 0, 1, 2)
	w.meet(0, 1, 2)
	w.must(certify(w, 1, votesFor(late)...))
	w.must(certify(w, 3, votesFor(late)...))
	w.meet(1, 3)
	w.expectCommanding(0, key)
	w.expectMandate(3, 0, 3, true)
	if voice := w.nations[3].Mandates().Voices().Of(0); len(voice) != 1 || !bytes.Equal(voice[0], key) {
		t.Errorf("its voice is %.2x", voice)
	}
}

// Its disks have gone back, so it may have forgotten what it has signed.
func TestAHaltedNationSignsNothingInTheSequence(t *testing.T) {
	w := newLargerWorld(t, 4)
	w.putGrant(w.newKey(0), nil, 1, 2, 3)
	w.spreadNews()
	next := w.nations[1].NextAssent(new(sequence.Timer), 0)
	sequence.Sign(w.accord, next, 1, w.keys.Nations[1])
	newer := w.nations[1].store.Clone()
	authority(1).Append(newer, msg.Encode(new(msg.Notice)))
	w.do(1, &ledger.Command{Does: &ledger.Command_OwnHead{OwnHead: authority(1).Publish(newer, w.charter, w.keys.Nations[1], 0, 0).Head}})
	if err := w.do(1, &ledger.Command{Does: &ledger.Command_Assent{Assent: next}}).Err; err == nil || w.nations[1].NextAssent(new(sequence.Timer), 0) != nil {
		t.Errorf("it would sign, and an assent from before the halt got %v", err)
	}
}
