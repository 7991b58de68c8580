package mirror

import (
	"maps"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/world/msg"
)

// Retain forgets for good the claims whose windows started more than keepS before now, and the
// log entries that their owner has dropped too. It also forgets every claim with a lower serial than one
// of those. Such a claim's window may be up to a horizon later, so keepS must allow for that. One
// whose window is later still, because its order was queued, is kept until that is as old.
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
	m.save(func(s store.Store) { sh.nation.log().Retain(readingFrom{m.saved, s}, now, chain.KeepS(m.charter)) })
}

// WholeFrom returns the time from which a partner's claims are all kept, by the starts of their
// windows. Earlier ones may have been forgotten, or skipped at a checkpoint.
func (m *Mirror) WholeFrom(nation int) int64 {
	sh := m.shelves[nation]
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if sh.summary.floorSerial > 0 {
		return sh.summary.floorHour*hourS + m.charter.HorizonS
	}
	return sh.summary.floorHour * hourS
}

// forget works in bounded steps. The hours' records go last, so that work which
// a crash cuts short is found again.
func (m *Mirror) forget(sh *shelf, beforeHour int64) {
	const step = 10_000
	// A checkpoint puts the floor ahead of the retention. Within a horizon of it, forgetting by serial could reach hours that count as whole.
	if floorHour := sh.summary.floorHour; beforeHour < 1 || beforeHour < floorHour && beforeHour*hourS+m.charter.HorizonS > floorHour*hourS {
		return
	}
	states := stateScan{nation: sh.nation, saved: m.saved}
	defer states.close()
	next := summary{floorHour: beforeHour, floorSerial: max(sh.summary.floorSerial, sh.nation.serials(m.saved, 0, beforeHour).end)}
	firstKept := next.floorSerial
	var old []*msg.Claim
	for g := range sh.nation.all().read(m.saved, serials{sh.summary.firstSerial, next.floorSerial}) {
		if next.keeps(g.serial, g.start, m.charter.HorizonS) {
			firstKept = min(firstKept, g.serial)
		} else if state := states.of(g.serial); state != lacked {
			old = append(old, g.claim(state))
		}
		if len(old) == step {
			m.drop(sh, old, beforeHour, min(firstKept, g.serial+1))
			old = old[:0]
		}
	}
	m.drop(sh, old, beforeHour, firstKept)
	m.save(func(s store.Store) { sh.nation.deleteHours(s, beforeHour) })
	sh.mu.Lock()
	defer sh.mu.Unlock()
	maps.DeleteFunc(sh.hours, func(number int64, _ *hour) bool { return number < beforeHour })
}

// drop forgets some claims. They must be the nation's oldest by serial, but for stragglers, of which
// none is below firstKept.
func (m *Mirror) drop(sh *shelf, old []*msg.Claim, floorHour int64, firstKept uint64) {
	gone, satellites := serials{sh.summary.firstSerial, sh.summary.firstSerial}, map[int32]bool{}
	sh.mu.Lock()
	for _, claim := range old {
		sh.summary.counts[claim.State]--
		gone.end, satellites[claim.Satellite], satellites[claim.Satellite%sharedLists] = claim.Order+1, true, true
	}
	floor := summary{floorHour: floorHour, floorSerial: max(sh.summary.floorSerial, gone.end)}
	if floorHour >= sh.summary.floorHour {
		sh.summary.floorHour, sh.summary.floorSerial = floor.floorHour, floor.floorSerial
	}
	sh.summary.firstSerial = min(firstKept, floor.floorSerial)
	sh.mu.Unlock()
	stays := func(g glance) bool {
		return g.serial >= floor.floorSerial || floor.keeps(g.serial, g.start, m.charter.HorizonS)
	}
	m.save(func(s store.Store) {
		for _, claim := range old {
			sh.pages.set(m.saved, sh.nation, claim.Order, lacked)
		}
		sh.pages.save(s, sh.nation)
		sh.nation.all().drop(m.saved, s, gone, stays)
		for satellite := range satellites {
			sh.nation.onSatellite(satellite).drop(m.saved, s, gone, stays)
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
