package feed

import (
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

const heartbeatEvery = 200 * time.Millisecond

var (
	errNotCurrent = status.Error(codes.Unavailable, "this replica is out of touch with its group")
	errNoSource   = status.Error(codes.Unavailable, "this replica does not hear that log either")
)

// chunkCostBytes is charged on top of a chunk's size, for its signature.
const chunkCostBytes = 8 << 10

// newSendLimiter returns the rate limiter on the bytes that one nation may make us read and sign, of one
// kind of log.
func newSendLimiter() *rate.Limiter { return rate.NewLimiter(64<<20, 16<<20) }

// A sender is one stream to a partner.
type sender struct {
	stream  grpc.ServerStreamingServer[msg.Chunk]
	limiter *rate.Limiter
	at      uint64 // how far the partner has the log
	backlog backlog
}

// awaitDue holds the next chunk back until it is due.
func (o *sender) awaitDue(ctx context.Context) error {
	if early := time.Until(o.backlog.due(o.at)); early > 0 {
		return await(ctx, nil, early)
	}
	return nil
}

func (o *sender) send(chunk *msg.Chunk) error {
	if err := o.limiter.WaitN(o.stream.Context(), chunk.SizeVT()+chunkCostBytes); err != nil {
		return err
	}
	o.at = max(o.at, chunk.After+uint64(len(chunk.Entries)))
	return o.stream.Send(chunk)
}

// Follow serves wire.Partner's method of that name. A stream ends when this
// replica has nothing fresh to offer, so that the caller looks elsewhere.
func (f *Feed) Follow(cursor *wire.Cursor, stream grpc.ServerStreamingServer[msg.Chunk]) error {
	ctx := stream.Context()
	caller, _ := wire.Caller(ctx)
	log := chain.Log{Nation: int(cursor.Nation), Kind: cursor.Log}
	if log.Nation < 0 || log.Nation >= len(f.charter.Get().Nations) || log.Kind != msg.Log_AUTHORITY && log.Kind != msg.Log_CLAIMS {
		return status.Error(codes.InvalidArgument, "there is no such log")
	}

	out := &sender{stream: stream, limiter: f.sendLimiters[caller.Nation][log.Kind], at: cursor.After}
	if log.Kind == msg.Log_CLAIMS {
		// It fails only for a caller that can't decompress, who then gets plain bytes.
		_ = grpc.SetSendCompressor(ctx, compressorName)
		// Only partners' backlogs are spread out. A sibling that is refilling its mirror can show
		// no claims until it has them all, so it gets them at full speed.
		if caller.Nation != f.self.Nation {
			out.backlog = newBacklog(time.Now(), max(out.at, log.Offset(f.charter.Get())), f.end(log), log.Nation != f.self.Nation)
		}
	}
	// The header tells the caller that we are alive, while a large first chunk
	// crosses a slow link.
	if err := stream.SendHeader(nil); err != nil {
		return err
	}
	if log.Nation == f.self.Nation {
		return f.publish(ctx, log, newUnknownHeads(log, cursor), out)
	}
	return f.relay(ctx, log, out)
}

// publish streams one of our own logs. A replica that is not current still sends what it has, since
// that is committed. But it leaves the time off, so that the reader doesn't take its view for
// fresh, and then ends the stream.
func (f *Feed) publish(ctx context.Context, log chain.Log, unknown unknownHeads, out *sender) error {
	for {
		if err := out.awaitDue(ctx); err != nil {
			return err
		}
		grown := f.state(log).next()
		e := new(sharedChunk)
		if len(unknown) == 0 {
			e = f.chunkCaches[log.Kind].get(time.Now(), grown, out.at)
		}
		e.once.Do(func() { f.buildChunk(e, log, unknown, out.at) })
		if e.chunk == nil {
			return errNotCurrent
		}
		if !f.maySend(unknown) {
			return errMayBeOld
		}
		if err := out.send(e.chunk); err != nil {
			return err
		}
		if out.at < e.end {
			continue
		}
		if !e.current {
			return errNotCurrent
		}
		if err := await(ctx, grown, clock.UntilBeat(heartbeatEvery, 0)); err != nil {
			return err
		}
	}
}

// relay streams our copy of a partner's log, and that partner's heartbeats as
// they come.
func (f *Feed) relay(ctx context.Context, log chain.Log, out *sender) error {
	state := f.state(log)
	var sent *msg.Chunk
	for {
		if err := out.awaitDue(ctx); err != nil {
			return err
		}
		grown := state.next()
		heartbeat, reachable := state.heartbeat(time.Now())
		var chunk *msg.Chunk
		err := errNoState
		f.view(log, func(r store.Reader) { chunk, err = log.Relay(r, f.charter.Get(), out.at) })
		switch {
		case errors.Is(err, errNoState):
			return errNoSource
		case err != nil:
			return status.Error(codes.OutOfRange, err.Error())
		case chunk != nil:
			err = out.send(chunk)
		case !reachable:
			return errNoSource
		case heartbeat != nil && heartbeat != sent:
			sent, err = heartbeat, out.send(heartbeat)
		default:
			err = await(ctx, grown, heartbeatEvery)
		}
		if err != nil {
			return err
		}
	}
}

// await waits for a signal, but no longer than the limit.
func await(ctx context.Context, signal <-chan struct{}, limit time.Duration) error {
	select {
	case <-signal:
	case <-time.After(limit):
	case <-ctx.Done():
	}
	return ctx.Err()
}
