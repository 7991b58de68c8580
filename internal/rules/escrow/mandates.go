package escrow

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"accord.example/boreal/internal/rules/sequence"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// FirstMandate is the one that the charter gives each nation, with its charter key.
const FirstMandate = 1

// MaxReasonBytes bounds the words of a motion, which ride on every uplink that
// carries its certificate.
const MaxReasonBytes = 200

// VoteLifeHours is how long a vote waits for a majority.
const VoteLifeHours = 30 * 24

var (
	// ErrUnknownMandate means that no certificate seen so far grants the mandate.
	ErrUnknownMandate = errors.New("no known certificate grants that mandate")
	// ErrNoMajority means that a certificate lacks votes, or that some had lapsed before the others were cast.
	ErrNoMajority = errors.New("fewer than a majority of nations voted for it")
	// ErrMalformed means that a record makes no sense under the charter.
	ErrMalformed = errors.New("malformed")
)

// Mandates knows under which mandate each nation may command each satellite.
// That depends only on the set of rulings, so they can be added in any
// order, any number of times, with the same result.
type Mandates struct {
	charter *charter.Charter
	accord  msg.Accord
	rulings [][]*Ruling // by the nation that they concern
	voices  *Voices
}

// NewMandates starts with every nation on its first mandate.
func NewMandates(c *charter.Charter) *Mandates {
	return &Mandates{charter: c, accord: c.Fingerprint(), rulings: make([][]*Ruling, len(c.Nations))}
}

// Clone returns a copy that later rulings don't change.
func (m *Mandates) Clone() *Mandates {
	clone := *m
	clone.rulings = slices.Clone(m.rulings)
	for nation, known := range m.rulings {
		clone.rulings[nation] = slices.Clone(known)
	}
	return &clone
}

// Equal reports whether a Clone still has all that the mandates have.
func (m *Mandates) Equal(clone *Mandates) bool {
	return clone != nil && m.charter == clone.charter && slices.EqualFunc(m.rulings, clone.rulings, slices.Equal)
}

// Add checks a certificate and takes it in. The first for a motion is its ruling; for any other, or one that is Void, the ruling is nil.
func (m *Mandates) Add(certificate *msg.Certificate) (*Ruling, error) {
	if m.holds(certificate) {
		return nil, nil
	}
	ruling, err := m.rule(certificate)
	if err != nil {
		return nil, err
	}
	ruling.namesAll = m.isOnAll(ruling.Motion)
	known := m.rulings[ruling.Motion.Nation]
	if slices.ContainsFunc(known, func(r *Ruling) bool { return r.ID == ruling.ID }) || m.Void(ruling.Motion) {
		return nil, nil
	}
	left := slices.DeleteFunc(slices.Clone(known), func(r *Ruling) bool { return ruling.voids(r.ID, r.Motion) })
	m.rulings[ruling.Motion.Nation] = append(left, ruling)
	if m.givesVoice(ruling.Motion) || len(left) < len(known) {
		m.voices = m.findVoices()
	}
	return ruling, nil
}

// holds reports whether this very certificate has been taken in. That saves checking its signatures
// again each time that a partner or a satellite repeats it.
func (m *Mandates) holds(certificate *msg.Certificate) bool {
	same := func(a, b *msg.Signed) bool {
		return bytes.Equal(a.Signature, b.GetSignature()) && bytes.Equal(a.Body, b.GetBody())
	}
	assents := msg.Encode(certificate.GetRuling())
	for _, rulings := range m.rulings {
		for _, r := range rulings {
			if slices.EqualFunc(r.Certificate.Votes, certificate.GetVotes(), same) && bytes.Equal(msg.Encode(r.Certificate.Ruling), assents) {
				return true
			}
		}
	}
	return false
}

// OpenCertificate returns the ruling that a certificate makes, whether that is known or not, and adds nothing.
func (m *Mandates) OpenCertificate(certificate *msg.Certificate) (*Ruling, error) {
	return m.rule(certificate)
}

