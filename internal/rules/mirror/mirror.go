// Package mirror keeps a replica's copy of its partners' claims.
//
// The copy of each nation is always what some prefix of that nation's signed
// claims log says. It is only news: no grant rests on it, and it can be lost
// and fetched again. A partner that lies can spoil the picture of itself, and
// of nobody else. Memory holds only bounded caches of totals and states, so it does
// not grow with history, and there is nothing to load at a start.
//
// A chunk of a log comes in through Accept. news.go works out what it changes, and
// bundle.go, states.go, hours.go and layout.go save that. page.go answers queries, retain.go
// forgets old claims, checkpoint.go bridges a gap in a log, and copy.go takes over another replica's mirror.
//
// The package has no clock, socket or goroutine. A Mirror is safe for
// concurrent use. If its store panics, it holds no lock, but must be thrown away.
package mirror

import (
	"crypto/ed25519"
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
)

// A Mirror holds the claims of every partner.
type Mirror struct {
	charter *charter.Charter
	saved   store.Reader
	save    func(func(store.Store))
	shelves []*shelf // by nation

	following sync.Mutex
	edition   *charter.Charter // the last that was followed. Guarded by following
	fleet     []model          // of its satellites. Guarded by following
}

// A shelf is what is in memory of one nation's claims.
type shelf struct {
	nation   nation
	writing  sync.Mutex    // held from reading the saved state until it is replaced
	pages    pageCache     // guarded by writing
	laneEnds map[int]int64 // by satellite, or nil. A cache, guarded by writing
	cold     bool          // a cached hour may have unapplied deltas. Guarded by writing

	mu      sync.Mutex // never held while saving, since orders wait for it
	summary summary
	hours   map[int64]*hour // a cache, which only the holder of writing may empty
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

// New returns the mirror that saved holds. The function save must apply its
// argument's writes all or not at all; it is never asked to read.
func New(c *charter.Charter, saved store.Reader, save func(func(store.Store))) *Mirror {
	m := &Mirror{charter: c, saved: saved, save: save}
	m.Follow(c)
	for n := range nation(len(c.Nations)) {
		m.shelves = append(m.shelves, &shelf{nation: n, summary: n.summary(saved), hours: map[int64]*hour{}})
		if _, cutShort := saved.Get(n.key(partUnfinished)); cutShort {
			m.rewrite(m.shelves[n], m.eraser(n))
		}
	}
	return m
}

// Follow has claims judged by a later edition of the charter.
func (m *Mirror) Follow(c *charter.Charter) {
	m.following.Lock()
	defer m.following.Unlock()
	if c != m.edition {
		m.edition, m.fleet = c, modelsOf(c)
	}
}

// Accept takes in a chunk of a nation's claims log. If err is set, nothing has
// changed. A claim that makes no sense is left out, since refusing its chunk
// would hide all that follows; refused then says what was wrong with the first.
func (m *Mirror) Accept(nation int, chunk *msg.Chunk, voice ...ed25519.PublicKey) (e *chain.Extension, refused, err error) {
	sh := m.shelves[nation]
	sh.writing.Lock()
	defer sh.writing.Unlock()
	e, err = sh.nation.log().Check(m.saved, m.charter, chunk, voice...)
	if err != nil || !e.Grows() {
		return e, nil, err
	}
	if e.Skips {
		m.restart(sh, e, voice)
		return e, nil, nil
	}
	news := m.digest(sh, e.Fresh)
	m.saveNews(sh, e, news)
	return e, news.refused, nil
}

func (m *Mirror) saveNews(sh *shelf, e *chain.Extension, news *news) {
	sh.count(news)
	var uncached []int64
	m.save(func(s store.Store) {
		e.Save(s)
		sh.nation.addToLists(s, news.lacked)
		sh.pages.save(s, sh.nation)
		for _, number := range slices.Sorted(maps.Keys(news.hours)) {
			change := news.hours[number]
			h := m.changeCached(sh, number, change)
			if h == nil {
				// Of the rest only what changes is read, or a small chunk could name every hour of a large mirror.
				h, uncached = sh.nation.hourFor(m.saved, number, change), append(uncached, number)
				h.apply(change)
			}
			if h.overflows(change) {
				sh.applyDeltas(h)
			}
			sh.cold = sh.cold || !h.takesDirectly(change)
			sh.nation.saveHour(s, number, h, change)
		}
		sh.nation.setSummary(s, sh.summary)
	})
	sh.mu.Lock()
	defer sh.mu.Unlock()
	for _, number := range uncached {
		delete(sh.hours, number) // a reader may have fetched it before it was saved
	}
	if m.crowded(sh) {
		clear(sh.hours)
	}
}

// count adds the news to the summary.
func (sh *shelf) count(news *news) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	for state, n := range news.counts {
		sh.summary.counts[state] += n
	}
	for _, g := range news.lacked {
		sh.summary.firstSerial = min(sh.summary.firstSerial, g.serial)
	}
}

