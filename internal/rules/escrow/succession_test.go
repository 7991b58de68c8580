package escrow

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"accord.example/boreal/internal/world/msg"
)

// A worded motion is one about nation 0, with what its voters knew and meant. The checks go by that, not by its fields.
type worded struct {
	*msg.Motion
	seen     uint        // the motions that they had seen carry, and that the voters of those had
	revoked  [2]uint32   // by satellite: the highest mandate that they knew to be revoked
	lifts    bool        // it was put where the nation had no satellite left, or to reinstate
	replaces [2][][]byte // by satellite: the keys in force that it was to change
}

// An agenda is motions that all carry in the end. Any set of them may be all that somebody has heard of.
type agenda []worded

func (h agenda) heard(set uint, order []int) *Mandates {
	m := NewMandates(small().Charter)
	for _, i := range order {
		if i < len(h) && set>>i&1 == 1 {
			m.rulings[0] = append(m.rulings[0], &Ruling{Motion: h[i].Motion, Certificate: new(msg.Certificate)})
		}
	}
	m.voices = m.findVoices()
	return m
}

func (h agenda) String() (text string) {
	for i, w := range h {
		text += fmt.Sprintf("\n%d: %v %d on %v, key %.1x, continues %v, awaits %v, replaces %.1x, seen %b",
			i, w.Kind, w.Mandate, w.Satellites, w.Key, w.Continues, w.Awaits, w.Replaces, w.seen)
	}
	return text
}

const longestAgenda = 6

var inOrder = []int{0, 1, 2, 3, 4, 5}

func covers(motion *msg.Motion, satellite int) bool {
	return (&Ruling{Motion: motion}).Covers(satellite)
}

// word makes the next motion, as voters would who have seen only some of the others carry.
func (h agenda) word(random *rand.Rand) worded {
	w := worded{Motion: &msg.Motion{Satellites: [][]int32{nil, nil, {0}, {0}, {1}}[random.IntN(5)]}}
	set := random.Uint() | random.Uint()
	m := h.heard(set, inOrder)
	dead := true
	for satellite := range 2 {
		for i, other := range h {
			if set>>i&1 == 1 {
				if w.seen |= 1<<i | other.seen; other.Kind == msg.Motion_REVOKE && covers(other.Motion, satellite) {
					w.revoked[satellite] = max(w.revoked[satellite], other.Mandate)
				}
			}
		}
		if current, live := m.Current(0, satellite); covers(w.Motion, satellite) {
			w.Mandate, dead = max(w.Mandate, current, w.revoked[satellite]), dead && !live
		}
	}
	if len(h) == 0 || random.IntN(4) == 0 {
		return w
	}
	w.Kind, w.Mandate = msg.Motion_GRANT, w.Mandate+[]uint32{1, 1, 2, 7}[random.IntN(4)]
	if w.Key = bytes.Repeat([]byte{byte(len(h))}, ed25519.PublicKeySize); random.IntN(2) == 0 {
		keys, _ := m.presentKeys(0, w.Mandate, m.onAll)
		w.Key = keys[0]
	}
	for satellite := range 2 {
		current, _ := m.Current(0, satellite)
		for _, key := range m.Keys(0, satellite, current) {
			if covers(w.Motion, satellite) && !bytes.Equal(key, w.Key) && !m.replaced(&msg.Motion{Mandate: current, Key: key}, on(satellite)) {
				w.replaces[satellite] = append(w.replaces[satellite], key)
			}
		}
	}
	w.Replaces, w.lifts = m.Replaces(w.Motion), dead || random.IntN(6) == 0
	if !w.lifts {
		w.Motion = m.KeepRevocations(w.Motion)
	}
	w.Motion = m.Bind(w.Motion)
	return w
}

