package ledger

// Some orders are placed in a lane that doesn't exist yet: without the orders that they replace, or with the earlier orders of their
// all-or-nothing batch. Searches then work on a copy of the lane, so nothing needs undoing if they fail. Only a real grant changes the real one.

import (
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// No real order has firstSupposedSerial, or any after it.
const firstSupposedSerial uint64 = 0xff << 56

// A Supposition is one way in which a lane's copy differs from it.
type Supposition struct {
	Claim  escrow.Run
	Hour   int64 // that pays
	Budget charter.Budget
	// TakenBy is the id of the order that would take all that. If it is empty, all that would come free.
	TakenBy string
}

// BehindLaneEnd reports whether the order's window must come after its satellite's LaneEnd.
func (p Placement) BehindLaneEnd() bool { return !p.Urgent && p.Supposed == nil }

// laneFor returns the lane in which a request would find itself on a satellite.
func (l *Ledger) laneFor(r *Request, satellite int) *lane {
	ln := &l.lanes[satellite]
	if len(r.Replaces) == 0 && r.Batch == 0 {
		return ln
	}
	w := l.waitlist.byID[r.Id]
	if w == nil {
		return ln.without(l.freedBy(r))
	}
	ln = ln.without(w.Freed) // as they were noted, since the leader's planning can't look orders up
	for i, window := range w.Together.GetWindows() {
		if int(window.Satellite) != satellite {
			continue
		}
		if ln == &l.lanes[satellite] {
			ln = ln.copy()
		}
		ln.suppose(w.Together.Orders[i].Request, window.Start)
	}
	return ln
}

// copy takes no longer for more bookings. The result is good only until the lane next changes.
func (ln *lane) copy() *lane {
	other, shared := *ln, *ln.bookings // Copy writes to its tree, which other readers may be using
	other.bookings, other.supposed, other.uses = shared.Copy(), slices.Clip(ln.supposed), make(map[int64]*use, len(ln.uses))
	for hour, u := range ln.uses {
		other.uses[hour] = &use{budget: u.budget}
	}
	return &other
}

// without returns the lane as it would be if some orders were cancelled. A sealed one frees nothing, since it may yet run.
func (ln *lane) without(freed []*Freed) *lane {
	original := ln
	for _, f := range freed {
		if !ln.wouldFree(f) {
			continue
		}
		b, _ := ln.bookings.Get(at(f.Start))
		if ln == original {
			ln = ln.copy()
		}
		ln.drop(b.serial, b.Start)
		ln.supposed = append(ln.supposed, Supposition{Claim: ln.claim(b.Run), Hour: b.Start / escrow.HourS, Budget: b.budget})
	}
	return ln
}

func (ln *lane) wouldFree(f *Freed) bool {
	b, booked := ln.bookings.Get(at(f.Start))
	return int(f.Satellite) == ln.satellite && booked && b.serial == f.Serial && b.unsealed()
}

// suppose books a window in a lane's copy, and returns the order that its grant would make. That is nil if the window has been taken.
func (ln *lane) suppose(r *Request, start int64) *Order {
	o := &Order{Serial: firstSupposedSerial + uint64(len(ln.supposed)), Request: r, State: msg.State_HELD, Satellite: int32(ln.satellite), Start: start, History: []*Event{{}}}
	if ln.clashes(o) {
		return nil
	}
	if new(passings).note(ln, o); !o.waitsItsTurn() {
		o.State, o.LaneNumber = msg.State_ACCEPTED, ln.LastNumber+1
	}
	ln.put(o)
	ln.supposed = append(ln.supposed, Supposition{ln.claim(o.Window()), start / escrow.HourS, r.Budget(), r.Id})
	return o
}

// lastIn returns the id of a lane's last acknowledged order.
func (l *Ledger) lastIn(ln *lane) string {
	for _, s := range ln.supposed {
		if s.TakenBy != "" && s.Claim.End == ln.end {
			return s.TakenBy
		}
	}
	return l.archive().Order(ln.last().serial).GetRequest().GetId()
}

// A rehearsal is a view of the ledger in which several orders can be placed in turn. Its other methods are good only for searches.
type rehearsal struct{ *Ledger }

func (l *Ledger) rehearse(orders store.Reader) rehearsal {
	view := *l
	view.store, view.outcome, view.reading, view.lanes = nil, nil, orders, slices.Clone(l.lanes)
	view.allowances = l.allowances.Rehearsal()
	return rehearsal{&view}
}

func (h rehearsal) free(freed []*Freed) {
	for i, f := range freed {
		if group, seconds := h.allowances.Draw(f.Serial); h.lanes[f.Satellite].wouldFree(f) {
			h.allowances.Suppose(group, -seconds)
		}
		h.lanes[f.Satellite] = *h.lanes[f.Satellite].without(freed[i : i+1])
	}
}

// take is grant without any record of it.
func (h rehearsal) take(r *Request, p Placement) *Order {
	h.free(h.freedBy(r))
	h.supposeBorrowing(r, p)
	ln := &h.lanes[p.Satellite]
	if ln.supposed == nil {
		*ln = *ln.copy()
	}
	return ln.suppose(r, p.Start)
}
