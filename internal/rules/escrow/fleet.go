package escrow

// A certificate must mean the same to all who read it, whichever changes of the fleet they have heard of. So a motion names
// only founding satellites, and all added ones stand alike, those that are yet to be added too. Their rule is this:
//
//   - A mandate is revoked on them once it is revoked on every founder, by one ruling or by several.
//   - A mandate is granted on them only by a grant on every founder. That lifts no more there than on any founder. If it
//     must lift less, its lists end in one more entry, for the added satellites.

import (
	"slices"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Follow has a book and its mandates go by a later edition of their charter.
func (b *Book) Follow(c *charter.Charter) { b.charter, b.mandates.charter = c, c }

// Added returns a satellite's number that stands for all added ones, even if there is none yet.
func (m *Mandates) Added() int { return m.charter.Founders() }

func (m *Mandates) isOnAll(motion *msg.Motion) bool {
	return len(motion.Satellites) == 0 || len(motion.Satellites) == m.charter.Founders()
}

// asRuling returns what a well-formed motion would be if it carried, without the proof.
func (m *Mandates) asRuling(motion *msg.Motion) *Ruling {
	return &Ruling{Motion: motion, namesAll: m.isOnAll(motion)}
}

// Covers reports whether a well-formed motion applies on a satellite by itself.
func (m *Mandates) Covers(motion *msg.Motion, satellite int) bool {
	return m.asRuling(motion).Covers(satellite)
}

// BearsOn reports whether a well-formed motion can change who commands a satellite, by itself or together with others.
func (m *Mandates) BearsOn(motion *msg.Motion, satellite int) bool {
	return m.Covers(motion, satellite) || satellite >= m.Added() && motion.Kind != msg.Motion_GRANT
}

// covered returns the founders that a well-formed motion covers, and then Added if it covers those.
func (m *Mandates) covered(motion *msg.Motion) (satellites []int) {
	for satellite := range m.Added() + 1 {
		if m.Covers(motion, satellite) {
			satellites = append(satellites, satellite)
		}
	}
	return satellites
}

// RevokedThrough returns the highest of a nation's mandates that is revoked on a satellite, or 0.
func (m *Mandates) RevokedThrough(nation, satellite int) uint32 {
	return m.revokedBy(m.rulings[nation], satellite)
}

func (m *Mandates) revokedBy(rulings []*Ruling, satellite int) (mandate uint32) {
	var anywhere uint32
	for _, r := range rulings {
		if r.Motion.Kind == msg.Motion_REVOKE {
			if anywhere = max(anywhere, r.Motion.Mandate); r.Covers(satellite) {
				mandate = max(mandate, r.Motion.Mandate)
			}
		}
	}
	if satellite < m.Added() {
		return mandate
	}
	everywhere := anywhere
	for founder := 0; founder < m.charter.Founders() && everywhere > mandate; founder++ {
		everywhere = min(everywhere, m.revokedBy(rulings, founder))
	}
	return everywhere
}

// RevokesOnAdded reports whether a well-formed motion revokes a mandate on the added satellites: by itself, or because
// the other rulings have revoked that on the founders which it leaves out.
func (m *Mandates) RevokesOnAdded(motion *msg.Motion) bool {
	if motion.Kind != msg.Motion_REVOKE {
		return false
	}
	id := MotionID(motion)
	others := slices.DeleteFunc(slices.Clone(m.rulings[motion.Nation]), func(r *Ruling) bool { return r.ID == id })
	return m.isOnAll(motion) || m.revokedBy(others, m.Added()) < m.revokedBy(append(others, m.asRuling(motion)), m.Added())
}

// HasAddedEntry reports whether a well-formed motion has an entry of its own for the added satellites.
func (m *Mandates) HasAddedEntry(motion *msg.Motion) bool {
	return max(len(motion.Continues), len(motion.Awaits)) > m.charter.Founders()
}

// entry reads a list of a grant's that has one number for all its satellites, or one for each. An empty one gives 0.
func (m *Mandates) entry(grant *msg.Motion, list []uint32, satellite int) uint32 {
	switch {
	case len(list) == 0:
		return 0
	case len(list) == 1:
		return list[0]
	case satellite >= m.Added() && len(list) > m.Added():
		return list[m.Added()]
	case satellite >= m.Added():
		return list[strictestEntry(grant)]
	case len(grant.Satellites) > 0:
		i, _ := slices.BinarySearch(grant.Satellites, int32(satellite))
		return list[i]
	}
	return list[satellite]
}

// strictestEntry returns the place in a grant's lists that lifts the fewest revocations.
func strictestEntry(grant *msg.Motion) int {
	if len(grant.Continues) > 1 {
		return slices.Index(grant.Continues, slices.Min(grant.Continues))
	}
	return slices.Index(grant.Awaits, slices.Min(grant.Awaits))
}
