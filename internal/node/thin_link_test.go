package node

import (
	"log/slog"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/node/peers"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/health"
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
	memnet.Test(t, func(t *testing.T) {
		under := new(memnet.Network)
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		ln, keys := lineToAStation(t)
		n := ln.node
		for _, nation := range n.charter.Nations {
			for i := range nation.Replicas {
				nation.Replicas[i].Address = under.Address()
			}
		}
		n.charter.Stations[1].Address = under.Address()
		network, err := links.StartOver(under, n.charter, links.Conditions{MbitS: 0.25})
		must(err)
		t.Cleanup(network.Close)
		far, err := wire.NewEndpoint(n.charter, wire.Identity{Role: wire.Station, Index: 1}, keys.Stations[1], "")
		must(err)
		far.Use(under)
		listener, err := far.Listen("")
		must(err)
		server := far.NewServer()
		wire.RegisterStationServer(server, wordyStation{})
		go server.Serve(listener)
		t.Cleanup(server.Stop)

		n.endpoint, err = wire.NewEndpoint(n.charter, wire.Identity{Role: wire.Replica}, keys.Replicas[0][0], network.Proxy(0))
		must(err)
		n.endpoint.Use(under)
		n.log, n.config.Clock = slog.New(slog.DiscardHandler), clock.Fixed(clock.Setting{Mission: n.charter.Start})
		n.machine = newMachine(n.charter, 0, nil)
		n.time = newTimekeeper(n)
		n.peers, err = peers.New(peers.Config{Charter: n.charter, Endpoint: n.endpoint})
		must(err)
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		running.Go(func() { n.peers.Run(t.Context()) })
		running.Go(func() { ln.stations.run(t.Context()) })

		countedOn := false
		until(t, "the report has crossed", func() bool {
			ln.stations.mu.Lock()
			crossing := !ln.news.at.IsZero() && time.Since(ln.news.at) > health.DownAfter
			crossed := ln.news.lastStart != 0
			ln.stations.mu.Unlock()
			countedOn = countedOn || crossing && ln.countedOn()
			return crossed
		})
		if !countedOn {
			t.Error("orders could not count on the station meanwhile")
		}
		until(t, "the silence that follows counts", func() bool { return !ln.countedOn() })
	})
}
