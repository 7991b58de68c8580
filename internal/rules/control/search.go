package control

import (
	"cmp"
	"math"
	"slices"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/placement"
	"accord.example/boreal/internal/world/msg"
)

const (
	// A place may be seen thousands of times within the horizon. A thorough search picks up to pickedSightings of those,
	// since other orders may get to the first ones first. An eager one picks only the first, and if that needs a loan, those to guess at.
	pickedSightings, eagerLoans = 64, 2 + passesAhead
	// firstSightings is about what a few hours have, in the founding fleet.
	firstSightings = 128
	searchesAtOnce = 32
	// An eager search can't pause, so it becomes thorough once it has read this much in one go.
	eagerReads = 8 * readsAtATick
	// A search for the best angle gets so many parts of passes, and then the rest whole, so that an order that fits nowhere costs little.
	// Only those of the whole ones that may have room are then divided too.
	firstParts = 512
)

// searches picks the best sightings for orders that name a place. The ledger can't find those itself, since floating
// point may differ between replicas.
type searches struct {
	waiting, queued []*waiter
	active          []*search
	restUntil       time.Duration // for queued orders, whose searches take at most half of the time

	index      placement.Index
	indexedAt  time.Duration // when that was last emptied
	partnersAt time.Duration // when it last forgot partners' seconds
	credits    placement.Credits
}

// A search goes through an order's sightings, earliest first, until it has enough that are free or there are no more.
//
// Most begin eager: they count only what could be booked at once, beside the orders that wait already. An eager search picks in one
// go, and its order is booked before the next search picks. So a burst of orders takes window after window, and none comes back for another try.
// An eager search that finds only booked windows ends, and its order searches again once those bookings have ended.
// One that finds nothing becomes thorough, and counts all that could be hoped for. Only that can end in a refusal.
type search struct {
	*waiter
	began  time.Duration
	within escrow.Run
	sight  ID // under way, if any
	limit  int
	sky    uint64 // the digest of the one in which its last look began
	found  []*ledger.Sighting
	// These are as in Sight.
	dividesAll bool
	full       []*ledger.Sighting
	sieve      *placement.Sieve
	shut       []bool
	// blackedOut is the first sighting that it found in a blackout. It may give a refusal its reason.
	blackedOut *ledger.Sighting
	picks
}

// search has an order's sightings picked afresh.
func (p *pass) search(w *waiter) {
	ss := &p.broker.searches
	if w.searchedFrom, w.since = p.now, p.broker.reading; w.turn == 0 {
		ss.queued = append(ss.queued, w)
	} else {
		ss.waiting = append(ss.waiting, w)
	}
}

// searchesPastBookings has an order search, if its sightings can't be booked and others might be. That is far quicker
// than to wait for the bookings that are in its way, or for a survey.
func (p *pass) searchesPastBookings(w *waiter) bool {
	again := w.request.Target != nil && w.mayBeEager() && (w.prospect == unsearched || w.eager && w.pickedIn != p.broker.reading)
	if again {
		p.search(w)
	}
	return again
}

// mayBeEager reports whether a few sightings will do for an order. They won't if they are to be saved with it in the queue, ranked by
// angle, passed on to its repeats, or surveyed because it has asked in vain.
func (w *waiter) mayBeEager() bool {
	return w.turn != 0 && !w.request.Image.GetBestAngle() && w.rounds < fewAsks && !findsOtherQuota(w.request) && (len(w.after) == 0 || !w.after[0].repeats())
}

func (ss *searches) sighted(e Sighted) {
	for _, s := range ss.active {
		if s.sight == e.ID {
			s.sight, s.found, s.limit = 0, e.Sightings, s.nextLimit()
			s.darkness, s.judged = e.Darkness, min(s.judged, len(s.found)) // an orbit may have changed
		}
	}
}

func (ss *searches) failed(id ID) {
	for _, s := range ss.active {
		if s.sight == id {
			s.sight = 0
		}
	}
}

// nextLimit grows fast, since each look at the sky begins again from the start.
func (s *search) nextLimit() int {
	if s.request.Image.GetBestAngle() {
		return max(3*s.limit, s.enough)
	}
	if first := s.sightings; s.limit == 0 && s.prospect == unsearched && len(first) == ledger.FewSightings {
		// If the order's first sightings show that two looks would get to the end of its range, one is cheaper.
		if spanS := first[len(first)-1].Start - s.within.Start; s.within.Len()*ledger.FewSightings < 3*firstSightings*spanS {
			return 4 * firstSightings
		}
	}
	return max(4*s.limit, firstSightings)
}

