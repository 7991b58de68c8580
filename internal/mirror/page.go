package mirror

import (
	"cmp"
	"iter"
	"slices"

	"accord.example/boreal/internal/msg"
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

func (q Query) matches(c *msg.Claim) bool {
	return (q.Satellite == nil || *q.Satellite == int(c.Satellite)) &&
		(len(q.States) == 0 || slices.Contains(q.States, c.State)) &&
		c.Start+c.DurationS > q.From && (q.To == 0 || c.Start < q.To)
}

// Claim returns one claim, if the mirror has it.
func (m *Mirror) Claim(of int, serial uint64) (*msg.Claim, bool) {
	if of < 0 || of >= len(m.shelves) {
		return nil, false
	}
	value, ok := m.saved.Get(nation(of).claimKey(serial))
	if !ok {
		return nil, false
	}
	return unpackClaim(serial, value), true
}

// Page returns up to q.Limit claims, and where to go on, or nil at the end. A
// page may be short, or even empty, before the end.
func (m *Mirror) Page(q Query) (page []Claim, next *Place) {
	looks := 0
	for of := max(q.Start.Nation, 0); of < len(m.shelves); of++ {
		if q.Nation != nil && *q.Nation != of {
			continue
		}
		for claim := range m.candidates(nation(of), q) {
			if looks++; looks > maxLooks {
				return page, &Place{of, claim.Order}
			}
			if !q.matches(claim) {
				continue
			}
			if len(page) >= max(q.Limit, 1) {
				return page, &Place{of, claim.Order}
			}
			page = append(page, Claim{of, claim})
		}
	}
	return page, nil
}

func (m *Mirror) candidates(of nation, q Query) iter.Seq[*msg.Claim] {
	within := serials{0, lastSerial + 1}
	if q.From != 0 || q.To != 0 {
		within = of.serials(m.saved, max(q.From, 0)/hourS, max(cmp.Or(q.To, lastSecond)-1, 0)/hourS+1)
	}
	if int(of) == q.Start.Nation {
		within.first = max(within.first, q.Start.Serial)
	}
	if q.Satellite == nil {
		return of.claims(m.saved, within)
	}
	satellite := int32(*q.Satellite)
	return func(yield func(*msg.Claim) bool) {
		for key := range m.saved.Scan(of.indexKey(satellite, within.first), of.indexKey(satellite, within.end)) {
			if claim, ok := m.Claim(int(of), lastNumber(key)); ok && !yield(claim) {
				return
			}
		}
	}
}