// unsafe says why a mandate should not be live on a satellite, for one who has heard of a set of the motions.
func (h agenda) unsafe(set uint, satellite int, mandate uint32) string {
	var here, implied agenda
	proved := set
	for i, w := range slices.Backward(h) {
		if set>>i&1 == 1 {
			proved |= w.seen
		}
		if proved>>i&1 == 1 && covers(w.Motion, satellite) {
			if implied = append(implied, w); set>>i&1 == 1 {
				here = append(here, w)
			}
		}
	}
	grants := slices.DeleteFunc(slices.Clone(here), func(w worded) bool { return w.Kind != msg.Motion_GRANT || w.Mandate != mandate })
	for _, w := range here {
		knew := func(other worded) bool { return other.revoked[satellite] >= w.Mandate }
		if w.Kind == msg.Motion_REVOKE && !slices.ContainsFunc(implied, func(other worded) bool { return other.lifts && knew(other) }) {
			return "no majority has voted to lift a revocation"
		}
		for _, grant := range grants {
			if w.Kind == msg.Motion_REVOKE && !slices.ContainsFunc(grants, func(g worded) bool { return bytes.Equal(g.Key, grant.Key) && knew(g) }) {
				return "its key was chosen before a revocation"
			}
			if slices.ContainsFunc(w.replaces[satellite], func(key []byte) bool { return bytes.Equal(key, grant.Key) }) {
				return "its key has been replaced"
			}
		}
	}
	return ""
}

// returns reports whether hearing more can end a mandate that was granted once, and then bring it back.
func (h agenda) returns(satellite int, mandates []uint32, live []bool) bool {
	for set, mandate := range mandates {
		before, after := false, false
		for other := range mandates {
			if !live[set] && live[other] && mandates[other] == mandate {
				before, after = before || other&^set == 0, after || set&^other == 0
			}
		}
		if before && after && len(h.heard(1<<len(h)-1, inOrder).Keys(0, satellite, mandate)) == 1 {
			return true
		}
	}
	return false
}

func TestNoSetOfRulingsBringsARevokedOrReplacedKeyBack(t *testing.T) {
	for seed := range uint64(4000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var h agenda
		for range longestAgenda {
			h = append(h, h.word(random))
			must(t, NewMandates(small().Charter).CheckMotion(h[len(h)-1].Motion))
		}
		for satellite := range 2 {
			mandates, live := make([]uint32, 1<<len(h)), make([]bool, 1<<len(h))
			for set := range uint(len(live)) {
				m, shuffled := h.heard(set, inOrder), h.heard(set, random.Perm(len(h)))
				mandates[set], live[set] = m.Current(0, satellite)
				if other, stands := shuffled.Current(0, satellite); other != mandates[set] || stands != live[set] || !sameKeys(m.voices.Of(0), shuffled.voices.Of(0)) {
					t.Fatalf("seed %d: the order of the set %b matters:%v", seed, set, h)
				}
				if why := h.unsafe(set, satellite, mandates[set]); live[set] && why != "" {
					t.Fatalf("seed %d: with the set %b mandate %d commands satellite %d, and %s:%v", seed, set, mandates[set], satellite, why, h)
				}
			}
			if h.returns(satellite, mandates, live) {
				t.Fatalf("seed %d: a mandate ends and comes back on satellite %d:%v", seed, satellite, h)
			}
		}
		h.checkThatOneMoreMotionMends(t)
	}
}

func sameKeys(a, b []ed25519.PublicKey) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(key ed25519.PublicKey) bool { return !hasKey(b, key) })
}

func (h agenda) checkThatOneMoreMotionMends(t *testing.T) {
	m := h.heard(1<<len(h)-1, inOrder)
	grant := &msg.Motion{Kind: msg.Motion_GRANT, Mandate: 100, Key: bytes.Repeat([]byte{100}, ed25519.PublicKeySize)}
	grant.Replaces = m.Replaces(grant)
	_, err := m.Add(small().certify(m.Bind(grant)))
	must(t, err)
	for satellite := range 2 {
		if _, live := m.Current(0, satellite); !live || !sameKeys(m.voices.Of(0), []ed25519.PublicKey{grant.Key}) {
			t.Fatalf("a new key does not reinstate the nation on satellite %d:%v", satellite, h)
		}
	}
}
