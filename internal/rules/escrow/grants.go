package escrow

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"slices"

	"accord.example/boreal/internal/world/msg"
)

// Votes can take days to meet, so a grant may carry after a revocation that its voters never knew
// of. It must not lift that one. So a grant says which earlier mandates it continues: those that its
// voters did not know to be revoked. A revocation of any of them ends it too, whichever comes first.

// continues returns the earliest mandate that a grant continues on a satellite that it covers.
func (m *Mandates) continues(grant *msg.Motion, satellite int) uint32 {
	return cmp.Or(m.entry(grant, grant.Continues, satellite), grant.Mandate)
}

func (r *Ruling) grants(mandate uint32, satellite int) bool {
	return r.Motion.Kind == msg.Motion_GRANT && r.Motion.Mandate == mandate && r.Covers(satellite)
}

// Continues returns the earliest mandate whose revocation would end the given one. A mandate with
// several keys outlives a revocation only if each was granted by voters who knew of it.
func (m *Mandates) Continues(nation, satellite int, mandate uint32) (earliest uint32) {
	earliest = mandate
	for _, r := range m.rulings[nation] {
		if !r.grants(mandate, satellite) {
			continue
		}
		var ofKey uint32
		for _, other := range m.rulings[nation] {
			if other.grants(mandate, satellite) && bytes.Equal(other.Motion.Key, r.Motion.Key) {
				ofKey = max(ofKey, m.continuesNow(other.Motion, satellite))
			}
		}
		earliest = min(earliest, ofKey)
	}
	return earliest
}

// MayEnd reports whether a well-formed motion would end a mandate on a satellite, or help to.
func (m *Mandates) MayEnd(motion *msg.Motion, satellite int, mandate uint32) bool {
	if motion.Kind == msg.Motion_REVOKE {
		mandate = m.Continues(int(motion.Nation), satellite, mandate)
	}
	return mandate < m.asRuling(motion).floor() && m.BearsOn(motion, satellite)
}

// Bind returns a well-formed motion as one may vote for it who knows of just these rulings, and has
// voted for some open motions. That is the motion itself, unless it would lift some other revocation.
func (m *Mandates) Bind(motion *msg.Motion, votedFor ...*msg.Motion) *msg.Motion {
	if motion.Kind != msg.Motion_GRANT {
		return motion
	}
	known := slices.Clone(m.rulings[motion.Nation])
	for _, open := range votedFor {
		if open.Nation == motion.Nation {
			known = append(known, m.asRuling(open))
		}
	}
	var earliest, awaited []uint32
	changed := false
	for _, satellite := range m.covered(motion) {
		unrevoked, stated := m.revokedBy(known, satellite)+1, m.continues(motion, satellite)
		hoped := m.awaits(motion, satellite)
		earliest, awaited = append(earliest, min(unrevoked, stated)), append(awaited, min(unrevoked, hoped))
		changed = changed || unrevoked < max(stated, hoped)
	}
	if !changed {
		return motion
	}
	return m.continuing(motion, earliest, awaited)
}

// continuing returns a copy of a grant that continues and awaits those mandates, one for each that is covered. The added
// satellites get no entry if they can do without, since earlier releases refuse a grant that has one.
func (m *Mandates) continuing(grant *msg.Motion, earliest, awaited []uint32) *msg.Motion {
	if added := m.Added(); len(earliest) > added {
		earliest[added] = slices.Min(earliest)
		short := withEntries(grant, earliest[:added], awaited[:added])
		if m.continues(short, added) == earliest[added] && max(m.awaits(short, added), earliest[added]) == max(awaited[added], earliest[added]) {
			return short
		}
	}
	return withEntries(grant, earliest, awaited)
}

func withEntries(grant *msg.Motion, earliest, awaited []uint32) *msg.Motion {
	if slices.Min(earliest) == slices.Max(earliest) {
		earliest = earliest[:1]
	}
	if slices.Max(awaited) == 0 {
		awaited = nil
	}
	bound := new(msg.Motion)
	_ = bound.UnmarshalVT(msg.Encode(grant))
	bound.Continues, bound.Awaits = earliest, awaited
	return bound
}