// tick advances the searches in turn, and plans each order as soon as it has its sightings. A tick waits for the ledger and
// reads the mirror afresh, so one that served only one search could not keep up with a crisis.
func (ss *searches) tick(p *pass) {
	for inTime := p.allowance(); inTime(); {
		ss.begin(p)
		i := slices.IndexFunc(ss.active, func(s *search) bool { return s.sight == 0 })
		if i < 0 {
			break
		}
		s := ss.active[i]
		p.again()
		p.placings++
		if ss.active = slices.Delete(ss.active, i, i+1); !s.waits(p.Ledger) {
			continue
		}
		over := false
		for most := p.reads() + readsAtATick; !over && s.sight == 0 && p.reads() < most; p.placings++ {
			over = s.advance(p)
		}
		switch w := s.waiter; {
		case !over:
			ss.active = append(ss.active, s)
		case s.eager && s.best < lendable:
			s.end(p)
			p.park(w, nil, ForOtherOrders)
			w.prospect, w.inTheWay = unsearched, s.blockers
		default:
			s.end(p)
			ss.finish(p, s)
			p.plan(w)
		}
	}
}

// begin starts as many searches as there is room for.
func (ss *searches) begin(p *pass) {
	start := func(list *[]*waiter) {
		w := (*list)[0]
		s := &search{waiter: w, began: p.now, within: w.request.Range(p.Ledger.Now(), p.Ledger.Charter().HorizonS)}
		w.eager = w.mayBeEager()
		s.pickAfresh()
		if w.all.holds(p.Ledger, w.request) {
			s.found, s.limit, s.sky = w.all.sightings, max(len(w.all.sightings)+1, ledger.FewSightings), w.all.sky
		} else { // the workers can search the sky while it waits for its turn
			s.lookFurther(p)
		}
		*list, ss.active = (*list)[1:], append(ss.active, s)
	}
	for len(ss.waiting) > 0 && len(ss.active) < searchesAtOnce*p.stretch {
		ss.favourIdleToken()
		start(&ss.waiting)
	}
	if len(ss.queued) > 0 && len(ss.active) == 0 && p.due(ss.restUntil) {
		start(&ss.queued)
	}
}

// finish gives a search's order the sightings that were picked.
func (ss *searches) finish(p *pass, s *search) {
	w := s.waiter
	w.sightings, w.prospect, w.surveyed = append(s.passed, s.picked...), max(s.best, hopeless), false
	w.ranked, w.passedInSearch, w.pickedIn, w.metBlackout = nil, s.passedOver, p.broker.reading, s.blackedOut != nil
	if w.retryable = s.best == hopeless && s.doubtful != nil; s.best < lendable {
		w.sightings = append(w.sightings, s.doubtful...)
	}
	if s.best <= hopeless && s.shut != nil {
		w.sightings = append(w.sightings, s.blackedOut)
	}
	if w.turn == 0 {
		if ss.restUntil = p.now + (p.now - s.began); s.best >= lendable {
			p.propose(&ledger.Command{Does: &ledger.Command_Resight{Resight: &ledger.Resight{Serial: w.serial, Sightings: w.sightings}}})
		}
	}
}

// end keeps a search's sightings for the order's next, if it has found every one.
func (s *search) end(p *pass) {
	if s.all = (everySighting{}); s.turn != 0 && len(s.found) < s.limit && s.sieve == nil && s.shut == nil && !s.request.Image.GetBestAngle() {
		s.all = everySighting{s.found, s.within, s.sky}
	}
	if s.asked == nil { // its wait for a search uses up no patience with lenders
		s.came += p.now - s.searchedFrom
	}
}

// everySighting has all that an order's place has within some range, in one sky. The zero value has none.
type everySighting struct {
	sightings []*ledger.Sighting
	within    escrow.Run
	sky       uint64
}

func everySightingOf(l *ledger.Ledger, r *ledger.Request, sightings []*ledger.Sighting) everySighting {
	return everySighting{sightings, r.Range(l.Now(), l.Charter().HorizonS), l.Orbits().Sky().Digest()}
}

// holds reports whether they are still all that a request has, and one is long enough. If none is, only the sky can say whether it is dark.
func (all everySighting) holds(l *ledger.Ledger, r *ledger.Request) bool {
	allowed := r.Range(l.Now(), l.Charter().HorizonS)
	return all.sky == l.Orbits().Sky().Digest() && allowed.Clip(all.within) == allowed && slices.ContainsFunc(all.sightings, func(one *ledger.Sighting) bool {
		return allowed.Clip(escrow.Run{Start: one.Start, End: one.End}).Len() >= r.DurationS
	})
}

// favourIdleToken puts first the earliest order whose token has no search under way, so that it waits behind no other's flood.
func (ss *searches) favourIdleToken() {
	idle := func(w *waiter) bool {
		return !slices.ContainsFunc(ss.active, func(s *search) bool { return s.by == w.by })
	}
	if i := slices.IndexFunc(ss.waiting, idle); i > 0 {
		w := ss.waiting[i]
		ss.waiting = slices.Insert(slices.Delete(ss.waiting, i, i+1), 0, w)
	}
}

