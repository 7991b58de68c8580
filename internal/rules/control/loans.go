package control

import (
	"slices"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const (
	// For mirrorLag after an answer, what it says is spare is believed over the mirror, which may not have caught up.
	mirrorLag = 400 * time.Millisecond
	// floorFor is how long a lender is believed to be at its floor.
	floorFor = 5 * time.Second
)

// A loan is one want, from when it is planned until its deeds are in the ledger.
type loan struct {
	lending.Source
	wanted    escrow.Bundle
	fallbacks []*msg.Fallback
	ahead     bool
	state     loanState
	had       uint64 // its lender's last deed to us in the slot, at the time that the want was sent
	// From the answer:
	deeds []*escrow.Deed
	spare *msg.Spare
}

type loanState int

const (
	unsent loanState = iota
	sent
	answered
	proposed
	over
)

// coming is what the loan is expected to add to the ledger's quota.
func (ln *loan) coming(l *ledger.Ledger) (quota escrow.Bundle) {
	if ln.state < answered && !ln.ahead {
		return ln.wanted
	}
	for _, d := range ln.deeds {
		if d.Receiver == l.Nation() && d.ID.Giver == ln.Lender && (l.Book().Lacks(d) || l.Shuns(ln.Slot, ln.Lender)) &&
			(l.Book().ForThisLife(d) || !l.Frozen(ln.Slot)) {
			quota = quota.Plus(d.Bundle())
		}
	}
	return quota
}

// given returns what the ledger has had from the lender since the want was sent, whatever the
// answer claimed, and the number of the last such deed.
func (ln *loan) given(l *ledger.Ledger) (quota escrow.Bundle, last uint64) {
	for _, d := range l.Book().Deeds(ln.Satellite, ln.Hour) {
		if d.ID.Giver == ln.Lender && d.Receiver == l.Nation() && d.ID.Number > ln.had && d.Standing == escrow.Honoured {
			quota, last = quota.Plus(d.Bundle()), max(last, d.ID.Number)
		}
	}
	return quota, last
}

func (b *Broker) loansIn(slot escrow.Slot) (loans []*loan) {
	if d := b.work[slot.Satellite]; d != nil {
		for _, ln := range d.loans {
			if ln.Slot == slot {
				loans = append(loans, ln)
			}
		}
	}
	return loans
}

// A lenderLimit is what a lender has said that it can spare of a slot, where that is less than the mirror shows.
type lenderLimit struct {
	spare escrow.Bundle
	cause ledger.Shortage_Cause
	until time.Duration
	// busyUntil is a mission time. It is set if the lender kept back some of what was asked for ahead.
	busyUntil int64
}

// A floorKey names a lender's floor, which applies to one hour of all satellites of one kind.
type floorKey struct {
	lender int
	kind   charter.Kind
	hour   int64
}

func (b *Broker) floorOf(lender int, slot escrow.Slot) floorKey {
	return floorKey{lender, b.charter.Satellites[slot.Satellite].Kind, slot.Hour}
}

func (b *Broker) atFloor(lender int, slot escrow.Slot) bool {
	return len(b.floors) > 0 && b.now < b.floors[b.floorOf(lender, slot)]
}

// offerFallback tells each lender that other seconds of the booking's range will do, if those asked for are gone.
// Competing borrowers all ask for the earliest seconds, and this saves the loser a round trip.
func (b *Broker) offerFallback(booking lending.Booking, wants lending.Wants) {
	if booking.Range.Len() < 2*booking.DurationS {
		return
	}
	for _, ln := range b.loansIn(booking.Slots()[0]) {
		if asked := lending.Spans(wants[ln.Source].Time); ln.state == unsent && !ln.ahead && len(asked) > 0 && len(ln.fallbacks) < lending.MaxFallbacks {
			ln.fallbacks = append(ln.fallbacks, &msg.Fallback{Asked: asked[0], DurationS: booking.Claim().Len(), By: booking.Range.End})
		}
	}
}

// want adds to what the next asks will say.
func (b *Broker) want(wants lending.Wants, ahead bool) {
	for _, from := range wants.Sources() {
		d := b.workOn(from.Satellite)
		i := slices.IndexFunc(d.loans, func(ln *loan) bool {
			return ln.state == unsent && ln.Source == from && ln.ahead == ahead && len(ln.wanted.Time)+len(wants[from].Time) <= maxSpans
		})
		if i < 0 {
			i, d.loans = len(d.loans), append(d.loans, &loan{Source: from, ahead: ahead})
			b.partners[from.Lender].unsent = append(b.partners[from.Lender].unsent, d.loans[i])
		}
		wanted := d.loans[i].wanted.Plus(wants[from])
		d.loans[i].wanted = escrow.Bundle{Time: wanted.Time[:min(len(wanted.Time), maxSpans)], Budget: wanted.Budget}
	}
}

// isComing reports whether another answer has brought a deed that is not committed yet.
func (b *Broker) isComing(d *escrow.Deed) bool {
	return slices.ContainsFunc(b.loansIn(d.Slot()), func(ln *loan) bool {
		return slices.ContainsFunc(ln.deeds, func(other *escrow.Deed) bool { return other.ID == d.ID })
	})
}

// close ends a loan whose deeds have been proposed, and notes what its lender said that it has left.
func (b *Broker) close(ln *loan) {
	given, _ := ln.given(b.view.Ledger)
	said := b.limits[ln.Source]
	said.spare, said.cause, said.until = lending.BundleOf(ln.spare, ln.Hour), ledger.Shortage_UNKNOWN, b.now+mirrorLag
	withheld := !ln.wanted.Minus(given).Intersect(said.spare).Empty()
	switch {
	case given.Covers(ln.wanted):
	case ln.ahead:
		said.busyUntil = b.view.Ledger.Now() + lending.ForecastS/2
	case ln.spare.GetFloor():
		said.spare, said.cause, said.until = escrow.Bundle{}, ledger.Shortage_FLOOR, b.now+floorFor
		b.floors[b.floorOf(ln.Lender, ln.Slot)] = said.until
	case withheld:
		said.spare, said.cause = escrow.Bundle{}, ledger.Shortage_NOT_DELIVERED
	}
	b.limits[ln.Source] = said
}

func (b *Broker) drop(ln *loan) {
	d := b.workOn(ln.Satellite)
	d.loans = slices.DeleteFunc(d.loans, func(other *loan) bool { return other == ln })
	b.changed.add(ln.Satellite)
}
