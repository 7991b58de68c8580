package feed

import (
	"bufio"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protodelim"

	"accord.example/boreal/internal/platform/bulk"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/wire"
)

// A mirror that has just been opened may be empty or old, and can't tell. It is
// filled, for one partner, as soon as any of these is true:
//
//   - the partner has said, since then, that we lack nothing (track.heard);
//   - it has as much as every sibling that answers, and one of those is filled;
//   - it has as much as all its siblings, and nothing more comes from abroad.
//
// The last two are for a nation that is cut off, or a partner that is down.
const (
	refillEvery = 200 * time.Millisecond
	// quietAfter gives the partner and then the relays time to send what they have.
	quietAfter = backlogSilence
	// After longestRefill, a replica that is in touch with its group no longer waits for a
	// sibling that is gone, nor for the end of a log that a partner keeps from ending.
	longestRefill = time.Minute
	// siblingsAnswerWithin has room for a new connection to a far sibling.
	siblingsAnswerWithin = 5 * time.Second
)

var errCopyRests = errors.New("the last copy broke off a moment ago")

// refillAndFollow asks the siblings first. They are near, and keep history that
// the partner's log no longer reaches.
func (fo *follower) refillAndFollow(ctx context.Context) {
	begun := time.Now()
	fo.track.begin(begun)
	retryAfterPauses(ctx, func() time.Duration { return time.Since(begun) }, func() bool {
		level, all, vouched := fo.refill(ctx)
		if level && vouched {
			fo.track.fill()
		}
		return level && (vouched || all) || fo.feed.end(fo.log) > 0 // only an empty mirror is worth keeping the partner waiting
	})
	var following sync.WaitGroup
	defer following.Wait()
	following.Go(func() { fo.follow(ctx) })

	position, grew := fo.feed.end(fo.log), time.Now()
	for clock.Pause(ctx, refillEvery) && !fo.track.isFilled() {
		level, all, vouched := fo.refill(ctx)
		// On a busy machine one chunk can take longer to save than a quiet spell lasts.
		if taking, now := fo.track.taking(), fo.feed.end(fo.log); taking || now != position {
			position, grew = now, time.Now()
		}
		quiet := time.Since(grew) > quietAfter
		overdue := time.Since(begun) > longestRefill && fo.feed.config.Current()
		if level && (vouched || all && quiet || overdue) {
			fo.track.fill()
		}
	}
}

// retryAfterPauses calls try once. A pause of this process runs out the timeouts of its calls, and is no sibling's silence.
// So after the first it goes on trying, for long enough that a copy which broke off can begin again.
func retryAfterPauses(ctx context.Context, wall func() time.Duration, try func() (done bool)) {
	watch, beat, tried := health.NewStopwatch(wall()), time.NewTicker(health.TickEvery), make(chan bool, 1)
	defer beat.Stop()
	go func() { tried <- try() }()
	for until := time.Duration(0); ; {
		var ended, done bool
		select {
		case done, ended = <-tried:
		case <-beat.C:
		}
		running, pause := watch.Read(wall())
		if pause > 0 && until == 0 {
			until = running + 2*quietAfter
		}
		if ended && (done || running >= until) {
			return
		} else if ended {
			go func() { tried <- !clock.Pause(ctx, refillEvery) || try() }()
		}
	}
}

// refill fetches what the siblings have and we lack. It says whether we are level with
// those that answered, whether all did, and whether one of them is filled.
func (fo *follower) refill(ctx context.Context) (level, all, vouched bool) {
	level, all = true, true
	for i, reach := range fo.askSiblings(ctx) {
		if reach == nil {
			all = false
			continue
		}
		vouched = vouched || reach.Filled
		if err := fo.drawLevel(ctx, fo.feed.siblings[i], reach.Position); err != nil && !errors.Is(err, errNoRoom) {
			fo.feed.config.Log.Debug("a sibling's mirror could not be read", "nation", fo.log.Nation, "error", err)
			level = false
		}
	}
	return level, all, vouched
}

func (fo *follower) shelf() *wire.Shelf {
	return &wire.Shelf{Nation: int32(fo.log.Nation), Layout: mirror.Layout}
}

// askSiblings asks each sibling how much of the log it has. The answer is nil for one that doesn't
// give it in time, or soon after another has.
func (fo *follower) askSiblings(ctx context.Context) []*wire.Reach {
	ctx, cancel := context.WithTimeout(ctx, siblingsAnswerWithin)
	defer cancel()
	reaches := make([]*wire.Reach, len(fo.feed.siblings))
	var asking sync.WaitGroup
	for i, line := range fo.feed.siblings {
		asking.Go(func() {
			if reaches[i], _ = line.mirror.Extent(ctx, fo.shelf()); reaches[i] != nil {
				time.AfterFunc(silence, cancel)
			}
		})
	}
	asking.Wait()
	return reaches
}

