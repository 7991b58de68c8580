package node

import (
	"context"
	"fmt"

	"accord.example/boreal/internal/platform/clock"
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

// Weigh judges some sightings as an order's search does. It says that one can't be had only if an order would be
// refused for good. Where an order would be told to try again, it waits as long as an order may, and then says that too.
func (n *Node) Weigh(ctx context.Context, r *ledger.Request, seen []orbit.Opportunity) ([]Offer, error) {
	ctx, cancel := context.WithTimeout(ctx, submitWithin)
	defer cancel()
	n.leaderHearsMore(ctx) // after an election, this waits to learn which partners to expect
	return n.weigh(ctx, r, seen)
}

func (n *Node) weigh(ctx context.Context, r *ledger.Request, seen []orbit.Opportunity) ([]Offer, error) {
	s, offers := &sighter{node: n, request: r, now: n.Now()}, make([]Offer, len(seen))
	for i, o := range seen {
		for sure := false; !sure; {
			if err := n.Peek(func(l *ledger.Ledger) error { offers[i], sure = s.offer(l, o); return nil }); err != nil {
				return nil, err
			}
			if !sure && !clock.Pause(ctx, vigilEvery/2) {
				return nil, errOfferInDoubt
			}
		}
	}
	return offers, nil
}

func (s *sighter) offer(l *ledger.Ledger, o orbit.Opportunity) (offer Offer, sure bool) {
	p := s.judge(l, sightingOf(o), true)
	offer = Offer{Reason: l.Place(s.request, []*ledger.Sighting{sightingOf(o)}).Reason, Lendable: p == lendable || p == lendableLately, Silent: l.Silent(o.Satellite)}
	switch {
	case p > short:
		return offer, true
	case p == barred:
		return offer, !l.SeeksKey(o.Satellite)
	case p == short && s.node.feed.Lags():
		return offer, false
	}
	return offer, !s.inDoubt(l, o, p)
}
