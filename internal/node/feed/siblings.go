package feed

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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

func (s mirrorService) admit(ctx context.Context, shelf *wire.Shelf) (chain.Log, error) {
	log := chain.Log{Nation: int(shelf.Nation), Kind: msg.Log_CLAIMS}
	if caller, ok := wire.Caller(ctx); !ok || caller.Role != wire.Replica || caller.Nation != s.feed.self.Nation {
		return log, status.Error(codes.PermissionDenied, "only this nation's own replicas may call that")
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

func (s mirrorService) Copy(shelf *wire.Shelf, stream grpc.ServerStreamingServer[wire.Records]) error {
	log, err := s.admit(stream.Context(), shelf)
	if err != nil {
		return err
	}
	if shelf.Layout != mirror.Layout {
		return status.Errorf(codes.FailedPrecondition, "this mirror has layout %d, not %d", mirror.Layout, shelf.Layout)
	}
	// Send can block for ever, and a damaged mirror can't be replaced while it is lent. So another
	// goroutine reads the mirror, and lets go of it if Send stalls.
	ctx, cancel := context.WithCancel(stream.Context())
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
		if err := stream.Send(records); err != nil {
			return err
		}
	}
	return failed
}

func (s mirrorService) read(ctx context.Context, r store.Reader, prefixes [][]byte, out chan<- *wire.Records) error {
	records, sizeBytes := new(wire.Records), 0
	flush := func() error {
		select {
		case out <- records:
			if records, sizeBytes = new(wire.Records), 0; !s.feed.keeper.damaged.Load() {
				return nil
			}
		case <-time.After(copyStall):
		case <-ctx.Done():
		}
		return errStalled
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
