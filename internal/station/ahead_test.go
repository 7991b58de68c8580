package station_test

import (
	"testing"

	"google.golang.org/grpc"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/wire"
)

// Its nation is down, so nobody tells it again.
func TestAStationThatStartedAheadStillFliesTheContactsOnItsDisk(t *testing.T) {
	r := newRig(t)
	stop := r.startStation(r.clock)
	host := r.attach(0, nil)
	host.schedule()
	host.book(r.segment(0, r.boot, nil))
	stop()

	wrong := r.clock.Setting()
	wrong.SkewS = 3600
	r.startStation(clock.Fixed(wrong))
	partners := []*owner{r.attach(1, nil), r.attach(2, nil)}
	var heartbeat *wire.FromStation
	r.await("the station to set its clock", false, func() bool {
		if partners[0].stream.Context().Err() == nil && partners[1].stream.Context().Err() == nil {
			return false
		}
		conn := r.dial(wire.Identity{Role: wire.Replica, Nation: 1}, r.keys.Replicas[1][0], wire.Identity{Role: wire.Station})
		heartbeat, _ = must(wire.NewStationClient(conn).Attach(t.Context(), grpc.WaitForReady(true))).Recv()
		partners = []*owner{r.attach(1, nil), r.attach(2, nil)}
		return heartbeat.GetHeartbeat() == r.clock.Now()
	})
	if heartbeat.Blank {
		t.Error("it has forgotten the contact")
	}
}
