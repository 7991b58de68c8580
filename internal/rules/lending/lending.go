// Package lending decides whom to ask for quota, and what to give when asked.
//
// Package control decides when. An order that lacks quota is booked against all that the nation and its partners
// have free (supply.go, market.go), and the partners' part is asked for (take.go). It may have all that a lender
// has free, down to its floor, and a routine one leaves the lender's home half too (package sovereign).
// Each answer says exactly what is left (quote.go).
//
// Quota should be there before the order is, so a nation also asks ahead for what its forecast lacks (forecast.go,
// ahead.go). Against such a guess, a lender keeps what it expects to need, and a "cushion": a little energy and storage
// for an unexpected order of its own (give.go). It gives that up only on a "last call", an ask which says that the borrower's
// next orders would find nothing else. Borrowers fill the cushions again, and return what goes unused (back.go).
//
// Every nation hears every deed, so deeds are kept few: a borrower empties one lender before it turns to the next.
//
// Nothing here can break a promise: the ledger gives only what is free, whatever
// this package says. A wrong guess costs a refusal or a wait. The package has no
// clock, socket or goroutine.
package lending

import (
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// cushionPerMille is the size of a cushion, in thousandths of a satellite's whole hourly budget.
const cushionPerMille = 25

// A Mirror says what partners have claimed, as last heard.
type Mirror interface {
	Used(nation, satellite int, hour int64) mirror.Use
	Claimed(nation, satellite int, hour int64) escrow.Runs
}

// A View is what one replica knows of the Accord. The ledger must not change
// during a call.
type View struct {
	Ledger *ledger.Ledger
	Mirror Mirror
	Memory *Memory // may be nil, if nothing is asked ahead or lent
	// Partners says how the replica stands with each nation.
	Partners []health.Partner
}

// mirrors reports whether the mirror of a partner's claims is current, and the ledger has its terms and deeds.
func (v View) mirrors(partner int) bool {
	return v.Partners[partner].Mirror == health.Up && !v.Partners[partner].Unread
}

// inTouch reports whether a partner can be asked, and the mirror shows what it has.
func (v View) inTouch(partner int) bool {
	return v.Partners[partner].State == health.Up && v.mirrors(partner)
}

// MayDeal reports whether two nations' mandates allow a deed between them on a satellite.
func (v View) MayDeal(giver, receiver, satellite int) bool {
	_, mayGive := v.Ledger.Mandates().Current(giver, satellite)
	_, mayUse := v.Ledger.Mandates().Current(receiver, satellite)
	return giver != receiver && mayGive && mayUse
}

// MayBeReinstated reports whether a partner is revoked on a satellite by news that may be old.
func (v View) MayBeReinstated(partner, satellite int) bool {
	l := v.Ledger
	_, live := l.Mandates().Current(partner, satellite)
	return !live && partner != l.Nation() && !v.mirrors(partner) && l.GrantMayBeUnheard(partner, v.mirrors)
}

// terms returns on what terms a nation lends. They are nil, and so withhold nothing, for a partner whose news
// is not current: it may have dropped those that it last published.
func (v View) terms(nation int) *msg.Terms {
	if nation != v.Ledger.Nation() && !v.mirrors(nation) {
		return nil
	}
	return v.Ledger.Terms(nation)
}

// lends reports whether one nation would lend to another on a satellite.
func (v View) lends(lender, borrower, satellite int) bool {
	terms := v.terms(lender)
	return v.MayDeal(lender, borrower, satellite) &&
		!slices.Contains(terms.GetRefusedPartners(), int32(borrower)) && !slices.Contains(terms.GetRefusedSatellites(), int32(satellite))
}

// dealt is a nation's share of a slot's budget.
func (v View) dealt(nation int, slot escrow.Slot) charter.Budget {
	return v.Ledger.Charter().DealtBudget(slot.Satellite, nation, slot.Hour)
}

// hasLent reports whether a nation holds less of a slot's budget than its share.
func (v View) hasLent(nation int, slot escrow.Slot) bool {
	return !escrow.Covers(v.Ledger.Book().Balance(slot.Satellite, slot.Hour, nation), v.dealt(nation, slot))
}

// hasBorrowed reports whether a nation holds more of a slot's budget than its share.
func (v View) hasBorrowed(nation int, slot escrow.Slot) bool {
	return !escrow.Covers(v.dealt(nation, slot), v.Ledger.Book().Balance(slot.Satellite, slot.Hour, nation))
}

// freeBudget is the energy and storage that a nation holds and has not claimed:
// exactly for our own, and by the mirror for a partner. A mirror that is not current proves no claim,
// since the order may have been cancelled. All that the partner holds may then be free.
func (v View) freeBudget(nation int, slot escrow.Slot) charter.Budget {
	if nation == v.Ledger.Nation() {
		return v.Ledger.FreeBudget(slot.Satellite, slot.Hour)
	}
	balance := v.Ledger.Book().Balance(slot.Satellite, slot.Hour, nation)
	var used mirror.Use
	if v.mirrors(nation) {
		used = v.Mirror.Used(nation, slot.Satellite, slot.Hour)
	}
	return escrow.Excess(balance, charter.Budget{EnergyJ: used.EnergyJ, StorageMB: used.StorageMB})
}

// freeTime is the seconds that a nation holds and has not claimed, known as well as freeBudget is.
func (v View) freeTime(nation int, slot escrow.Slot) escrow.Runs {
	if nation == v.Ledger.Nation() {
		return v.Ledger.Free(slot.Satellite, slot.Hour).Time
	}
	return v.unclaimed(nation, slot, v.Ledger.Book().Held(slot.Satellite, slot.Hour, nation))
}

// unclaimed returns the free part of the seconds that a partner holds.
func (v View) unclaimed(partner int, slot escrow.Slot, held escrow.Runs) escrow.Runs {
	if len(held) > 0 && v.mirrors(partner) {
		if claimed := v.Mirror.Claimed(partner, slot.Satellite, slot.Hour); len(claimed) > 0 {
			held = held.Minus(claimed)
		}
	}
	if closed := v.Ledger.Closed(slot.Satellite); closed != nil {
		held = held.Minus(closed)
	}
	if hour := escrow.Hour(slot.Hour); hour.Start < v.Ledger.Now() {
		return held.Within(escrow.Run{Start: v.Ledger.Now(), End: hour.End})
	}
	return held
}

func (v View) capacity(satellite int) charter.Budget {
	return v.Ledger.Charter().Satellites[satellite].Budget
}

// cushion is what a nation keeps of each hour for its own next few orders, which would
// otherwise wait to have their quota back. Unlike its reserve, it is given up once
// a borrower has used everything else. Every nation works it out alike.
func (v View) cushion(nation int, slot escrow.Slot) charter.Budget {
	if !v.keepsCushion(nation, slot) {
		return v.Ledger.Reserve(slot, nation)
	}
	return escrow.Most(v.Ledger.Reserve(slot, nation), v.fewOrders(slot.Satellite))
}

// keepsCushion reports whether a nation's share of a slot is worth splitting into a loan and a cushion. Small shares are many,
// and a cushion costs several deeds, as it is lent and refilled. Those of all would outgrow a borrower's part of the uplink.
func (v View) keepsCushion(nation int, slot escrow.Slot) bool {
	return escrow.Covers(escrow.Scale(v.dealt(nation, slot), 1, 3), v.fewOrders(slot.Satellite))
}

// fewOrders is the budget of some everyday orders.
func (v View) fewOrders(satellite int) charter.Budget {
	return escrow.Scale(v.capacity(satellite), cushionPerMille, 1000)
}

// spareBudget is what a nation has free above its cushion.
func (v View) spareBudget(nation int, slot escrow.Slot) charter.Budget {
	return escrow.Excess(v.freeBudget(nation, slot), v.cushion(nation, slot))
}

// lendableBudget is what a nation has free above its reserve, and so includes its cushion.
func (v View) lendableBudget(nation int, slot escrow.Slot) charter.Budget {
	free := v.freeBudget(nation, slot)
	if v.terms(nation).GetReservePercent() == 0 {
		return free
	}
	return v.Ledger.Unreserved(nation, slot, escrow.Bundle{Budget: free}).Budget
}

// spareTime is a nation's free seconds, less its reserve.
func (v View) spareTime(nation int, slot escrow.Slot) escrow.Runs {
	return v.lessReserve(nation, slot, v.freeTime(nation, slot))
}

func (v View) lessReserve(nation int, slot escrow.Slot, free escrow.Runs) escrow.Runs {
	if v.terms(nation).GetReservePercent() == 0 {
		return free
	}
	return v.Ledger.Unreserved(nation, slot, escrow.Bundle{Time: free}).Time
}
