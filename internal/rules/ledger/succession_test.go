package ledger_test

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"

	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

func someKey(n byte) []byte { return bytes.Repeat([]byte{n}, ed25519.PublicKeySize) }

// put is a grant to nation 0 as nation 1 numbers and words it, with no number given.
func (w *world) put(key []byte, satellites ...int32) *msg.Motion {
	l := w.nations[1]
	grant := &msg.Motion{Kind: msg.Motion_GRANT, Key: key, Satellites: satellites}
	for satellite := range w.charter.Satellites {
		if current, _ := l.Mandates().Current(0, satellite); satellites == nil || slices.Contains(satellites, int32(satellite)) {
			grant.Mandate = max(grant.Mandate, current+1)
		}
	}
	grant = l.Governance().Propose(grant, false, false)
	w.must(l.Governance().CheckVote(grant))
	w.voteFor(1, grant)
	return grant
}

// completeLate has nation 2, which checks nothing, add its vote to nation 1's.
func (w *world) completeLate(motions ...*msg.Motion) {
	for _, motion := range motions {
		w.must(w.vote(2, &msg.Vote{Motion: motion, Voter: 2, LastHour: w.now/hourS + w.charter.HorizonS/hourS}))
	}
	w.must(w.hear(1, 2, false))
}

// commanding returns the keys that may command a satellite for nation 0.
func (w *world) commanding(satellite int) (keys [][]byte) {
	mandates := w.nations[1].Mandates()
	if mandate, live := mandates.Current(0, satellite); live {
		for _, key := range mandates.Keys(0, satellite, mandate) {
			keys = append(keys, key)
		}
	}
	return keys
}

func (w *world) expectCommanding(satellite int, keys ...[]byte) {
	if got := w.commanding(satellite); !slices.EqualFunc(got, keys, bytes.Equal) {
		w.t.Fatalf("the keys %.2x command satellite %d, want %.2x", got, satellite, keys)
	}
}

// The reinstatement names the old key, since that is the present one as it is put.
func TestAReinstatementAndAChangeOfKeyThatCrossBothTakeEffect(t *testing.T) {
	for _, changeFirst := range []bool{false, true} {
		for _, carriesFirst := range []int{0, 1} {
			w := worldWithOneRevocation(t)
			var motions []*msg.Motion
			if old := w.charter.Nations[0].Key; changeFirst {
				motions = append(motions, w.put(someKey(1)), w.put(old, 0))
			} else {
				motions = append(motions, w.put(old, 0), w.put(someKey(1)))
			}
			w.completeLate(motions[carriesFirst], motions[1-carriesFirst])
			w.expectCommanding(0, someKey(1))
			w.expectCommanding(1, someKey(1))
			w.compareTwins()
		}
	}
}

// The nation is revoked everywhere, so both grants reinstate it, and the one with the old key has the later mandate.
func TestALateReinstatementGivesAReplacedKeyNeitherSatellitesNorTheVoice(t *testing.T) {
	for _, carriesFirst := range []int{0, 1} {
		w := newWorldOfTwoSatellites(t)
		w.carry(w.motion(msg.Motion_REVOKE, 0))
		motions := []*msg.Motion{w.put(someKey(1)), w.put(w.charter.Nations[0].Key)}
		w.completeLate(motions[carriesFirst], motions[1-carriesFirst])
		w.expectCommanding(0)
		if voice := w.nations[1].Mandates().Voices().Of(0); len(voice) != 1 || !bytes.Equal(voice[0], someKey(1)) {
			t.Errorf("its voice is %.2x, not the new key", voice)
		}
		w.carry(w.put(someKey(1)))
		w.expectCommanding(0, someKey(1))
	}
}

// A thief's grant keeps the revocation, and has its last vote after the nation is reinstated with a new key.
func TestAReinstatementWithANewKeyLiftsNothingForAnotherChangeOfKey(t *testing.T) {
	w := worldWithOneRevocation(t)
	thiefs := w.put(someKey(6))
	w.completeLate(w.put(someKey(1), 0))
	w.expectCommanding(0, someKey(1))
	w.completeLate(thiefs)
	w.expectCommanding(0)
}

