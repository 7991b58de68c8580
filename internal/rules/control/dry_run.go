package control

import (
	"cmp"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/world/msg"
)

// Forecast plans the orders of one dry run, going by the mirror and asking nobody. An order for a place
// comes with its first sightings, up to some number.
func (v View) Forecast(mostSightings int) ledger.Forecast {
	p := newBroker(len(v.Partners), 0).newPass(&step{View: v, rules: v.lending(lending.NewMemory(v.Ledger.Charter()))}, nil)
	var untaken []lending.Booking // most dry runs borrow nothing, and need no market
	return func(view *ledger.Ledger, a *ledger.Admit, placed ledger.Placement) (_ ledger.Placement, borrows bool, silent *ledger.Missing) {
		r, w := a.Request, &waiter{request: a.Request}
		if placed.Reason == msg.Reason_NO_REASON && !r.Image.GetBestAngle() {
			demand := ledger.Demand{Placement: placed, DurationS: r.DurationS, Budget: r.Budget()}
			untaken = append(untaken, lending.Booking{Demand: demand, Window: escrow.Run{Start: placed.Start, End: placed.Start + r.DurationS}})
			return placed, false, nil
		}
		lenders := p.lenders(w, expected)
		for _, b := range untaken {
			if p.left.Covers(b, lenders) {
				p.left.Take(b, lenders, lending.Wants{})
			}
		}
		untaken = nil
		chances := chancesOf(view, r, a.Sightings, placed)
		atOnce := max(len(chances), 1)
		if r.Image.GetBestAngle() { // they are ranked, so the first that can be had is the best
			atOnce = 1
		}
		for some := range slices.Chunk(chances, atOnce) {
			if b, found := p.find(p.left, w, some, expected); found {
				b.Start, b.Reason, untaken = b.Window.Start, msg.Reason_NO_REASON, append(untaken, b)
				return b.Placement, !p.left.Covers(b, lending.Nations{}), nil
			}
		}
		if b, possible := p.find(p.left, w, chances, anybody); possible {
			silent = p.silent(w, p.left, b)
		} else if placed.Short() {
			placed.Reason = cmp.Or(p.left.Lack(chances), placed.Reason)
		}
		return placed, false, silent.Join(&ledger.Missing{Search: len(a.Sightings) == mostSightings})
	}
}
