package ledger

// Settings are what administrators decide, and what then lasts: the policy, revocations, closures and loaded elements. Each goes into
// the copy as it changes, and again every day, since keepers drop their oldest pieces. A new life takes them whenever it reads them.
// If it has meanwhile changed the same policy or list itself, it keeps both its own change and the former life's.

import (
	"cmp"
	"slices"

	"accord.example/boreal/internal/rules/ledger/access"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/msg"
)

// tokensPerEntry keeps an entry of the log of changes small enough for a thin link.
const tokensPerEntry = 64

type setting interface {
	GetLife() uint32
	GetVersion() uint64
}

// setLater goes by the life first. Versions follow the clock and the era, and a new life may be behind in either.
func setLater(a, than setting) bool {
	return cmp.Or(cmp.Compare(a.GetLife(), than.GetLife()), cmp.Compare(a.GetVersion(), than.GetVersion())) > 0
}

// crosses reports whether this life has changed a setting of which a former life's record is read only now.
func (l *Ledger) crosses(had, read setting) bool {
	return !l.halted() && had.GetLife() == l.life.Mandate && read.GetLife() < had.GetLife()
}

// ofFormerLife keeps out what the thief of an old key has dated into this life or a later one.
func (l *Ledger) ofFormerLife(life uint32) bool { return l.halted() || life < l.life.Mandate }

// mayLackPolicy reports whether a keeper may hold a later policy, with a longer retention. Until then nothing is forgotten.
func (l *Ledger) mayLackPolicy() bool {
	return l.halted() || l.copier.progress.Unread && l.MayLackOrders()
}

// copySettings is the migration that dates the policy and the last restore, and gives the copy those and the revocations.
// Closures and elements get no life, or a backup's would outrank the later ones that ledger 42 sent to the copy.
func copySettings(l *Ledger) {
	t, life := l.totals, loadLife(l.store).Mandate
	if t.Policy.Revision > 1 {
		t.Policy.Life, t.Policy.Version = life, t.Revision
	}
	if t.BootstrapMark != "" && t.BootstrapLife == 0 {
		if t.BootstrapLife = life; t.Restored {
			t.BootstrapLife = nextLife
		}
	}
	l.recopyAccess()
}

// recopyAccess adds the policy and all revocations to the copy. It needs only the store and the totals.
func (l *Ledger) recopyAccess() {
	t := l.totals
	if t.Policy.Version != 0 {
		l.copier.changes().Policy = t.Policy
	}
	if t.BootstrapMark != "" && t.BootstrapLife != nextLife {
		l.copier.changes().Bootstraps = &BootstrapRule{Mark: t.BootstrapMark, Kept: t.BootstrapKept, Life: t.BootstrapLife}
	}
	for token := range access.Stored(l.store) {
		if token.Revoked {
			l.copier.noteToken(token)
		}
		if len(l.copier.pending.GetRevoked()) >= tokensPerEntry {
			l.copier.flush(l.store, t, nil)
		}
	}
	l.copier.flush(l.store, t, nil)
}

// recopySettings adds to the copy all that republishFlight doesn't.
func (l *Ledger) recopySettings() {
	if l.halted() {
		return
	}
	for nation, list := range flight.StoredClosures(l.store) { // an old backup may have a closure that has been lifted
		if nation == l.self && len(l.closures.After(flight.KeyOf(l.self, list), l.Settled())) == 0 {
			l.copyClosures(list)
		}
	}
	for satellite := range l.lanes {
		if o := l.orbits.Fresh(satellite); o != nil && l.loadedHere(o) {
			l.copyOrbit(o)
		}
	}
	if l.life.LossBefore != 0 || len(l.life.Spared) > 0 {
		l.copier.changes().LossBefore, l.copier.changes().Spared = l.life.LossBefore, l.life.Spared
	}
	l.recopyAccess()
}

// restorePolicy takes each part of a policy from the copy that was set later than the ledger's.
func (l *Ledger) restorePolicy(read *Policy) {
	if read == nil || l.checkPolicy(read) != nil || !l.ofFormerLife(read.Life) {
		return
	}
	next, taken := decode(msg.Encode(l.Policy()), new(Policy)), false
	next.Dates = next.dates()
	for part, date := range read.dates() {
		if setLater(date, next.Dates[part]) && !setLater(date, read) {
			next.takePart(Policy_Part(part), read)
			next.Dates[part], taken = date, true
		}
	}
	if !taken {
		return
	}
	if setLater(read, next) {
		next.Life, next.Version = read.Life, read.Version
	}
	next.Revision = max(read.Revision, next.Revision+1)
	l.usePolicy(next, "")
}

func (p *Policy) takePart(part Policy_Part, from *Policy) {
	switch part {
	case Policy_RESERVE_PERCENT:
		p.ReservePercent = from.ReservePercent
	case Policy_BARRED_PARTNERS:
		p.RefusedPartners = from.RefusedPartners
	case Policy_BARRED_SATELLITES:
		p.RefusedSatellites = from.RefusedSatellites
	case Policy_RETENTION_S:
		p.RetentionS = from.RetentionS
	case Policy_IN_TURN:
		p.InTurn = from.InTurn
	}
}

// restoreClosures takes one of the nation's lists from the copy, if it is later than the ledger's.
func (l *Ledger) restoreClosures(read *msg.Closures) {
	if l.checkClosures(l.self, read) != nil || !l.ofFormerLife(read.Life) {
		return
	}
	had := l.closures.List(flight.KeyOf(l.self, read))
	if forked(had, read) {
		read = l.joinBranches(had, read)
	}
	if setLater(read, had) {
		l.announceClosures(read)
		return
	}
	value, _ := l.store.Get(formerKey(read))
	base := decode(value, new(msg.Closures))
	if forked(base, read) {
		read = l.joinBranches(base, read)
	}
	if l.crosses(had, read) && setLater(read, base) {
		l.store.Set(formerKey(read), msg.Encode(read))
		l.changeClosures(flight.KeyOf(l.self, read), mergeClosures(base.Closures, had.Closures, read.Closures), cmp.Or(had.Handover, read.Handover))
	}
}

func formerKey(list *msg.Closures) []byte {
	return key(formerPrefix, uint64(list.Kind), uint64(list.Subject))
}

// mergeClosures returns own, without what other has lifted since base, and with what that has added.
// If those are too many for a list, the last one is stretched over the rest.
func mergeClosures(base, own, other []*msg.Closure) []*msg.Closure {
	without := func(all, some []*msg.Closure) []*msg.Closure {
		return slices.DeleteFunc(slices.Clone(all), func(a *msg.Closure) bool {
			return slices.ContainsFunc(some, func(b *msg.Closure) bool { return a.Start == b.Start && a.End == b.End && a.Reason == b.Reason })
		})
	}
	merged := append(without(own, without(base, other)), without(other, slices.Concat(base, own))...)
	slices.SortStableFunc(merged, func(a, b *msg.Closure) int { return cmp.Compare(a.Start, b.Start) })
	if len(merged) <= pilot.MaxClosures {
		return merged
	}
	last := decode(msg.Encode(merged[pilot.MaxClosures-1]), new(msg.Closure))
	for _, c := range merged[pilot.MaxClosures:] {
		last.End = max(last.End, c.End)
	}
	return append(merged[:pilot.MaxClosures-1], last)
}
