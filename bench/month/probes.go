package month

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"time"

	"accord.example/boreal/client"
)

// A probe is one thing that a desk might ask. It fails unless it gets a full answer.
type probe struct {
	name  string
	times int
	ask   func(ctx context.Context, n *nation, replica int) error
}

// pageLength is how many items a listing must find, over however many pages.
const pageLength = 100

// listings is how often each list is asked for. Satellites differ in how many orders
// they have, and the median of 30 at random moved by a quarter from run to run.
const listings = 200

var probes = []probe{
	{"a new order", 1000, func(ctx context.Context, n *nation, replica int) error { return n.order(ctx, replica) }},
	{"an order of any kept day, by id", 1000, func(ctx context.Context, n *nation, replica int) error {
		_, err := n.desks[replica].Order(ctx, orderID(n.days-1-rand.IntN(min(n.days, n.retentionDays)), fmt.Sprint("o", 1+rand.IntN(100_000))))
		return err
	}},
	{"orders: the oldest", listings, orders(func(*nation) (f client.OrderFilter) { return f })},
	{"orders: the newest", listings, orders(func(*nation) client.OrderFilter { return client.OrderFilter{Newest: true} })},
	{"orders: a satellite's", listings, orders(func(*nation) client.OrderFilter { return client.OrderFilter{Satellite: new(rand.IntN(imagers))} })},
	{"orders: cancelled", listings, orders(func(*nation) client.OrderFilter { return client.OrderFilter{States: []client.State{client.Cancelled}} })},
	{"orders: on board", listings, orders(func(*nation) client.OrderFilter { return client.OrderFilter{States: []client.State{client.OnBoard}} })},
	{"orders: a recent hour's", listings, orders(func(n *nation) client.OrderFilter {
		return client.OrderFilter{From: n.ago(6), To: n.ago(5)}
	})},
	{"orders: a satellite's lately", listings, orders(func(n *nation) client.OrderFilter {
		return client.OrderFilter{Satellite: new(rand.IntN(imagers)), From: n.ago(12)}
	})},
	{"claims: the oldest", listings, claims(func(*nation) (f client.ClaimFilter) { return f })},
	{"claims: a satellite's", listings, claims(func(*nation) client.ClaimFilter { return client.ClaimFilter{Satellite: new(rand.IntN(imagers))} })},
	{"claims: a recent hour's", listings, claims(func(n *nation) client.ClaimFilter { return client.ClaimFilter{From: n.ago(6), To: n.ago(5)} })},
	{"claims: a satellite's lately", listings, claims(func(n *nation) client.ClaimFilter {
		return client.ClaimFilter{Satellite: new(rand.IntN(imagers)), From: n.ago(12)}
	})},
	{"claims: on board", listings, claims(func(*nation) client.ClaimFilter { return client.ClaimFilter{States: []client.State{client.OnBoard}} })},
}

func (n *nation) ago(hours time.Duration) time.Time {
	return n.present(n.charter).Add(-hours * time.Hour)
}

// order sends a small order with a random id, and fails unless it is granted.
func (n *nation) order(ctx context.Context, replica int) error {
	order, err := n.desks[replica].Submit(ctx, client.Request{
		ID: cryptorand.Text(), Satellite: new(rand.IntN(imagers)), NotBefore: n.ago(-time.Duration(rand.IntN(48))),
		DurationS: 1, EnergyJ: 1, StorageMB: 1, Acknowledge: client.InTurn,
	})
	if err == nil && order.Window == nil {
		err = fmt.Errorf("the order was %s: %s", order.State, order.Reason)
	}
	return err
}

func orders(filter func(*nation) client.OrderFilter) func(context.Context, *nation, int) error {
	return func(ctx context.Context, n *nation, replica int) error {
		f := filter(n)
		return fillPage(&f.Paging, func() (client.Page[client.Order], error) { return n.desks[replica].Orders(ctx, f) })
	}
}

func claims(filter func(*nation) client.ClaimFilter) func(context.Context, *nation, int) error {
	return func(ctx context.Context, n *nation, replica int) error {
		f := filter(n)
		return fillPage(&f.Paging, func() (client.Page[client.Claim], error) {
			page, err := n.desks[replica].Claims(ctx, f)
			return page.Page, err
		})
	}
}

// fillPage follows the cursor, so that quick but empty pages gain nothing.
func fillPage[T any](paging *client.Paging, read func() (client.Page[T], error)) error {
	for paging.Limit = pageLength; paging.Limit > 0; {
		page, err := read()
		if err != nil {
			return err
		}
		if paging.Limit, paging.Cursor = paging.Limit-len(page.Items), page.Next; paging.Limit > 0 && page.Next == "" {
			return fmt.Errorf("the list ends after %d items", pageLength-paging.Limit)
		}
	}
	return nil
}
