package escrow

import (
	"slices"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A nation that has lost its ledger can't know what it has given away. So in its new life a slot is frozen, and it
// uses nothing that it held there before, until it has proof that it gave none of that away. It may still borrow in a
// frozen slot, since each deed says which life of its receiver it is for. The model is spec/recovery.pml.

// FenceHours is how many hours the former life's orders may still touch, counted from the hour in which a satellite
// hears of the new life. It is two because an order that has begun can run on into the next hour.
const FenceHours = 2

// LastFormerMandate is the highest that a nation was granted before its present life.
func (m *Mandates) LastFormerMandate(nation int) uint32 {
	last := uint32(FirstMandate)
	for _, r := range m.rulings[nation] {
		if r.Motion.Kind == msg.Motion_GRANT && r.Motion.Electorate < m.charter.Nations[nation].LifeElectorate {
			last = max(last, r.Motion.Mandate)
		}
	}
	return last
}

// LifeGrant returns the ruling that first ended every mandate of a nation's former lives. It is nil if there are no
// such lives, or if no such ruling has passed yet.
func (m *Mandates) LifeGrant(nation int) (grant *Ruling) {
	if m.charter.Nations[nation].Life == 0 {
		return nil
	}
	former := m.LastFormerMandate(nation)
	for _, r := range m.rulings[nation] {
		if motion := r.Motion; motion.Kind == msg.Motion_GRANT && len(motion.Satellites) == 0 && motion.Mandate > former &&
			(grant == nil || motion.Mandate < grant.Motion.Mandate) {
			grant = r
		}
	}
	return grant
}

// settledBefore reports whether a deed is of a former life, and a ruling is later than the one that ended that life.
// Such a ruling doesn't judge the deed. The deed may have been lost with the ledger before any log published it, so
// honest voters may lack it.
func (m *Mandates) settledBefore(r *Ruling, d *Deed) bool {
	if !m.charter.Nations[d.ID.Giver].OfFormerLife(d.ID.Number) {
		return false
	}
	grant := m.LifeGrant(d.ID.Giver)
	return grant != nil && grant.ends(d.ID, d.Satellite) && r.floor() > grant.floor()
}

// Frozen reports whether a former life of a nation may have given away some of a slot, as far as the votes on its
// LifeGrant show. No deed reaches beyond the votes' horizon. A nearer slot is thawed only if every partner has voted
// that it has no deed there. A majority would be enough to void such a deed, but its receiver might be cut off, and
// have granted orders on it.
func (m *Mandates) Frozen(nation int, slot Slot) bool {
	if n := &m.charter.Nations[nation]; m.charter.Satellites[slot.Satellite].Electorate >= n.LifeElectorate {
		return false // there was no former life, or the satellite was added since
	}
	grant := m.LifeGrant(nation)
	switch {
	case grant == nil || slot.Hour < grant.LastHour-m.charter.HorizonS/HourS+FenceHours:
		return true
	case slot.Hour > grant.LastHour:
		return false
	}
	unheard := len(m.charter.Electorate(grant.Motion.Electorate)) - 1
	var read, early uint64
	for _, vote := range grant.votes {
		if int(vote.Voter) == nation {
			continue
		}
		read, early = max(read, vote.LastDeedSeen), max(early, vote.LastEarlyDeed)
		// A vote says nothing of an hour beyond its own horizon, and one that was signed twice has no horizon.
		if leaf := m.leaf(vote, slot); slot.Hour <= vote.LastHour && leaf != nil && len(leaf.Digests) == 0 {
			unheard--
		}
	}
	// If a voter got a deed ahead of the log, there may be lower-numbered ones that no vote names. Their receivers
	// honour those until they have the inventories.
	return unheard > 0 || early > read
}

// AwaitsVerdict reports whether a deed is of a former life whose mandates no ruling has ended yet. Its receiver must
// not take it meanwhile: its own vote may have told the new life that it has no such deed.
func (b *Book) AwaitsVerdict(d *Deed) bool {
	return b.charter.Nations[d.ID.Giver].OfFormerLife(d.ID.Number) && b.mandates.LifeGrant(d.ID.Giver) == nil
}

// Orphaned reports whether to stop waiting for the certificate of a deed's mandate, which is not known though a later one is.
// That certificate may be lost with a ledger, or be Closed, and all the giver's later deeds would wait behind this one.
// So the wait ends once no certificate for that key can be taken any more, and at the latest with the deed's hour.
func (m *Mandates) Orphaned(d *Deed, hour int64) bool {
	if current, _ := m.Current(d.ID.Giver, d.Satellite); current <= d.ID.Mandate {
		return false
	}
	if d.Hour < hour {
		return true
	}
	giver, generation := &m.charter.Nations[d.ID.Giver], charter.GenerationOf(d.ID.Number)
	if generation >= uint64(giver.Generation()) || m.charter.Electorate(m.charter.ElectorateNumber() - 1)[d.ID.Giver].Equal(giver.KeyOf(uint32(generation))) {
		return false
	}
	held := map[[32]byte]bool{}
	for _, r := range slices.Concat(m.rulings...) {
		held[MotionID(r.Motion)] = true
	}
	return !slices.ContainsFunc(m.charter.Upheld, func(id [32]byte) bool { return !held[id] })
}

// FreezeBy sets the function that says which of the keeper's slots are frozen. Without one, none is.
func (b *Book) FreezeBy(frozen func(Slot) bool) { b.frozen = frozen }

func (b *Book) frozenFor(nation int, slot Slot) bool {
	return nation == b.keeper && b.frozen != nil && b.frozen(slot)
}

// ForThisLife reports whether a deed was made for its receiver's present life.
func (b *Book) ForThisLife(d *Deed) bool { return d.ReceiverLife == b.charter.Nations[d.Receiver].Life }

// OwnBudget is the keeper's Balance. In a frozen slot, it is only what the present life was given.
func (b *Book) OwnBudget(slot Slot) (budget charter.Budget) {
	if !b.frozenFor(b.keeper, slot) {
		return b.Balance(slot.Satellite, slot.Hour, b.keeper)
	}
	if p := b.pages[slot]; p != nil {
		for _, d := range p.applied {
			if d.Receiver == b.keeper && d.Standing == Honoured && b.ForThisLife(d) {
				budget = Plus(budget, d.Budget)
			}
		}
	}
	return budget
}

// OwnTime is OwnBudget for the seconds that the keeper has Held.
func (b *Book) OwnTime(slot Slot) (held Runs) {
	if !b.frozenFor(b.keeper, slot) {
		return b.Held(slot.Satellite, slot.Hour, b.keeper)
	}
	if p := b.pages[slot]; p != nil {
		for _, t := range p.moved {
			if t.Holder == b.keeper && b.ForThisLife(t.via) {
				held.Add(t.Run)
			}
		}
	}
	return held
}

// IsOwn reports whether the keeper's present life made a deed. A former life's are judged like a partner's.
func (b *Book) IsOwn(d *Deed) bool {
	return d.ID.Giver == b.keeper && !b.charter.Nations[b.keeper].OfFormerLife(d.ID.Number)
}
