package node

import (
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"accord.example/boreal/internal/lab/ports/portstest"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/station"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A pair is two nations of three replicas, with their stations. The first one's mirrors can be made to hang.
type pair struct {
	*testing.T
	groups [2][]*Node
	hangs  [3]atomic.Bool
	hung   [3]atomic.Bool // a write has been held
	hour   int64
	shareJ int64

	answered int
}

func startPair(t *testing.T) *pair {
	if os.Getenv("BOREAL_LONG") != "1" {
		t.Skip("set BOREAL_LONG=1 to run it")
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	c, keys, err := charter.Reference(charter.Size{Nations: 2, Replicas: 3, Stations: 6, Satellites: 1})
	must(err)
	addresses := portstest.Addresses(t, 6+len(c.Stations))
	for i := range 6 {
		c.Nations[i/3].Replicas[i%3].Address, c.Stations[i].Address = addresses[i], addresses[6+i]
	}
	p := &pair{T: t, hour: c.Start.Unix()/escrow.HourS + 7, shareJ: c.Share(0, 0).EnergyJ}
	var running sync.WaitGroup
	for i := range 6 {
		s, err := station.Open(station.Config{Charter: c, Station: i, Key: keys.Stations[i], Clock: clock.Fixed(clock.Setting{Mission: c.Start}), DataDir: t.TempDir()})
		must(err)
		listener, err := net.Listen("tcp", c.Stations[i].Address)
		must(err)
		running.Go(func() { _ = s.Run(t.Context(), listener) })

		nation, index, dir := i/3, i%3, t.TempDir()
		must(replica.Found(dir))
		n, err := Open(Config{
			Charter: c, Nation: nation, Replica: index, Key: keys.Replicas[nation][index], NationKey: keys.Nations[nation], Dir: dir,
			Clock: clock.Fixed(clock.Setting{Mission: c.Start}), ElectionTimeout: time.Second, Log: slog.New(slog.DiscardHandler),
			mirrorFS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
				for nation == 0 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && p.hangs[index].Load() && clock.Pause(t.Context(), 10*time.Millisecond) {
					p.hung[index].Store(true)
				}
				return nil
			})),
		})
		must(err)
		running.Go(func() { _ = n.Run(t.Context()) })
		t.Cleanup(running.Wait)
		p.groups[nation] = append(p.groups[nation], n)
	}
	for _, n := range slices.Concat(p.groups[:]...) {
		until(t, "it has its partner's news, and a pass in time", func() (placed bool) {
			n.look(func(l *ledger.Ledger) { placed = l.Place(p.request("", 1), nil).Reason == msg.Reason_NO_REASON })
			return placed && n.Status().Ready && n.Partners()[1-n.Nation()].Mirror == health.Up
		})
	}
	return p
}

func (p *pair) request(id string, energyJ int64) *ledger.Request {
	from := p.hour * escrow.HourS
	return &ledger.Request{Id: id, NotBefore: from, NotAfter: from + escrow.HourS, DurationS: 5, EnergyJ: energyJ, Acknowledge: ledger.Request_IN_TURN}
}

// grant returns the order's id. It orders anew after a refusal, which a starved machine may cause.
func (p *pair) grant(n *Node, energyJ int64) (id string) {
	p.Helper()
	until(p.T, fmt.Sprint("nation ", n.Nation(), " grants ", energyJ, " J"), func() bool {
		id = fmt.Sprint(p.answered)
		order, err := n.Submit(p.Context(), p.request(id, energyJ), "")
		if err == nil {
			p.answered++
		}
		return order.GetStart() != 0
	})
	return id
}

// hide has the lender free all its energy, unseen by some replicas, whose mirrors hang.
func (p *pair) hide(from ...*Node) {
	lender := p.groups[1][0]
	large := p.grant(lender, p.shareJ-1)
	for _, n := range from {
		until(p.T, "the large order is mirrored", func() bool { return n.feed.Used(1, 0, p.hour).Seconds > 0 })
		p.hangs[n.config.Replica].Store(true)
	}
	p.grant(lender, 1)
	for _, n := range from {
		until(p.T, "a write hangs", p.hung[n.config.Replica].Load)
	}
	until(p.T, "the large order is cancelled", func() bool {
		_, err := lender.Do(p.Context(), &ledger.Command{Does: &ledger.Command_Cancel{Cancel: large}})
		return err == nil
	})
	for _, n := range from {
		until(p.T, "that is more than a moment ago", func() bool { return n.Partners()[1].Mirror != health.Up })
	}
}

// grantsAtOnce demands that an order is granted, with no refusal first.
func (p *pair) grantsAtOnce(n *Node, energyJ int64) {
	p.Helper()
	p.answered++
	until(p.T, "the order is answered", func() bool {
		order, err := n.Submit(p.Context(), p.request(fmt.Sprint("at-once-", p.answered), energyJ), "")
		if err == nil && order.Start == 0 {
			p.Fatalf("the order is %v: %v", order.State, order.Reason)
		}
		return err == nil
	})
}

func TestALeaderWhoseMirrorHangsRefusesNothingAndMakesWay(t *testing.T) {
	p := startPair(t)
	hung := leaderOf(t, p.groups[0])
	p.hide(hung)
	p.grantsAtOnce(hung, p.shareJ*5/4)
	until(t, "it makes way", func() bool { return leaderOf(t, p.groups[0]) != hung })
	p.hour++
	p.grantsAtOnce(leaderOf(t, p.groups[0]), p.shareJ*5/4)
}

func TestANationWhoseMirrorsAllHangGrantsItsOwnQuotaAndLends(t *testing.T) {
	p := startPair(t)
	group := p.groups[0]
	p.hide(group...)
	for _, n := range group {
		until(t, "its mirror has hung for long", n.feed.Unusable)
		if own, _ := n.fitness(); !own.Mirrorless {
			t.Errorf("replica %d offers to lead", n.config.Replica)
		}
	}
	p.grantsAtOnce(group[0], p.shareJ*5/4)
	p.hour++
	for _, n := range group {
		p.grant(n, 1)
	}
	p.grant(p.groups[1][0], p.shareJ*5/4)

	for i := range p.hangs {
		p.hangs[i].Store(false)
	}
	for _, n := range group {
		until(t, "its mirror is current again", func() bool { return !n.feed.Unusable() && n.Partners()[1].Mirror == health.Up })
	}
	p.hour++
	p.grantsAtOnce(group[0], p.shareJ*5/4)
}
