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
	errNoState    = errors.New("the replica has no state to read yet")
	errNotCurrent = status.Error(codes.Unavailable, "this replica is out of touch with its group")
	errNoSource   = status.Error(codes.Unavailable, "this replica does not hear that log either")
	errStuck      = status.Error(codes.Unavailable, "this replica's disk does not answer")
)

// An allowance is how much one partner may make us read and sign.
type allowance struct {
	streams chan struct{}
	bytes   *rate.Limiter
	pulses  *rate.Limiter
}

// chunkCostBytes is charged on top of a chunk's size, for its signature.
const chunkCostBytes = 8 << 10

func newAllowance(streams int) *allowance {
	return &allowance{make(chan struct{}, streams), rate.NewLimiter(64<<20, 16<<20), rate.NewLimiter(1000, 100)}
}

// An outlet is one stream to a partner.
type outlet struct {
	stream    grpc.ServerStreamingServer[msg.Chunk]
	allowance *allowance
	at        uint64 // how far the partner has the log
	backlog   backlog
	mayRest   bool        // the partner knows of rests
	alarm     *time.Timer // ends the stream; it runs only during a read
}

// read reports whether a read of our own store ended in time. If not, the stream is over. The
// partner can't be left to notice: while our line is busy, it takes a stuck stream for a thin link.
func (o *outlet) read(work func()) bool {
	o.alarm.Reset(backlogSilence)
	work()
	return o.alarm.Stop()
}

// awaitTurn holds the next chunk back until it is due.
func (o *outlet) awaitTurn(ctx context.Context) error {
	if early := time.Until(o.backlog.due(o.at)); early > 0 {
		return await(ctx, nil, early)
	}
	return nil
}

func (o *outlet) send(chunk *msg.Chunk) error {
	if err := o.allowance.bytes.WaitN(o.stream.Context(), chunk.SizeVT()+chunkCostBytes); err != nil {
		return err
	}
	o.at = max(o.at, chunk.After+uint64(len(chunk.Entries)))
	return o.stream.Send(chunk)
}

// Follow serves wire.Partner's method of that name. A stream ends when this
// replica has nothing fresh to offer, so that the caller looks elsewhere.
func (f *Feed) Follow(cursor *wire.Cursor, stream grpc.ServerStreamingServer[msg.Chunk]) error {
	ctx := stream.Context()
	caller, ok := wire.Caller(ctx)
	if !ok || caller.Role != wire.Replica {
		return status.Error(codes.PermissionDenied, "only control nodes may follow a log")
	}
	log := chain.Log{Nation: int(cursor.Nation), Kind: cursor.Log}
	if log.Nation < 0 || log.Nation >= len(f.tracks) || log.Kind != msg.Log_AUTHORITY && log.Kind != msg.Log_CLAIMS {
		return status.Error(codes.InvalidArgument, "there is no such log")
	}

	out := &outlet{stream: stream, allowance: f.callers[caller.Nation][log.Kind], at: cursor.After, mayRest: cursor.KnowsRests}
	select {
	case out.allowance.streams <- struct{}{}:
	default:
		return status.Error(codes.ResourceExhausted, "your nation has too many streams open here")
	}
	ended := make(chan error, 2)
	out.alarm = time.AfterFunc(time.Hour, func() { ended <- errStuck })
	out.alarm.Stop()
	go func() {
		err := f.serve(ctx, caller, log, cursor, out)
		<-out.allowance.streams // a read that hangs keeps its place, so that few can
		ended <- err
	}()
	return <-ended
}

