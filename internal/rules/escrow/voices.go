package escrow

// A nation's logs and votes always bear its charter key, which anybody can check at any time. Once a
// grant on all satellites has given the nation another key, its voice, they must bear that as well.
//
// A certificate must be as good to a satellite that has heard of no grant as to a nation that has heard
// of all. So it is judged by nothing but itself: each voter names the voices that it knows of, and no
// vote counts towards a majority beside one that names a voice which it lacks.

import (
	"cmp"
	"crypto/ed25519"
	"math"
	"slices"

	"accord.example/boreal/internal/world/msg"
)

// Voices are the keys that grants on all satellites have given to nations. They never change, and nil has none.
type Voices struct {
	present, ever [][]ed25519.PublicKey // by nation
	mandates      []uint32              // of the present ones
}

// Of returns the keys of which one must endorse what a nation says. There are none while the charter key is enough.
func (v *Voices) Of(nation int) []ed25519.PublicKey {
	if v == nil || nation < 0 || nation >= len(v.present) {
		return nil
	}
	return v.present[nation]
}

// Ever returns all that have been a nation's voice, the newest first.
func (v *Voices) Ever(nation int) []ed25519.PublicKey {
	if v == nil {
		return nil
	}
	return v.ever[nation]
}

// Voices returns those that the rulings so far have given.
func (m *Mandates) Voices() *Voices { return m.voices }

// Voice returns the keys of which one must sign a nation's words and yeses, and the mandate that gave them. That is 0 for its charter key.
func (m *Mandates) Voice(nation int) (mandate uint32, keys []ed25519.PublicKey) {
	if keys = m.voices.Of(nation); keys == nil {
		return 0, []ed25519.PublicKey{m.charter.Nations[nation].Key}
	}
	return m.voices.mandates[nation], keys
}

// OpenVoiced decodes a record that a nation's Voice has signed, and returns that voice's mandate.
func (m *Mandates) OpenVoiced(nation int, signed *msg.Signed, into msg.Record) (uint32, error) {
	mandate, keys := m.Voice(nation)
	if !slices.ContainsFunc(keys, func(key ed25519.PublicKey) bool { return m.accord.Verifies(key, into, signed) }) {
		return 0, msg.ErrForged
	}
	return mandate, msg.Decode(signed.Body, into)
}

func (m *Mandates) givesVoice(motion *msg.Motion) bool {
	return motion.Kind == msg.Motion_GRANT && m.isOnAll(motion)
}

func (m *Mandates) findVoices() *Voices {
	v := &Voices{make([][]ed25519.PublicKey, len(m.rulings)), make([][]ed25519.PublicKey, len(m.rulings)), make([]uint32, len(m.rulings))}
	for nation, rulings := range m.rulings {
		var grants []*msg.Motion
		for _, r := range rulings {
			if m.givesVoice(r.Motion) {
				grants = append(grants, r.Motion)
			}
		}
		slices.SortStableFunc(grants, func(a, b *msg.Motion) int { return cmp.Compare(b.Mandate, a.Mandate) })
		present, mandate := m.presentKeys(nation, math.MaxUint32, m.onAll)
		for _, grant := range grants {
			if !m.charter.Nations[nation].Key.Equal(ed25519.PublicKey(grant.Key)) && !hasKey(v.ever[nation], grant.Key) {
				v.ever[nation] = append(v.ever[nation], grant.Key)
			}
		}
		if !hasKey(present, m.charter.Nations[nation].Key) {
			v.present[nation], v.mandates[nation] = present, mandate
		}
	}
	return v
}

func hasKey(keys []ed25519.PublicKey, key ed25519.PublicKey) bool {
	return slices.ContainsFunc(keys, func(other ed25519.PublicKey) bool { return key.Equal(other) })
}

// mostNamed leaves room for a few mandates that were granted twice.
func (m *Mandates) mostNamed() int { return len(m.charter.Nations) + 4 }

// NameVoices returns what a voter says of the others' voices.
func (m *Mandates) NameVoices(voter int) (named []*msg.Voice) {
	for nation := range m.charter.Nations {
		for _, key := range m.voices.Of(nation) {
			if nation != voter && len(named) < m.mostNamed() {
				named = append(named, &msg.Voice{Nation: int32(nation), Key: key})
			}
		}
	}
	return named
}

func (m *Mandates) namesAreWellFormed(vote *msg.Vote) bool {
	return len(vote.Voices) <= m.mostNamed() && !slices.ContainsFunc(vote.Voices, func(v *msg.Voice) bool {
		return !within(v.Nation, len(m.charter.Nations)) || v.Nation == vote.Voter || len(v.Key) != ed25519.PublicKeySize
	})
}

// KnowsVoices reports whether rulings have given all the voices that a checked vote names.
func (m *Mandates) KnowsVoices(vote *msg.Vote) bool {
	return !slices.ContainsFunc(vote.Voices, func(v *msg.Voice) bool { return !hasKey(m.voices.Ever(int(v.Nation)), v.Key) })
}

// Disowns reports whether one vote names a voice that another lacks.
func Disowns(vote, other *msg.Vote) bool {
	var keys []ed25519.PublicKey
	for _, v := range vote.Voices {
		if v.Nation == other.Voter {
			keys = append(keys, v.Key)
		}
	}
	return !msg.Endorsed(other.Endorsements, keys)
}

// agreed returns the ruling's first votes, as far as none disowns another. Those must make the majority.
func (r *Ruling) agreed() *Ruling {
	for i, vote := range r.votes {
		if slices.ContainsFunc(r.votes[:i], func(earlier *msg.Vote) bool { return Disowns(vote, earlier) || Disowns(earlier, vote) }) {
			return &Ruling{votes: r.votes[:i]}
		}
	}
	return r
}

// SignVote signs a ballot with the voter's charter key, and with those of its voices that it has.
func SignVote(accord msg.Accord, ballot *msg.Vote, key ed25519.PrivateKey, voices ...ed25519.PrivateKey) *msg.Signed {
	ballot.Endorsements = nil
	ballot.Endorsements = accord.Endorse(ballot, voices)
	return accord.Sign(key, ballot)
}
