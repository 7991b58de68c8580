package station_test

import (
	"bytes"
	"testing"

	"google.golang.org/grpc"

	"accord.example/boreal/internal/wire"
)

func TestAStationAsksForABookingThatItCannotPatchAndSavesTheNextWhole(t *testing.T) {
	r := newRig(t)
	r.startStation(r.clock)
	conn := r.dial(wire.Identity{Role: wire.Replica}, r.keys.Replicas[0][0], wire.Identity{Role: wire.Station})
	stream := must(wire.NewStationClient(conn).Attach(t.Context(), grpc.WaitForReady(true)))
	var patcher wire.Patcher
	patcher.Open(must(stream.Recv()).Holdings)
	booking := func(orders int) *wire.Booking {
		return &wire.Booking{
			Satellite: r.contact.Satellite, ContactStart: r.contact.Start, ContactEnd: r.contact.End, Version: uint64(orders),
			Segment: r.accord.Sign(r.keys.Nations[0], r.segment(0, 1, r.commands(0, orders))),
		}
	}
	send := func(b *wire.Booking) *wire.ToStation {
		message := patcher.Encode(b)
		if err := stream.Send(message); err != nil {
			t.Fatal(err)
		}
		return message
	}
	patcher.Encode(booking(100)) // as if the station had turned it down
	send(booking(101))
	send(booking(102))
	for complaints, resent := 0, 0; complaints < 2; {
		if lacks := must(stream.Recv()).GetLacks(); lacks != nil {
			if again := patcher.Lacks(lacks); again != nil && send(again).GetBooking().GetVersion() == 102 {
				resent++
			}
			if complaints++; resent != 1 {
				t.Fatalf("after %d complaints the newest booking has gone whole %d times", complaints, resent)
			}
		}
	}
	last := booking(103)
	if size := send(last).SizeVT(); size > 200 {
		t.Errorf("one more command took %d bytes", size)
	}
	r.await("the station to save the whole segment", false, func() bool { return bytes.Contains(r.stationDisk(), last.Segment.Body) })
}
