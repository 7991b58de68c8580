package escrow

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// FirstMandate is the one that the charter gives each nation, with its charter key.
const FirstMandate = 1

// MaxReasonBytes bounds a motion's reason, which is sent in every segment that carries its certificate.
const MaxReasonBytes = 200

var (
	// ErrUnknownMandate means that no certificate seen so far grants the mandate.
	ErrUnknownMandate = errors.New("no known certificate grants that mandate")
	// ErrNoMajority means that a certificate lacks votes.
	ErrNoMajority = errors.New("fewer than a majority of nations voted for it")
	// ErrElectorate means that a motion is of an electorate that is closed, or has not been heard of yet.
	ErrElectorate = errors.New("it is for other nations or keys than the charter now has")
	// ErrMalformed means that a record makes no sense under the charter.
	ErrMalformed = errors.New("malformed")
)

// Mandates knows under which mandate each nation may command each satellite. A ruling can only end more mandates or
// cancel more deeds, so rulings can be added in any order, any number of times, with the same result.
type Mandates struct {
	charter  *charter.Charter
	accord   msg.Accord
	rulings  [][]*Ruling // by the nation that they concern
	branches Branches
}

// NewMandates starts with every nation on its first mandate.
func NewMandates(c *charter.Charter) *Mandates {
	return &Mandates{charter: c, accord: c.Fingerprint(), rulings: make([][]*Ruling, len(c.Nations))}
}

// Clone returns a copy that later rulings don't change. It reads no inventories.
func (m *Mandates) Clone() *Mandates {
	clone := *m
	clone.branches = nil
	clone.rulings = slices.Clone(m.rulings)
	for nation, known := range m.rulings {
		clone.rulings[nation] = slices.Clone(known)
	}
	return &clone
}

// Charter returns the edition by which the mandates judge.
func (m *Mandates) Charter() *charter.Charter { return m.charter }

// WithCharter returns a Clone that judges by a later edition. It keeps even the rulings whose motions are now Closed,
// or else a revoked key could command again.
func (m *Mandates) WithCharter(c *charter.Charter) *Mandates {
	next := NewMandates(c)
	for nation, known := range m.rulings {
		next.rulings[nation] = slices.Clone(known)
	}
	return next
}

// Closed reports whether votes for a motion are no longer taken. Votes of the previous electorate are still taken,
// since a motion may have passed while the change was being agreed on. Older votes are taken only if an amendment has
// upheld their motion. So two keys that have both been replaced can't pass anything together.
func (m *Mandates) Closed(motion *msg.Motion) bool {
	return int64(motion.GetElectorate())+1 < int64(m.charter.ElectorateNumber()) && !m.upheld(MotionID(motion))
}

func (m *Mandates) upheld(id msg.Digest) bool { return slices.Contains(m.charter.Upheld, [32]byte(id)) }

// Majority is how many votes carry a motion.
func (m *Mandates) Majority(motion *msg.Motion) int {
	return m.charter.Electorate(motion.GetElectorate()).Majority()
}

// Succession is what an amendment that makes a new electorate must say, so that none of the known rulings is lost.
func (m *Mandates) Succession() *msg.Succession {
	s := &msg.Succession{Electorate: m.charter.ElectorateNumber()}
	for _, r := range slices.Concat(m.rulings...) {
		if id := MotionID(r.Motion); r.Motion.Electorate+1 == s.Electorate && !m.upheld(id) {
			s.Upheld = append(s.Upheld, id[:])
		}
	}
	slices.SortFunc(s.Upheld, bytes.Compare)
	return s
}

// ReadInventories sets where to find the branches of the votes' inventories. Whenever more branches arrive there,
// each Book that uses m must Reconsider.
func (m *Mandates) ReadInventories(branches Branches) { m.branches = branches }

// Add checks a certificate and takes it in. The ruling is nil if it says
// nothing new; otherwise each Book that uses m must Reconsider.
func (m *Mandates) Add(certificate *msg.Certificate) (*Ruling, error) {
	return m.add(certificate, m.OpenVote)
}

