package control

// To place an order in a sighting, and to look for lenders there, takes microseconds. A screen rules out most sightings in far less.

import (
	"slices"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/rules/placement"
)

const (
	// An eager search may miss what a partner has freed within indexLife, and take a later window. The mirror lags by about as much.
	indexLife = 200 * time.Millisecond
	// The ledger says when the nation's own seconds come free. So what the index has of those lasts for ownLife, which only bounds its memory.
	ownLife = 2 * time.Second
	// indexHitsPerRead is about how many answers of an index take as long as one read of the supply.
	indexHitsPerRead = 16
)

// A screen is one search's, for one pass.
type screen struct {
	*pass
	search  *search
	allowed escrow.Run
	routine bool
	since   placement.Reading // it believes nothing older
	hits    int
}

func (p *pass) screen(s *search) *screen {
	sc := &screen{pass: p, search: s, routine: p.Ledger.IsRoutine(s.request), allowed: s.request.Range(p.Ledger.Now(), p.Ledger.Charter().HorizonS)}
	if !s.eager { // no refusal may rest on what is older than its order
		sc.since = s.since
	}
	return sc
}

// mayFit is false only if a sighting has no window after its lane's end, in seconds that are usable. With held, the nation must hold the budget too.
// An eager search's window must also follow a contact, and be clear of bookings. A thorough one's screen knows nothing of
// contacts or blackouts, so nobody's answer could open a sighting that it rules out.
func (sc *screen) mayFit(sighting *ledger.Sighting, u lending.Usable, held bool) bool {
	r, satellite := sc.search.request, int(sighting.Satellite)
	if findsOtherQuota(r) {
		return true
	}
	if sc.hits++; sc.hits%indexHitsPerRead == 0 {
		sc.placings++
	}
	u.Routine = sc.routine
	seen := sc.allowed.Clip(escrow.Run{Start: sighting.Start, End: sighting.End})
	claims := sc.Ledger.ClaimOf(satellite, seen)
	lengthS := r.DurationS + seen.Start - claims.Start
	if !r.Urgent {
		claims.Start = max(claims.Start, sc.Ledger.LaneEnd(satellite))
	}
	// An old reading may rule a sighting out, but one that it lets through is worth a fresh look before it is placed.
	for _, since := range [...]placement.Reading{sc.since, sc.broker.reading} {
		if claims.Len() < lengthS {
			return false
		}
		vacant := sc.supply.Vacant(satellite, claims, u, since)
		if vacant.Longest() < lengthS || sc.search.eager && !sc.clearOfBookings(satellite, vacant, lengthS, held) {
			return false
		}
		if sc.search.eager {
			claims.Start = max(claims.Start, sc.Ledger.Earliest(satellite)-(lengthS-r.DurationS))
		}
	}
	return !held || sc.supply.Awaits(satellite) || sc.holdsBudget(satellite, seen)
}

// clearOfBookings reports whether the orders that are booked leave so many of some vacant seconds in a row.
// If not, and the search would have borrowed those, it notes the last order that is in its way.
func (sc *screen) clearOfBookings(satellite int, vacant escrow.Runs, lengthS int64, held bool) bool {
	booked, span := sc.booked(satellite), escrow.Run{}
	if sc.search.request.Urgent {
		booked.laneEnd = 0
	}
	for _, run := range vacant {
		if run.Len() < lengthS {
			continue
		}
		span, run.Start = run, max(run.Start, booked.laneEnd)
		for left := range booked.claims.Gaps(run) {
			if left.Len() >= lengthS {
				return true
			}
		}
	}
	if !held {
		for _, w := range slices.Backward(booked.waiters) {
			if claim := w.booking.Claim(); claim.End > span.Start && (claim.Start < span.End || w.movesLane()) && !sc.broker.ignores(sc.search.waiter, w) {
				sc.search.blockers = append(sc.search.blockers, w)
				break
			}
		}
	}
	return false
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

// forget drops what the index has had for too long, and what it has of partners on the satellites where something has changed.
func (ss *searches) forget(now time.Duration, changed map[int]bool) {
	if now > ss.indexedAt+ownLife {
		ss.index, ss.indexedAt, ss.partnersAt = placement.Index{}, now, now
	} else if now > ss.partnersAt+indexLife {
		ss.index.ForgetPartners()
		ss.partnersAt = now
	}
	for satellite := range changed {
		ss.index.ForgetPartnersOn(satellite)
	}
}

// bookedSeconds is what waiting orders will take of one satellite. It is far cheaper to work out than a review.
type bookedSeconds struct {
	claims  escrow.Runs
	laneEnd int64
	waiters []*waiter
}

func (b *bookedSeconds) add(w *waiter) {
	b.waiters = append(b.waiters, w)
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

// unbookSeconds takes an order that has left the line out of its satellite's booked seconds.
func (p *pass) unbookSeconds(out *waiter) {
	var left bookedSeconds
	for _, w := range p.booked(out.booking.Satellite).waiters {
		if w != out {
			left.add(w)
		}
	}
	p.bookedOn[out.booking.Satellite] = left
}

// mayHaveRoom is false only if none of an order's sightings has a window on the nation's own quota. It is far cheaper than a placing.
func (p *pass) mayHaveRoom(w *waiter) bool {
	sc := p.screen(&search{waiter: w})
	return slices.ContainsFunc(w.sightings, func(one *ledger.Sighting) bool { return sc.mayFit(one, lending.Usable{Unmoved: true}, true) })
}