// rule checks a certificate's votes, and returns the ruling that they make.
func (m *Mandates) rule(certificate *msg.Certificate) (*Ruling, error) {
	if assents := certificate.GetRuling(); assents != nil {
		return m.ruleInSequence(assents)
	}
	votes := certificate.GetVotes()
	if len(votes) > len(m.charter.Nations) {
		return nil, fmt.Errorf("%w certificate: too many votes", ErrMalformed)
	}
	ruling := &Ruling{Certificate: new(msg.Certificate)}
	for _, signed := range votes {
		vote, err := m.OpenVote(signed)
		if err != nil {
			return nil, err
		}
		if ruling.Motion != nil && MotionID(vote.Motion) != MotionID(ruling.Motion) {
			return nil, fmt.Errorf("%w certificate: its votes are for different motions", ErrMalformed)
		}
		ruling.include(vote, signed)
	}
	agreed := ruling.agreed()
	if !slices.ContainsFunc(agreed.votes, func(first *msg.Vote) bool { return agreed.stoodWith(first) >= m.charter.Majority() }) {
		return nil, ErrNoMajority
	}
	if m.Sequenced(ruling.Motion) {
		return nil, sequence.ErrNoQuorum
	}
	ruling.ID = MotionID(ruling.Motion)
	return ruling, nil
}

// OpenVote checks a vote's signature and its motion.
func (m *Mandates) OpenVote(signed *msg.Signed) (*msg.Vote, error) {
	vote := new(msg.Vote)
	err := m.accord.Open(signed, vote, func() (ed25519.PublicKey, error) {
		if !within(vote.Voter, len(m.charter.Nations)) {
			return nil, fmt.Errorf("%w vote: no nation %d", ErrMalformed, vote.Voter)
		}
		return m.charter.Nations[vote.Voter].Key, nil
	})
	if err != nil {
		return nil, err
	}
	if !msg.Canonical(signed.Body, vote) || padsPossession(vote) {
		return nil, fmt.Errorf("%w vote: it is padded", ErrMalformed)
	}
	if !m.namesAreWellFormed(vote) {
		return nil, fmt.Errorf("%w vote: it names voices that there can't be", ErrMalformed)
	}
	if err := m.accord.CheckEndorsements(vote, &vote.Endorsements); err != nil {
		return nil, err
	}
	return vote, m.CheckMotion(vote.Motion)
}

// CheckMotion says what is wrong with a motion's form, if anything.
func (m *Mandates) CheckMotion(motion *msg.Motion) error {
	malformed := func(why string) error { return fmt.Errorf("%w motion: %s", ErrMalformed, why) }
	switch grant := motion.GetKind() == msg.Motion_GRANT; {
	case motion == nil || !grant && motion.Kind != msg.Motion_REVOKE:
		return malformed("it neither revokes nor grants")
	case !within(motion.Nation, len(m.charter.Nations)):
		return malformed("no such nation")
	case motion.Mandate < FirstMandate || motion.Mandate >= 1<<31 || grant && motion.Mandate == FirstMandate:
		return malformed("no such mandate")
	case grant && len(motion.Key) != ed25519.PublicKeySize, !grant && len(motion.Key) != 0:
		return malformed("a grant needs an Ed25519 public key, and a revocation takes none")
	case motion.Follows >= motion.Mandate, !grant && (motion.Follows != 0 || motion.Adopts), len(motion.Voids) != 0:
		return malformed("only a grant follows a mandate, which is an earlier one, and only a renewal voids a motion")
	case motion.Life != 0 && (!grant || motion.Adopts || len(motion.Satellites) > 0):
		return malformed("a new life is a grant on all satellites, and adopts no order")
	case len(motion.Reason) > MaxReasonBytes:
		return malformed(fmt.Sprintf("its reason is longer than %d bytes", MaxReasonBytes))
	}
	covered := cmp.Or(len(motion.Satellites), m.charter.Founders())
	if m.isOnAll(motion) && m.HasAddedEntry(motion) {
		if covered++; len(motion.Continues) == covered && motion.Continues[m.Added()] > slices.Min(motion.Continues) {
			return malformed("it lifts more on added satellites than on a founding one")
		}
	}
	for _, list := range [][]uint32{motion.Continues, motion.Awaits} {
		if n := len(list); n > 0 && (motion.Kind != msg.Motion_GRANT || n != 1 && n != covered || slices.Max(list) > motion.Mandate || slices.Contains(motion.Continues, 0)) {
			return malformed("only a grant continues a mandate: an earlier one, on all its satellites or on each")
		}
	}
	if n := len(motion.Replaces); n > 0 && (motion.Kind != msg.Motion_GRANT || n > mostReplaced ||
		slices.ContainsFunc(motion.Replaces, func(key []byte) bool { return len(key) != ed25519.PublicKeySize })) {
		return malformed(fmt.Sprintf("only a grant replaces keys, and at most %d", mostReplaced))
	}
	for i, satellite := range motion.Satellites {
		if !within(satellite, m.charter.Founders()) || i > 0 && satellite <= motion.Satellites[i-1] {
			return malformed("its satellites must be the charter's own, in rising order; one that was added is covered only by a motion on all")
		}
	}
	return nil
}