// Restore is Add for a certificate that the caller took in and saved earlier, and that may since have been Closed.
func (m *Mandates) Restore(certificate *msg.Certificate) (*Ruling, error) {
	return m.add(certificate, func(vote *msg.Signed) (*msg.Vote, error) { return m.openVote(vote, true) })
}

type voteOpener func(*msg.Signed) (*msg.Vote, error)

func (m *Mandates) add(certificate *msg.Certificate, open voteOpener) (*Ruling, error) {
	if m.holds(certificate) {
		return nil, nil
	}
	ruling, err := m.rule(certificate, open)
	if err != nil {
		return nil, err
	}
	known, i := m.rulings[ruling.Motion.Nation], m.find(ruling.Motion)
	if i < 0 {
		m.rulings[ruling.Motion.Nation] = append(known, ruling)
		return ruling, nil
	}
	ruling = newRuling(slices.Concat(known[i].Certificate.Votes, ruling.Certificate.Votes), ruling.majority)
	if ruling.ID == known[i].ID {
		return nil, nil
	}
	known[i] = ruling
	return ruling, nil
}

// holds reports whether a ruling has all the votes of a certificate. That saves checking their signatures
// again each time that a partner or a satellite repeats them.
func (m *Mandates) holds(certificate *msg.Certificate) bool {
	votes := certificate.GetVotes()
	for _, rulings := range m.rulings {
		for _, r := range rulings {
			lacks := func(vote *msg.Signed) bool {
				return !slices.ContainsFunc(r.Certificate.Votes, func(held *msg.Signed) bool {
					return bytes.Equal(held.Signature, vote.GetSignature()) && bytes.Equal(held.Body, vote.GetBody())
				})
			}
			if r.majority <= len(votes) && len(votes) <= len(r.Certificate.Votes) && !slices.ContainsFunc(votes, lacks) {
				return true
			}
		}
	}
	return false
}

// WithMoreVotes returns the known ruling on a certificate's motion, if that has more votes than the certificate. It
// checks no signature.
func (m *Mandates) WithMoreVotes(certificate *msg.Certificate) *Ruling {
	votes, vote := certificate.GetVotes(), new(msg.Vote)
	if len(votes) == 0 || msg.Decode(votes[0].GetBody(), vote) != nil || m.CheckMotion(vote.Motion) != nil {
		return nil
	}
	if i := m.find(vote.Motion); i >= 0 && len(m.rulings[vote.Motion.Nation][i].Certificate.Votes) > len(votes) {
		return m.rulings[vote.Motion.Nation][i]
	}
	return nil
}

// find returns the index of a motion's ruling among those on its nation, or -1.
func (m *Mandates) find(motion *msg.Motion) int {
	id := MotionID(motion)
	return slices.IndexFunc(m.rulings[motion.Nation], func(r *Ruling) bool { return MotionID(r.Motion) == id })
}

// rule checks a certificate's votes, and returns the ruling that they make.
func (m *Mandates) rule(certificate *msg.Certificate, open voteOpener) (*Ruling, error) {
	votes := certificate.GetVotes()
	if len(votes) > 2*len(m.charter.Nations) {
		return nil, fmt.Errorf("%w certificate: more than two votes for each nation", ErrMalformed)
	}
	var motion *msg.Motion
	for _, signed := range votes {
		vote, err := open(signed)
		if err != nil {
			return nil, err
		}
		if motion != nil && MotionID(vote.Motion) != MotionID(motion) {
			return nil, fmt.Errorf("%w certificate: its votes are for different motions", ErrMalformed)
		}
		motion = vote.Motion
	}
	ruling := newRuling(votes, m.Majority(motion))
	if ruling == nil {
		return nil, ErrNoMajority
	}
	return ruling, nil
}

// OpenVote checks a vote's signature and its motion.
func (m *Mandates) OpenVote(signed *msg.Signed) (*msg.Vote, error) { return m.openVote(signed, false) }

