package control

// To place an order in a sighting, and to look for lenders there, takes microseconds. A screen rules out most sightings in far less.

import (
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/rules/placement"
)

const (
	// An eager search may miss what a partner has freed within indexLife, and take a later window. The mirror lags by about as much.
	indexLife = 200 * time.Millisecond
	// indexHitsPerRead is about how many answers of an index take as long as one read of the supply.
	indexHitsPerRead = 16
)

// usable says which unclaimed seconds a screen counts.
type usable struct {
	lenders  lending.Nations // whose seconds count beside the nation's
	unmoved  bool            // only those of the nation's that no deed has moved
	routine  bool            // none of a lender's home half; mayFit sets it
	bookable bool            // only those that follow a contact, and that no waiting order has booked
}

// A screen is one search's, for one pass.
type screen struct {
	*pass
	search  *search
	allowed escrow.Run
	routine bool
	since   placement.Reading // it believes nothing older
	usable  usable
	index   *placement.Index // of those seconds; nil until it is needed
	hits    int
}

func (p *pass) screen(s *search) *screen {
	sc := &screen{pass: p, search: s, routine: p.Ledger.IsRoutine(s.request), allowed: s.request.Range(p.Ledger.Now(), p.Ledger.Charter().HorizonS)}
	if !s.eager { // no refusal may rest on what is older than its order
		sc.since = s.since
	}
	return sc
}

// mayFit is false only if a sighting has no window after its lane's end, in seconds that are usable. Unless those must be bookable, it knows
// nothing of contacts or blackouts, so nobody's answer could open a sighting that it rules out. With held, the nation must hold the budget too.
func (sc *screen) mayFit(sighting *ledger.Sighting, u usable, held bool) bool {
	r, satellite := sc.search.request, int(sighting.Satellite)
	if findsOtherQuota(r) || sc.supply.Awaits(satellite) {
		return true
	}
	if sc.hits++; sc.hits%indexHitsPerRead == 0 {
		sc.placings++
	}
	u.routine = sc.routine && u.lenders != lending.Nations{}
	if sc.index == nil || u != sc.usable {
		sc.usable, sc.index = u, sc.broker.searches.indexOf(u)
	}
	seen := sc.allowed.Clip(escrow.Run{Start: sighting.Start, End: sighting.End})
	claims := sc.Ledger.ClaimOf(satellite, seen)
	lengthS := r.DurationS + seen.Start - claims.Start
	if !r.Urgent {
		claims.Start = max(claims.Start, sc.Ledger.LaneEnd(satellite))
	}
	if !sc.index.MayFit(satellite, claims, lengthS, sc.since) {
		return false
	}
	var booked bookedSeconds
	if u.bookable {
		claims.Start = max(claims.Start, sc.Ledger.Earliest(satellite)-(lengthS-r.DurationS))
		if booked = sc.booked(satellite); !r.Urgent {
			claims.Start = max(claims.Start, booked.laneEnd)
		}
	}
	if claims.Len() < lengthS || held && !sc.holdsBudget(satellite, seen) {
		return false
	}
	vacant := sc.supply.Vacant(satellite, claims, u.lenders, u.unmoved, u.routine)
	if len(vacant) > 0 && len(booked.claims) > 0 {
		vacant = vacant.Minus(booked.claims)
	}
	sc.index.Note(satellite, claims, vacant, sc.since, sc.broker.reading)
	return vacant.Longest() >= lengthS
}

func (sc *screen) holdsBudget(satellite int, seen escrow.Run) bool {
	sc.placings++
	for hour := range seen.Hours() {
		if escrow.Covers(sc.Ledger.FreeBudget(satellite, hour), sc.search.request.Budget()) {
			return true
		}
	}
	return false
}

// findsOtherQuota reports whether a request is placed as if some orders were cancelled, or others granted.
func findsOtherQuota(r *ledger.Request) bool { return len(r.Replaces) > 0 || r.Batch != 0 }

// forget drops what the indexes have of some satellites, on which quota may have come free, and all that they have after indexLife.
func (ss *searches) forget(now time.Duration, satellites map[int]bool) {
	if now > ss.indexedAt+indexLife {
		ss.indexes, ss.indexedAt = nil, now
	}
	for _, index := range ss.indexes {
		for satellite := range satellites {
			index.Forget(satellite)
		}
	}
}

func (ss *searches) indexOf(u usable) *placement.Index {
	if ss.indexes[u] == nil {
		if ss.indexes == nil {
			ss.indexes = map[usable]*placement.Index{}
		}
		ss.indexes[u] = new(placement.Index)
	}
	return ss.indexes[u]
}

// bookedSeconds is what waiting orders will take of one satellite. It is far cheaper to work out than a review.
type bookedSeconds struct {
	claims  escrow.Runs
	laneEnd int64
}

func (b *bookedSeconds) add(w *waiter) {
	if b.claims.Add(w.booking.Claim()); w.movesLane() {
		b.laneEnd = max(b.laneEnd, w.booking.Window.End)
	}
}

func (p *pass) booked(satellite int) bookedSeconds {
	b, known := p.bookedOn[satellite]
	if bookings := p.bookings[satellite]; !known && len(bookings) > 0 {
		for _, w := range bookings {
			b.add(w)
		}
		p.bookedOn[satellite] = b
	}
	return b
}
