package control

import (
	"slices"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

// An order for the best angle slants by up to nearlyDeg more, if it then needs no loan. Near the vertical, that makes a pixel 1% longer.
const nearlyDeg = 5

// Find searches the sky, in the order that the request prefers: the earliest first, or the steepest.
// It is work for a driver's other threads, as in workers.go.
func (s Sight) Find(c *charter.Charter, sky *orbit.Sky) Sighted {
	r, sighted := s.Request, Sighted{ID: s.ID}
	search := r.Search(c, sky)
	if s.Full != nil {
		search.Full = make(map[orbit.Opportunity]bool, len(s.Full))
		for _, pass := range s.Full {
			search.Full[orbit.Opportunity{Satellite: int(pass.Satellite), Start: pass.Start, End: pass.End}] = true
		}
	}
	if s.Sieve != nil || s.Shut != nil {
		search.Worth = func(satellite int, t int64) bool {
			return (satellite >= len(s.Shut) || !s.Shut[satellite]) && (s.Sieve == nil || s.Sieve.Passes(satellite, t))
		}
	}
	all := search.Sightings(s.Within.Start, s.Within.End)
	if r.Image.GetBestAngle() && s.DividesAll {
		all = search.Steepest(s.Within.Start, s.Within.End, r.DurationS)
	} else if r.Image.GetBestAngle() {
		all = search.SteepestThenWhole(s.Within.Start, s.Within.End, r.DurationS, firstParts)
	}
	for _, o := range orbit.First(s.Limit, all) {
		sighted.Sightings = append(sighted.Sightings, SightingOf(o))
	}
	longEnough := func(one *ledger.Sighting) bool { return one.End-one.Start >= r.DurationS }
	if s.Horizon != 0 && len(sighted.Sightings) < s.Limit && !slices.ContainsFunc(sighted.Sightings, longEnough) &&
		search.Dark(s.Within.Start, s.Within.End, r.DurationS) {
		sighted.Darkness = &ledger.Darkness{NextLight: search.NextLight(s.Within.End-r.DurationS, s.Horizon, r.DurationS)}
	}
	return sighted
}

// Admit returns the command that admits an order for a place, with its first sightings.
func Admit(c *charter.Charter, sky *orbit.Sky, r *ledger.Request, now int64) *ledger.Admit {
	const behindS, aheadS = 5, 60 // that the ledger's time is likely to be, at most
	within := r.Range(now-behindS, behindS+c.HorizonS+aheadS)
	sighted := Sight{Request: r, Within: within, Limit: ledger.FewSightings, Horizon: now + c.HorizonS}.Find(c, sky)
	admit := &ledger.Admit{Request: r, Sightings: sighted.Sightings, Darkness: sighted.Darkness}
	if len(admit.Sightings) < ledger.FewSightings {
		admit.Searched, admit.Sky = &ledger.Bounds{Earliest: within.Start, Latest: within.End}, sky.Digest()
	}
	return admit
}

// SightingOf returns an opportunity in the ledger's form.
func SightingOf(o orbit.Opportunity) *ledger.Sighting {
	return &ledger.Sighting{Satellite: int32(o.Satellite), Start: o.Start, End: o.End}
}

// ideal is the prospect beyond which an order has no preference. One that wants the best angle would rather borrow than slant.
func (w *waiter) ideal() prospect {
	if w.request.Image.GetBestAngle() {
		return lendable
	}
	return free
}

// steepen leaves an order that wants the best angle with only the first of its ranked sightings that can still be
// booked, or with one nearly as steep that needs no loan. The rest of the planning then needs to know no angles. If none can, it has them all.
// It reports false if the order should wait, since a steeper sighting needs a lender that will be Up or Down in a moment.
func (p *pass) steepen(w *waiter) (chosen bool) {
	r := w.request
	if !r.Image.GetBestAngle() {
		return true
	}
	if w.ranked == nil {
		w.ranked = w.sightings
	}
	w.sightings, w.untried, w.passedInRanked = w.ranked, nil, nil
	inDoubt := w.turn != 0 && p.lenders(w, expected) != p.lenders(w, askable)
	for i, sighting := range w.ranked {
		satellite, one := int(sighting.Satellite), w.ranked[i:i+1:i+1]
		if p.review(satellite); !r.OnSatellite && p.Ledger.Silent(satellite) {
			continue
		}
		chances := p.behindBookings(chancesOf(p.Ledger, r, one, p.Ledger.Place(r, one)))
		steepest, ok := p.find(p.left, w, chances, askable)
		soon := false
		if !ok && inDoubt {
			steepest, soon = p.find(p.left, w, chances, expected)
		}
		if ok || soon {
			if held, _ := p.heldNearlyAsSteep(p.Ledger, w, steepest, w.ranked[i:]); held != nil {
				one, ok = held, true
			}
			if ok {
				w.sightings, w.untried, w.prospect = one, w.ranked[i:], lendable
			}
			return ok
		}
		w.passedInRanked = w.passedInRanked.Join(p.passedOver(p.quoted, w, one, chances))
	}
	return true
}

// heldNearlyAsSteep returns the first of some ranked sightings that needs no loan and is nearly as steep as a booking,
// with a booking in it. It returns nil if there is none, or if the order insists on the steepest.
func (p *pass) heldNearlyAsSteep(l *ledger.Ledger, w *waiter, steepest lending.Booking, ranked []*ledger.Sighting) (one []*ledger.Sighting, held lending.Booking) {
	r := w.request
	if r.Image.GetSteepest() {
		return nil, held
	}
	slantDeg := func(satellite int, start int64) float64 {
		return l.Orbits().Sky().OffNadirDeg(satellite, r.Target.LonDeg, r.Target.LatDeg, start+r.DurationS/2)
	}
	mostDeg := min(slantDeg(steepest.Satellite, steepest.Window.Start)+nearlyDeg, r.Aim().MaxOffNadirDeg)
	for i, sighting := range ranked[:min(len(ranked), pickedSightings)] {
		satellite := int(sighting.Satellite)
		if max(slantDeg(satellite, sighting.Start), slantDeg(satellite, sighting.End-r.DurationS)) > mostDeg {
			break
		}
		one = ranked[i : i+1 : i+1]
		p.placings++
		placed := l.Place(r, one)
		if placed.Silent || placed.Reason != msg.Reason_NO_REASON {
			continue
		}
		p.review(satellite)
		if b, ok := p.find(p.left, w, p.behindBookings(chancesOf(l, r, one, placed)), nobody); ok {
			return one, b
		}
	}
	return nil, held
}

// passedOver names those whose silence may be all that keeps an order from one sighting, in which it has some chances.
func (p *pass) passedOver(m *lending.Market, w *waiter, one []*ledger.Sighting, chances []ledger.Demand) *ledger.Missing {
	lenders := new(ledger.Missing)
	if b, ok := p.find(m, w, chances, anybody); ok {
		unasked := m.Witnessed().Others(b, p.lenders(w, askable))
		for nation := range p.Partners {
			if unasked.Has(nation) {
				lenders.Partners = append(lenders.Partners, int32(nation))
			}
		}
	}
	return lenders.Join(p.Ledger.MissingFor(w.request, one))
}
