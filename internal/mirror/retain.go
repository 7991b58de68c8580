package mirror

import (
	"maps"

	"accord.example/boreal/internal/msg"
	"accord.example/boreal/internal/store"
)

// Retain forgets for good the claims whose windows started more than keepS before now, and the
// log entries that are older than a day. It also forgets every claim with a lower serial than one
// of those. Such a claim's window may be up to a horizon later, so keepS must allow for that.
//
// Going by windows alone would leave the few orders that were booked days ahead
// strewn among deleted records, and a list of the oldest would have to step over them all.
//
// Call it about once a mission hour, with a time that no single clock can have made up.
func (m *Mirror) Retain(now, keepS int64) {
	for _, sh := range m.shelves {
		m.retain(sh, now, keepS)
	}
}

func (m *Mirror) retain(sh *shelf, now, keepS int64) {
	sh.writing.Lock()
	defer sh.writing.Unlock()
	m.forget(sh, (now-keepS)/hourS)
	m.save(func(s store.Store) { sh.nation.log().Retain(readingFrom{m.saved, s}, now, relayKeepS) })
}

// forget works in bounded steps. The hours' records go last, so that work which
// a crash cuts short is found again.
func (m *Mirror) forget(sh *shelf, beforeHour int64) {
	const step = 10_000
	if beforeHour < max(sh.summary.floorHour, 1) {
		return
	}
	states := stateScan{nation: sh.nation, saved: m.saved}
	defer states.close()
	var old []*msg.Claim
	for g := range sh.nation.all().read(m.saved, serials{sh.summary.floorSerial, sh.nation.serials(m.saved, 0, beforeHour).end}) {
		if old = append(old, g.claim(states.of(g.serial))); len(old) == step {
			m.drop(sh, old, beforeHour)
			old = old[:0]
		}
	}
	m.drop(sh, old, beforeHour)
	m.save(func(s store.Store) { sh.nation.deleteHours(s, beforeHour) })
	sh.mu.Lock()
	defer sh.mu.Unlock()
	maps.DeleteFunc(sh.hours, func(number int64, _ *hour) bool { return number < beforeHour })
}

// drop forgets some claims, which must be the nation's oldest by serial.
func (m *Mirror) drop(sh *shelf, old []*msg.Claim, floorHour int64) {
	gone, satellites := serials{sh.summary.floorSerial, sh.summary.floorSerial}, map[int32]bool{}
	sh.mu.Lock()
	for _, claim := range old {
		sh.summary.counts[claim.State]--
		gone.end, satellites[claim.Satellite] = claim.Order+1, true
	}
	sh.summary.floorHour, sh.summary.floorSerial = floorHour, gone.end
	sh.mu.Unlock()
	m.save(func(s store.Store) {
		for _, claim := range old {
			sh.pages.set(m.saved, sh.nation, claim.Order, msg.State_STATE_UNKNOWN)
		}
		sh.pages.save(s, sh.nation)
		sh.nation.all().drop(m.saved, s, gone)
		for satellite := range satellites {
			sh.nation.onSatellite(satellite).drop(m.saved, s, gone)
		}
		sh.nation.setSummary(s, sh.summary)
	})
}

// readingFrom lends reads to a store that can only be written.
type readingFrom struct {
	store.Reader
	writes store.Store
}

func (r readingFrom) Set(key, value []byte)       { r.writes.Set(key, value) }
func (r readingFrom) Delete(key []byte)           { r.writes.Delete(key) }
func (r readingFrom) DeleteRange(from, to []byte) { r.writes.DeleteRange(from, to) }
