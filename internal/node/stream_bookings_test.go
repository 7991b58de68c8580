package node

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc/connectivity"

	"accord.example/boreal/internal/rules/ledger"
)

// bookedBytes returns what a replica has sent to stations, by its form.
func (a *virtualAccord) bookedBytes(n *Node) map[string]float64 {
	families, err := n.Metrics().Gather()
	a.must(err)
	bytes := map[string]float64{}
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() == "boreal_booking_bytes_total" {
				bytes[metric.Label[0].GetValue()] = metric.Counter.GetValue()
			}
		}
	}
	return bytes
}

func (a *virtualAccord) handOver(from, to *Node) {
	from.replica.HandOverTo(a.Context(), to.config.Replica)
	if time.Sleep(3 * time.Second); leaderOf(a.T, a.nodes[0]) != to {
		a.Fatal("the lead has not moved")
	}
}

func TestANewLeaderFindsItsBookingsAtTheStationsAndPatchesItsOwn(t *testing.T) {
	inVirtualTime(t, 2, 3, func(a *virtualAccord) {
		first := leaderOf(a.T, a.nodes[0])
		second := a.nodes[0][(first.config.Replica+1)%3]
		order := func(n *Node, id int) {
			_, err := n.Submit(a.Context(), &ledger.Request{Id: fmt.Sprint(id), DurationS: 1}, "")
			a.must(err)
			time.Sleep(time.Second)
		}
		order(first, 1)
		before := a.bookedBytes(first)
		if order(first, 2); a.bookedBytes(first)["patch"] == before["patch"] || a.bookedBytes(first)["whole"] != before["whole"] {
			a.Errorf("one more order took the bytes from %v to %v", before, a.bookedBytes(first))
		}
		if a.handOver(first, second); a.bookedBytes(second)["whole"] > 0 {
			a.Errorf("the new leader sent %v, though nothing had changed", a.bookedBytes(second))
		}
		if order(second, 3); a.bookedBytes(second)["whole"] == 0 {
			a.Error("the new leader has not sent its first order")
		}
	})
}

func TestALeaderFindsItsConnectionsToStationsOpen(t *testing.T) {
	inVirtualTime(t, 2, 3, func(a *virtualAccord) {
		first := leaderOf(a.T, a.nodes[0])
		second := a.nodes[0][(first.config.Replica+1)%3]
		lineTo := func(n *Node, station int) any { conn, _ := n.lineConns.Load(station); return conn }
		own, err := second.peers.Stations.Conn(0)
		a.must(err)
		partners := lineTo(first, 1)
		if ready := own.GetState(); ready != connectivity.Ready {
			a.Errorf("a follower's connection to its nation's station is %v", ready)
		}
		if a.handOver(first, second); lineTo(second, 0) != any(own) {
			a.Error("the new leader has called its own station afresh")
		}
		if a.handOver(second, first); lineTo(first, 1) != partners {
			a.Error("the leader that came back has called a partner's station afresh")
		}
		lingering, err := second.peers.Stations.Conn(1)
		a.must(err)
		if time.Sleep(time.Minute); lingering.GetState() != connectivity.Shutdown || own.GetState() != connectivity.Ready {
			a.Errorf("a minute after its term, a replica's connections are %v to a partner's station and %v to its own", lingering.GetState(), own.GetState())
		}
	})
}
