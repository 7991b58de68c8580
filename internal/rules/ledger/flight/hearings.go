package flight

// After each contact a station says whether the satellite answered. One that keeps missing its contacts is silent.

import (
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger/keyspace"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// silentAfter is how many contacts in a row a satellite must miss to count as silent. One may be the station's fault.
const silentAfter = 2

// Hearings records, by satellite, what stations have said of their passes.
type Hearings struct {
	self        int
	bySatellite map[int]*Hearing
	silent      []int // as at the last ListSilent
}

// LoadHearings reads a nation's from its store, which may be empty. ListSilent must follow.
func LoadHearings(self int, r store.Reader) *Hearings {
	all := &Hearings{self: self, bySatellite: map[int]*Hearing{}}
	for k, value := range keyspace.Scan(r, hearingPrefix) {
		all.bySatellite[int(keyspace.Number(k, 0))] = keyspace.Decode(value, new(Hearing))
	}
	return all
}

// Note takes in the outcome of a contact over one of a nation's stations.
func (all *Hearings) Note(s store.Store, pass *PassOutcome, nation int, now int64) {
	h := all.bySatellite[int(pass.Satellite)]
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
	all.bySatellite[int(pass.Satellite)] = h
	s.Set(keyspace.Key(hearingPrefix, uint64(pass.Satellite)), msg.Encode(h))
}

// LastHeard returns when a station last said that a satellite had answered, or 0, and how many contacts it has missed since.
func (all *Hearings) LastHeard(satellite int) (at int64, missed int) {
	h := all.bySatellite[satellite]
	return h.GetHeardAt(), int(h.GetMissed())
}

// Silent reports whether a satellite in service has missed its last contacts, by the word of the nation's own stations or of
// two partners'. One partner alone could otherwise steer the nation's orders away from a satellite that it wants.
//
// A silent satellite may come back before a window, so that is no reason to refuse an order. It only makes it the last choice.
func (all *Hearings) Silent(c *charter.Charter, satellite int, now int64) bool {
	h := all.bySatellite[satellite]
	return h.GetMissed() >= silentAfter && (len(h.MissedBy) > 1 || slices.Contains(h.MissedBy, int32(all.self))) &&
		now < c.Satellites[satellite].ServesUntil()
}

// ListSilent works out SilentSatellites afresh.
func (all *Hearings) ListSilent(c *charter.Charter, now int64) {
	all.silent = nil
	for satellite := range all.bySatellite {
		if all.Silent(c, satellite, now) {
			all.silent = append(all.silent, satellite)
		}
	}
	slices.Sort(all.silent)
}

// SilentSatellites lists all in service that are Silent, in order. The caller may keep the list, but not change it.
func (all *Hearings) SilentSatellites() []int { return all.silent }
