package node

import (
	"context"
	"fmt"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/ledger"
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
	for i, o := range seen {
		for sure := false; !sure; {
			if err := n.Peek(func(l *ledger.Ledger) error { offers[i], sure = weigh(n.driver.view(l), r, o); return nil }); err != nil {
				return nil, err
			}
			if !sure && !clock.Pause(ctx, tickInterval) {
				return nil, errOfferInDoubt
			}
		}
	}
	return offers, nil
}

func weigh(v control.View, r *ledger.Request, o orbit.Opportunity) (offer Offer, sure bool) {
	one := []*ledger.Sighting{control.SightingOf(o)}
	placed := v.Ledger.Place(r, one)
	offer.Lendable, offer.Reason = v.Lendable(r, placed)
	offer.Silent = v.Ledger.Silent(o.Satellite)
	return offer, placed.Reason == msg.Reason_NO_REASON || offer.Lendable || !v.Ledger.AwaitsNews(r, one)
}