// drawLevel brings our copy up to a position that a sibling has.
func (fo *follower) drawLevel(ctx context.Context, sibling *sourceConn, position uint64) error {
	if fo.feed.end(fo.log) >= position {
		return nil
	}
	fo.taking <- struct{}{}
	defer func() { <-fo.taking }()
	if fo.track.isFilled() {
		return nil // by the partner, just now, so readers may be looking
	}
	defer fo.track.wake()
	fo.track.setDrawing(time.Now(), true)
	defer func() { fo.track.setDrawing(time.Now(), false) }()
	call, hangUp := context.WithCancelCause(ctx)
	defer hangUp(nil)
	watchdog := &watchdog{inflow: sibling.inflow, hangUp: hangUp}
	watchdog.start(backlogSilence, 0)
	defer watchdog.stop()

	chunks, err := sibling.Follow(call, fo.cursor(), grpc.MaxCallRecvMsgSize(maxChunkMessageBytes))
	for err == nil && fo.feed.end(fo.log) < position {
		chunk, broke := receive(chunks, watchdog)
		if err = broke; err == nil {
			_, err = fo.take(ctx, fo.log, chunk)
		}
	}
	if status.Code(err) != codes.OutOfRange && !errors.Is(err, chain.ErrForked) && !errors.Is(err, chain.ErrReplacedKey) && !errors.Is(err, chain.ErrDisowned) {
		return err
	}
	// The sibling keeps only the last day of the log, or was told another history, or one of us was told it under a key that has since been replaced.
	return fo.copyFrom(call, sibling, watchdog)
}

// copyFrom puts a sibling's whole copy in the place of ours. A copy that fails leaves us with
// nothing, not even what the partner had sent. So the wait before the next try doubles each time,
// to let the partner fill the mirror instead.
func (fo *follower) copyFrom(ctx context.Context, sibling *sourceConn, watchdog *watchdog) error {
	if time.Now().Before(fo.nextCopy) {
		return errCopyRests
	}
	conn := bulk.Dial(ctx, historyPatience, sibling.mirror.History)
	defer conn.Close()
	_, _ = protodelim.MarshalTo(conn, fo.shelf()) // if that fails, so does the reading
	next := readRecords(bufio.NewReader(conn))
	first, err := next()
	if status.Code(err) == codes.Unimplemented { // it is of wire 13
		var records grpc.ServerStreamingClient[wire.Records]
		if records, err = sibling.mirror.Copy(ctx, fo.shelf(), grpc.MaxCallRecvMsgSize(maxRecordsMessageBytes)); err == nil {
			next = func() (*wire.Records, error) { return receive(records, watchdog) }
			first, err = next()
		}
	}
	if err != nil {
		return err // such as a refusal, which must cost us nothing
	}
	copied := func(yield func(mirror.Records, error) bool) {
		for some, err := first, error(nil); !errors.Is(err, io.EOF); some, err = next() {
			if !yield(mirror.Records{Keys: some.GetKeys(), Values: some.GetValues()}, err) {
				return
			}
		}
	}
	fo.track.forget()
	damaged := fo.feed.WithMirror(func(m *mirror.Mirror) { err = m.Replace(fo.log.Nation, copied) })
	if err != nil {
		fo.copyRest = max(2*fo.copyRest, quietAfter)
		fo.nextCopy = time.Now().Add(fo.copyRest)
	}
	return errors.Join(damaged, err)
}

// readRecords returns a function that gives the messages of Mirror.History in turn, and then io.EOF.
func readRecords(from protodelim.Reader) func() (*wire.Records, error) {
	return func() (*wire.Records, error) {
		records := new(wire.Records)
		switch err := (protodelim.UnmarshalOptions{MaxSize: maxRecordsMessageBytes}).UnmarshalFrom(from, records); {
		case errors.Is(err, io.EOF):
			return nil, io.ErrUnexpectedEOF
		case err == nil && len(records.Keys) == 0:
			return nil, io.EOF
		default:
			return records, err
		}
	}
}

// receive waits for a stream's next message. The watchdog runs only during the wait, since the time
// that we spend on a message is not the source's silence.
func receive[M any](stream grpc.ServerStreamingClient[M], watchdog *watchdog) (*M, error) {
	watchdog.start(backlogSilence, longestRefill)
	defer watchdog.stop()
	return stream.Recv()
}