// advance judges some more sightings, or has more found. It reports whether the search is over.
func (s *search) advance(p *pass) bool {
	if s.eager {
		return s.advanceEagerly(p)
	}
	end := min(s.judged+pickedSightings, len(s.found))
	if s.coarse() && s.judged < firstParts {
		end = min(end, firstParts)
	}
	metBlackout := s.blackedOut != nil
	if s.judge(p, end, math.MaxInt); !metBlackout && s.blackedOut != nil && len(s.found) >= s.limit {
		if s.shut = p.shutImagers(s); s.shut != nil {
			s.found, s.limit, s.full, s.sieve = nil, 0, nil, nil
			s.pickAfresh()
		}
	}
	hasEnough, hasAll := s.best == s.ideal() && len(s.picked) == s.enough, s.hasAll()
	switch {
	case s.best == s.ideal() && s.coarse() && s.judged > firstParts: // a whole pass has room, and the ledger would take its edge
		if hasEnough || hasAll {
			s.found, s.limit, s.dividesAll = nil, 0, true
			s.pickAfresh()
		}
	case hasEnough, hasAll, s.best == s.ideal() && s.coarse() && s.judged == firstParts:
		return true
	case s.best == s.ideal() && s.judged == len(s.found) && len(s.picked) > s.enough-pickedSightings:
		return true
	}
	if s.judged == len(s.found) {
		s.lookFurther(p)
	}
	return false
}

// shutImagers marks those that are closed for all of a search's range, whoever answers. It returns nil if there is none.
func (p *pass) shutImagers(s *search) (shut []bool) {
	fleet := len(p.Ledger.Charter().Satellites)
	for satellite := range fleet {
		if len(p.Ledger.Closed(satellite)) == 0 {
			continue
		}
		p.placings++
		whole := []*ledger.Sighting{{Satellite: int32(satellite), Start: s.within.Start, End: s.within.End}}
		if p.Ledger.Place(s.request, whole).Reason == msg.Reason_BLACKOUT && p.Ledger.MissingFor(s.request, whole) == nil {
			if shut == nil {
				shut = make([]bool, fleet)
			}
			shut[satellite] = true
		}
	}
	return shut
}

// coarse reports whether the sightings after the firstParts are whole passes.
func (s *search) coarse() bool { return s.request.Image.GetBestAngle() && !s.dividesAll }

func (s *search) advanceEagerly(p *pass) bool {
	most := p.reads() + eagerReads
	s.pickAfresh()      // other orders have been booked since it last picked
	if !s.movesLane() { // it has no use for a loan, if the nation holds any window
		s.heldOnly = true
		if s.judge(p, len(s.found), most); s.best == free || s.best > lendable && s.hasAll() {
			return true
		}
		s.pickAfresh()
	}
	switch s.judge(p, len(s.found), most); {
	case s.best == free, s.best >= lendable && s.hasAll():
		return true
	case s.judged == len(s.found) && !s.hasAll():
		s.lookFurther(p)
		return false
	case s.hasAll() && p.lenders(s.waiter, likely) == p.lenders(s.waiter, expected):
		if s.foundNoneIn = cmp.Or(s.foundNoneIn, p.broker.reading); len(s.blockers) > 0 {
			return true
		}
	}
	if s.eager = false; s.sieve != nil {
		s.found, s.limit, s.sieve = nil, 0, nil
	}
	s.pickAfresh()
	return false
}

// hasAll reports whether it has judged every sighting of its range.
func (s *search) hasAll() bool { return s.judged == len(s.found) && len(s.found) < s.limit }

// lookFurther has more sightings found. Once it has enough that partners could cover, only the nation's own quota is of interest.
func (s *search) lookFurther(p *pass) {
	l, r := p.Ledger, s.request
	if s.sieve == nil && s.seeksOnlyHeld() && !r.Image.GetBestAngle() && !findsOtherQuota(r) {
		s.sieve = p.broker.searches.credits.Sieve(l.Charter(), l.Nation(), r.Budget(), s.found[len(s.found)-1].Start)
	}
	s.sight, s.sky = p.newID(), l.Orbits().Sky().Digest()
	sight := Sight{ID: s.sight, Request: r, Within: s.within, Limit: s.nextLimit(), Horizon: l.Now() + l.Charter().HorizonS, Shut: s.shut, Sieve: s.sieve}
	if s.dividesAll {
		sight.DividesAll, sight.Full = true, slices.Clip(s.full)
	}
	if s.sieve != nil || s.shut != nil || s.dividesAll { // it has had sightings, and few may be left
		sight.Horizon = 0
	}
	p.do(sight)
}