// MotionID names a motion by its contents.
func MotionID(motion *msg.Motion) msg.Digest { return msg.DigestOf(motion) }

// Current returns the newest mandate that a nation was granted on a satellite,
// and whether it still stands.
func (m *Mandates) Current(nation, satellite int) (mandate uint32, live bool) {
	mandate = FirstMandate
	for _, r := range m.rulings[nation] {
		if r.Motion.Kind == msg.Motion_GRANT && r.Covers(satellite) {
			mandate = max(mandate, r.Motion.Mandate)
		}
	}
	earliest := m.Continues(nation, satellite, mandate)
	return mandate, earliest > m.RevokedThrough(nation, satellite) && !slices.ContainsFunc(m.rulings[nation], func(r *Ruling) bool {
		return r.grants(mandate, satellite) && (earliest < m.awaits(r.Motion, satellite) || m.replaced(r.Motion, on(satellite)))
	})
}

// Beside returns a nation's mandates that have been live on any satellite since one of them was granted on a given satellite.
// It goes by the order in which the rulings came.
func (m *Mandates) Beside(nation, satellite int, mandate uint32) map[uint32]bool {
	all, beside := m.rulings[nation], map[uint32]bool{}
	granted := slices.IndexFunc(all, func(r *Ruling) bool {
		return r.Motion.Kind == msg.Motion_GRANT && r.Motion.Mandate == mandate && r.Covers(satellite)
	})
	then := m.Clone()
	for known := granted + 1; known <= len(all); known++ {
		then.rulings[nation] = all[:known]
		for satellite := range m.charter.Satellites {
			if current, live := then.Current(nation, satellite); live {
				beside[current] = true
			}
		}
	}
	return beside
}

// Floor returns the mandate below which rulings have ended all of a nation's on a satellite. It falls only if one proves Void.
func (m *Mandates) Floor(nation, satellite int) uint32 {
	floor := m.RevokedThrough(nation, satellite) + 1
	for _, r := range m.rulings[nation] {
		if r.Covers(satellite) {
			floor = max(floor, r.floor())
		}
	}
	return floor
}

// WhyEnded gives the reason why a mandate is not the live one on a satellite. A mere change of key is no revocation.
func (m *Mandates) WhyEnded(nation, satellite int, mandate uint32) msg.Reason {
	revoked := m.Continues(nation, satellite, mandate) <= m.RevokedThrough(nation, satellite)
	current, _ := m.Current(nation, satellite)
	lifts := mandate < m.Continues(nation, satellite, current) // so its voters knew of a revocation, which may come after it
	if mandate < current && !lifts && !revoked {
		return msg.Reason_SUPERSEDED
	}
	return msg.Reason_REVOKED
}

// Rulings returns all that bear on a satellite.
func (m *Mandates) Rulings(satellite int) (rulings []*Ruling) {
	for _, known := range m.rulings {
		for _, r := range known {
			if m.BearsOn(r.Motion, satellite) {
				rulings = append(rulings, r)
			}
		}
	}
	return rulings
}

// Concerning returns all rulings on a nation, in the order in which they came.
func (m *Mandates) Concerning(nation int) []*Ruling { return m.rulings[nation] }

func within(index int32, count int) bool { return index >= 0 && int(index) < count }