func (m *Mandates) openVote(signed *msg.Signed, evenIfClosed bool) (*msg.Vote, error) {
	vote := new(msg.Vote)
	err := m.accord.Open(signed, vote, func() (ed25519.PublicKey, error) {
		keys := m.charter.Electorate(vote.Motion.GetElectorate())
		if keys == nil || !evenIfClosed && m.Closed(vote.Motion) {
			return nil, ErrElectorate
		}
		if !within(vote.Voter, len(keys)) {
			return nil, fmt.Errorf("%w vote: no nation %d", ErrMalformed, vote.Voter)
		}
		return keys[vote.Voter], nil
	})
	if err != nil {
		return nil, err
	}
	if !msg.Canonical(signed.Body, vote) {
		return nil, fmt.Errorf("%w vote: it is padded", ErrMalformed)
	}
	if n := len(vote.Inventory); n != 0 && n != len(msg.Digest{}) {
		return nil, fmt.Errorf("%w vote: its inventory is no digest", ErrMalformed)
	}
	return vote, m.CheckMotion(vote.Motion)
}

// CheckMotion says what is wrong with a motion's form, if anything.
func (m *Mandates) CheckMotion(motion *msg.Motion) error {
	malformed := func(why string) error { return fmt.Errorf("%w motion: %s", ErrMalformed, why) }
	switch grant, revoke := motion.GetKind() == msg.Motion_GRANT, motion.GetKind() == msg.Motion_REVOKE; {
	case motion == nil || !grant && !revoke && motion.Kind != msg.Motion_APPOINT:
		return malformed("it neither revokes, grants nor appoints")
	case !within(motion.Nation, len(m.charter.Nations)):
		return malformed("no such nation")
	case motion.Mandate < FirstMandate || motion.Mandate >= 1<<31 || !revoke && motion.Mandate == FirstMandate:
		return malformed("no such mandate or appointment")
	case grant && len(motion.Key) != ed25519.PublicKeySize, !grant && len(motion.Key) != 0:
		return malformed("a grant needs an Ed25519 public key, and other motions take none")
	case len(motion.Reason) > MaxReasonBytes:
		return malformed(fmt.Sprintf("its reason is longer than %d bytes", MaxReasonBytes))
	}
	for i, satellite := range motion.Satellites {
		if !within(satellite, len(m.charter.Satellites)) || i > 0 && satellite <= motion.Satellites[i-1] {
			return malformed("its satellites must exist, in rising order")
		}
	}
	return nil
}

// MotionID names a motion by its contents.
func MotionID(motion *msg.Motion) msg.Digest { return msg.DigestOf(motion) }

// Current returns the newest mandate that a nation was granted on a satellite,
// and whether it still stands.
func (m *Mandates) Current(nation, satellite int) (mandate uint32, live bool) {
	mandate, floor := uint32(FirstMandate), uint32(FirstMandate)
	for _, r := range m.rulings[nation] {
		if !r.Covers(satellite) {
			continue
		}
		floor = max(floor, r.floor())
		if r.Motion.Kind == msg.Motion_GRANT {
			mandate = max(mandate, r.Motion.Mandate)
		}
	}
	return mandate, mandate >= floor
}

// Key returns the key of a mandate, revoked or not.
func (m *Mandates) Key(nation, satellite int, mandate uint32) (ed25519.PublicKey, error) {
	if mandate == FirstMandate {
		return m.charter.Nations[nation].FirstKey(), nil
	}
	var key []byte
	for _, r := range m.rulings[nation] {
		grants := r.Motion.Kind == msg.Motion_GRANT && r.Motion.Mandate == mandate && r.Covers(satellite)
		// If majorities ever grant one mandate twice, everyone must still pick the same key.
		if grants && (key == nil || bytes.Compare(r.Motion.Key, key) < 0) {
			key = r.Motion.Key
		}
	}
	if key == nil {
		return nil, ErrUnknownMandate
	}
	return key, nil
}

// Rulings returns all that apply on a satellite.
func (m *Mandates) Rulings(satellite int) (rulings []*Ruling) {
	for _, known := range m.rulings {
		for _, r := range known {
			if r.Covers(satellite) {
				rulings = append(rulings, r)
			}
		}
	}
	return rulings
}

// Concerning returns all rulings on a nation, in the order in which they came.
func (m *Mandates) Concerning(nation int) []*Ruling { return m.rulings[nation] }

func within(index int32, count int) bool { return index >= 0 && int(index) < count }
