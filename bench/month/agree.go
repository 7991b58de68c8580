package month

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"accord.example/boreal/client"
)

// recentHours is nearly all of the past that a partner is promised after a checkpoint.
const recentHours = 90

// granted returns a replica's own orders of the recent hours and of all to come, as a partner should see them.
func (n *nation) granted(ctx context.Context, replica int) (claims []client.Claim, err error) {
	for o, err := range client.EvenIfIncomplete(n.desks[replica].AllOrders(ctx, client.OrderFilter{From: n.ago(recentHours)})) {
		if err != nil {
			return nil, err
		}
		if o.Window != nil {
			claims = append(claims, client.Claim{
				Nation: o.Nation, Serial: o.Serial, State: o.State, Satellite: *o.Satellite,
				Start: o.Window.Start, DurationS: o.DurationS, EnergyJ: o.EnergyJ, StorageMB: o.StorageMB,
			})
		}
	}
	return claims, nil
}

// mirrored returns what a replica has of a partner's for the same hours.
func (n *nation) mirrored(ctx context.Context, replica, of int) (claims []client.Claim, err error) {
	for claim, err := range client.EvenIfIncomplete(n.desks[replica].AllClaims(ctx, client.ClaimFilter{Nation: &of, From: n.ago(recentHours)})) {
		if err != nil {
			return nil, err
		}
		claims = append(claims, claim)
	}
	return claims, nil
}

// agree takes two lists of which the first was read first, so its open orders may have moved on.
func agree(first, second []client.Claim) error {
	if len(first) == 0 || len(first) != len(second) {
		return fmt.Errorf("one list has %d orders, and the other %d", len(first), len(second))
	}
	for i, want := range first {
		got := second[i]
		if !want.State.Ended() {
			got.State = want.State
		}
		if got != want {
			return fmt.Errorf("one list has %+v, and the other %+v", want, second[i])
		}
	}
	return nil
}

// checkPartner fails unless each replica of a nation that has returned has the other's orders, one by one.
func (n *nation) checkPartner(ctx context.Context, other *nation) error {
	want, err := other.granted(ctx, 0)
	status, unread := other.desks[0].Status(ctx)
	if err = errors.Join(err, unread); err == nil {
		err = n.awaitNews(ctx, status)
	}
	for i := 0; err == nil && i < len(n.replicas); i++ {
		var got []client.Claim
		if got, err = n.mirrored(ctx, i, other.number); err == nil {
			err = agree(want, got)
		}
	}
	return err
}

// checkReplica fails unless a replica that was emptied has a sibling's orders and one partner's claims,
// one by one, and as many claims of every partner that the history has.
func (n *nation) checkReplica(ctx context.Context, replica, sibling int) error {
	var orders, claims [2][]client.Claim
	var feeds [2][]client.Feeds
	for i, r := range []int{sibling, replica} {
		var failed [2]error
		orders[i], failed[0] = n.granted(ctx, r)
		claims[i], failed[1] = n.mirrored(ctx, r, self+1)
		status, err := n.desks[r].Status(ctx)
		if err = errors.Join(err, failed[0], failed[1]); err != nil {
			return err
		}
		for _, partner := range status.Partners[:absentee-1] {
			feeds[i] = append(feeds[i], partner.Feeds)
		}
	}
	if !slices.Equal(feeds[0], feeds[1]) {
		return fmt.Errorf("of the partners' feeds one replica has %+v, and the other %+v", feeds[0], feeds[1])
	}
	return errors.Join(agree(orders[0], orders[1]), agree(claims[0], claims[1]))
}
