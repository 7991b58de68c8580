package node

import (
	"context"
	"fmt"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

// An Offer is what an order would get if a sighting were its only one.
type Offer struct {
	Reason   msg.Reason // why it has no window on what the nation holds, if so
	Lendable bool       // a forecast, since the lenders have the last word
	Silent   bool       // the satellite has stopped answering
}

var errOfferInDoubt = fmt.Errorf("%w: it can't tell yet whether an opportunity can be had", ErrUnavailable)

// Weigh judges some sightings as an order's search does. Where an order would wait for news, it
// waits as long as a desk may, and then says to try again.
func (n *Node) Weigh(ctx context.Context, r *ledger.Request, seen []orbit.Opportunity) ([]Offer, error) {
	ctx, cancel := context.WithTimeout(ctx, submitWithin)
	defer cancel()
	offers := make([]Offer, len(seen))
	var floors lending.Floors // read once an offer needs a loan
	for i, o := range seen {
		for sure := false; !sure; {
			if err := n.Peek(func(l *ledger.Ledger) error { offers[i], sure = weigh(n.driver.view(l), r, o, floors); return nil }); err != nil {
				return nil, err
			}
			if offers[i].Lendable && floors == nil {
				floors, sure = n.readFloors(), false
			} else if !sure && !clock.Pause(ctx, tickInterval) {
				return nil, errOfferInDoubt
			}
		}
	}
	return offers, nil
}

// readFloors leaves out the partners whose claims the mirror may lack.
func (n *Node) readFloors() lending.Floors {
	var partners []int
	for nation := range n.charter.Nations {
		if nation != n.Nation() && n.Feed().Filled(nation) {
			partners = append(partners, nation)
		}
	}
	floors := lending.Floors{}
	_ = n.Feed().WithMirror(func(m *mirror.Mirror) { floors = lending.ReadFloors(m, partners...) }) // a damaged mirror shows no floor
	return floors
}

func weigh(v control.View, r *ledger.Request, o orbit.Opportunity, floors lending.Floors) (offer Offer, sure bool) {
	one := []*ledger.Sighting{control.SightingOf(o)}
	placed := v.Ledger.Place(r, one)
	placed.Routine = false // an order for just this opportunity would be pinned to it
	offer.Lendable, offer.Reason = v.Lendable(r, placed, floors)
	offer.Silent = v.Ledger.Silent(o.Satellite)
	return offer, placed.Reason == msg.Reason_NO_REASON || offer.Lendable || !v.Ledger.AwaitsNews(r, one)
}
