package station_test

import (
	"crypto/ed25519"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/satellite"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

func TestASatelliteInFlightTakesNoCallFromANation(t *testing.T) {
	r := newRig(t)
	r.startSatellite(true)
	pad := wire.NewPadClient(r.dial(wire.Identity{Role: wire.Replica}, r.keys.Replicas[0][0], r.satelliteID()))
	if _, err := pad.CheckOut(t.Context(), new(msg.Signed)); status.Code(err) != codes.FailedPrecondition {
		t.Errorf("it answers %v", err)
	}
}

func TestASatelliteOnAPadPassesCallsToItsNeighboursUntilTheStart(t *testing.T) {
	r := newRig(t)
	inFlight := r.clock.Now()
	r.setTime(r.charter.Start.Unix())
	shared, own := new(satellite.Pad), r.contact.Satellite
	other := (own + 1) % int32(len(r.charter.Satellites))
	r.charter.Satellites[other].Address = "127.0.0.1:0"
	for _, number := range []int32{other, own} {
		s := must(satellite.Open(satellite.Config{
			Charter: r.charter, Satellite: int(number), Key: r.keys.Satellites[number], Clock: r.clock, DataDir: r.satelliteDir(), Pad: shared,
		}))
		r.run(s.Run, must(s.Listen()))
	}
	pad := wire.NewPadClient(r.dial(wire.Identity{Role: wire.Replica, Nation: 1}, r.keys.Replicas[1][0], r.satelliteID()))
	for len(must(pad.Neighbours(t.Context(), new(wire.NeighboursRequest), grpc.WaitForReady(true))).Satellites) < 2 {
	}
	report := new(msg.Report)
	err := msg.Accord(r.charter.Fingerprint()).Open(must(pad.CheckOutNeighbour(t.Context(), &wire.NeighbourCall{Satellite: other})), report,
		func() (ed25519.PublicKey, error) { return r.charter.Satellites[other].Key, nil })
	if err != nil || report.Satellite != other || report.Nation != 1 {
		t.Errorf("the neighbour's report is %v: %v", report, err)
	}
	if _, err := pad.CheckOutNeighbour(t.Context(), &wire.NeighbourCall{Satellite: -1}); status.Code(err) != codes.NotFound {
		t.Errorf("for a satellite that is elsewhere it answers %v", err)
	}
	r.setTime(inFlight)
	if _, err := pad.CheckOutNeighbour(t.Context(), &wire.NeighbourCall{Satellite: other}); status.Code(err) != codes.FailedPrecondition {
		t.Errorf("in flight it answers %v", err)
	}
}