func TestARevocationReachesAChangeOfKeyThatAwaitsAReinstatement(t *testing.T) {
	w := worldWithOneRevocation(t)
	motions := []*msg.Motion{w.put(w.charter.Nations[0].Key, 0), w.put(someKey(1))}
	again := w.motion(msg.Motion_REVOKE, 0)
	again.Mandate = motions[0].Mandate
	w.carry(again)
	w.completeLate(motions...)
	w.expectCommanding(0)
}

// The change of key may have carried unseen, and a reinstatement would then lift the first mandate's revocation for it.
func TestARevocationIsNumberedPastAnOpenChangeOfKeyThatAwaitsOne(t *testing.T) {
	w := worldWithOneRevocation(t)
	change := w.put(someKey(1))
	if got := w.nations[1].Governance().Propose(w.motion(msg.Motion_REVOKE, 0), false, false).Mandate; got != change.Mandate {
		t.Errorf("it proposes to revoke mandate %d, not %d", got, change.Mandate)
	}
}

func TestNoNationVotesForAGrantThatMisstatesWhatItKnowsOrReplaces(t *testing.T) {
	for name, misstate := range map[string]func(*msg.Motion){
		"it leaves the old key out":       func(m *msg.Motion) { m.Replaces = nil },
		"it spoils another key":           func(m *msg.Motion) { m.Replaces = append(m.Replaces, someKey(255)) },
		"it awaits too late a mandate":    func(m *msg.Motion) { m.Awaits = []uint32{m.Mandate, 0} },
		"it awaits on a satellite in use": func(m *msg.Motion) { m.Awaits = []uint32{2} },
	} {
		w := worldWithOneRevocation(t)
		grant := w.proposeGrant(2)
		w.must(w.nations[2].Governance().CheckVote(grant))
		if misstate(grant); w.nations[2].Governance().CheckVote(grant) == nil {
			t.Errorf("nation 2 would vote for a grant though %s", name)
		}
	}
}

// The charter key is revoked on satellite 0, which gets another. A grant that names no key names the charter's.
func TestAKeyThatIsReplacedOnOneSatelliteDoesNotGetItBack(t *testing.T) {
	w := worldWithOneRevocation(t)
	old := w.charter.Nations[0].Key
	change, late := w.put(someKey(1), 0), w.put(old, 0)
	w.completeLate(change)
	for _, satellites := range [][]int32{nil, {0}} {
		grant := &msg.Motion{Kind: msg.Motion_GRANT, Mandate: 4, Key: old, Satellites: satellites}
		if l := w.nations[1]; l.Governance().CheckVote(l.Governance().Propose(grant, false, false)) == nil {
			t.Errorf("nation 1 would vote to grant the old key %v again", satellites)
		}
	}
	w.completeLate(late)
	w.expectCommanding(0)
	w.expectCommanding(1, old)
}

// Satellite 0's own key is replaced by a grant on all, so it was never the voice.
func TestAKeyOfOneSatelliteDoesNotComeBackOnceItIsReplaced(t *testing.T) {
	w := newWorldOfTwoSatellites(t)
	w.completeLate(w.put(someKey(1), 0))
	w.completeLate(w.put(someKey(2)))
	grant := &msg.Motion{Kind: msg.Motion_GRANT, Mandate: 4, Key: someKey(1), Satellites: []int32{0}}
	if l := w.nations[1]; l.Governance().CheckVote(l.Governance().Propose(grant, false, false)) == nil {
		t.Error("nation 1 would vote to grant it again")
	}
}

// Two changes of key cross, so each replaces the charter key, and neither names the other's.
func TestAKeyThatNoGrantNamesAsReplacedDoesNotGetASatelliteBack(t *testing.T) {
	w := newWorldOfTwoSatellites(t)
	w.completeLate(w.put(someKey(1), 0), w.put(someKey(2), 0))
	w.expectCommanding(0, someKey(2))
	grant := &msg.Motion{Kind: msg.Motion_GRANT, Mandate: 4, Key: someKey(1), Satellites: []int32{0}}
	if l := w.nations[1]; l.Governance().CheckVote(l.Governance().Propose(grant, false, false)) == nil {
		t.Error("nation 1 would vote to grant it again")
	}
}

