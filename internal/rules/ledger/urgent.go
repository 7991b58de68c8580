package ledger

// An urgent order may take free quota before its lane's end. Orders run in the order of their acknowledgments, so the
// same commit withdraws those of the orders after it, and gives them again. Nothing else of those orders changes.
//
// The satellite is told none of this. It runs orders by their windows, and checks only that the lane numbers it has
// rise with those. So a passed order's command keeps its first number, and the urgent order's has none, like a held
// order's. Any segments, of any age and in any order, then agree with each other. The model is spec/urgent.pml.

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// closedTo is the time before which a lane has no place for a request.
func (ln *lane) closedTo(r *Request) int64 {
	if r.Urgent {
		return ln.ranTo
	}
	return ln.end
}

// Holds reports whether a request's grant is sure to leave the lane as it is.
func (r *Request) Holds() bool { return r.Acknowledge == Request_IN_TURN && !r.Urgent }

// waitsItsTurn reports whether a new grant is held. One that passes others can't be, since held orders come last in a lane.
func (o *Order) waitsItsTurn() bool {
	return o.Request.Acknowledge == Request_IN_TURN && o.WentAheadOf == 0
}

// passings has, by satellite, the earliest window that has passed others in the present batch.
type passings map[int]int64

// note counts the acknowledged orders that a new grant passes.
func (all *passings) note(ln *lane, o *Order) {
	if o.Start >= ln.end {
		return
	}
	for b := range ln.from(o.Start) {
		if b.Start >= ln.end {
			break
		}
		o.WentAheadOf++
	}
	if *all == nil {
		*all = passings{}
	}
	(*all)[ln.satellite] = min(o.Start, cmp.Or((*all)[ln.satellite], maxTime))
}

// acknowledgePassed ends a batch, so that an order is written once, however many have passed it.
func (l *Ledger) acknowledgePassed() {
	if l.outcome.passings == nil {
		return
	}
	for _, satellite := range slices.Sorted(maps.Keys(l.outcome.passings)) {
		ln := &l.lanes[satellite]
		var urgent *Order // the last whose number stands
		var highest uint64
		for _, serial := range ln.serials(escrow.Run{Start: l.outcome.passings[satellite], End: ln.end}, math.MaxInt, booking.inLine) {
			o := l.order(serial)
			if o.LaneNumber > highest {
				urgent = o
			} else {
				l.acknowledgeBehind(ln, o, urgent)
			}
			highest = o.LaneNumber
		}
		l.saveLane(ln)
	}
}

func (l *Ledger) acknowledgeBehind(ln *lane, o, urgent *Order) {
	o.Passed = &Passed{By: urgent.Request.Id, Times: o.Passed.GetTimes() + 1, FirstLaneNumber: o.firstLaneNumber()}
	ln.LastNumber++
	o.LaneNumber = ln.LastNumber
	if last := len(o.History) - 1; o.History[last].Kind == Event_PASSED { // or these would push its sealing out of its history
		o.History = o.History[:last]
	}
	l.move(o, o.State, &Event{Kind: Event_PASSED, By: urgent.History[0].By})
}

func (o *Order) firstLaneNumber() uint64 { return cmp.Or(o.Passed.GetFirstLaneNumber(), o.LaneNumber) }

// commandNumber is the lane number that an order's satellite is told, or 0.
func (o *Order) commandNumber() uint64 {
	if o.WentAheadOf > 0 {
		return 0
	}
	return o.firstLaneNumber()
}

// laneDelay says if lanes have kept a request from a window that is delayedS or more before its grant's. Otherwise it returns nil.
func (l *Ledger) laneDelay(r *Request, sightings []*Sighting, start int64) *Advice {
	if r.Image.GetBestAngle() {
		return nil
	}
	if r.Target != nil && l.waitlist.HasID(r.Id) { // the leader's proposal has only the sighting that it chose
		sightings = l.waitlist.byID[r.Id].Sightings
	}
	if ln, sooner := l.ifUrgent(r, sightings, start-delayedS); ln != nil {
		return &Advice{CouldStart: sooner, BehindOrder: l.lastIn(ln)}
	}
	return nil
}

// ifUrgent finds the first window that starts by some time, and that a request is denied only because it is not urgent. The lane is nil if there is none.
func (l *Ledger) ifUrgent(r *Request, sightings []*Sighting, by int64) (on *lane, start int64) {
	for ln, allowed := range l.candidates(r, sightings) {
		if allowed.End = min(allowed.End, by+r.DurationS, ln.end); r.Urgent || allowed.Len() < r.DurationS {
			continue
		}
		// Most grants come here, and most are behind a lane that is simply full. That is quick to see.
		if allowed.Start = max(allowed.Start, l.assuredFrom(ln)); allowed.Len() < r.DurationS {
			continue
		}
		var spent effort
		if allowed.Start, _ = l.firstAffordable(ln, r, allowed, anyQuota, &spent); allowed.Start == 0 {
			continue
		}
		urgent := &Request{Urgent: true, Target: r.Target, DurationS: r.DurationS, EnergyJ: r.EnergyJ, StorageMb: r.StorageMb}
		if !l.MayBorrow(r) {
			urgent.MaxBorrowedS = new(int64)
		}
		if p := l.earliestOn(ln, urgent, allowed, anyQuota, &spent); p.Reason == msg.Reason_NO_REASON {
			on, start, by = ln, p.Start, p.Start-1
		}
	}
	return on, start
}
