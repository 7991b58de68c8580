package control

import (
	"slices"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/world/msg"
)

const (
	// A place may be seen thousands of times within the horizon. A search picks up to pickedSightings of those,
	// since other orders may get to the first ones first.
	pickedSightings = 64
	searchesAtOnce  = 32
	// A search for the best angle gets so many parts of passes, and then the rest whole, so that an order that fits nowhere costs little.
	// Only if one of those has room does it have them divided too.
	firstParts = 512
)

// A prospect is what a sighting offers an order. A higher one is nearer to a grant.
type prospect int

const (
	unsearched prospect = iota
	hopeless
	silentLender      // only a partner that can't be asked could cover it
	lendableButSilent // a partner could cover it, but its satellite has stopped answering
	silentSatellite   // it has room, but its satellite has stopped answering
	lendable
	given   // it has room, but only on quota that a partner gave
	onTrust // it has room, but only one partner's stations can take the order up
	free
)

// room is the prospect of a placement that has a window, and otherwise hopeless.
func room(p ledger.Placement) prospect {
	switch {
	case p.Reason != msg.Reason_NO_REASON:
		return hopeless
	case p.Silent:
		return silentSatellite
	case p.OnDeeds:
		return given
	case p.OnTrust:
		return onTrust
	}
	return free
}

// mustSearch reports whether an order for a place may do better in other sightings than its own, in which it is placed so.
// A queued order first tries to borrow for those that it has.
func (w *waiter) mustSearch(placed ledger.Placement) bool {
	return w.prospect == unsearched && w.turn != 0 && room(placed) < free || w.prospect >= given && room(placed) < w.prospect
}

// searches picks the best sightings for orders that name a place. The ledger can't find those itself, since floating
// point may differ between replicas.
type searches struct {
	waiting, queued []*waiter
	active          []*search
	restUntil       time.Duration // for queued orders, whose searches take at most half of the time
}

// A search goes through an order's sightings, earliest first, until it has enough that are free or there are no more.
type search struct {
	*waiter
	began  time.Duration
	within escrow.Run
	sight  ID // under way, if any
	limit  int
	enough int // to pick
	found  []*ledger.Sighting
	judged int // of those
	// dividesAll is as in Sight.
	dividesAll bool

	best       prospect
	nearest    ledger.Placement // to a grant, while the best is hopeless
	picked     []*ledger.Sighting
	passed     []*ledger.Sighting // they come before those, and need a loan
	doubtful   []*ledger.Sighting // they hang on a station, a timetable or a key
	passedOver *ledger.Missing    // whose silence ruled out a steeper one than those picked
}

func (ss *searches) add(now time.Duration, w *waiter) {
	if w.searchedFrom = now; w.turn == 0 {
		ss.queued = append(ss.queued, w)
	} else {
		ss.waiting = append(ss.waiting, w)
	}
}

