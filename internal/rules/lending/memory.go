package lending

import (
	"maps"
	"sync"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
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
// lenders have run out. Losing it costs a few slow answers. It is safe for
// concurrent use.
type Memory struct {
	charter *charter.Charter

	mu      sync.Mutex
	now     int64
	recent  [][]seen // by satellite, oldest first
	stirred map[int]struct{}
	spent   map[source]remark
}

type seen struct {
	at int64
	ledger.Demand
}

type source struct {
	lender int
	slot   escrow.Slot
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
	return &Memory{charter: c, recent: make([][]seen, len(c.Satellites)), stirred: map[int]struct{}{}, spent: map[source]remark{}}
}

// Observe notes the nation's orders, granted or not.
func (m *Memory) Observe(now int64, demand []ledger.Demand) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if now < m.now { // the time has been set back
		clear(m.recent)
		clear(m.spent)
	}
	m.now = now
	for _, d := range demand {
		recent := m.recent[d.Satellite]
		if len(recent) >= 2*remembered {
			recent = append(recent[:0], recent[remembered:]...)
		}
		for len(recent) > 0 && recent[0].at+staleS < now {
			recent = recent[1:]
		}
		m.recent[d.Satellite], m.stirred[d.Satellite] = append(recent, seen{now, d}), struct{}{}
	}
}

// Stirred returns the satellites that have had orders since it was last called.
func (m *Memory) Stirred() map[int]struct{} {
	m.mu.Lock()
	defer m.mu.Unlock()
	stirred := m.stirred
	m.stirred = map[int]struct{}{}
	return stirred
}

// NoteSpent notes for which wants of an ask its lender has no more to spare. The
// mirror can't show that, since a lender keeps back what it expects to need.
func (m *Memory) NoteSpent(now int64, lender int, ask *msg.Ask, spent []int32) {
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.spent, func(_ source, r remark) bool { return r.until <= now })
	for _, i := range spent {
		if i < 0 || int(i) >= len(ask.Wants) {
			continue
		}
		lacks, from := noSurplus, source{lender, slotOf(ask.Wants[i])}
		if ask.Wants[i].LastCall {
			lacks = noCushion
		}
		m.spent[from] = remark{max(lacks, m.spent[from].lacks), now + spentS}
	}
}

// said returns what a lender has lately said that it lacks of a slot.
func (m *Memory) said(now int64, lender int, slot escrow.Slot) lack {
	m.mu.Lock()
	defer m.mu.Unlock()
	if r := m.spent[source{lender, slot}]; r.until > now {
		return r.lacks
	}
	return noLack
}

// wanted reports whether any order since a time could have used a slot.
func (m *Memory) wanted(slot escrow.Slot, since int64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, s := range m.recent[slot.Satellite] {
		if s.at >= since && s.Range.Clip(escrow.Hour(slot.Hour)).Len() > 0 {
			return true
		}
	}
	return false
}
