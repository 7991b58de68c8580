package mirror

import (
	"cmp"
	"iter"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/msg"
)

// maxLooks bounds the work for one page, however little matches.
const maxLooks = 250_000

// A Place is a position in the list of all claims, which goes by nation and
// then serial.
type Place struct {
	Nation int
	Serial uint64
}

// A Claim is a nation's claim as it last published it.
type Claim struct {
	Nation int
	*msg.Claim
}

// A Query picks claims. Apart from Limit, its zero value matches all.
type Query struct {
	Nation, Satellite *int
	States            []msg.State
	From, To          int64 // the window touches [From, To); 0 leaves To open
	Start             Place // the first place to look at
	Limit             int
}

func (q Query) wants(state msg.State) bool {
	return state != msg.State_STATE_UNKNOWN && (len(q.States) == 0 || slices.Contains(q.States, state))
}

func (q Query) touches(g glance) bool {
	return g.start+g.durationS > q.From && (q.To == 0 || g.start < q.To)
}

// Claim returns one claim, if the mirror has it.
func (m *Mirror) Claim(of int, serial uint64) (*msg.Claim, bool) {
	if of < 0 || of >= len(m.shelves) || serial > lastSerial {
		return nil, false
	}
	for g := range nation(of).all().read(m.saved, serials{serial, serial + 1}) {
		state := nation(of).states(m.saved, serial/pageSerials)[serial%pageSerials]
		if state != lacked {
			return g.claim(state), true
		}
	}
	return nil, false
}

// Page returns up to q.Limit claims, and where to go on, or nil at the end. A
// page may be short, or even empty, before the end.
func (m *Mirror) Page(q Query) (page []Claim, next *Place) {
	looks := 0
	for of := max(q.Start.Nation, 0); of < len(m.shelves); of++ {
		if q.Nation != nil && *q.Nation != of {
			continue
		}
		for serial, claim := range m.search(nation(of), q) {
			if looks++; looks > maxLooks || claim != nil && len(page) >= max(q.Limit, 1) {
				return page, &Place{of, serial}
			}
			if claim != nil {
				page = append(page, Claim{of, claim})
			}
		}
	}
	return page, nil
}

// search yields the serial of each claim that it looks at, and the claim too if it matches.
func (m *Mirror) search(of nation, q Query) iter.Seq2[uint64, *msg.Claim] {
	return func(yield func(uint64, *msg.Claim) bool) {
		states := stateScan{nation: of, saved: m.saved}
		defer states.close()
		for g := range m.candidates(of, q) {
			var claim *msg.Claim
			if q.touches(g) {
				if state := states.of(g.serial); q.wants(stateOf(state)) {
					claim = g.claim(state)
				}
			}
			if !yield(g.serial, claim) {
				return
			}
		}
	}
}

// mostDays is the most days whose lists a query merges. For a longer time it is about as fast to
// read the list of all claims, between the first serial and the last.
const mostDays = 8

// mostHours is the most hours whose heads a query reads, which is over a year of them. A liar can name millions.
const mostHours = 10_000

// candidates yields every claim that matches, and as few others as it can. If the query names a
// satellite, all are of that satellite.
func (m *Mirror) candidates(of nation, q Query) iter.Seq[glance] {
	within, days := serials{0, lastSerial + 1}, []int64(nil)
	onlyOpen := len(q.States) > 0 && !slices.ContainsFunc(q.States, msg.State.Ended)
	if q.From != 0 || q.To != 0 || onlyOpen {
		within = serials{}
		hours := 0
		// An open claim counts in the hour in which it starts, which may be the one before.
		for number, h := range of.hourHeads(m.saved, max(q.From-hourS, 0)/hourS, max(cmp.Or(q.To, lastSecond)-1, 0)/hourS+1) {
			if hours++; hours > mostHours {
				within, days = serials{0, lastSerial + 1}, nil
				break
			}
			if onlyOpen && h.open <= 0 || !onlyOpen && number < q.From/hourS {
				continue
			}
			within = within.with(h.serials)
			if day := number * hourS / dayS; len(days) <= mostDays && !slices.Contains(days, day) {
				days = append(days, day)
			}
		}
	}
	within.first = max(within.first, m.shelves[of].firstSerial())
	if int(of) == q.Start.Nation {
		within.first = max(within.first, q.Start.Serial)
	}

	switch {
	case q.Satellite != nil:
		return of.ofSatellite(m.saved, int32(*q.Satellite), within)
	case len(days) > 0 && len(days) <= mostDays:
		var indexes []iter.Seq[glance]
		for _, day := range days {
			indexes = append(indexes, of.onDay(day).read(m.saved, within))
		}
		return store.Merge(indexes, false, func(g glance) uint64 { return g.serial })
	}
	return of.all().read(m.saved, within)
}
