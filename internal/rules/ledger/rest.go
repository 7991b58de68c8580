package ledger

// In a large fleet a tick finds nothing to do on nearly every lane, and finding that out takes a walk through the lane's
// contacts. So a lane that a tick has finished with rests, until the first moment at which there could be more to do.
//
// A rest is not saved. A replica that has just started has none, and must decide just as its siblings do. So a rest
// may always end too soon, but never too late.

import (
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
)

// A rest also ends when one of its lane's bookings changes, or the lane loses a contact. The zero rest is over.
type rest struct {
	basis   restBasis
	until   int64
	looksTo int64 // it ends if the lane gains a contact that starts before this
	// unpressed is for a lane that has work, and so no rest. None of that was pressing then, so ticks that are behind pass it over.
	unpressed moment
}

// A moment is all of a batch that decides what is pressing.
type moment struct{ now, delayS int64 }

// A restBasis is what all lanes' rests depend on.
type restBasis struct {
	wakings           uint64
	hour, scheduledTo int64
	charter           *charter.Charter
}

func (l *Ledger) restBasis() restBasis {
	return restBasis{l.wakings, l.hour(), l.totals.ScheduledTo, l.charter}
}

// contactsChanged must follow whatever may change which contacts count, on any lane.
func (l *Ledger) contactsChanged() { l.contactsRevision, l.wakings = l.totals.Revision, l.wakings+1 }

// restOf works out when seal, acknowledgeDue or retire could next change a lane. Retire must have nothing left to do.
func (l *Ledger) restOf(ln *lane) rest {
	r := rest{until: maxTime}
	if ln.unsealedFrom < maxTime {
		var reach int64
		if reach, r = l.steadyReach(ln); ln.unsealedFrom < reach { // it awaits a loan or a key
			return rest{}
		}
	}
	if due := ln.heldFrom - escrow.HourS + 1; due > l.Now() {
		r.until = min(r.until, due)
	} else if ln.heldFrom < l.Earliest(ln.satellite) {
		return rest{}
	} else {
		r.until = min(r.until, l.tooLateFor(l.nextPass(ln).GetStart()))
	}
	r.basis, r.until = l.restBasis(), min(r.until, ln.bookedFrom+giveUpAfterS)
	return r
}

// tooLateFor returns the time from which a contact with some start is no longer usable.
func (l *Ledger) tooLateFor(start int64) int64 { return l.Now() + start - l.soonest() + 1 }
