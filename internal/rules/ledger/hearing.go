package ledger

import (
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/msg"
)

// silentAfter is how many contacts in a row a satellite must miss to count as silent. One may be the station's fault.
const silentAfter = 2

// hearings records, by satellite, what stations have said of their passes.
type hearings map[int]*Hearing

func loadHearings(r store.Reader) hearings {
	all := hearings{}
	for k, value := range scan(r, hearingPrefix) {
		all[int(keyNumber(k, 0))] = decode(value, new(Hearing))
	}
	return all
}

// note takes in the outcome of a contact over one of a nation's stations.
func (all hearings) note(s store.Store, pass *PassOutcome, nation int, now int64) {
	h := all[int(pass.Satellite)]
	switch {
	case pass.Answered:
		h = &Hearing{HeardAt: now}
	case pass.Start <= h.GetHeardAt() && h.GetHeardAt() <= now: // another station heard it meanwhile
		return
	default:
		h = &Hearing{HeardAt: h.GetHeardAt(), Missed: h.GetMissed() + 1, MissedBy: h.GetMissedBy()}
		if !slices.Contains(h.MissedBy, int32(nation)) {
			h.MissedBy = append(h.MissedBy, int32(nation))
		}
	}
	all[int(pass.Satellite)] = h
	s.Set(key(hearingPrefix, uint64(pass.Satellite)), msg.Encode(h))
}

// notePasses takes in the outcomes that are about real contacts. A station may make others up.
func (l *Ledger) notePasses(passes []*PassOutcome) {
	changed := false
	for _, pass := range passes {
		isIt := func(c Contact) bool { return c.Station == int(pass.Station) && c.Start == pass.Start }
		if pass.Satellite >= 0 && int(pass.Satellite) < len(l.lanes) && slices.ContainsFunc(l.Contacts(int(pass.Satellite)), isIt) {
			was := l.Silent(int(pass.Satellite))
			l.hearings.note(l.store, pass, l.charter.Station(int(pass.Station)).Nation, l.Now())
			changed = changed || was != l.Silent(int(pass.Satellite))
		}
	}
	if changed {
		l.listSilent()
	}
}

func (l *Ledger) listSilent() {
	l.silent = nil
	for satellite := range l.hearings {
		if l.Silent(satellite) {
			l.silent = append(l.silent, satellite)
		}
	}
	slices.Sort(l.silent)
}

// SilentSatellites lists all in service that are Silent, in order. The caller may keep the list, but not change it.
func (l *Ledger) SilentSatellites() []int { return l.silent }

// LastHeard returns when a station last said that a satellite had answered, or 0, and how many contacts it has missed since.
func (l *Ledger) LastHeard(satellite int) (at int64, missed int) {
	h := l.hearings[satellite]
	return h.GetHeardAt(), int(h.GetMissed())
}

// Silent reports whether a satellite in service has missed its last contacts, by the word of the nation's own stations or of
// two partners'. One partner alone could otherwise steer the nation's orders away from a satellite that it wants.
//
// A silent satellite may come back before a window, so that is no reason to refuse an order. It only makes it the last choice.
func (l *Ledger) Silent(satellite int) bool {
	h := l.hearings[satellite]
	return h.GetMissed() >= silentAfter && (len(h.MissedBy) > 1 || slices.Contains(h.MissedBy, int32(l.self))) &&
		l.Now() < l.charter.Satellites[satellite].ServesUntil()
}