func (f *Feed) serve(ctx context.Context, caller wire.Identity, log chain.Log, cursor *wire.Cursor, out *outlet) error {
	if log.Kind == msg.Log_CLAIMS {
		// Each fails only for a caller that can't unpack it. The last resort is plain bytes.
		if grpc.SetSendCompressor(ctx, columnsName) != nil {
			_ = grpc.SetSendCompressor(ctx, packingName)
		}
		// Only partners' backlogs are spread out. A sibling that is refilling its mirror can show
		// no claims until it has them all, so it gets them at full speed.
		if caller.Nation != f.self.Nation {
			var end uint64
			if !out.read(func() { end = f.end(log) }) {
				return errStuck
			}
			out.backlog = newBacklog(time.Now(), out.at, end, log.Nation != f.self.Nation)
		}
	}
	// The header tells the caller that we are alive, while a large first chunk
	// crosses a slow link.
	if err := out.stream.SendHeader(nil); err != nil {
		return err
	}
	if log.Nation == f.self.Nation {
		if f.config.Voicing.AwaitsSay(caller) {
			f.config.Voicing.Say(ctx, caller, cursor.Head, cursor.OtherHead)
		}
		return f.publish(ctx, caller, log, newUnmatchedHeads(log, cursor), out)
	}
	return f.relay(ctx, caller, log, out)
}

// publish streams one of our own logs. A replica that is not current still sends what it has, since
// that is committed. But it leaves the time off, so that the reader doesn't take its view for
// fresh, and then ends the stream.
func (f *Feed) publish(ctx context.Context, reader wire.Identity, log chain.Log, shown unmatchedHeads, out *outlet) error {
	safe, awaitSafe := &f.presses[log.Kind].safe, f.config.Hold()
	told := uint64(0) // the log may be told up to here, so a backlog waits once, however the log grows meanwhile
	for {
		if err := out.awaitTurn(ctx); err != nil {
			return err
		}
		grown := f.track(log).next()
		e := newEdition()
		if len(shown) == 0 {
			e = f.presses[log.Kind].share(time.Now(), grown, out.at)
		}
		write := func() { f.write(e, log, shown, out.at) }
		if !out.read(func() { e.once(write) }) {
			return errStuck
		}
		if e.chunk == nil {
			return errNotCurrent
		}
		if f.config.Voicing.AwaitsSay(reader) || !f.maySend(shown) {
			return errMayBeOld
		}
		chunk, reaches := e.chunk, e.chunk.After+uint64(len(e.chunk.Entries))
		if reaches >= told || len(chunk.Entries) == 0 {
			if e.end != safe.Load() {
				if err := awaitSafe(ctx); err != nil {
					return status.Error(codes.Unavailable, err.Error())
				}
				safe.Store(e.end)
			}
			told = e.end
		}
		if log.Kind == msg.Log_CLAIMS && reaches >= e.end { // a backlog's chunks are the same for all readers
			chunk = f.confirming(chunk, reader.Nation, out.mayRest && f.mayRest(reader))
		}
		if err := out.send(chunk); err != nil {
			return err
		}
		if out.at < e.end {
			continue
		}
		if !e.current {
			return errNotCurrent
		}
		if chunk.Rests {
			if err := f.rest(ctx, reader); err != nil {
				return err
			}
		} else if err := await(ctx, grown, clock.UntilBeat(heartbeatEvery, 0)); err != nil {
			return err
		}
	}
}

// relay streams our copy of a partner's log, and that partner's heartbeats as
// they come.
func (f *Feed) relay(ctx context.Context, reader wire.Identity, log chain.Log, out *outlet) error {
	next := log.RelayOrSkip
	if reader.Nation == f.self.Nation {
		next = log.Relay // a sibling that is refused copies our whole mirror, with its history
	}
	track := f.track(log)
	var sent *msg.Chunk
	for {
		if err := out.awaitTurn(ctx); err != nil {
			return err
		}
		grown := track.next()
		heartbeat, reachable := track.heartbeat(time.Now())
		var chunk *msg.Chunk
		err := errNoState
		relay := func(r store.Reader) { chunk, err = next(r, f.config.Charter, out.at) }
		switch inTime := out.read(func() { f.view(log, relay) }); {
		case !inTime:
			return errStuck
		case errors.Is(err, errNoState):
			return errNotCurrent
		case err != nil:
			return status.Error(codes.OutOfRange, err.Error())
		case chunk != nil:
			out.backlog.yieldToOwner(chunk.SizeVT())
			if err = out.awaitTurn(ctx); err == nil {
				err = out.send(chunk)
			}
		case !reachable && !f.config.Current():
			return errNotCurrent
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
