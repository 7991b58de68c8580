package lending

import (
	"maps"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
)

const (
	// remembered is how many of a satellite's latest orders are kept, at the least.
	remembered = 256
	// staleS is the age at which an order says nothing about the next ones.
	staleS = escrow.HourS
	// spentS is how long a lender that has no more to spare is not asked ahead.
	spentS = 20 * 60
)

// Memory is what a replica has noticed lately: its nation's orders, and which
// lenders have run out. Losing it costs a few slow answers.
type Memory struct {
	charter *charter.Charter

	now     int64
	recent  [][]seen  // by satellite, oldest first
	lulls   [][2]lull // by satellite
	stirred map[int]struct{}
	spent   map[Source]remark
	floors  map[fleetHour]floorRemark
}

type seen struct {
	at int64
	ledger.Demand
	// scattered says of an expected order that its range is narrow, and may lie anywhere near there. Only its budget can be foreseen.
	scattered bool
}

// A remark is what a lender has said that it has run out of.
type remark struct {
	lacks lack
	until int64
}

type lack int

const (
	noLack lack = iota
	noSurplus
	noCushion // and so no surplus either
)

// NewMemory returns an empty memory.
func NewMemory(c *charter.Charter) *Memory {
	return &Memory{charter: c, recent: make([][]seen, len(c.Satellites)), lulls: make([][2]lull, len(c.Satellites)), stirred: map[int]struct{}{}, spent: map[Source]remark{}, floors: map[fleetHour]floorRemark{}}
}

// Follow makes room for the satellites that a later edition of the charter has added.
func (m *Memory) Follow(c *charter.Charter) {
	if added := len(c.Satellites) - len(m.recent); added > 0 {
		m.charter, m.recent, m.lulls = c, append(m.recent, make([][]seen, added)...), append(m.lulls, make([][2]lull, added)...)
	}
}

// Observe notes the nation's orders, granted or not.
func (m *Memory) Observe(now int64, demand []ledger.Demand) {
	if now < m.now { // the time has been set back
		clear(m.recent)
		clear(m.spent)
		clear(m.floors)
	}
	m.now = now
	for _, d := range demand {
		for i := range m.lulls[d.Satellite] {
			m.lulls[d.Satellite][i].observe(d.Short() || d.OnDeeds)
		}
		recent := m.recent[d.Satellite]
		if len(recent) >= 2*remembered {
			recent = append(recent[:0], recent[remembered:]...)
		}
		for len(recent) > 0 && recent[0].at+staleS < now {
			recent = recent[1:]
		}
		m.recent[d.Satellite], m.stirred[d.Satellite] = append(recent, seen{at: now, Demand: d}), struct{}{}
	}
}

// Stirred returns the satellites that have had orders since it was last called.
func (m *Memory) Stirred() []int {
	defer clear(m.stirred)
	return slices.Sorted(maps.Keys(m.stirred))
}

// NoteSpent notes that a lender has no more to spare for guesses, perhaps not even on a last call. The
// mirror can't show that, since a lender keeps back what it expects to need.
func (m *Memory) NoteSpent(now int64, from Source, lastCall bool) {
	lacks := noSurplus
	if lastCall {
		lacks = noCushion
	}
	m.spent[from] = remark{max(lacks, m.said(now, from)), now + spentS}
}

// Forget drops the remarks that have run out.
func (m *Memory) Forget(now int64) {
	maps.DeleteFunc(m.spent, func(_ Source, r remark) bool { return r.until <= now })
	maps.DeleteFunc(m.floors, func(_ fleetHour, r floorRemark) bool { return r.until <= now })
}

// said returns what a lender has lately said that it lacks of a slot.
func (m *Memory) said(now int64, from Source) lack {
	if m == nil || m.spent[from].until <= now {
		return noLack
	}
	return m.spent[from].lacks
}

// planEnded reports whether a slot's loans were needed only by orders for particular moments, all of which came before a time.
func (m *Memory) planEnded(slot escrow.Slot, by int64) (ended bool) {
	for _, s := range m.recent[slot.Satellite] {
		if (s.Short() || s.OnDeeds) && s.Range.Clip(escrow.Hour(slot.Hour)).Len() > 0 {
			if ended = s.at < by && s.Range.Len() <= narrowS; !ended {
				break
			}
		}
	}
	return ended
}

// wanted reports whether any order since a time has needed a loan, and could have used a slot.
func (m *Memory) wanted(slot escrow.Slot, since int64) bool {
	for _, s := range m.recent[slot.Satellite] {
		if (s.Short() || s.OnDeeds) && s.at >= since && s.Range.Clip(escrow.Hour(slot.Hour)).Len() > 0 {
			return true
		}
	}
	return false
}
