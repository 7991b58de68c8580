package control

import (
	"slices"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/world/msg"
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
	if w.eager && w.rounds >= fewAsks && room(placed) < given { // its survey must cover more than a few
		return true
	}
	return w.prospect == unsearched && w.turn != 0 && room(placed) < free || w.prospect >= given && room(placed) < w.prospect
}

// picks is what a search has made of the sightings that it has judged.
type picks struct {
	judged   int
	enough   int  // to pick
	heldOnly bool // it takes no interest in loans
	short    int  // of those judged, how many were found to lack only quota

	best       prospect
	nearest    ledger.Placement // to a grant, while the best is hopeless
	picked     []*ledger.Sighting
	passed     []*ledger.Sighting // they come before those, and need a loan
	doubtful   []*ledger.Sighting // they hang on a station, a timetable or a key
	blockers   []*waiter          // booked, each on a sighting that an eager search could otherwise have had
	passedOver *ledger.Missing    // whose silence ruled out a steeper one than those picked
}

func (s *search) pickAfresh() {
	if s.picks = (picks{enough: eagerLoans}); !s.eager {
		s.enough = s.wanted()
	}
}

// seeksOnlyHeld reports whether a sighting that needs a loan could add nothing to the picks.
func (s *search) seeksOnlyHeld() bool {
	return s.heldOnly || s.best > lendable || s.best == lendable && len(s.picked) >= s.enough
}

// judge goes through the sightings up to some number, until it has enough of the best that there are, or its pass has made so many reads.
func (s *search) judge(p *pass, end, mostReads int) {
	if s.judged >= end {
		return
	}
	sc, market, lenders := p.screen(s), p.left, p.lenders(s.waiter, likely)
	if !s.eager {
		market, lenders = p.hoped(s.waiter), p.lenders(s.waiter, expected)
	}
	for ; s.judged < end && p.reads() < mostReads && (s.best < s.ideal() || len(s.picked) < s.enough); s.judged++ {
		one := []*ledger.Sighting{s.found[s.judged]}
		if s.movesLane() && one[0].Start < s.delayedFrom {
			s.delayedFrom = min(s.delayedFrom, p.Ledger.DelayedFrom(s.request, one))
		}
		// Even a full sighting may give a refusal its reason, or be saved with a queued order.
		mayHelp := s.mayHelp(sc, one[0], lenders)
		if mayHelp || !s.eager && s.best <= hopeless && s.short < ledger.FewSightings {
			mayHelp = s.consider(p, market, one, mayHelp)
		}
		if !mayHelp && s.judgesWholePass() {
			s.full = append(s.full, one[0])
		}
	}
}

func (s *search) judgesWholePass() bool { return s.coarse() && s.judged >= firstParts }

// mayHelp is false only if a sighting could neither better the picks nor add to them, whoever answered.
func (s *search) mayHelp(sc *screen, sighting *ledger.Sighting, lenders lending.Nations) bool {
	switch {
	case s.seeksOnlyHeld():
		return sc.mayFit(sighting, lending.Usable{Unmoved: s.best > given || s.best == given && len(s.picked) >= s.enough}, true)
	case !s.eager && (s.best < silentLender || s.best < lendable && s.request.Image.GetBestAngle() || s.judgesWholePass()):
		lenders = lending.Everyone
	}
	return sc.mayFit(sighting, lending.Usable{Lenders: lenders}, false)
}

// consider adds a sighting to the picks, if it is good enough. For a whole pass, it reports whether any part may have room.
func (s *search) consider(p *pass, market *lending.Market, one []*ledger.Sighting, mayHelp bool) bool {
	p.placings++
	placed, sighting := p.Ledger.Place(s.request, one), one[0]
	if placed.Satellite < 0 { // it is too brief
		return false
	}
	if placed.Short() {
		s.short++
	} else if placed.Reason == msg.Reason_BLACKOUT && s.blackedOut == nil && !s.eager {
		s.blackedOut = sighting
	}
	prospect := min(room(placed), s.ideal())
	switch {
	case s.eager:
		if prospect = s.bookable(p, placed); prospect < lendable {
			return false
		}
	case placed.Short() && mayHelp && !s.seeksOnlyHeld():
		prospect = p.loanProspect(s.waiter, market, placed, s.best)
	}
	var silent *ledger.Missing
	if mayHelp && s.request.Image.GetBestAngle() && placed.Reason != msg.Reason_NO_REASON && prospect < lendable && (s.best < lendable || s.judgesWholePass()) {
		silent = p.passedOver(market, s.waiter, one, placed.Shortfalls(s.request))
		s.passedOver = s.passedOver.Join(silent)
	}
	// Nobody's answer would open a lane.
	if mayHelp && max(prospect, s.best) == hopeless && placed.Reason != msg.Reason_BEHIND_LANE && len(s.doubtful) < ledger.FewSightings && p.Ledger.MissingFor(s.request, one) != nil {
		s.doubtful = append(s.doubtful, sighting)
	}
	switch same := prospect == s.best; {
	case prospect > s.best || same && prospect == hopeless && placed.Beats(s.nearest):
		if s.best >= lendable && s.movesLane() {
			s.passed = append(s.passed, s.picked[:min(len(s.picked), ledger.FewSightings)]...)
		}
		if s.best, s.nearest, s.picked = prospect, placed, one; s.eager && prospect > lendable {
			s.enough = 1
		}
	case same && prospect >= lendable && len(s.picked) < s.enough, same && len(s.picked) < ledger.FewSightings && prospect < lendable && !s.nearest.Beats(placed):
		s.picked = append(s.picked, sighting)
	}
	return prospect > hopeless || silent != nil
}

// bookable is the prospect of a placement beside the orders that are booked already. Once one sighting is sure
// to be had, the rest are only to fall back on, and the screen's word will do.
func (s *search) bookable(p *pass, placed ledger.Placement) prospect {
	prospect := room(placed)
	if placed.Short() && !s.seeksOnlyHeld() && (s.request.OnSatellite || !p.Ledger.Silent(placed.Satellite)) {
		prospect = lendable
	}
	if prospect < lendable || prospect <= s.best || prospect > lendable && len(p.booked(placed.Satellite).claims) == 0 {
		return prospect
	}
	p.review(placed.Satellite)
	chances := p.behindBookings(chancesOf(p.Ledger, s.request, nil, placed))
	if prospect > lendable {
		if _, ok := p.find(p.left, s.waiter, chances, nobody); ok {
			return prospect
		}
	}
	if s.seeksOnlyHeld() {
		return hopeless
	}
	if _, ok := p.find(p.left, s.waiter, chances, likely); ok {
		return lendable
	}
	return hopeless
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