// Nation 1 voted for the change of key, and only nation 2 has seen it carry. The old key has a later mandate.
func TestAReplacedKeyStaysOutThoughTheSatelliteHasLostItsDisk(t *testing.T) {
	for name, heard := range map[string]bool{"nation 1 has heard of that": true, "it has not": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			logged := w.logged(0)
			w.carry(w.motion(msg.Motion_REVOKE, 0))
			change := w.put(someKey(1))
			late := w.nations[2].Governance().Propose(&msg.Motion{Kind: msg.Motion_GRANT, Mandate: change.Mandate + 1, Key: w.charter.Nations[0].Key}, false, false)
			w.voteFor(2, late)
			w.must(w.hear(0, 2, false))
			w.voteFor(0, late)
			if heard {
				w.must(w.hear(1, 0, false))
			}
			w.must(w.hear(2, 1, false))
			w.voteFor(2, change)
			w.pass(2)
			w.reboot(onboard.Disk{})
			w.passes(1, 0)
			if logged[onboard.MandateGranted] < 2 || logged[onboard.OwnerResumed] > 0 {
				t.Errorf("of a key that the satellite had known to be replaced, it logged %v", logged)
			}
		})
	}
}

// The nation has passed over a mistaken key for satellite 0, by granting the present one again.
func TestNoNationVotesForAChangeOfKeyThatHasBeenPassedOver(t *testing.T) {
	w := newWorldOfTwoSatellites(t)
	present := w.charter.Nations[0].Key
	mistake := w.put(someKey(6), 0)
	w.completeLate(w.put(present, 0))
	w.must(w.hear(2, 1, false))
	if w.nations[2].Governance().CheckVote(mistake) == nil {
		t.Error("nation 2 would vote for it, and leave nobody in command")
	}
	w.completeLate(w.put(someKey(1), 0))
	w.expectCommanding(0, someKey(1))
}

// A limit: three nations have no sequence. All three grants are worded before any carries, so each replaces only the
// charter key. It takes a voter that has seen none of them carry, or checks nothing, and one more grant ends it.
func TestAmongThreeNationsTheLastOfGrantsThatCrossCommands(t *testing.T) {
	w := newWorldOfTwoSatellites(t)
	first, second := w.put(someKey(1), 0), w.put(someKey(2), 0)
	again := w.nations[1].Governance().Propose(&msg.Motion{Kind: msg.Motion_GRANT, Mandate: 4, Key: someKey(1), Satellites: []int32{0}}, false, false)
	w.must(w.nations[1].Governance().CheckVote(again))
	w.voteFor(1, again)
	w.completeLate(first)
	w.must(w.hear(2, 1, false))
	if w.nations[2].Governance().CheckVote(second) == nil || w.nations[2].Governance().CheckVote(again) == nil {
		t.Error("nation 2 would vote for another, though it has seen the first carry")
	}
	w.completeLate(second, again)
	w.expectCommanding(0, again.Key)
	w.completeLate(w.put(someKey(3), 0))
	w.expectCommanding(0, someKey(3))
}

// The nation is revoked everywhere. Two reinstatements carry unseen, and the one with the old key has the later mandate.
func TestAmongThreeNationsReinstatementsThatCrossLeaveTheNewKeyInCommand(t *testing.T) {
	if knownbug.Open(t, 201, `the keys \[\] command satellite 0, want \[0101\]`) {
		return
	}
	w := newWorldOfTwoSatellites(t)
	w.carry(w.motion(msg.Motion_REVOKE, 0))
	w.completeLate(w.put(someKey(1)), w.put(w.charter.Nations[0].Key))
	w.expectCommanding(0, someKey(1))
}

// All three are worded before any carries, so each replaces only the charter key.
func TestAmongThreeNationsGrantsThatCrossBringNoOldKeyBack(t *testing.T) {
	if knownbug.Open(t, 201, `the key of mandate 2 commands again`) {
		return
	}
	w := newWorldOfTwoSatellites(t)
	first, second := w.put(someKey(1), 0), w.put(someKey(2), 0)
	again := w.nations[1].Governance().Propose(&msg.Motion{Kind: msg.Motion_GRANT, Mandate: 4, Key: someKey(1), Satellites: []int32{0}}, false, false)
	w.must(w.nations[1].Governance().CheckVote(again))
	w.voteFor(1, again)
	w.completeLate(first, second, again)
	if slices.ContainsFunc(w.commanding(0), func(key []byte) bool { return bytes.Equal(key, first.Key) }) {
		t.Errorf("the key of mandate %d commands again", first.Mandate)
	}
}
