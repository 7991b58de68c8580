package ledger

// A backup or an old disk may hold closures or a policy that the stations never took, and for which the desk got 503. If another
// life has run since, desks have seen the nation go on without them, so they must not take effect now. A halted ledger therefore
// notes which settings it changed last, and follows what the copy alone says of those. A life that has read the whole copy goes by that.

import (
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// unsavedSettings returns the copy's version of each setting that the stations may lack. It reports false if those have not been noted.
func (l *Ledger) unsavedSettings() (copied *Records, noted bool) {
	value, noted := l.store.Get(key(unsavedPrefix))
	return decode(value, new(Records)), noted
}

func (r *Records) indexOf(list *msg.Closures) int {
	return slices.IndexFunc(r.Closures, func(c *msg.Closures) bool { return c.Kind == list.Kind && c.Subject == list.Subject })
}

// noteUnsavedSettings comes before any of the copy is read. It passes over what was only copied again, and over what was
// confirmed without stations: by ledger 42, whose settings have neither lineage nor dates, or by a nation that has none.
func (l *Ledger) noteUnsavedSettings() {
	copied, noted := l.unsavedSettings()
	if noted {
		return
	}
	if through := l.archive().CopiedThrough(); through != 0 && l.hasStation() {
		ChangeLog(l.self).Excerpt(l.store, through, func(entry []byte) bool {
			changes := decode(entry, new(Changes))
			isNew := func(s setting) bool { return s.GetLife() == l.life.Mandate && s.GetVersion() >= changes.Revision }
			for _, list := range changes.Closures {
				if len(list.Earlier) > 0 && isNew(list) && copied.indexOf(list) < 0 {
					copied.Closures = append(copied.Closures, &msg.Closures{Kind: list.Kind, Subject: list.Subject})
				}
			}
			if p := changes.Policy; len(p.GetDates()) > 0 && isNew(p) && copied.Policy == nil {
				copied.Policy = l.Policy().without(p)
			}
			return true
		})
	}
	l.store.Set(key(unsavedPrefix), msg.Encode(copied))
}

func (l *Ledger) hasStation() bool {
	for _, station := range l.charter.StationsInService() {
		if station.Nation == l.self && station.Address != "" {
			return true
		}
	}
	return false
}

// without returns a policy in which each part that was set by some change, or later, has its default and no date.
func (p *Policy) without(change setting) *Policy {
	rest := decode(msg.Encode(p), new(Policy))
	rest.Dates = rest.dates()
	for part, date := range rest.Dates {
		if !setLater(change, date) {
			rest.takePart(Policy_Part(part), DefaultPolicy())
			rest.Dates[part] = new(Policy_Date)
		}
	}
	return rest
}

// followUnsavedSettings takes what a piece of the copy says of them.
func (l *Ledger) followUnsavedSettings(piece *Records) {
	if len(piece.Closures) == 0 && piece.Policy == nil {
		return
	}
	copied, noted := l.unsavedSettings()
	if !noted {
		return
	}
	for _, read := range piece.Closures {
		i := copied.indexOf(read)
		if i < 0 || l.checkClosures(l.self, read) != nil {
			continue
		}
		if had := copied.Closures[i]; forked(had, read) {
			copied.Closures[i] = l.joinBranches(had, read)
		} else if setLater(read, had) {
			copied.Closures[i] = read
		}
	}
	if copied.Policy != nil && piece.Policy != nil && l.checkPolicy(piece.Policy) == nil {
		copied.Policy.takeLaterParts(piece.Policy)
	}
	l.store.Set(key(unsavedPrefix), msg.Encode(copied))
}

// settleUnsavedSettings is for a life that has just begun. It undoes them as changes of its own, which outrank every former life's.
func (l *Ledger) settleUnsavedSettings(former *LifeState) {
	copied, _ := l.unsavedSettings()
	l.store.Delete(key(unsavedPrefix))
	between := func(r *escrow.Ruling) bool {
		return r.Motion.Life != 0 && former.Mandate < r.Motion.Mandate && r.Motion.Mandate < l.life.Mandate
	}
	if !former.ReadWhole || !slices.ContainsFunc(l.mandates.Concerning(l.self), between) {
		return
	}
	for _, list := range copied.Closures {
		if k := l.ownKey(list); setLater(l.closures.lists[k], list) {
			l.changeClosures(k, list.Closures)
			l.note("", closureWords[k.kind], "undid a change for %s that was never confirmed", k.name(l.charter))
		}
	}
	if copied.Policy != nil {
		copied.Policy.Revision, copied.Policy.Sets = 0, nil
		_ = l.setPolicy(copied.Policy, "") // each part has been checked
	}
}