// KeepRevocations words a well-formed grant as a mere change of key, which lifts no revocation. It leaves alone
// one whose nation is revoked on all its satellites, since that can only be meant to reinstate. Bind must follow it.
func (m *Mandates) KeepRevocations(motion *msg.Motion) *msg.Motion {
	if motion.Kind != msg.Motion_GRANT {
		return motion
	}
	var earliest, awaited []uint32
	revoked, commands, nation := false, false, int(motion.Nation)
	for _, satellite := range m.covered(motion) {
		stated, hoped := m.continues(motion, satellite), uint32(0)
		if current, live := m.Current(nation, satellite); !live {
			revoked, stated, hoped = true, min(stated, m.Continues(nation, satellite, current)), stated
		} else if satellite < m.Added() {
			commands = true
		}
		earliest, awaited = append(earliest, stated), append(awaited, hoped)
	}
	if !revoked || !commands {
		return motion
	}
	if m.Sequenced(motion) {
		clear(awaited) // no reinstatement can come between it and the mandate that it follows
	}
	return m.continuing(motion, earliest, awaited)
}

// Lifts returns the satellites of the present fleet for which LiftsOn holds.
func (m *Mandates) Lifts(motion *msg.Motion) (satellites []int) {
	for satellite := range m.charter.Satellites {
		if m.LiftsOn(motion, satellite) {
			satellites = append(satellites, satellite)
		}
	}
	return satellites
}

// LiftsOn reports whether a motion lifts a revocation on a satellite, heard of here or not. A grant does so where
// it continues less than the mandate before it does.
func (m *Mandates) LiftsOn(motion *msg.Motion, satellite int) bool {
	if motion.Kind != msg.Motion_GRANT || !m.Covers(motion, satellite) {
		return false
	}
	before := uint32(FirstMandate)
	for _, r := range m.rulings[motion.Nation] {
		if r.Motion.Mandate < motion.Mandate && r.grants(r.Motion.Mandate, satellite) {
			before = max(before, r.Motion.Mandate)
		}
	}
	return m.continues(motion, satellite) > m.Continues(int(motion.Nation), satellite, before)
}

// Outlives reports whether the motions are a grant and a revocation, and the grant's mandate could stand on a satellite of both.
func (m *Mandates) Outlives(grant, revocation *msg.Motion) bool {
	if grant.Kind != msg.Motion_GRANT || revocation.Kind != msg.Motion_REVOKE || grant.Nation != revocation.Nation {
		return false
	}
	for _, satellite := range m.covered(grant) {
		if m.Covers(revocation, satellite) && max(m.continues(grant, satellite), m.awaits(grant, satellite)) > revocation.Mandate {
			return true
		}
	}
	return false
}

// BringsKeyBack reports whether a well-formed grant names a key that has been replaced: as the nation's voice, or on one of its satellites.
func (m *Mandates) BringsKeyBack(grant *msg.Motion) bool {
	replacedIn := func(in scope) bool {
		present, _ := m.presentKeys(int(grant.Nation), grant.Mandate, in)
		return !hasKey(present, grant.Key) && (bytes.Equal(m.charter.Nations[grant.Nation].Key, grant.Key) ||
			slices.ContainsFunc(m.rulings[grant.Nation], func(r *Ruling) bool { return bytes.Equal(r.Motion.Key, grant.Key) && in(r) }))
	}
	for _, satellite := range m.covered(grant) {
		if replacedIn(on(satellite)) {
			return true
		}
	}
	return replacedIn(m.onAll)
}

// Keys returns the keys of a mandate, revoked or not, in the order in which they came. There are
// several only if majorities have granted it twice. All are then good, since any may be in use.
func (m *Mandates) Keys(nation, satellite int, mandate uint32) (keys []ed25519.PublicKey) {
	if mandate == FirstMandate {
		return []ed25519.PublicKey{m.charter.Nations[nation].Key}
	}
	for _, r := range m.rulings[nation] {
		if r.grants(mandate, satellite) {
			keys = append(keys, r.Motion.Key)
		}
	}
	return keys
}

// Key returns the first of a mandate's Keys.
func (m *Mandates) Key(nation, satellite int, mandate uint32) (ed25519.PublicKey, error) {
	keys := m.Keys(nation, satellite, mandate)
	if len(keys) == 0 {
		return nil, ErrUnknownMandate
	}
	return keys[0], nil
}

// Signer returns the one of a mandate's Keys with which to check a signed record of some kind.
func (m *Mandates) Signer(nation, satellite int, mandate uint32, signed *msg.Signed, kind msg.Record) (ed25519.PublicKey, error) {
	keys := m.Keys(nation, satellite, mandate)
	if len(keys) == 0 {
		return nil, ErrUnknownMandate
	}
	for _, key := range keys[1:] {
		if m.accord.Verifies(key, kind, signed) {
			return key, nil
		}
	}
	return keys[0], nil
}
