package station_test

import (
	"testing"
	"time"

	"google.golang.org/grpc"

	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/wire"
)

func TestAStationLetsALineRestOnlyWhileTheClocksAgreeAndItsNationStays(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, r *rig) {
		r.startStation(r.clock)
		conn := r.dial(wire.Identity{Role: wire.Replica, Nation: 1}, r.keys.Replicas[1][0], wire.Identity{Role: wire.Station})
		stream := must(wire.NewStationClient(conn).Attach(t.Context(), grpc.WaitForReady(true)))
		heard := make(chan *wire.FromStation, 1000)
		go func() {
			for message, err := stream.Recv(); err == nil; message, err = stream.Recv() {
				heard <- message
			}
		}()
		// listen returns how many messages came in some time, and the last.
		listen := func(lasts time.Duration) (count int, last *wire.FromStation) {
			for time.Sleep(lasts); len(heard) > 0; count++ {
				last = <-heard
			}
			return count, last
		}
		ask := func(aheadS int64, rest time.Duration) (agreed bool) {
			listen(time.Second)
			beat := &wire.ToStation{About: &wire.ToStation_Heartbeat{Heartbeat: r.clock.Now() + aheadS}, RestNumber: 7, RestMs: uint32(rest.Milliseconds())}
			if err := stream.Send(beat); err != nil {
				t.Fatal(err)
			}
			_, last := listen(10 * time.Millisecond)
			return last.GetRestNumber() == 7
		}
		own := r.attach(0, nil)
		if ask(60, health.LongestRest) || ask(0, time.Hour) || !ask(0, health.LongestRest) {
			t.Fatal("it must agree to a short rest at the right time, and to no other")
		}
		if count, _ := listen(health.LongestRest); count > 0 {
			t.Errorf("it sent %d messages during a rest", count)
		}
		if _, last := listen(3 * time.Second); last.GetUnheardMs() < 1500 || last.UnheardMs > 3000 {
			t.Errorf("3 s after the rest, it says %v", last)
		}
		ask(0, health.LongestRest)
		own.mu.Lock()
		_ = own.stream.CloseSend()
		own.mu.Unlock()
		if _, last := listen(time.Second); !last.GetBlank() {
			t.Errorf("once its nation had left, it said %v", last)
		}
	})
}
