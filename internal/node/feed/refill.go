package feed

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/wire"
)

// A mirror that has just been opened may be empty or old, and can't tell. It is
// filled, for one partner, as soon as any of these is true:
//
//   - the partner has said, since then, that we lack nothing (logState.heard);
//   - it has as much as every sibling that answers, and one of those is filled;
//   - it has as much as all its siblings, and nothing more comes from abroad.
//
// The last two are for a nation that is cut off, or a partner that is down.
const (
	refillEvery = 200 * time.Millisecond
	// quietAfter gives the partner and then the relays time to send what they have.
	quietAfter = backlogTimeout
	// After longestRefill, a replica that is in touch with its group no longer waits for a
	// sibling that is gone, nor for the end of a log that a partner keeps from ending.
	longestRefill = time.Minute
)

var errCopyBackoff = errors.New("the last copy broke off a moment ago")

// refillAndFollow asks the siblings first. They are near, and keep history that
// the partner's log no longer reaches.
func (fo *follower) refillAndFollow(ctx context.Context) {
	begun := time.Now()
	fo.state.begin(begun)
	if level, _, vouched := fo.refill(ctx); level && vouched {
		fo.state.fill()
	}
	var following sync.WaitGroup
	defer following.Wait()
	following.Go(func() { fo.follow(ctx) })

	position, grew := fo.feed.end(fo.log), time.Now()
	for clock.Pause(ctx, refillEvery) && !fo.state.isFilled() {
		level, all, vouched := fo.refill(ctx)
		// On a busy machine one chunk can take longer to save than a quiet spell lasts.
		if taking, now := fo.state.taking(), fo.feed.end(fo.log); taking || now != position {
			position, grew = now, time.Now()
		}
		quiet := time.Since(grew) > quietAfter
		overdue := time.Since(begun) > longestRefill && fo.feed.config.Current()
		if level && (vouched || all && quiet || overdue) {
			fo.state.fill()
		}
	}
}

// refill fetches what the siblings have and we lack. It says whether we are level with
// those that answered, whether all did, and whether one of them is filled.
func (fo *follower) refill(ctx context.Context) (level, all, vouched bool) {
	level, all = true, true
	for i, extent := range fo.askSiblings(ctx) {
		if extent == nil {
			all = false
			continue
		}
		vouched = vouched || extent.Filled
		if err := fo.catchUpWith(ctx, fo.feed.siblings[i], extent.Position); err != nil && !errors.Is(err, errNoRoom) {
			fo.feed.config.Log.Debug("a sibling's mirror could not be read", "nation", fo.log.Nation, "error", err)
			level = false
		}
	}
	return level, all, vouched
}

func (fo *follower) mirrorRequest() *wire.MirrorRequest {
	return &wire.MirrorRequest{Nation: int32(fo.log.Nation), Layout: mirror.Layout}
}

// askSiblings asks each sibling how much of the log it has. The answer is nil for one that doesn't
// give it in time.
func (fo *follower) askSiblings(ctx context.Context) []*wire.MirrorExtent {
	ctx, cancel := context.WithTimeout(ctx, silenceTimeout)
	defer cancel()
	extents := make([]*wire.MirrorExtent, len(fo.feed.siblings))
	var asking sync.WaitGroup
	for i, conn := range fo.feed.siblings {
		asking.Go(func() { extents[i], _ = wire.NewMirrorClient(conn).Extent(ctx, fo.mirrorRequest()) })
	}
	asking.Wait()
	return extents
}

// catchUpWith brings our copy up to a position that a sibling has.
func (fo *follower) catchUpWith(ctx context.Context, sibling *grpc.ClientConn, position uint64) error {
	if fo.feed.end(fo.log) >= position {
		return nil
	}
	fo.taking.Lock()
	defer fo.taking.Unlock()
	if fo.state.isFilled() {
		return nil // by the partner, just now, so readers may be looking
	}
	defer fo.state.wake()
	call, hangUp := context.WithCancel(ctx)
	defer hangUp()
	watchdog := time.AfterFunc(backlogTimeout, hangUp)
	defer watchdog.Stop()

	chunks, err := wire.NewPartnerClient(sibling).Follow(call, fo.cursor(), grpc.MaxCallRecvMsgSize(maxChunkMessageBytes))
	for err == nil && fo.feed.end(fo.log) < position {
		chunk, broke := receive(chunks, watchdog)
		if err = broke; err == nil {
			_, err = fo.take(ctx, fo.log, chunk)
		}
	}
	if status.Code(err) != codes.OutOfRange && !errors.Is(err, chain.ErrForked) {
		return err
	}
	// The sibling keeps only the last day of the log, or was told another history.
	return fo.copyFrom(call, sibling, watchdog)
}

// copyFrom puts a sibling's whole copy in the place of ours. A copy that breaks off leaves us with
// nothing, not even what the partner had sent. So the wait before the next try doubles each time,
// to let the partner fill the mirror instead.
func (fo *follower) copyFrom(ctx context.Context, sibling *grpc.ClientConn, watchdog *time.Timer) error {
	if time.Now().Before(fo.nextCopy) {
		return errCopyBackoff
	}
	records, err := wire.NewMirrorClient(sibling).Copy(ctx, fo.mirrorRequest(), grpc.MaxCallRecvMsgSize(maxRecordsMessageBytes))
	if err != nil {
		return err
	}
	first, err := receive(records, watchdog)
	if err != nil {
		return err // such as a refusal, which must cost us nothing
	}
	copied := func(yield func(mirror.Records, error) bool) {
		for some, err := first, error(nil); !errors.Is(err, io.EOF); some, err = receive(records, watchdog) {
			if !yield(mirror.Records{Keys: some.GetKeys(), Values: some.GetValues()}, err) {
				return
			}
		}
	}
	fo.state.reset()
	damaged := fo.feed.WithMirror(func(m *mirror.Mirror) { err = m.Replace(fo.log.Nation, copied) })
	if err != nil {
		fo.copyBackoff = max(2*fo.copyBackoff, quietAfter)
		fo.nextCopy = time.Now().Add(fo.copyBackoff)
	}
	return errors.Join(damaged, err)
}

// receive waits for a stream's next message. The watchdog runs only during the wait, since the time
// that we spend on a message is not the source's silence.
func receive[M any](stream grpc.ServerStreamingClient[M], watchdog *time.Timer) (*M, error) {
	watchdog.Reset(backlogTimeout)
	defer watchdog.Stop()
	return stream.Recv()
}
