package station_test

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"accord.example/boreal/internal/lab/rostertest"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// The owner books at once, and its handshake with the news comes a little later.
func TestAStationAsksAgainForABookingThatOvertookTheRulingOnItsSatellite(t *testing.T) {
	r := newRig(t)
	r.startStation(r.clock)
	endpoint := must(wire.NewEndpoint(r.charter, wire.Identity{Role: wire.Replica}, r.keys.Replicas[0][0], ""))
	conn := must(endpoint.Dial(wire.Identity{Role: wire.Station}))
	defer conn.Close()
	attach := func() *owner {
		return &owner{rig: r, stream: must(wire.NewStationClient(conn).Attach(t.Context(), grpc.WaitForReady(true)))}
	}
	o, added := attach(), int32(len(r.charter.Satellites))
	early := &wire.Booking{Satellite: added, ContactStart: r.contact.Start, Version: 1, Segment: o.sign(new(msg.Segment))}
	o.send(&wire.ToStation{About: &wire.ToStation_Booking{Booking: early}})
	o.book(r.segment(0, 0, nil)) // so the station has read the first
	if err := endpoint.Learn(rostertest.AddSatellite(r.charter, r.keys)); err != nil {
		t.Fatal(err)
	}
	var ended error
	for began := time.Now(); ended == nil && time.Since(began) < time.Minute; _, ended = o.stream.Recv() {
		_ = o.stream.Send(&wire.ToStation{About: &wire.ToStation_Heartbeat{Heartbeat: r.clock.Now()}}) // Recv has the reason
	}
	if ended == nil || !strings.Contains(ended.Error(), "new satellites") {
		t.Fatalf("the line ended with %v", ended)
	}
	r.contact.Satellite = added
	attach().book(&msg.Segment{Satellite: added})
}
