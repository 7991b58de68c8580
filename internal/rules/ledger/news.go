package ledger

// A blackout, an outage or a revocation may have been lifted in entries that the nation has yet to read. So while it is
// behind with a partner's log, no refusal for one is final, and while a backlog is coming in, none spoils an order.
// Even current news is a moment old, so such a refusal waits until the leader has news from after its order came.

import (
	"slices"

	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/rules/ledger/governance"
	"accord.example/boreal/internal/world/msg"
)

// backlogNotices is for how many notices after its last chunk a backlog counts as coming in. A notice is about a second,
// and a partner's news is promised within ten.
const backlogNotices = 10

func (l *Ledger) behind(partner int) bool {
	return slices.Contains(l.totals.Behind, int32(partner)) || slices.Contains(l.unheard, int32(partner))
}

// UnlessHeard returns what a request's final refusal would be missing, if the news of some partners were not current.
// It is nil if that refusal rests on nothing that they may have lifted, or is not final.
func UnlessHeard(l *Ledger, r *Request, sightings []*Sighting, partners []int32) *Missing {
	mayBeBarred := l.closures.AnyOutages()
	for ln := range l.candidates(r, sightings) {
		_, live := l.mandates.Current(l.self, ln.satellite)
		mayBeBarred = mayBeBarred || !live || len(ln.announced) > 0
	}
	if !mayBeBarred || len(partners) == 0 {
		return nil
	}
	view := *l
	view.unheard = partners
	if missing := view.MissingFor(r, sightings); missing.GetUnheard() != nil && l.MissingFor(r, sightings) == nil {
		return missing
	}
	return nil
}

func partnersOf(l *Ledger) (partners []int32) {
	for nation := range l.charter.Nations {
		if nation != l.self {
			partners = append(partners, int32(nation))
		}
	}
	return partners
}

// followGap takes the time since the last batch. Partners' news ages sooner than the stations', since to doubt it
// costs no grant.
func (l *Ledger) followGap(gapS, freshS int64) {
	switch {
	case freshS == 0:
	case gapS > freshS:
		l.expireStationNews()
	case gapS > freshS/3:
		l.fallBehind()
	}
}

// fallBehind follows a time without a leader.
func (l *Ledger) fallBehind() { l.totals.Behind = partnersOf(l) }

func (l *Ledger) noteEntries(partner int) {
	if l.totals.LogHeardAt == nil {
		l.totals.LogHeardAt = make([]int64, len(l.charter.Nations))
	}
	l.totals.LogHeardAt[partner] = l.Now()
}

// catchingUp reports whether a backlog of a partner's is coming in.
func (l *Ledger) catchingUp(partner int) bool {
	heard := l.totals.LogHeardAt
	return heard != nil && l.behind(partner) && heard[partner] <= l.Now() && l.Now() < heard[partner]+backlogNotices*l.totals.NoticeS
}

// GrantMayBeUnheard reports whether a grant to a nation may have carried unheard of, given whose news is current.
// A majority whose news is current has one of any grant's voters.
func (l *Ledger) GrantMayBeUnheard(to int, isCurrent func(partner int) bool) bool {
	current := 0
	for nation := range l.charter.Nations {
		if nation == l.self || isCurrent(nation) {
			current++
		}
	}
	return current < l.charter.Majority() || slices.ContainsFunc(l.governance.Motions(), func(m *governance.Motion) bool {
		return m.Ruling == nil && m.Motion.Kind == msg.Motion_GRANT && int(m.Motion.Nation) == to && !l.Governance().Failed(m.Motion)
	})
}

// unheardReinstatement names the partners whose news may lift the nation's revocations. It is nil if none may.
func (l *Ledger) unheardReinstatement() *Missing {
	if len(l.totals.Behind)+len(l.unheard) == 0 || !l.GrantMayBeUnheard(l.self, func(partner int) bool { return !l.behind(partner) }) {
		return nil
	}
	return &Missing{Unheard: union(l.totals.Behind, l.unheard), BarredFor: msg.Reason_REVOKED}
}

// calledOff reports whether a search must pass over a contact because of an outage.
func (l *Ledger) calledOff(c Contact, h hopes) bool {
	return l.closures.CallOff(c) && !h.has(hopeOutages) && !(h.has(hopeNews) && l.behind(l.charter.Stations[c.Station].Nation))
}

// unheardClosers returns the partners that have blackouts on a satellite, and may have lifted them.
func (l *Ledger) unheardClosers(ln *lane) (partners []int32) {
	if len(ln.announced) == 0 {
		return nil
	}
	for _, nation := range l.closers(ln.satellite) {
		if l.behind(nation) && len(l.closures.After(flight.BlackoutsKey(ln.satellite, nation), l.Now())) > 0 {
			partners = including(partners, nation)
		}
	}
	return partners
}
