package node

import (
	"log/slog"
	"sync"
	"testing"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/ports/portstest"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// A wordyStation has a heartbeat on each side of a large report, and names a last contact only in the second.
type wordyStation struct {
	wire.UnimplementedStationServer
}

func (wordyStation) Attach(stream wire.Station_AttachServer) (err error) {
	report := &wire.Downlinked{Report: &msg.Signed{Body: make([]byte, 140_000)}}
	for _, message := range []*wire.FromStation{
		{About: &wire.FromStation_Heartbeat{}},
		{About: &wire.FromStation_Downlinked{Downlinked: report}},
		{About: &wire.FromStation_Heartbeat{}, LastStart: 1},
	} {
		err = stream.Send(message)
	}
	for err == nil {
		_, err = stream.Recv()
	}
	return err
}

func TestAReportThatIsSlowToCrossIsNoSilence(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ln, keys := lineToAStation(t)
	n := ln.node
	n.charter.Stations[1].Address = portstest.Addresses(t, 1)[0]
	network, err := links.Start(n.charter, links.Conditions{MbitS: 0.25})
	must(err)
	t.Cleanup(network.Close)
	far, err := wire.NewEndpoint(n.charter, wire.Identity{Role: wire.Station, Index: 1}, keys.Stations[1], "")
	must(err)
	listener, err := far.Listen("")
	must(err)
	server := far.NewServer()
	wire.RegisterStationServer(server, wordyStation{})
	go server.Serve(listener)
	t.Cleanup(server.Stop)

	n.endpoint, err = wire.NewEndpoint(n.charter, wire.Identity{Role: wire.Replica}, keys.Replicas[0][0], network.Proxy(0))
	must(err)
	n.log, n.config.Clock = slog.New(slog.DiscardHandler), clock.Fixed(clock.Setting{Mission: n.charter.Start})
	n.machine = newMachine(n.charter, 0, nil)
	n.time = newTimekeeper(n)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { ln.run(t.Context()) })

	countedOn := false
	until(t, "the report has crossed", func() bool {
		ln.mu.Lock()
		crossing := ln.heardAt().Sub(ln.lastHeard) > unreachableAfter
		ln.mu.Unlock()
		countedOn = countedOn || crossing && ln.reachable(false)
		return ln.fliesTo() != 0
	})
	if !countedOn {
		t.Error("orders could not count on the station meanwhile")
	}
	until(t, "the silence that follows counts", func() bool { return !ln.reachable(false) })
}
