package node

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"sync"
	"testing"

	"google.golang.org/grpc"

	"accord.example/boreal/internal/lab/ports/portstest"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A starvedPeer has some of every log, and never gets round to sending it.
type starvedPeer struct {
	wire.UnimplementedMirrorServer
	wire.UnimplementedPartnerServer
}

func (starvedPeer) Extent(context.Context, *wire.Shelf) (*wire.Reach, error) {
	return &wire.Reach{Position: 1, Filled: true}, nil
}

func (starvedPeer) Follow(_ *wire.Cursor, stream grpc.ServerStreamingServer[msg.Chunk]) error {
	<-stream.Context().Done()
	return nil
}

// Only the leader borrows for the queue, and that takes a mirror.
func TestAReplicaThatIsFillingItsMirrorIsWorsePlacedToLeadThanOneThatHasOne(t *testing.T) {
	t.Parallel()
	c, keys, err := charter.Reference(charter.Size{Nations: 2, Replicas: 3, Stations: 2, Satellites: 1})
	if err != nil {
		t.Fatal(err)
	}
	addresses := portstest.Addresses(t, 3*2+2)
	for i := range 3 {
		c.Nations[0].Replicas[i].Address, c.Nations[1].Replicas[i].Address = addresses[i], addresses[3+i]
	}
	c.Stations[0].Address, c.Stations[1].Address = addresses[6], addresses[7]
	var running sync.WaitGroup
	serve := func(id wire.Identity, key ed25519.PrivateKey) {
		endpoint, err := wire.NewEndpoint(c, id, key, "")
		if err != nil {
			t.Fatal(err)
		}
		listener, err := endpoint.Listen("")
		if err != nil {
			t.Fatal(err)
		}
		server := endpoint.NewServer()
		wire.RegisterMirrorServer(server, starvedPeer{})
		wire.RegisterPartnerServer(server, starvedPeer{})
		context.AfterFunc(t.Context(), server.Stop)
		running.Go(func() { _ = server.Serve(listener) })
	}
	serve(wire.Identity{Role: wire.Replica, Index: 1}, keys.Replicas[0][1])
	serve(wire.Identity{Role: wire.Replica, Nation: 1}, keys.Replicas[1][0])
	n, err := Open(Config{
		Charter: c, Key: keys.Replicas[0][0], NationKey: keys.Nations[0], Dir: t.TempDir(),
		Clock: clock.Fixed(clock.Setting{Mission: c.Start}), Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(running.Wait)
	if own, _ := n.fitness(); own.Mirrorless {
		t.Fatal("it is unfit before it knows that it is behind")
	}
	running.Go(func() { _ = n.Run(t.Context()) })
	until(t, "a sibling with a mirror would be fitter", func() bool { own, _ := n.fitness(); return fitter(new(wire.Fitness), own) })
}
