package ledger

// A backup or an old disk may end in settings that the keepers never took, and whose writers got 503. The nation may since have
// gone on without them. So before a halted ledger reads its copy, it goes back to the settings that a leader had reported to be
// safe, and sets the later ones aside with the ids of their writes. They are then like the end of a folder's log (unproven.go):
// the copy brings back those that were confirmed, and a life that can't read all of it takes them all.

import (
	"cmp"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/keeperset"
	"accord.example/boreal/internal/rules/ledger/access"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/world/msg"
)

// lastSettingsKey holds what setLastSettingsAside has found, even if that is nothing.
var lastSettingsKey = key(unprovenPrefix, 0)

// replacedOrbitKey holds the last elements from a partner that an administrator's have replaced. No log of the nation's has those.
func replacedOrbitKey(satellite int32) []byte { return key(formerPrefix, uint64(satellite)) }

// proveEarlierChanges is the migration that keeps all that ledger 43 or earlier set. Its copy doesn't say whether a life lost any of that.
func proveEarlierChanges(l *Ledger) {
	if progress := loadCopier(l.store).progress; progress.Position != 0 {
		progress.Furthest, _ = ChangeLog(l.self).End(l.store)
		l.store.Set(key(copyPrefix), msg.Encode(progress))
	}
}

// A cut is where a ledger's log of changes stops being known to be safe.
type cut struct {
	position uint64
	life     uint32
	first    *Changes // after it
}

// precedes reports whether a setting was made after the cut. One that was only copied again was not.
func (c cut) precedes(s setting) bool {
	return s.GetLife() == c.life && s.GetVersion() >= c.first.Revision
}

// eachChange visits the entries of the log of changes after a position.
func eachChange(r store.Reader, nation int, after uint64, visit func(*Changes)) {
	ChangeLog(nation).Excerpt(r, after, func(entry []byte) bool {
		visit(decode(entry, new(Changes)))
		return true
	})
}

// setLastSettingsAside acts once in a halt. A nation with no station confirms a write as it commits it, and so has nothing to set aside.
func setLastSettingsAside(l *Ledger) {
	if _, done := l.store.Get(lastSettingsKey); done || !l.halted() || l.life.CopyRead {
		return
	}
	aside, at := new(Records), cut{position: l.archive().CopiedThrough(), life: l.life.Mandate}
	if at.position != 0 && len(l.Keepers().Set.Quorum(l.charter, l.self).Everyone) > 0 {
		aside = at.gather(l)
	}
	if aside.Policy != nil || len(aside.Closures)+len(aside.Orbits) > 0 {
		at.goBack(l, aside)
	}
	l.store.Set(lastSettingsKey, msg.Encode(aside))
}

// gather returns the settings in force that were made after the cut, and the writes that have ended since the first of them.
func (c *cut) gather(l *Ledger) *Records {
	aside := &Records{Keepers: keeperset.SetIn(l.store)}
	eachChange(l.store, l.self, c.position, func(changes *Changes) {
		c.first = cmp.Or(c.first, changes)
		for _, list := range changes.Closures {
			if now := l.closures.List(flight.KeyOf(l.self, list)); now != nil && c.precedes(now) && !slices.Contains(aside.Closures, now) {
				aside.Closures = append(aside.Closures, now)
			}
		}
		for _, o := range changes.Orbits {
			if now := l.Orbit(int(o.Satellite)); now.Publisher == nil && c.precedes(now) && !slices.Contains(aside.Orbits, now) {
				aside.Orbits = append(aside.Orbits, now)
			}
		}
		if changes.Policy != nil && c.precedes(l.Policy()) {
			aside.Policy = l.Policy()
		}
		if aside.Policy != nil || len(aside.Closures)+len(aside.Orbits) > 0 {
			aside.Writes = append(aside.Writes, changes.Writes...)
		}
	})
	return aside
}

// goBack puts in force what came before some settings, and tells nobody. The log of changes has that, since every setting
// enters it daily. Should it not, the copy does.
func (c cut) goBack(l *Ledger, aside *Records) {
	policy, lists, orbits := DefaultPolicy(), map[flight.ListKey]*msg.Closures{}, map[int32]*flight.OrbitInUse{}
	eachChange(l.store, l.self, 0, func(changes *Changes) {
		for _, list := range slices.DeleteFunc(changes.Closures, func(list *msg.Closures) bool { return c.precedes(list) }) {
			lists[flight.KeyOf(l.self, list)] = list
		}
		for _, o := range slices.DeleteFunc(changes.Orbits, func(o *flight.OrbitInUse) bool { return c.precedes(o) }) {
			orbits[o.Satellite] = o
		}
		if changes.Policy != nil && !c.precedes(changes.Policy) {
			policy = changes.Policy
		}
	})
	for _, list := range aside.Closures {
		l.setClosures(l.self, cmp.Or(lists[flight.KeyOf(l.self, list)], &msg.Closures{Kind: list.Kind, Subject: list.Subject}))
	}
	for _, o := range aside.Orbits {
		earlier := cmp.Or(orbits[o.Satellite], chartersOrbit(l.charter, int(o.Satellite)))
		value, _ := l.store.Get(replacedOrbitKey(o.Satellite))
		if partners := decode(value, new(flight.OrbitInUse)); partners.Version > earlier.Version {
			earlier = partners
		}
		l.useOrbit(earlier)
	}
	if aside.Policy != nil {
		policy.Revision = aside.Policy.Revision + 1
		l.totals.Policy = policy
		l.setTerms(l.self, policy.terms())
	}
	ids := map[string]bool{}
	for _, write := range aside.Writes {
		ids[string(write.Id)] = true
	}
	access.Reopen(l.store, ids, c.first.At-l.totals.LeaptS) // earlier ones were only being copied again
}

// republishOver tells the partners what stands in the place of some settings that are dropped, since the nation's log may have those.
func republishOver(l *Ledger, dropped *Records) {
	for _, list := range dropped.Closures {
		if now := l.closures.List(flight.KeyOf(l.self, list)); now != nil && setLater(list, now) {
			l.announceClosures(now)
		}
	}
	var orbits []*msg.Orbit
	for _, o := range dropped.Orbits {
		if now := l.Orbit(int(o.Satellite)); !o.Own && !now.Own && !now.Has(o.Elements) {
			orbits = append(orbits, &msg.Orbit{Satellite: now.Satellite, Elements: now.Elements, Corrects: true})
		}
	}
	l.publishOrbits(orbits)
	if dropped.Policy != nil {
		l.publish(&msg.Notice{About: &msg.Notice_Terms{Terms: l.Policy().terms()}})
	}
}
