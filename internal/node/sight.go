package node

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

const (
	// A place may be seen thousands of times within the horizon. An order brings the ledger
	// fewSightings of those, or up to freeSightings that have room, since other orders may get there first.
	fewSightings  = 16
	freeSightings = 64
	// sightingsAtALook bounds one look at the ledger, since orders wait meanwhile.
	sightingsAtALook = 64
	// resightEvery is the shortest time in which the queue is gone through.
	resightEvery = time.Second
)

// A prospect is what a sighting offers an order. A higher one is nearer to a grant.
type prospect int

const (
	tooBrief prospect = iota
	revoked
	barred // for want of a key, or of witnesses
	noPass
	behindLane
	short          // it lacks only quota
	silent         // it has room, but its satellite has stopped answering
	lendableLately // by a partner that has only just gone silent
	lendable
	given   // it has room, but only on quota that a partner gave
	onTrust // it has room, but only one partner's stations can take the order up
	free
)

// A sighter picks the sightings that an order for a place brings to the ledger. The ledger can't
// find them itself, since floating point may differ between replicas.
type sighter struct {
	node    *Node
	request *ledger.Request
	now     int64 // when the search began
	allowed escrow.Run
	found   []orbit.Opportunity // earliest first
	whole   bool                // there are no more
	// offered has those that were picked as given or better, and as what. The ledger may ask for more notice than a look at it
	// does, so an order could otherwise be sent back to the same ones for ever.
	offered map[orbit.Opportunity]prospect
	// The mirror shows no floors. So those that seemed lendable are asked for in turn, and then count as short.
	asked    []orbit.Opportunity
	declined map[orbit.Opportunity]bool
	// unsure says that a station in doubt, or a timetable that is being planned, may have spoilt a sighting in the last search.
	unsure    bool
	sawSilent bool // a sighting is left to fall back on if nobody lends
}

func (n *Node) newSighter(ctx context.Context, r *ledger.Request) (*sighter, error) {
	now, err := n.AwaitNow(ctx)
	if err != nil {
		return nil, err
	}
	allowed := r.Range(now+n.charter.CutoffS, n.charter.HorizonS)
	return &sighter{node: n, request: r, now: now, allowed: allowed, offered: map[orbit.Opportunity]prospect{}, declined: map[orbit.Opportunity]bool{}}, nil
}

// first returns the earliest few sightings, whatever they offer.
func (s *sighter) first() (sightings []*ledger.Sighting) {
	s.findMore()
	for _, o := range s.found {
		sightings = append(sightings, sightingOf(o))
	}
	return sightings
}

// findMore finds about as many sightings again as it has.
func (s *sighter) findMore() {
	from, limit := s.allowed.Start, max(len(s.found), fewSightings)
	var begun []orbit.Opportunity // the sky gives these again, clipped
	if len(s.found) > 0 {
		from = s.found[len(s.found)-1].Start
		begun = slices.DeleteFunc(slices.Clone(s.found), func(o orbit.Opportunity) bool { return o.End <= from })
	}
	more := s.node.Opportunities(s.request, from, s.allowed.End, limit+len(begun))
	s.whole = len(more) < limit+len(begun)
	s.found = append(s.found, slices.DeleteFunc(more, func(o orbit.Opportunity) bool {
		return slices.ContainsFunc(begun, func(b orbit.Opportunity) bool { return b.Satellite == o.Satellite && o.Start < b.End })
	})...)
}

// best returns the earliest sightings of those that have the best prospect, and that prospect. Unless
// it is free, every sighting in the order's range has been looked at.
func (s *sighter) best(ctx context.Context) (sightings []*ledger.Sighting, best prospect, err error) {
	var picked, again []orbit.Opportunity
	few := fewSightings
	s.unsure = false
	if len(s.declined) > 0 {
		few = freeSightings
	}
	for next := 0; next < len(s.found) || !s.whole && best < free; {
		if next == len(s.found) {
			s.findMore()
		}
		some := s.found[next:min(next+sightingsAtALook, len(s.found))]
		next += len(some)
		err := s.node.Peek(func(l *ledger.Ledger) error {
			for _, o := range some {
				loansMatter := !s.declined[o] && (best < lendable || best == lendable && len(picked) < few)
				p := s.judge(l, sightingOf(o), loansMatter)
				s.unsure = s.unsure || s.inDoubt(l, o, p)
				switch {
				case s.offered[o] >= given && p >= s.offered[o]:
					again = append(again, o)
				case p > best:
					best, picked = p, append(picked[:0], o)
				case p == best && (len(picked) < few || p >= given && len(picked) < freeSightings):
					picked = append(picked, o)
				}
			}
			return ctx.Err()
		})
		if err != nil {
			return nil, 0, err
		}
		if best == free && len(picked) == freeSightings {
			break
		}
	}
	for _, o := range append(picked, again[:min(len(again), fewSightings)]...) {
		if sightings = append(sightings, sightingOf(o)); best >= given {
			s.offered[o] = min(best, cmp.Or(s.offered[o], free))
		}
	}
	if s.asked = nil; best == lendable {
		s.asked = picked
	}
	return sightings, best, nil
}

