package ledger

import (
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// mostToHold bounds the orders that one refusal reads, and that a desk is asked to change.
const mostToHold = 8

// adviseRefusal is advise, with the ways past a lane. A desk can send its order as urgent. Or it can replace the
// acknowledged orders after that window with held ones, which moves the lane's end back.
func (l *Ledger) adviseRefusal(r *Request, sightings []*Sighting, p Placement) *Advice {
	advice := l.advise(r, p)
	if p.Reason != msg.Reason_BEHIND_LANE {
		return advice
	}
	ln := l.laneFor(r, p.Satellite)
	if r.Target != nil {
		if ln, advice.UrgentStart = l.ifUrgent(r, sightings, maxTime); ln != nil {
			advice.BehindOrder = l.lastIn(ln)
		}
	}
	if advice.UrgentStart == 0 || ln.supposed != nil {
		return advice
	}
	serials := ln.serials(escrow.Run{Start: advice.UrgentStart, End: ln.end}, mostToHold+1, anyBooking)
	if len(serials) > mostToHold {
		return advice
	}
	for _, serial := range slices.Backward(serials) {
		o := l.archive().Order(serial)
		if o.GetState() != msg.State_ACCEPTED || o.Request.Scene != nil { // its campaign would order the scene again
			advice.ToHold = nil
			break
		}
		advice.ToHold = append(advice.ToHold, o.Request.Id)
	}
	return advice
}
