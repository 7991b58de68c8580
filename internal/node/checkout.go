package node

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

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
	var calls errgroup.Group
	calls.SetLimit(checkOutsAtOnce)
	for satellite := n.config.Replica; satellite < len(n.Edition().Satellites); satellite += len(n.charter.Nations[n.Nation()].Replicas) {
		calls.Go(func() error {
			for n.config.Clock.Now() <= n.charter.Start.Unix() {
				if n.replica.Status().Ready && n.checkOut(ctx, satellite) == nil || !clock.Pause(ctx, 25*time.Millisecond) {
					break
				}
			}
			return nil
		})
	}
	_ = calls.Wait()
}

// checkOut exchanges reports and segments with a satellite until that has heard the nation.
func (n *Node) checkOut(ctx context.Context, satellite int) error {
	ctx, cancel := context.WithTimeout(ctx, checkOutTimeout)
	defer cancel()
	conn, err := n.endpoint.Dial(wire.Identity{Role: wire.Satellite, Index: satellite})
	if err != nil {
		return err
	}
	defer conn.Close()
	awaitSafe := n.hold()
	for segment := new(msg.Signed); ; {
		signed, err := wire.NewPadClient(conn).CheckOut(ctx, segment)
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
