package trials

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/world/charter"
)

// The leader reaches two partners of three, which is enough to keep the lead. Only the third would lend.
func startLeaderWithItsLenderLost(t *testing.T) trial {
	const lender = 1
	tr, leadAstray := startAstray(t, launch.Config{Size: charter.Size{Nations: 4}})
	tr.setPolicy(2, client.Policy{BarredPartners: []int{0}})
	tr.setPolicy(3, client.Policy{BarredPartners: []int{0}})
	leadAstray(func(c *charter.Charter) {
		for replica := range c.Nations[lender].Replicas {
			c.Nations[lender].Replicas[replica].Address = fmt.Sprint("127.0.0.1:", 1+replica)
		}
	})
	for replica, link := range []string{"relayed", "direct", "direct"} {
		tr.await(func(ctx context.Context) error {
			status, err := tr.replica(0, replica).Status(ctx)
			return unless(err == nil && status.Partners[0].Link == link && status.Partners[0].AgeMs >= 0, err, "replica %d does not hear the lender", replica)
		})
	}
	return tr
}

// grantedAt demands a grant from one replica of nation 0's, which may not leave that to a sibling.
func (tr trial) grantedAt(replica int, request client.Request) {
	tr.Helper()
	tr.await(func(ctx context.Context) error {
		order, err := tr.replica(0, replica).Submit(ctx, request)
		if err == nil && order.Window == nil {
			tr.Fatalf("the order is %s %s", order.State, order.Reason)
		}
		return err
	})
}

func TestALeaderRefusesNoOrderThatASiblingCouldBorrowFor(t *testing.T) {
	long(t)
	tr := startLeaderWithItsLenderLost(t)
	request := during("borrowed", tr.hour(10), tr.shareJ()*5/4)
	tr.grantedAt(0, request)
	tr.denied(0, during("too-much", tr.hour(12), tr.shareJ()*3), client.Refused, "no_energy")
}

// Only the leader borrows for the queue.
func TestAQueuedOrderGetsALoanThatASiblingCouldAskFor(t *testing.T) {
	long(t)
	tr := startLeaderWithItsLenderLost(t)
	request := during("queued", tr.hour(10), tr.shareJ()*5/4)
	request.IfShort = client.Queue
	var order client.Order
	tr.await(func(ctx context.Context) (err error) {
		order, err = tr.replica(0, 0).Submit(ctx, request)
		return err
	})
	tr.await(func(ctx context.Context) error {
		if now, err := tr.desks[0].Order(ctx, request.ID); err == nil {
			order = now
		}
		return unless(order.Window != nil, nil, "the order is still %s, though two replicas reach its lender", order.State)
	})
}

// startEachWithALenderLost has each replica unable to call one partner. The leader's, 1+leader, is the only one that would lend.
func startEachWithALenderLost(t *testing.T, satellites int) (tr trial, leader int) {
	tr, astray := startWithOddReplica(t, launch.Config{Size: charter.Size{Nations: 4, Satellites: satellites}}, "--charter")
	for replica := range 3 {
		c, err := charter.Load(tr.accord.CharterPath())
		tr.must(err)
		lost := c.Nations[1+replica].Replicas
		for i := range lost {
			lost[i].Address = fmt.Sprint("127.0.0.1:", 1+i)
		}
		tr.must(c.Save(fmt.Sprint(strings.TrimSuffix(astray, "0"), replica)))
		tr.kill(launch.Replica(0, replica))()
		tr.awaitStatus(0, "that it is ready", func(s client.Status) bool { return s.Ready })
	}
	leader = tr.leader(0)
	for nation := 1; nation <= 3; nation++ {
		if nation != 1+leader {
			_, err := tr.desks[nation].SetPolicy(tr.ctx(), client.Policy{BarredPartners: []int{0}})
			tr.must(err)
		}
	}
	return tr, leader
}

func TestAnOrderIsNotRefusedThoughEachReplicaHasLostAnotherLender(t *testing.T) {
	long(t)
	tr, leader := startEachWithALenderLost(t, 1)
	request := during("borrowed", tr.hour(10), tr.shareJ()*5/4)
	tr.grantedAt(leader, request)
}

// The lender is at its floor, which no mirror shows.
func TestAnOrderThatNobodyLendsForIsRefusedThoughEachReplicaHasLostAnotherLender(t *testing.T) {
	long(t)
	const satellites = 4
	tr, leader := startEachWithALenderLost(t, satellites)
	lender, hour := 1+leader, tr.hour(10)
	for satellite := 1; satellite < satellites; satellite++ {
		gift := client.Gift{ID: fmt.Sprint(satellite), Receiver: 1 + lender%3, Satellite: satellite, Hour: hour}
		gift.EnergyJ = tr.accord.Charter.Share(satellite, lender).EnergyJ
		tr.give(lender, gift)
	}
	// The wait may follow that for a lender in doubt, and begins again after an election.
	order, err := tr.desks[0].Submit(tr.within(3*patience), during("declined", hour, tr.shareJ()*3/2))
	if tr.must(err); order.State != client.Refused || order.Reason != "no_energy" {
		t.Errorf("the order is %s %s", order.State, order.Reason)
	}
}

// The leader reaches half of the stations, and its siblings all. An election would hide the bug.
func TestALeaderRefusesNoOrderThatASiblingCouldSendUp(t *testing.T) {
	long(t)
	tr, leadAstray := startAstray(t, launch.Config{Speed: 1, Size: charter.Size{Nations: 1, Stations: 2, Satellites: 12}})
	const rangeOf = time.Minute
	var only client.Pass // no other contact comes before the order's range ends
	tr.await(func(ctx context.Context) error {
		page, err := tr.desks[0].Passes(ctx, client.PassFilter{From: tr.now().Add(-time.Hour), To: tr.now().Add(6 * time.Hour)})
		for _, only = range page.Items {
			rival := func(p client.Pass) bool {
				return p.Satellite == only.Satellite && p.Station != only.Station && p.Start.Before(only.End.Add(rangeOf))
			}
			if only.Cutoff.After(tr.now().Add(10*time.Minute)) && !slices.ContainsFunc(page.Items, rival) {
				return nil
			}
		}
		return unless(false, err, "no satellite has a contact with just one station")
	})
	leadAstray(func(c *charter.Charter) { c.Stations[only.Station].Address = "127.0.0.1:1" })
	time.Sleep(health.UnknownAtMost + time.Second) // a new leader has by then given up any station that it can't reach
	order := tr.submit(0, client.Request{ID: "order", Satellite: &only.Satellite, NotBefore: only.End, NotAfter: only.End.Add(rangeOf), DurationS: 5})
	if order.Window == nil {
		t.Errorf("the order is %s %s, though the leader's siblings reach the station", order.State, order.Reason)
	}
}
