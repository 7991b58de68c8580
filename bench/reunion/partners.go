package reunion

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"accord.example/boreal/internal/node/feed"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// A partner serves its logs with a real feed, from memory. It relays nothing.
type partner struct {
	wire.UnimplementedPartnerServer
	feed      *feed.Feed
	nation    int
	claimsEnd uint64
	lastDeed  uint64
	// askedToRelayAt is when it was last asked for another nation's log, in Unix milliseconds.
	askedToRelayAt atomic.Int64
}

func (p *partner) Follow(cursor *wire.Cursor, stream grpc.ServerStreamingServer[msg.Chunk]) error {
	if int(cursor.Nation) != p.nation {
		p.askedToRelayAt.Store(time.Now().UnixMilli())
	}
	return p.feed.Follow(cursor, stream)
}

func (a *accord) endpoint(nation, replica int) (*wire.Endpoint, error) {
	return wire.NewEndpoint(a.charter, wire.Identity{Role: wire.Replica, Nation: nation, Index: replica}, a.keys.Replicas[nation][replica], a.network.Proxy(nation))
}

// startPartners writes their logs, and serves them until ctx ends.
func (a *accord) startPartners(ctx context.Context) error {
	notices, lastDeeds, err := draftNotices(a.charter, a.Percent, a.Booked)
	if err != nil {
		return err
	}
	var starting errgroup.Group
	for nation := self + 1; nation < len(notices); nation++ {
		p := &partner{nation: nation, lastDeed: lastDeeds[nation]}
		a.partners = append(a.partners, p)
		starting.Go(func() error { return a.startPartner(ctx, p, notices[nation]) })
	}
	return starting.Wait()
}

func (a *accord) startPartner(ctx context.Context, p *partner, notices []*msg.Notice) error {
	state, key := store.NewMemory(), a.keys.Nations[p.nation]
	for _, notice := range notices {
		if deed := notice.GetDeed(); deed != nil {
			notice.About = &msg.Notice_Deed{Deed: escrow.SignAsAll(a.charter, a.keys, p.nation, key, deed.Body)}
		}
		chain.Log{Nation: p.nation, Kind: msg.Log_AUTHORITY}.Append(state, msg.Encode(notice))
	}
	writeBookings(state, a.charter, p.nation, a.Booked)
	writeClaims(state, a.charter, p.nation, a.Percent)
	p.claimsEnd, _ = chain.Log{Nation: p.nation, Kind: msg.Log_CLAIMS}.End(state)

	for replica := range a.charter.Nations[p.nation].Replicas {
		endpoint, err := a.endpoint(p.nation, replica)
		if err == nil && p.feed == nil {
			p.feed, err = feed.Open(feed.Config{
				Charter: a.charter, Endpoint: endpoint, Key: key, Dir: a.path(fmt.Sprint("partner-", p.nation)), Log: slog.New(slog.DiscardHandler),
				View: func(read func(store.Reader)) { read(state) }, Current: func() bool { return true },
				Standing: func() feed.Standing { return feed.Sound },
			})
		}
		if err != nil {
			return err
		}
		if err := serve(ctx, endpoint, func(s grpc.ServiceRegistrar) { wire.RegisterPartnerServer(s, p) }); err != nil {
			return err
		}
	}
	return nil
}

// A station only answers heartbeats, and keeps its nation's copy.
type station struct {
	wire.UnimplementedStationServer
	keeper *wire.Keeper
}

func (s station) Keep(ctx context.Context, request *wire.KeepRequest) (*wire.Newest, error) {
	return s.keeper.Keep(ctx, request)
}

func (s station) Kept(ctx context.Context, request *wire.KeptRequest) (*wire.KeptPieces, error) {
	return s.keeper.Kept(ctx, request)
}

func (station) Attach(stream wire.Station_AttachServer) error {
	for {
		message, err := stream.Recv()
		if now := message.GetHeartbeat(); now != 0 {
			err = stream.Send(&wire.FromStation{About: &wire.FromStation_Heartbeat{Heartbeat: now}})
		}
		if err != nil {
			return err
		}
	}
}

func (a *accord) startStations(ctx context.Context) error {
	fifth, stop := context.WithCancel(ctx)
	a.stopFifth = stop
	for i, key := range a.keys.Stations {
		ctx := ctx
		if i%5 == 1 {
			ctx = fifth
		}
		endpoint, err := wire.NewEndpoint(a.charter, wire.Identity{Role: wire.Station, Index: i}, key, "")
		if err != nil {
			return err
		}
		keeper := wire.NewKeeper(endpoint, a.path(fmt.Sprint("station-", i)))
		if err := serve(ctx, endpoint, func(s grpc.ServiceRegistrar) { wire.RegisterStationServer(s, station{keeper: keeper}) }); err != nil {
			return err
		}
	}
	return nil
}

func serve(ctx context.Context, endpoint *wire.Endpoint, register func(grpc.ServiceRegistrar)) error {
	listener, err := endpoint.Listen("")
	if err != nil {
		return err
	}
	server := endpoint.NewServer()
	register(server)
	context.AfterFunc(ctx, server.Stop)
	go server.Serve(listener)
	return nil
}

// readBack has every partner's replica fetch the returning nation's claims, from
// the replica that a real one would call first. The cut left half of them a heartbeat behind the rest.
func (a *accord) readBack(ctx context.Context, end uint64) error {
	var reading sync.WaitGroup
	errs := make([]error, len(a.partners)*replicas)
	for i := range errs {
		reading.Go(func() { errs[i] = a.read(ctx, a.partners[i/replicas].nation, i%replicas, uint64(i/replicas%2), end) })
	}
	reading.Wait()
	return errors.Join(errs...)
}

func (a *accord) read(ctx context.Context, nation, replica int, at, end uint64) error {
	endpoint, err := a.endpoint(nation, replica)
	if err != nil {
		return err
	}
	line, err := endpoint.Dial(wire.Identity{Role: wire.Replica, Nation: self, Index: (nation + replica) % replicas})
	if err != nil {
		return err
	}
	defer line.Close()
	for at < end && clock.Pause(ctx, 10*time.Millisecond) {
		stream, err := wire.NewPartnerClient(line).Follow(ctx, &wire.Cursor{Nation: self, Log: msg.Log_CLAIMS, After: at}, grpc.WaitForReady(true))
		for err == nil && at < end {
			var chunk *msg.Chunk
			if chunk, err = stream.Recv(); err == nil {
				at = chunk.After + uint64(len(chunk.Entries))
			}
		}
	}
	return ctx.Err()
}
