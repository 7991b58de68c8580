package control

// A search's offers and a dry run's orders are planned as the leader would plan them, but by the mirror alone. Nobody is asked.

import (
	"cmp"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/world/msg"
)

// A dryPass is a pass of no leader's. It heeds those of the partners' floors that it is given.
type dryPass struct {
	*pass
	floors lending.Floors
}

func (v View) dryPass(floors lending.Floors) dryPass {
	s := &step{View: v, rules: v.lending(lending.NewMemory(v.Ledger.Charter()))}
	return dryPass{newBroker(len(v.Partners), 0).newPass(s, nil), floors}
}

// findAboveFloors is find, and also returns lenders that cover the booking. A floor is a count of many satellites, so it
// works out only those of the lenders that a window needs.
func (p dryPass) findAboveFloors(w *waiter, chances []ledger.Demand, t tier) (b lending.Booking, counted lending.Nations, found bool) {
	lenders := p.lenders(w, t)
	for news := true; news; {
		if b, found = p.find(p.left, w, chances, t); !found {
			break
		}
		news, counted = false, lending.Nations{}
		for nation := range p.Partners {
			if p.left.Covers(b, counted) {
				return b, counted, true
			}
			if lenders.Has(nation) && p.left.Others(b, counted).Has(nation) {
				counted.Add(nation)
				for _, slot := range b.Slots() {
					news = p.left.Foretell(p.floors, lending.Source{Lender: nation, Slot: slot}) || news
				}
			}
		}
	}
	return b, counted, found
}

// Lendable forecasts whether partners that are not Down could make up what a placement lacks, above those of their floors
// that are given. They have the last word. The reason is what a refusal would name.
func (v View) Lendable(r *ledger.Request, placed ledger.Placement, floors lending.Floors) (lendable bool, lack msg.Reason) {
	p, w, chances := v.dryPass(floors), &waiter{request: r}, placed.Shortfalls(r)
	if _, _, lendable = p.findAboveFloors(w, chances, expected); lendable || !placed.Short() {
		return lendable, placed.Reason
	}
	if _, _, possible := p.findAboveFloors(w, chances, anybody); possible {
		return false, placed.Reason
	}
	return false, p.left.Lack(chances)
}

// SightingsToTry is how many sightings a dry run needs for an order, where most need some number. The steepest
// parts of passes each lie in one holder's seconds, and half of those are closed to a routine order.
func SightingsToTry(r *ledger.Request, usual int) int {
	if r.Image.GetBestAngle() {
		return 2 * usual
	}
	return usual
}

// Forecast plans the orders of one dry run. An order for a place comes with its first sightings, up to its SightingsToTry.
func (v View) Forecast(mostSightings int, floors lending.Floors) ledger.Forecast {
	type order struct {
		lending.Booking
		lenders lending.Nations
	}
	p := v.dryPass(floors)
	var untaken []order // most dry runs borrow nothing, and need no market
	return func(view *ledger.Ledger, a *ledger.Admit, placed ledger.Placement) (_ ledger.Placement, borrows bool, silent *ledger.Missing) {
		r, w := a.Request, &waiter{request: a.Request}
		if placed.Reason == msg.Reason_NO_REASON && (!r.Image.GetBestAngle() || !view.MayBorrow(r)) {
			demand := ledger.Demand{Placement: placed, DurationS: r.DurationS, Budget: r.Budget()}
			untaken = append(untaken, order{Booking: lending.Booking{Demand: demand, Window: escrow.Run{Start: placed.Start, End: placed.Start + r.DurationS}}})
			return placed, false, nil
		}
		for _, o := range untaken {
			if p.left.Covers(o.Booking, o.lenders) {
				p.left.Take(o.Booking, o.lenders, lending.Wants{})
			}
		}
		untaken = nil
		chances := chancesOf(view, r, a.Sightings, placed)
		atOnce := max(len(chances), 1)
		if r.Image.GetBestAngle() { // they are ranked, so the first that can be had is the best
			atOnce = 1
		}
		for some := range slices.Chunk(chances, atOnce) {
			if b, lenders, found := p.findAboveFloors(w, some, expected); found {
				if r.Image.GetBestAngle() && lenders != (lending.Nations{}) {
					if one, held := p.heldNearlyAsSteep(view, w, b, from(a.Sightings, b)); one != nil {
						b, lenders = held, lending.Nations{}
					}
				}
				b.Start, b.Reason, untaken = b.Window.Start, msg.Reason_NO_REASON, append(untaken, order{b, lenders})
				return b.Placement, lenders != lending.Nations{}, nil
			}
		}
		if b, _, possible := p.findAboveFloors(w, chances, anybody); possible {
			silent = p.silent(w, p.left, b)
		} else if silent = p.perhapsReinstated(chances); silent == nil && placed.Short() {
			placed.Reason = cmp.Or(p.left.Lack(chances), placed.Reason)
		}
		return placed, false, silent.Join(&ledger.Missing{Search: len(a.Sightings) == SightingsToTry(r, mostSightings)})
	}
}

// from drops the sightings before the first that holds a booking.
func from(sightings []*ledger.Sighting, b lending.Booking) []*ledger.Sighting {
	return sightings[max(0, slices.IndexFunc(sightings, func(s *ledger.Sighting) bool {
		return int(s.Satellite) == b.Satellite && s.Start <= b.Window.Start && b.Window.End <= s.End
	})):]
}
