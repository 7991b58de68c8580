// Package mirror keeps a replica's copy of its partners' claims and deeds.
//
// The copy of each nation is always what some prefix of that nation's signed claims log says. It is only for
// information: no grant rests on it, and it can be lost and fetched again. A partner that lies can spoil the picture
// of itself, and of nobody else. Memory holds only bounded caches of totals and states, so it does not grow with
// history, and there is nothing to load at a start.
//
// Start at Accept, in this file, which takes a chunk of a log. update.go works out what that changes, and index.go,
// states.go and layout.go save it. deeds.go and bodies.go keep the deeds. page.go answers queries, retain.go forgets
// old claims, and copy.go takes over another replica's mirror.
//
// The package has no clock, socket or goroutine. A Mirror is safe for concurrent use. If its store panics, it holds
// no lock, but must be thrown away.
package mirror

import (
	"maps"
	"slices"
	"sync"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const (
	hourS = 3600
	dayS  = 24 * hourS
	// The log itself is kept only for relaying. It is several times the size of
	// the claims, and whoever is further behind can ask the log's owner.
	relayKeepS = 24 * hourS
)

// A Mirror holds the claims of every partner.
type Mirror struct {
	horizonS int64
	self     int // whose mirror it is
	saved    store.Reader
	save     func(func(store.Store))
	byNation [charter.MaxNations]*nationState // by nation; only the charter's are set

	mu            sync.Mutex
	deedsRevision uint64
	edition       *charter.Charter
}

// A nationState is what is in memory of one nation's claims.
type nationState struct {
	nation  nation
	writing sync.Mutex // held from reading the saved state until it is replaced
	pages   pageCache  // guarded by writing

	mu       sync.Mutex // never held while saving, since orders wait for it
	summary  summary
	hours    map[int64]*hour // a cache, which makeRoom bounds
	progress deedProgress
	rewrites uint64 // counts the times that the copy was given up
}

// Use is what a nation has claimed of one hour of one satellite. Energy and
// storage count in the hour in which a window starts.
type Use struct{ Seconds, EnergyJ, StorageMB int64 }

func (u Use) plus(v Use) Use {
	return Use{u.Seconds + v.Seconds, u.EnergyJ + v.EnergyJ, u.StorageMB + v.StorageMB}
}

// Counts is how many claims are in each msg.State.
type Counts [msg.State_CANCELLED + 1]int64

// Total is the number of claims in any state.
func (c Counts) Total() (total int64) {
	for _, n := range c {
		total += n
	}
	return total
}

// New returns a nation's mirror, as saved holds it. The function save must apply its
// argument's writes all or not at all; it is never asked to read.
func New(c *charter.Charter, self int, saved store.Reader, save func(func(store.Store))) *Mirror {
	m := &Mirror{horizonS: c.HorizonS, self: self, saved: saved, save: save}
	m.Amend(c)
	return m
}

// Amend has the mirror go by a later edition of the charter. Only one caller may do so at a time.
func (m *Mirror) Amend(c *charter.Charter) {
	for n := range nation(len(c.Nations)) {
		if m.byNation[n] != nil {
			continue
		}
		m.byNation[n] = &nationState{nation: n, summary: n.summary(m.saved), progress: n.deedProgress(m.saved), hours: map[int64]*hour{}}
		if _, cutShort := m.saved.Get(n.key(partUnfinished)); cutShort {
			m.rewrite(m.byNation[n], m.eraser(n))
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.edition = c
}

func (m *Mirror) charter() *charter.Charter {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.edition
}

func (m *Mirror) nations() int { return len(m.charter().Nations) }

// Accept takes in a chunk of a nation's claims log. If err is set, nothing has
// changed. A claim or deed that makes no sense is left out, since refusing its chunk
// would hide all that follows; refused then says what was wrong with the first.
func (m *Mirror) Accept(nation int, chunk *msg.Chunk) (e *chain.Extension, refused, err error) {
	ns := m.byNation[nation]
	ns.writing.Lock()
	defer ns.writing.Unlock()
	e, err = ns.nation.log().Check(m.saved, m.charter(), chunk)
	if err != nil || !e.Grows() {
		return e, nil, err
	}
	if e.Skips {
		m.restart(ns, e)
		return e, nil, nil
	}

	u := m.readEntries(ns, e.Fresh)
	changed := m.count(ns, u)
	m.save(func(s store.Store) {
		e.Save(s)
		ns.nation.addToIndexes(s, u.added)
		ns.pages.save(s, ns.nation)
		for _, number := range slices.Sorted(maps.Keys(u.hours)) {
			ns.nation.setHour(s, number, changed[number], u.hours[number].satellites())
		}
		m.saveTurnovers(s, ns.nation, u.deeds)
		if ns.nation.saveDeeds(s, u, changed); u.hasDeeds {
			ns.nation.setDeedProgress(s, u.deedProgress)
		}
		ns.nation.setSummary(s, ns.summary)
	})
	if len(u.deeds) > 0 {
		m.reviseDeeds()
	}
	ns.mu.Lock()
	defer ns.mu.Unlock()
	ns.progress = u.deedProgress
	for _, h := range changed {
		h.unsaved = false
	}
	m.makeRoom(ns)
	return e, u.refused, nil
}

// count adds an update to the sums in memory, and returns the hours that have changed.
func (m *Mirror) count(ns *nationState, u *update) map[int64]*hour {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	for state, n := range u.counts {
		ns.summary.counts[state] += n
	}
	for _, g := range u.added {
		ns.summary.firstSerial = min(ns.summary.firstSerial, g.serial)
	}
	changed := map[int64]*hour{}
	for number, change := range u.hours {
		h := m.hour(ns, number)
		h.serials, h.open, h.unsaved, changed[number] = h.serials.with(change.serials), h.open+change.open, true, h
		for _, e := range change.edits {
			taken := h.taken[e.satellite]
			if taken.use = taken.use.plus(e.use); e.use.Seconds > 0 {
				taken.runs.Add(e.run)
			} else {
				taken.runs.Remove(e.run)
			}
			h.taken[e.satellite] = taken
		}
	}
	m.countDeeds(ns, u, changed)
	return changed
}

// restart begins again at a checkpoint. An order that was granted before it may start up to a horizon later, so only
// the hours after that are known in full.
//
// The deeds are kept. A nation can sign a checkpoint whenever it likes, and must not be able to use one to erase
// deeds that voters have seen or are reading, or to get round the limits on a slot.
func (m *Mirror) restart(ns *nationState, e *chain.Extension) {
	fresh := summary{floorHour: (min(e.Head.TrimmedAt, lastSecond)+m.horizonS)/hourS + 1}
	dealt := ns.progress
	dealt.skipped = dealt.lastDeed
	m.reload(ns, func(s store.Store) {
		for _, part := range []byte{partClaims, partDay, partStates, partHour, partUse, partSatellite} {
			s.DeleteRange(ns.nation.key(part), ns.nation.key(part+1))
		}
		ns.nation.setDeedProgress(s, dealt)
		ns.nation.setSummary(s, fresh)
		e.Save(s)
	})
}

// hour returns an hour's sums, from the cache or else the store. The caller holds ns.mu.
func (m *Mirror) hour(ns *nationState, number int64) *hour {
	h := ns.hours[number]
	if h == nil {
		h = ns.nation.hour(m.saved, number)
		ns.hours[number] = h
	}
	return h
}

// cached is hour for a reader, who may ask about any. The caller holds ns.mu.
func (m *Mirror) cached(ns *nationState, number int64) *hour {
	if ns.hours[number] == nil {
		m.makeRoom(ns)
	}
	return m.hour(ns, number)
}

// taken returns what is claimed of one hour of one satellite. The caller holds ns.mu.
func (m *Mirror) taken(ns *nationState, satellite int, number int64) taken {
	return m.cached(ns, number).taken[int32(satellite)]
}

// makeRoom empties a cache of hours that has grown well beyond those that orders can reach, as it does
// when someone asks about far ones. It keeps those that the store lacks yet. The caller holds ns.mu.
func (m *Mirror) makeRoom(ns *nationState) {
	if len(ns.hours) > int(2*m.horizonS/hourS)+24 {
		maps.DeleteFunc(ns.hours, func(_ int64, h *hour) bool { return !h.unsaved })
	}
}

// firstSerial is the lowest serial that is kept. Queries start reading there, because a store is slow to step over
// deleted records until it has compacted them.
func (ns *nationState) firstSerial() uint64 {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	return ns.summary.firstSerial
}

// Used returns what a nation has claimed of one hour of one satellite. It reads
// the store only for an hour that it has not been asked about lately.
func (m *Mirror) Used(nation, satellite int, hour int64) Use {
	ns := m.byNation[nation]
	ns.mu.Lock()
	defer ns.mu.Unlock()
	u := m.taken(ns, satellite, hour).use
	return Use{max(u.Seconds, 0), max(u.EnergyJ, 0), max(u.StorageMB, 0)}
}

// Claimed returns which seconds of one hour of one satellite a nation has claimed.
func (m *Mirror) Claimed(nation, satellite int, hour int64) escrow.Runs {
	ns := m.byNation[nation]
	ns.mu.Lock()
	defer ns.mu.Unlock()
	return slices.Clone(m.taken(ns, satellite, hour).runs)
}

// Counts returns how many of a nation's claims the mirror has.
func (m *Mirror) Counts(nation int) Counts {
	ns := m.byNation[nation]
	ns.mu.Lock()
	defer ns.mu.Unlock()
	counts := ns.summary.counts
	for state := range counts {
		counts[state] = max(counts[state], 0)
	}
	return counts
}
