package node

import (
	"context"
	"sync"
	"testing"

	"google.golang.org/grpc"

	"accord.example/boreal/internal/clock"
	"accord.example/boreal/internal/escrow"
	"accord.example/boreal/internal/lab/ports/portstest"
	"accord.example/boreal/internal/msg"
	"accord.example/boreal/internal/station"
	"accord.example/boreal/internal/wire"
)

// The station has lost its disk while its nation is down, so it would fly none of the contacts that were published.
func TestNoGrantCountsOnAStationThatHasNoContactsAndNobodyToTellIt(t *testing.T) {
	t.Parallel()
	partners, keys := lineToAStation(t)
	c := partners.courier.node.charter
	c.Stations[1].Address = portstest.Addresses(t, 1)[0]
	s, err := station.Open(station.Config{Charter: c, Station: 1, Key: keys.Stations[1], Clock: clock.Fixed(clock.Setting{Mission: c.Start}), DataDir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	listener, err := s.Listen("")
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = s.Run(t.Context(), listener) })
	attach := func(ctx context.Context, nation int) wire.Station_AttachClient {
		endpoint, err := wire.NewEndpoint(c, wire.Identity{Role: wire.Replica, Nation: nation}, keys.Replicas[nation][0], "")
		if err != nil {
			t.Fatal(err)
		}
		conn, err := endpoint.Dial(wire.Identity{Role: wire.Station, Index: 1})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		stream, err := wire.NewStationClient(conn).Attach(ctx, grpc.WaitForReady(true))
		if err != nil {
			t.Fatal(err)
		}
		return stream
	}
	countsOnIt := func() bool {
		ctx, hangUp := context.WithCancel(t.Context())
		defer hangUp()
		ln, stream := newLine(partners.courier, 1), attach(ctx, 0)
		running.Go(func() { _ = ln.receive(ctx, stream) })
		until(t, "the station is heard", func() bool { return ln.silence() < hangUpAfter })
		return ln.reachable(false)
	}
	if countsOnIt() {
		t.Error("orders would be granted on its contacts")
	}

	own, start := attach(t.Context(), 1), c.Start.Unix()+escrow.HourS
	timetable := &msg.Timetable{Hour: start / escrow.HourS, Contacts: []*msg.Contact{{Station: 1, Start: start, End: start + 300}}}
	if err := own.Send(&wire.ToStation{About: &wire.ToStation_Timetable{Timetable: timetable}}); err != nil {
		t.Fatal(err)
	}
	for _ = own.CloseSend(); err == nil; {
		_, err = own.Recv()
	}
	until(t, "it counts, though its nation is down again", countsOnIt)
}