// changeCached changes an hour in the cache and returns it, or nil if the cache has no room for it.
// It does not read the store under sh.mu, which orders wait for.
func (m *Mirror) changeCached(sh *shelf, number int64, change *change) *hour {
	sh.mu.Lock()
	h, full := sh.hours[number], m.crowded(sh)
	sh.mu.Unlock()
	if h == nil && full {
		return nil
	} else if h == nil {
		h = sh.nation.hour(m.saved, number)
	}
	sh.mu.Lock()
	defer sh.mu.Unlock()
	h.apply(change)
	sh.hours[number] = h
	return h
}

// hour returns an hour's sums, from the cache or else the store. The caller holds sh.mu.
func (m *Mirror) hour(sh *shelf, number int64) *hour {
	h := sh.hours[number]
	if h == nil {
		h = sh.nation.hour(m.saved, number)
		sh.hours[number] = h
	}
	return h
}

// crowded reports whether the cache has grown well beyond the hours that orders can reach.
func (m *Mirror) crowded(sh *shelf) bool { return len(sh.hours) > int(2*m.charter.HorizonS/hourS)+24 }

// peek is hour for a reader, who may ask about any, and so must not make the cache grow without end.
func (m *Mirror) peek(sh *shelf, number int64) *hour {
	if sh.hours[number] == nil && m.crowded(sh) {
		if !sh.writing.TryLock() { // some of the cache may be newer than the store
			return sh.nation.hour(m.saved, number)
		}
		clear(sh.hours)
		sh.writing.Unlock()
	}
	return m.hour(sh, number)
}

// firstSerial is the lowest serial that is kept. Lists start reading there, because a store is slow
// to step over deleted records until it has compacted them.
func (sh *shelf) firstSerial() uint64 {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	return sh.summary.firstSerial
}

// Used returns what a nation has claimed of one hour of one satellite. It reads
// the store only the first time that it is asked about that nation and hour.
func (m *Mirror) Used(nation, satellite int, hour int64) Use {
	sh := m.shelves[nation]
	sh.mu.Lock()
	defer sh.mu.Unlock()
	return m.peek(sh, hour).on(satellite).use.notNegative()
}

// Claimed returns which seconds of one hour of one satellite a nation has claimed.
func (m *Mirror) Claimed(nation, satellite int, hour int64) escrow.Runs {
	sh := m.shelves[nation]
	sh.mu.Lock()
	defer sh.mu.Unlock()
	return slices.Clone(m.peek(sh, hour).on(satellite).runs)
}

// Counts returns how many of a nation's claims the mirror has.
func (m *Mirror) Counts(nation int) Counts {
	sh := m.shelves[nation]
	sh.mu.Lock()
	defer sh.mu.Unlock()
	counts := sh.summary.counts
	for state := range counts {
		counts[state] = max(counts[state], 0)
	}
	return counts
}
