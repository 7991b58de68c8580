package node

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// A satellite runs nothing until most nations have answered its boot, which can take an orbit. Before the
// charter's start it is still on the ground, and they can call it directly.

const (
	checkOutsAtOnce = 16
	checkOutTimeout = 10 * time.Second
)

var errCheckingOut = errors.New("it is checking out the satellites, which must all be running")

// beforeLaunch reports whether a trial's clock still stands at the charter's start.
func (n *Node) beforeLaunch(now int64) bool {
	return n.config.CheckOut && now <= n.charter.Start.Unix() && n.Speed() == 0
}

// checkOutFleet answers the boots of this replica's part of the fleet. It gives up at the charter's start.
func (n *Node) checkOutFleet(ctx context.Context) {
	defer n.checkedOut.Store(true)
	if !n.config.CheckOut {
		return
	}
	replicas := len(n.charter.Nations[n.Nation()].Replicas)
	left := map[int]bool{}
	for satellite := n.config.Replica; satellite < len(n.Edition().Satellites); satellite += replicas {
		left[satellite] = true
	}
	for len(left) > 0 && n.config.Clock.Now() <= n.charter.Start.Unix() {
		if n.replica.Status().Ready {
			left = checkOutRound(ctx, n, left)
		}
		if len(left) > 0 && !clock.Pause(ctx, 25*time.Millisecond) {
			return
		}
	}
}

// checkOutRound tries each satellite once, and returns those that failed. It dials one pad at a time, to learn who else is on
// that pad. That also keeps a large Accord's handshakes from crowding out its heartbeats.
func checkOutRound(ctx context.Context, n *Node, left map[int]bool) (failed map[int]bool) {
	var pads sync.WaitGroup
	var mu sync.Mutex // guards failed
	failed, slots := map[int]bool{}, make(chan struct{}, checkOutsAtOnce)
	fail := func(satellite int) {
		mu.Lock()
		defer mu.Unlock()
		failed[satellite] = true
	}
	for _, dialled := range slices.Sorted(maps.Keys(left)) {
		if !left[dialled] {
			continue
		}
		conn, err := n.endpoint.Dial(wire.Identity{Role: wire.Satellite, Index: dialled})
		if err != nil {
			fail(dialled)
			continue
		}
		pad := wire.NewPadClient(conn)
		asking, cancel := context.WithTimeout(ctx, checkOutTimeout)
		neighbours, _ := pad.Neighbours(asking, new(wire.NeighboursRequest)) // a satellite of wire 13 has none
		cancel()
		var calls sync.WaitGroup
		for _, satellite := range append(neighbours.GetSatellites(), int32(dialled)) {
			if !left[int(satellite)] {
				continue
			}
			delete(left, int(satellite))
			slots <- struct{}{}
			calls.Go(func() {
				defer func() { <-slots }()
				if checkOut(ctx, n, func(ctx context.Context, segment *msg.Signed) (*msg.Signed, error) {
					if int(satellite) == dialled {
						return pad.CheckOut(ctx, segment)
					}
					return pad.CheckOutNeighbour(ctx, &wire.NeighbourCall{Satellite: satellite, Segment: segment})
				}) != nil {
					fail(int(satellite))
				}
			})
		}
		pads.Go(func() { calls.Wait(); conn.Close() })
	}
	pads.Wait()
	return failed
}

// checkOut exchanges reports and segments with a satellite until that has heard the nation.
func checkOut(ctx context.Context, n *Node, exchange func(context.Context, *msg.Signed) (*msg.Signed, error)) error {
	ctx, cancel := context.WithTimeout(ctx, checkOutTimeout)
	defer cancel()
	awaitSafe := n.hold()
	for segment := new(msg.Signed); ; {
		signed, err := exchange(ctx, segment)
		if err != nil {
			return err
		}
		report, err := n.openReport(signed)
		if err != nil || report.Heard {
			return err
		}
		if err := n.duties.do(ctx, &ledger.Command{Does: &ledger.Command_Downlink{Downlink: &ledger.Downlink{Report: report}}}).Err; err != nil {
			return err
		}
		var draft ledger.Draft
		n.look(func(l *ledger.Ledger) { draft = l.Answer(report, ledger.Contact{Start: l.Now(), End: l.Now() + 600}) })
		if draft.Segment == nil {
			return nil // a restored ledger answers no satellite
		}
		if err := awaitSafe(ctx); err != nil {
			return err
		}
		if segment, err = n.sign(draft); err != nil {
			return err
		}
	}
}