func (ss *searches) sighted(e Sighted) {
	for _, s := range ss.active {
		if s.sight == e.ID {
			s.sight, s.found, s.limit = 0, e.Sightings, s.nextLimit()
			s.darkness = e.Darkness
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
func (s *search) nextLimit() int { return max(3*s.limit, s.enough) }

// tick advances the searches in turn, and returns the orders that have their sightings now. A tick waits for the ledger and
// reads the mirror afresh, so one that served only one search could not keep up with a crisis.
func (ss *searches) tick(p *pass) (done []*waiter) {
	for inTime := p.allowance(); inTime(); {
		ss.begin(p)
		i := slices.IndexFunc(ss.active, func(s *search) bool { return s.sight == 0 })
		if i < 0 {
			break
		}
		s := ss.active[i]
		p.again()
		p.placings += 1 + min(max(len(s.found)-s.judged, 0), pickedSightings)
		if ss.active = slices.Delete(ss.active, i, i+1); s.advance(p) {
			done = append(done, ss.finish(p, s))
		} else {
			ss.active = append(ss.active, s)
		}
	}
	return done
}

// begin starts as many searches as there is room for.
func (ss *searches) begin(p *pass) {
	start := func(list *[]*waiter) {
		w := (*list)[0]
		s := &search{waiter: w, began: p.now, enough: w.wanted(), within: w.request.Range(p.Ledger.Now(), p.Ledger.Charter().HorizonS)}
		if w.all != nil && p.Ledger.Place(w.request, w.all).Satellite >= 0 { // or else only the sky can say if it is dark
			s.found, s.limit, w.all = w.all, ledger.FewSightings, nil
		}
		*list, ss.active = (*list)[1:], append(ss.active, s)
	}
	ss.active = slices.DeleteFunc(ss.active, func(s *search) bool { return !s.waits(p.Ledger) })
	for len(ss.waiting) > 0 && len(ss.active) < searchesAtOnce {
		ss.favourIdleToken()
		start(&ss.waiting)
	}
	if len(ss.queued) > 0 && len(ss.active) == 0 && p.due(ss.restUntil) {
		start(&ss.queued)
	}
}

// finish gives a search's order the sightings that were picked.
func (ss *searches) finish(p *pass, s *search) *waiter {
	w := s.waiter
	w.sightings, w.prospect, w.surveyed = append(s.passed, s.picked...), max(s.best, hopeless), false
	w.ranked, w.passedInSearch = nil, s.passedOver
	if w.retryable = s.best == hopeless && s.doubtful != nil; s.best < lendable {
		w.sightings = append(w.sightings, s.doubtful...)
	}
	if w.turn == 0 {
		if ss.restUntil = p.now + (p.now - s.began); s.best >= lendable {
			p.propose(&ledger.Command{Does: &ledger.Command_Resight{Resight: &ledger.Resight{Serial: w.serial, Sightings: w.sightings}}})
		}
	}
	if w.asked == nil { // its wait for a search uses up no patience with lenders
		w.came += p.now - w.searchedFrom
	}
	return w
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
	coarse, end := s.request.Image.GetBestAngle() && !s.dividesAll, min(s.judged+pickedSightings, len(s.found))
	if coarse && s.judged < firstParts {
		end = min(end, firstParts)
	}
	some, hoped := s.found[min(s.judged, end):end], p.hoped(s.waiter)
	for _, sighting := range some {
		s.consider(p, hoped, sighting)
	}
	s.judged += len(some)
	switch {
	case s.best == s.ideal() && coarse && s.judged > firstParts: // a whole pass has room, and the ledger would take its edge
		*s = search{waiter: s.waiter, began: s.began, enough: s.enough, within: s.within, found: s.found[:firstParts], limit: firstParts, dividesAll: true}
		return false
	case s.best == s.ideal() && (len(s.picked) == s.enough || coarse && s.judged == firstParts):
		return true
	case s.judged < len(s.found):
		return false
	case s.best == s.ideal() && len(s.picked) > s.enough-pickedSightings || len(s.found) < s.limit:
		return true
	}
	s.sight = p.newID()
	p.do(Sight{s.sight, s.request, s.within, s.nextLimit(), p.Ledger.Now() + p.Ledger.Charter().HorizonS, s.dividesAll})
	return false
}

func (s *search) consider(p *pass, hoped *lending.Market, sighting *ledger.Sighting) {
	one := []*ledger.Sighting{sighting}
	placed := p.Ledger.Place(s.request, one)
	if placed.Satellite < 0 { // it is too brief
		return
	}
	if sighting.Start < s.delayedFrom {
		s.delayedFrom = min(s.delayedFrom, p.Ledger.DelayedFrom(s.request, one))
	}
	prospect := min(room(placed), s.ideal())
	// It takes a while to tell whether anyone could lend, so that is done only where it matters.
	if placed.Short() && (s.best < lendable || s.best == lendable && len(s.picked) < s.enough) {
		prospect = p.loanProspect(s.waiter, hoped, placed, s.best)
	}
	if s.request.Image.GetBestAngle() && placed.Reason != msg.Reason_NO_REASON && max(prospect, s.best) < lendable {
		s.passedOver = s.passedOver.Join(p.passedOver(hoped, s.waiter, one, placed.Shortfalls(s.request)))
	}
	// Nobody's answer would open a lane.
	if max(prospect, s.best) == hopeless && placed.Reason != msg.Reason_BEHIND_LANE && len(s.doubtful) < ledger.FewSightings && p.Ledger.MissingFor(s.request, one) != nil {
		s.doubtful = append(s.doubtful, sighting)
	}
	switch same := prospect == s.best; {
	case prospect > s.best || same && prospect == hopeless && placed.Beats(s.nearest):
		if s.best >= lendable && s.movesLane() {
			s.passed = append(s.passed, s.picked[:min(len(s.picked), ledger.FewSightings)]...)
		}
		s.best, s.nearest, s.picked = prospect, placed, one
	case same && prospect >= lendable && len(s.picked) < s.enough, same && len(s.picked) < ledger.FewSightings && !s.nearest.Beats(placed):
		s.picked = append(s.picked, sighting)
	}
}

// loanProspect judges a placement that lacks only quota, as closely as matters beside the best prospect so far. Once one
// sighting is sure to be lendable, the rest are only to fall back on, and a screen will do.
func (p *pass) loanProspect(w *waiter, hoped *lending.Market, placed ledger.Placement, best prospect) prospect {
	chances, lenders, ok := placed.Shortfalls(w.request), expected, false
	if w.request.Queue {
		lenders = askable
	}
	if best >= lendable {
		ok = slices.ContainsFunc(chances, func(d ledger.Demand) bool { return hoped.MayFind(d, p.lenders(w, lenders)) })
	} else {
		_, ok = p.find(hoped, w, chances, lenders)
	}
	if ok && !w.request.OnSatellite && p.Ledger.Silent(placed.Satellite) {
		return lendableButSilent
	} else if ok {
		return lendable
	}
	if best < silentLender {
		if _, ok := p.find(hoped, w, chances, anybody); ok {
			return silentLender
		}
	}
	return hopeless
}
