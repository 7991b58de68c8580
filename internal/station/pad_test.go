package station_test

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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
