package mirror

import (
	"maps"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/msg"
)

// Retain forgets for good the deeds and claims whose windows started more than keepS before now, and the
// log entries that are older than a day. It also forgets every claim with a lower serial than one
// of those. Such a claim's window may be up to a horizon later, so keepS must allow for that. One
// whose window is later still, because its order was queued, is kept until that is as old.
//
// Going by windows alone would leave the few orders that were booked days ahead
// strewn among deleted records, and a list of the oldest would have to step over them all.
//
// Call it about once a mission hour, with a time that no single clock can have made up.
func (m *Mirror) Retain(now, keepS int64) {
	for _, ns := range m.byNation[:m.nations()] {
		m.retain(ns, now, keepS)
	}
}

func (m *Mirror) retain(ns *nationState, now, keepS int64) {
	ns.writing.Lock()
	defer ns.writing.Unlock()
	m.forget(ns, (now-keepS)/hourS)
	ns.uncacheBefore(now/hourS - 1)
	m.save(func(s store.Store) { ns.nation.log().Retain(readingFrom{m.saved, s}, now, relayKeepS) })
}

// forget works in bounded steps. The hours' records go last, so that work which
// a crash cuts short is found again.
func (m *Mirror) forget(ns *nationState, beforeHour int64) {
	const step = 10_000
	if beforeHour < max(ns.summary.floorHour, 1) {
		return
	}
	states := stateScan{nation: ns.nation, saved: m.saved}
	defer states.close()
	next := summary{floorHour: beforeHour, floorSerial: max(ns.summary.floorSerial, ns.nation.serials(m.saved, 0, beforeHour).end)}
	firstKept := next.floorSerial
	var old []*msg.Claim
	for g := range ns.nation.all().read(m.saved, serials{ns.summary.firstSerial, next.floorSerial}) {
		if next.keeps(g.serial, g.start, m.horizonS) {
			firstKept = min(firstKept, g.serial)
		} else if state := states.of(g.serial); state != msg.State_STATE_UNKNOWN {
			old = append(old, g.claim(state))
		}
		if len(old) == step {
			m.drop(ns, old, beforeHour, min(firstKept, g.serial+1))
			old = old[:0]
		}
	}
	m.drop(ns, old, beforeHour, firstKept)
	m.forgetDeeds(ns, beforeHour)
	m.save(func(s store.Store) { ns.nation.deleteHours(s, beforeHour) })
	ns.uncacheBefore(beforeHour)
}

// uncacheBefore frees the memory of hours that no order can use. The caller holds ns.writing, so all are saved.
func (ns *nationState) uncacheBefore(beforeHour int64) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	maps.DeleteFunc(ns.hours, func(number int64, _ *hour) bool { return number < beforeHour })
}

// drop forgets some claims, which must be the nation's oldest by serial. Stragglers among those are kept, and none of
// them is below firstKept.
func (m *Mirror) drop(ns *nationState, old []*msg.Claim, floorHour int64, firstKept uint64) {
	gone, satellites := serials{ns.summary.firstSerial, ns.summary.firstSerial}, map[int32]bool{}
	ns.mu.Lock()
	for _, claim := range old {
		ns.summary.counts[claim.State]--
		gone.end, satellites[claim.Satellite] = claim.Order+1, true
	}
	ns.summary.floorHour, ns.summary.floorSerial = floorHour, max(ns.summary.floorSerial, gone.end)
	ns.summary.firstSerial = min(firstKept, ns.summary.floorSerial)
	ns.mu.Unlock()
	stays := func(g indexEntry) bool {
		return g.serial >= ns.summary.floorSerial || ns.summary.keeps(g.serial, g.start, m.horizonS)
	}
	m.save(func(s store.Store) {
		for _, claim := range old {
			ns.pages.set(m.saved, ns.nation, claim.Order, msg.State_STATE_UNKNOWN)
		}
		ns.pages.save(s, ns.nation)
		ns.nation.all().drop(m.saved, s, gone, stays)
		for satellite := range satellites {
			ns.nation.onSatellite(satellite).drop(m.saved, s, gone, stays)
		}
		ns.nation.setSummary(s, ns.summary)
	})
}

// readingFrom joins a reader to a store that can only be written.
type readingFrom struct {
	store.Reader
	writes store.Store
}

func (r readingFrom) Set(key, value []byte)       { r.writes.Set(key, value) }
func (r readingFrom) Delete(key []byte)           { r.writes.Delete(key) }
func (r readingFrom) DeleteRange(from, to []byte) { r.writes.DeleteRange(from, to) }
