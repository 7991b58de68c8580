package escrow

// Among four nations or more, votes alone carry no grant: it must also take a place in the sequence of rulings. Each
// names the mandate that it follows, so of two that cross only one carries. Its certificate is still judged by
// nothing but itself, and Mandates needs neither its place nor the rulings before it.

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"accord.example/boreal/internal/rules/sequence"
	"accord.example/boreal/internal/world/msg"
)

// Sequenced reports whether a motion carries only by a place in the sequence. A grant that follows no mandate is from
// before there was one. Its certificate keeps its effect, and no nation votes for another such.
func (m *Mandates) Sequenced(motion *msg.Motion) bool {
	return sequence.Used(m.charter) && (motion.Follows != 0 || motion.Kind == msg.Motion_RENEW)
}

// Subject encodes a motion for the sequence.
func Subject(motion *msg.Motion) []byte {
	return msg.Encode(&msg.Subject{Is: &msg.Subject_Motion{Motion: motion}})
}

// MotionIn undoes Subject. It returns nil for anything else.
func MotionIn(encoded []byte) *msg.Motion {
	subject := new(msg.Subject)
	if msg.Decode(encoded, subject) != nil {
		return nil
	}
	return subject.GetMotion()
}

// ruleInSequence checks a quorum's assents, and returns the ruling that they make.
func (m *Mandates) ruleInSequence(assents *msg.Assents) (*Ruling, error) {
	assents, err := sequence.OpenRuling(m.charter, assents)
	if err != nil {
		return nil, err
	}
	motion := MotionIn(assents.Subject)
	if motion == nil || !m.Sequenced(motion) {
		return nil, fmt.Errorf("%w ruling: its subject has no place in the sequence", ErrMalformed)
	}
	checked := motion
	if motion.Kind == msg.Motion_RENEW { // it has the form of the revocation that it voids
		checked = &msg.Motion{Nation: motion.Nation, Mandate: motion.Mandate, Satellites: motion.Satellites}
	}
	if err := m.CheckMotion(checked); err != nil {
		return nil, err
	}
	return &Ruling{ID: MotionID(motion), Motion: motion, Certificate: &msg.Certificate{Ruling: assents}}, nil
}

// Renewal words the ruling that voids a motion to revoke.
func Renewal(revocation *msg.Motion) *msg.Motion {
	id := MotionID(revocation)
	return &msg.Motion{Kind: msg.Motion_RENEW, Nation: revocation.Nation, Mandate: revocation.Mandate, Satellites: revocation.Satellites, Voids: id[:]}
}

// Void reports whether a ruling in the sequence has left a well-formed motion without effect, whatever votes it has.
func (m *Mandates) Void(motion *msg.Motion) bool {
	id := MotionID(motion)
	return slices.ContainsFunc(m.rulings[motion.Nation], func(r *Ruling) bool { return r.voids(id, motion) })
}

// voids reports whether the ruling is a motion's renewal, or is a grant in the sequence that has passed over one from
// before the sequence. In either case a quorum had not seen that motion carry.
func (r *Ruling) voids(id msg.Digest, motion *msg.Motion) bool {
	if r.Motion.Kind == msg.Motion_RENEW {
		return bytes.Equal(r.Motion.Voids, id[:])
	}
	return r.Certificate.Ruling != nil && motion.Kind == msg.Motion_GRANT && motion.Follows == 0 && motion.Mandate > r.Motion.Follows
}

// Newest returns the highest mandate that a nation has been granted on any satellite.
func (m *Mandates) Newest(nation int) uint32 { return m.NewestBelow(nation, math.MaxUint32) }

// NewestBelow is Newest among the mandates below some number.
func (m *Mandates) NewestBelow(nation int, below uint32) uint32 {
	newest := uint32(FirstMandate)
	for _, r := range m.rulings[nation] {
		if r.Motion.Kind == msg.Motion_GRANT && r.Motion.Mandate < below {
			newest = max(newest, r.Motion.Mandate)
		}
	}
	return newest
}

// SigningVoices returns, by nation, the voice with which it signs in the sequence, or nil if it has none.
func (m *Mandates) SigningVoices() [][]byte {
	voices := make([][]byte, len(m.charter.Nations))
	for nation := range voices {
		for _, key := range m.voices.Of(nation) { // a mandate from before the sequence may have two, heard of in any order
			if bytes.Compare(key, voices[nation]) > 0 {
				voices[nation] = key
			}
		}
	}
	return voices
}

// Adopted reports whether a nation's live mandate on a satellite has taken over the open orders of an earlier one.
// Every grant since must say so, and none may have lifted a revocation.
func (m *Mandates) Adopted(nation, satellite int, mandate uint32) bool {
	current, live := m.Current(nation, satellite)
	return live && mandate < current && mandate >= m.Continues(nation, satellite, current) &&
		!slices.ContainsFunc(m.rulings[nation], func(r *Ruling) bool {
			return r.Motion.Kind == msg.Motion_GRANT && r.Motion.Mandate > mandate && r.Covers(satellite) && !r.Motion.Adopts
		})
}
