package feed

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protodelim"

	"accord.example/boreal/internal/platform/bulk"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/platform/store/disk"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

const (
	recordsBytes = 256 << 10
	// A message may end with one whole chunk of the log.
	maxRecordsMessageBytes = 2*recordsBytes + maxChunkMessageBytes
	// copyStall bounds how long a sibling that has stopped reading can keep a
	// damaged mirror from being replaced.
	copyStall = 10 * time.Second
	// historyPatience is how long a copy of a mirror outlasts a break. The reader follows no partner meanwhile.
	historyPatience = 20 * time.Second
)

var errStalled = status.Error(codes.Aborted, "the copy was not read, or the mirror was found damaged")

// RegisterMirror lets the replica's siblings refill their mirrors from this one.
func (f *Feed) RegisterMirror(server grpc.ServiceRegistrar) {
	wire.RegisterMirrorServer(server, mirrorService{feed: f})
}

type mirrorService struct {
	wire.UnimplementedMirrorServer
	feed *Feed
}

func (s mirrorService) admitSibling(ctx context.Context) error {
	if caller, ok := wire.Caller(ctx); !ok || caller.Role != wire.Replica || caller.Nation != s.feed.self.Nation {
		return status.Error(codes.PermissionDenied, "only this nation's own replicas may call that")
	}
	return nil
}

func (s mirrorService) admit(ctx context.Context, shelf *wire.Shelf) (chain.Log, error) {
	log := chain.Log{Nation: int(shelf.Nation), Kind: msg.Log_CLAIMS}
	if err := s.admitSibling(ctx); err != nil {
		return log, err
	}
	if log.Nation < 0 || log.Nation >= len(s.feed.tracks) || log.Nation == s.feed.self.Nation {
		return log, status.Error(codes.InvalidArgument, "there is no such partner")
	}
	return log, nil
}

// Extent says how much of a partner's log this mirror has. A damaged mirror has nothing.
func (s mirrorService) Extent(ctx context.Context, shelf *wire.Shelf) (*wire.Reach, error) {
	log, err := s.admit(ctx, shelf)
	if err != nil {
		return nil, err
	}
	reach := new(wire.Reach)
	if s.feed.keeper.lend(func(db *pebble.DB, _ *mirror.Mirror) {
		reach.Filled = s.feed.Filled(log.Nation)
		reach.Position, _ = log.End(disk.Reader(db))
	}) != nil {
		return new(wire.Reach), nil
	}
	return reach, nil
}

func (s mirrorService) History(stream wire.Mirror_HistoryServer) error {
	if err := s.admitSibling(stream.Context()); err != nil {
		return err
	}
	return s.feed.histories.Serve(stream, historyPatience, func(ctx context.Context, conn *bulk.Conn) error {
		send := func(records *wire.Records) error {
			_, err := protodelim.MarshalTo(conn, records)
			return err
		}
		shelf := new(wire.Shelf)
		err := protodelim.UnmarshalFrom(bufio.NewReader(conn), shelf)
		if err == nil {
			err = s.copy(ctx, shelf, send)
		}
		if err != nil {
			return err
		}
		return send(new(wire.Records))
	})
}

func (s mirrorService) Copy(shelf *wire.Shelf, stream grpc.ServerStreamingServer[wire.Records]) error {
	return s.copy(stream.Context(), shelf, stream.Send)
}

// copy sends what the mirror has of one partner. No message is empty.
func (s mirrorService) copy(ctx context.Context, shelf *wire.Shelf, send func(*wire.Records) error) error {
	log, err := s.admit(ctx, shelf)
	if err != nil {
		return err
	}
	if shelf.Layout != mirror.Layout {
		return status.Errorf(codes.FailedPrecondition, "this mirror has layout %d, not %d", mirror.Layout, shelf.Layout)
	}
	// A send can block for ever, and a damaged mirror can't be replaced while it is lent. So another
	// goroutine reads the mirror, and lets go of it if it is damaged.
	ctx, cancel := context.WithCancel(ctx)
	out := make(chan *wire.Records)
	var reading sync.WaitGroup
	defer reading.Wait()
	defer cancel()
	var failed error
	reading.Go(func() {
		defer close(out)
		var stalled error
		damaged := s.feed.keeper.lend(func(db *pebble.DB, m *mirror.Mirror) {
			snapshot := db.NewSnapshot()
			defer snapshot.Close()
			stalled = s.read(ctx, disk.Reader(snapshot), m.Prefixes(log.Nation), out)
		})
		failed = errors.Join(damaged, stalled)
	})
	for records := range out {
		if err := send(records); err != nil {
			return err
		}
	}
	return failed
}

func (s mirrorService) read(ctx context.Context, r store.Reader, prefixes [][]byte, out chan<- *wire.Records) error {
	records, sizeBytes := new(wire.Records), 0
	flush := func() error {
		for len(records.Keys) > 0 && ctx.Err() == nil && !s.feed.keeper.damaged.Load() {
			select {
			case out <- records:
				records, sizeBytes = new(wire.Records), 0
			case <-time.After(copyStall):
			case <-ctx.Done():
			}
		}
		if ctx.Err() != nil || s.feed.keeper.damaged.Load() {
			return errStalled
		}
		return nil
	}
	for _, prefix := range prefixes {
		for key, value := range r.Scan(prefix, store.PrefixEnd(prefix)) {
			records.Keys, records.Values = append(records.Keys, bytes.Clone(key)), append(records.Values, bytes.Clone(value))
			if sizeBytes += len(key) + len(value); sizeBytes < recordsBytes {
				continue
			}
			if err := flush(); err != nil {
				return err
			}
		}
	}
	return flush()
}
