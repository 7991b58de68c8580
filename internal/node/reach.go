package node

import (
	"context"

	"google.golang.org/grpc/connectivity"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/wire"
)

// answers reports whether one try at a new connection succeeds before ctx ends.
func (n *Node) answers(ctx context.Context, whom wire.Identity) bool {
	conn, err := n.endpoint.Dial(whom)
	if err != nil {
		return false
	}
	defer conn.Close()
	conn.Connect()
	for {
		state := conn.GetState()
		if state == connectivity.Ready || state == connectivity.TransientFailure || !conn.WaitForStateChange(ctx, state) {
			return state == connectivity.Ready
		}
	}
}

func (n *Node) lendersHeard() (lenders []int32) {
	for nation := range n.charter.Nations {
		if nation != n.Nation() && n.feed.Abreast(nation) {
			lenders = append(lenders, int32(nation))
		}
	}
	return lenders
}

// blind reports whether the replica might ask more partners if its mirror were whole.
func (n *Node) blind() bool {
	for nation := range n.charter.Nations {
		if nation != n.Nation() && n.feed.Blind(nation) {
			return true
		}
	}
	return false
}

// expects reports whether an order should count on a partner as a lender, though it may not be heard just now.
func (n *Node) expects(nation int) bool {
	return n.vigil.expected(nation) || n.feed.Blind(nation) || n.onlySiblingHears(nation)
}

func (n *Node) missesLenders() bool { return len(n.lendersHeard()) < len(n.charter.Nations)-1 }

// compareLenders has a follower that misses some partners ask its leader which it hears. A replica that
// has made way is such a follower, and must not refuse orders as if its nation were cut off.
func (n *Node) compareLenders(ctx context.Context) {
	siblings := map[int]wire.SiblingClient{}
	for member := range n.charter.Nations[n.Nation()].Replicas {
		if member == n.config.Replica {
			continue
		}
		if conn, err := n.dialSibling(member); err == nil {
			defer conn.Close()
			siblings[member] = wire.NewSiblingClient(conn)
		}
	}
	clock.Every(ctx, confirmEvery, func() {
		var health *wire.Health
		var err error
		status := n.replica.Status()
		if leader := siblings[status.Leader]; leader != nil && n.missesLenders() {
			ctx, cancel := context.WithTimeout(ctx, healthTimeout)
			defer cancel()
			health, err = leader.Serving(ctx, new(wire.ServingRequest))
		}
		if err == nil && status.Leader >= 0 {
			n.vigil.noteLeaderHears(health.GetLenders())
			n.comparedIn.Store(status.Term)
		}
	})
}

// leaderHearsMore reports whether the leader can ask a partner that this replica can't. After an
// election it first waits for the new leader's word.
func (n *Node) leaderHearsMore(ctx context.Context) bool {
	for {
		status := n.replica.Status()
		if status.Leader == n.config.Replica || !n.missesLenders() {
			return false
		}
		if status.Term == n.comparedIn.Load() || !clock.Pause(ctx, confirmEvery/10) {
			return n.vigil.leaderHearsMore()
		}
	}
}
