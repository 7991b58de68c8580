package trials

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// nextSurePass is satellite 0's first contact that a new order is sure to make.
func nextSurePass(tr trial) client.Pass {
	passes, err := tr.desks[0].Passes(tr.ctx(), client.PassFilter{Satellite: new(0)})
	tr.must(err)
	for _, pass := range passes.Items {
		if pass.Cutoff.After(tr.now().Add(4 * time.Minute)) {
			return pass
		}
	}
	tr.Fatal("the satellite has no contact")
	return client.Pass{}
}

// firstOrderAfter is granted the nation's first seconds after a time.
func firstOrderAfter(tr trial, nation int, after time.Time) client.Order {
	return tr.granted(nation, client.Request{ID: "order", Satellite: new(0), NotBefore: after, DurationS: 5, Acknowledge: client.Now})
}

// endOnBoard waits for the satellite's own log to say how an order ended.
func endOnBoard(tr trial, order client.Order) (outcome onboard.Entry) {
	launchtest.Await(tr, passPatience, func(context.Context) error {
		for _, e := range slices.Concat(tr.logged(0, onboard.Executed), tr.logged(0, onboard.Expired), tr.logged(0, onboard.Refused)) {
			if e.Nation == order.Nation && e.Command.Order == order.Serial {
				outcome = e
				return nil
			}
		}
		return fmt.Errorf("the order of nation %d has not ended on board", order.Nation)
	})
	return outcome
}

// heckle plays nation 2 at one contact. It stays within its share, and signs nothing.
func heckle(tr trial, pass client.Pass) {
	conn, err := tr.endpoint(2, 0).Dial(wire.Identity{Role: wire.Station, Index: pass.Station})
	tr.must(err)
	tr.Cleanup(func() { conn.Close() })
	stream, err := wire.NewStationClient(conn).Attach(tr.Context(), grpc.WaitForReady(true))
	tr.must(err)

	// Rubbish that takes the uplink a little longer than the leeway, which is 80 s at this speed.
	slow := &msg.Signed{Body: make([]byte, tr.accord.Charter.UplinkBitS*100/8)}
	// An unsigned segment under a mandate that doesn't exist. The satellite answers it with a
	// report to nation 0, and nation 0 answers that with a reply.
	bait := &msg.Signed{Body: msg.Encode(&msg.Segment{Nation: 0, Mandate: 99})}
	_ = stream.Send(&wire.ToStation{About: &wire.ToStation_Booking{Booking: &wire.Booking{
		ContactStart: pass.Start.Unix(), Version: 1 << 60, Segment: slow,
	}}})
	go func() {
		for replied, beats := false, time.Tick(100*time.Millisecond); tr.Context().Err() == nil; <-beats {
			_ = stream.Send(&wire.ToStation{About: &wire.ToStation_Heartbeat{Heartbeat: tr.now().Unix()}})
			if replied || tr.now().Before(pass.Start.Add(30*time.Second)) {
				continue
			}
			replied = true
			for _, segment := range append(slices.Repeat([]*msg.Signed{bait}, 15), slow) {
				_ = stream.Send(&wire.ToStation{About: &wire.ToStation_Reply{Reply: &wire.Reply{Segment: segment}}})
			}
		}
	}()
}

// A satellite runs an owner's orders only near a time that the owner has signed, and only a reply
// within a contact is fresh enough. Nation 2 has nation 0 reply again and again, and holds those replies
// up behind its own. Nation 1 shows what happens to an owner that is left alone.
func TestAPartnerCannotKeepAnOwnersTimeFromASatellite(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Speed: 60})
	tr.awaitPartners()
	pass := nextSurePass(tr)
	orders := []client.Order{firstOrderAfter(tr, 0, pass.End), firstOrderAfter(tr, 1, pass.End)}
	tr.kill(launch.AllReplicas(2))
	heckle(tr, pass)
	launchtest.Await(tr, passPatience, func(context.Context) error {
		return unless(tr.now().After(pass.Cutoff.Add(-2*time.Minute)), nil, "the contact is not near")
	})
	tr.kill(launch.Satellite(0))() // with its disk as it was

	t.Logf("the contact is at station %d, and lasts %v", pass.Station, pass.End.Sub(pass.Start))
	for _, order := range orders {
		if e := endOnBoard(tr, order); e.Event != onboard.Executed {
			t.Errorf("nation %d's order was %s on board: %s", order.Nation, e.Event, e.Reason)
		}
	}
}