// tooSoon returns the last few sightings that come before any command could go up. An order that has
// no others lacks a pass, and must not be told that its place is never seen.
func (s *sighter) tooSoon() (sightings []*ledger.Sighting) {
	r := s.request
	soon := r.Range(s.now, s.node.charter.HorizonS)
	soon.End = min(soon.End, s.allowed.Start+r.DurationS-1)
	for _, o := range s.node.Opportunities(r, soon.Start, soon.End, math.MaxInt) {
		if o.End-o.Start >= r.DurationS {
			sightings = append(sightings, sightingOf(o))
		}
	}
	return sightings[max(len(sightings)-fewSightings, 0):]
}

// decline notes that nobody would lend for the sightings that best returned. It reports whether others may be worth asking for.
func (s *sighter) decline() bool {
	for _, o := range s.asked {
		s.declined[o] = true
	}
	return len(s.asked) >= fewSightings || len(s.asked) > 0 && s.sawSilent
}

// judge returns a sighting's prospect. It takes a while to tell whether anyone could lend, so that is optional.
func (s *sighter) judge(l *ledger.Ledger, sighting *ledger.Sighting, withLoans bool) prospect {
	n, r := s.node, s.request
	if sighting.End-sighting.Start < r.DurationS {
		return tooBrief
	}
	p := l.Place(r, []*ledger.Sighting{sighting})
	switch {
	case p.Satellite < 0:
		return tooBrief
	case p.Silent:
		s.sawSilent = true
		return silent
	case p.OnDeeds:
		return given
	case p.OnTrust:
		return onTrust
	case p.Reason == msg.Reason_NO_REASON:
		return free
	case p.Reason == msg.Reason_BEHIND_LANE, p.Reason == msg.Reason_LANE_FULL:
		return behindLane
	case p.Reason == msg.Reason_NO_PASS:
		return noPass
	case p.Reason == msg.Reason_REVOKED:
		return revoked
	case !p.Short():
		return barred
	case !withLoans:
		return short
	}
	lends := func(reachable func(nation int) bool) bool {
		view := n.Lending(l)
		view.Reachable = reachable
		return lending.NewRound(view).Add(p.Shortfalls(r))
	}
	switch {
	case !lends(n.expects):
		return short
	case !lends(n.feed.Abreast):
		return lendableLately
	}
	return lendable
}

// inDoubt reports whether a sighting might offer more in a moment, when the nation knows its contacts.
func (s *sighter) inDoubt(l *ledger.Ledger, o orbit.Opportunity, p prospect) bool {
	awaitsPlans := (p == noPass || p == short) && beingPlanned(l.ScheduledTo(), s.now, o.End-s.request.DurationS) &&
		hasAStation(l) && wantsAPass(l, s.request, sightingOf(o))
	return awaitsPlans || l.DoubtsStations() && s.stationsMatter(l, o, p)
}

// stationsMatter reports whether a sighting might offer more if the stations in doubt were back.
func (s *sighter) stationsMatter(l *ledger.Ledger, o orbit.Opportunity, p prospect) bool {
	switch p {
	case tooBrief, revoked, behindLane:
		return false
	case noPass:
		return l.MayReach(o.Satellite, o.End)
	case short, lendableLately, lendable:
		return !l.ShortAnyway(s.request, sightingOf(o))
	}
	return true
}

func sightingOf(o orbit.Opportunity) *ledger.Sighting {
	return &ledger.Sighting{Satellite: int32(o.Satellite), Start: o.Start, End: o.End}
}

// resightQueue goes round the queued orders for places, oldest first, while this replica leads. The
// ledger knows only a few sightings of each, which pass or fill up while others come free.
func (n *Node) resightQueue(ctx context.Context) {
	clock.Every(ctx, resightEvery, func() {
		for serial := uint64(0); ctx.Err() == nil; {
			var o *ledger.Order
			if n.look(func(l *ledger.Ledger) { o = l.NextQueuedForAPlace(serial) }); o == nil {
				return
			}
			serial = o.Serial
			clock.Pause(ctx, n.resight(ctx, o)) // so that this takes at most half a processor
		}
	})
}

// resight gives a queued order other sightings, if they offer more than its own. The ledger then
// grants it, or borrowForQueue asks for what it lacks. It returns how long the search took.
func (n *Node) resight(ctx context.Context, o *ledger.Order) (took time.Duration) {
	request := o.Request
	n.look(func(l *ledger.Ledger) { request = l.Awaiting(o) })
	s, err := n.newSighter(ctx, request)
	if err != nil {
		return 0
	}
	has := tooBrief
	var better []*ledger.Sighting
	_ = n.ration.searchers.take(ctx, func() {
		began := time.Now()
		n.look(func(l *ledger.Ledger) {
			for _, sighting := range o.Sightings {
				has = max(has, s.judge(l, sighting, true))
			}
		})
		if sightings, best, err := s.best(ctx); err == nil && best > has && best >= short {
			better = sightings
		}
		took = time.Since(began)
	})
	if better != nil {
		n.duties.do(ctx, &ledger.Command{Does: &ledger.Command_Resight{Resight: &ledger.Resight{Serial: o.Serial, Sightings: better}}})
	}
	return took
}
