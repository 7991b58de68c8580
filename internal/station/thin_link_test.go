package station_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// thinLink returns a partner's way to the station, and a booking that takes 4 s of it.
func (r *rig) thinLink() (*links.Network, wire.StationClient, *wire.ToStation) {
	network := must(links.StartOver(r.network, r.charter, links.Conditions{MbitS: 0.25}))
	r.t.Cleanup(network.Close)
	partner := must(wire.NewEndpoint(r.charter, wire.Identity{Role: wire.Replica, Nation: 1}, r.keys.Replicas[1][0], network.Proxy(1)))
	partner.Use(r.network)
	conn := must(partner.Dial(wire.Identity{Role: wire.Station}))
	r.t.Cleanup(func() { conn.Close() })
	segment := &msg.Signed{Body: make([]byte, 125_000), Signature: bytes.Repeat([]byte("sign"), 16)}
	booking := &wire.Booking{Satellite: r.contact.Satellite, ContactStart: r.contact.Start, Version: 1, Segment: segment}
	return network, wire.NewStationClient(conn), &wire.ToStation{About: &wire.ToStation_Booking{Booking: booking}}
}

func TestABookingThatIsSlowToCrossIsNoSilence(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, r *rig) {
		r.startStation(r.clock)
		_, client, large := r.thinLink()
		go func() {
			for t.Context().Err() == nil { // as a leader does
				stream, err := client.Attach(t.Context(), grpc.WaitForReady(true))
				if err == nil {
					err = stream.Send(large)
				}
				for err == nil {
					_, err = stream.Recv()
				}
			}
		}()
		r.await("the station to save the booking", false, func() bool { return bytes.Contains(r.stationDisk(), large.GetBooking().Segment.Signature) })
	})
}

func TestACutInTheMiddleOfABookingIsSoonToldAndEndsTheLine(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, r *rig) {
		r.startStation(r.clock)
		network, client, large := r.thinLink()
		stream := must(client.Attach(t.Context(), grpc.WaitForReady(true)))
		err := stream.Send(large)
		var cutAt time.Time
		for heard := 0; err == nil; heard++ {
			if heard == 3 {
				must(network.Cut([]links.Way{{From: 1, To: 0}}, links.Silent))
				cutAt = time.Now()
			}
			var beat *wire.FromStation
			if beat, err = stream.Recv(); err == nil && heard >= 3 && time.Since(cutAt).Milliseconds() > beat.UnheardMs {
				t.Fatalf("%v into the cut, the station says that it heard the owner %d ms ago", time.Since(cutAt), beat.UnheardMs)
			}
		}
		if !strings.Contains(err.Error(), "fell silent") || time.Since(cutAt) > 31*time.Second {
			t.Errorf("%v into the cut: %v", time.Since(cutAt), err)
		}
	})
}
