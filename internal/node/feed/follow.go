package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/release"
)

const (
	// relayAfter gives the owner's other replicas their turn before any relay.
	relayAfter = 400 * time.Millisecond
	// A relay whose heartbeats are older than maxRelayLag may be replaying them, and is left for
	// the next. If it is really the clocks that are so far apart, the only harm is that relays take
	// turns.
	maxRelayLag = 5 * time.Second

	// editionWithin is the time for a partner to tell our leader of a change to the charter, and for the
	// leader to commit it.
	editionWithin = 3 * time.Second

	maxChunkMessageBytes = chain.MaxEntryBytes + 4<<10
)

var (
	errSilent       = errors.New("the source has fallen silent")
	errNewerFormat  = errors.New("the log is of a later version")
	errNoConnection = errors.New("there is no connection to the source")
)

// A taker checks a chunk and saves what is new in it.
type taker func(context.Context, chain.Log, *msg.Chunk) (*chain.Extension, error)

// A follower keeps our copy of one log up to date. It never stops trying the
// log's owner, and tries relays as well for as long as that fails.
type follower struct {
	feed  *Feed
	log   chain.Log
	state *logState

	paused rate.Sometimes
	taking sync.Mutex
	take   taker

	// After a copy from a sibling has failed: how long to wait, and when to try again.
	copyBackoff time.Duration
	nextCopy    time.Time
}

func (f *Feed) newFollower(log chain.Log, take taker) *follower {
	return &follower{feed: f, log: log, state: f.state(log), take: take, paused: rate.Sometimes{Interval: time.Minute}}
}

func (fo *follower) follow(ctx context.Context) {
	var relaying sync.WaitGroup
	relaying.Go(func() { fo.followRelays(ctx) })
	fo.followRotation(ctx, &rotation{pause: 100 * time.Millisecond, timeout: silenceTimeout, nations: []rotationNation{fo.feed.rotationNation(fo.log.Nation)}})
	relaying.Wait()
}

func (f *Feed) rotationNation(nation int) rotationNation {
	replicas := len(f.charter.Get().Nations[nation].Replicas)
	return rotationNation{source{nation, (f.self.Nation + f.self.Index) % replicas}, replicas}
}

// followRelays follows the log through relays for as long as its owner is not heard.
func (fo *follower) followRelays(ctx context.Context) {
	relays := &rotation{pause: 500 * time.Millisecond, timeout: silenceTimeout}
	// waitUntil returns once the owner is heard, or is not, or ctx has ended.
	waitUntil := func(heard bool) {
		for clock.Pause(ctx, clock.UntilBeat(100*time.Millisecond, 0)) && fo.state.direct(time.Now()) != heard {
		}
	}
	for clock.Pause(ctx, silenceTimeout) {
		waitUntil(false)
		for _, nation := range fo.feed.partners() {
			if nation != fo.log.Nation && !slices.ContainsFunc(relays.nations, func(s rotationNation) bool { return s.nation == nation }) {
				relays.nations = append(relays.nations, fo.feed.rotationNation(nation))
			}
		}
		if len(relays.nations) == 0 {
			continue
		}
		following, stop := context.WithCancel(ctx)
		var follower sync.WaitGroup
		follower.Go(func() { fo.followRotation(following, relays) })
		waitUntil(true)
		stop()
		follower.Wait()
	}
}

// followRotation streams from one source of a rotation after another, until ctx ends, and reports those that
// lie.
func (fo *follower) followRotation(ctx context.Context, r *rotation) {
	for ctx.Err() == nil {
		from := r.source()
		began := time.Now()
		chunk, err := fo.stream(ctx, r)
		how := refused
		switch {
		case errors.Is(err, errSilent):
			how = silent
		case errors.Is(err, chain.ErrForked):
			how = lied
			fo.feed.report(fo.log.Nation, err, []*msg.Signed{fo.cursor().Head, chunk.GetHead()})
		case errors.Is(err, msg.ErrForged), errors.Is(err, chain.ErrMalformed):
			how = lied
			fo.feed.report(from.nation, fmt.Errorf("in the %v log of nation %d: %w", fo.log.Kind, fo.log.Nation, err), nil)
		}
		fo.feed.config.Log.Debug("a feed ended", "nation", fo.log.Nation, "log", fo.log.Kind,
			"via", from.nation, "replica", from.replica, "error", err)
		// Without the 10 ms, a source that delivers once and hangs up would keep us in a busy loop.
		clock.Pause(ctx, max(r.failed(how), 10*time.Millisecond-time.Since(began)))
	}
}

func (fo *follower) cursor() *wire.Cursor {
	cursor := &wire.Cursor{Nation: int32(fo.log.Nation), Log: fo.log.Kind}
	fo.feed.view(fo.log, func(r store.Reader) {
		cursor.After, _ = fo.log.End(r)
		cursor.Head = fo.log.Head(r)
	})
	fo.feed.view(otherLog(fo.log), func(r store.Reader) { cursor.OtherHead = otherLog(fo.log).Head(r) })
	return cursor
}

// stream reads from the rotation's source for as long as that is of use. It returns
// why it stopped, and the chunk if one was refused.
func (fo *follower) stream(ctx context.Context, r *rotation) (*msg.Chunk, error) {
	from := r.source()
	conn := fo.feed.conns[fo.log.Kind][from.nation][from.replica]
	if conn.GetState() == connectivity.TransientFailure {
		return nil, errNoConnection // as the call would, but that reads the disk first, and a cut may last for hours
	}
	call, hangUp := context.WithCancelCause(ctx)
	defer hangUp(nil)
	watchdog := time.AfterFunc(r.timeout, func() { hangUp(errSilent) })
	defer watchdog.Stop()

	began := time.Now()
	stream, err := wire.NewPartnerClient(conn).Follow(call, fo.cursor(), grpc.MaxCallRecvMsgSize(maxChunkMessageBytes))
	if err != nil {
		return nil, endReason(call, err)
	}
	if header, _ := stream.Header(); header != nil {
		r.answered(time.Since(began))
	}
	inbox := newInbox(call, fo.log, stream)
	for deadline := time.Now().Add(backlogTimeout); ; {
		watchdog.Reset(time.Until(deadline))
		chunk, err := inbox.next()
		if err != nil {
			return nil, endReason(call, err)
		}
		watchdog.Stop() // the time that we take is not the source's silence
		lease, err := fo.takeChunk(ctx, chunk, from.nation)
		if err != nil {
			return chunk, err
		}
		if now := time.Now(); lease > 0 {
			r.delivered()
			deadline = now.Add(lease)
		} else if now.After(deadline) {
			return nil, errSilent
		}
	}
}

// takeChunk takes a chunk in. It returns a lease: how long to wait for the source's next chunk before
// giving up on it. A chunk that shows no sign of life earns none.
func (fo *follower) takeChunk(ctx context.Context, chunk *msg.Chunk, via int) (lease time.Duration, err error) {
	if err := fo.checkFormat(chunk); err != nil {
		return 0, err
	}
	if via == fo.log.Nation && len(chunk.Entries) > 0 {
		fo.state.hold(time.Now())
		defer fo.state.release()
	}
	fo.taking.Lock()
	defer fo.taking.Unlock()
	e, err := fo.takeWhenAble(ctx, chunk)
	if err != nil {
		return 0, err
	}
	return fo.state.heard(time.Now(), e, via, via == fo.log.Nation), nil
}

// checkFormat pauses a log that the nation's rules can't read yet. Skipping what is unknown could
// lose a deed or a vote for good. A relay that invents a format only ends its own stream.
func (fo *follower) checkFormat(chunk *msg.Chunk) error {
	head, rules := new(msg.Head), uint32(release.Oldest)
	if fo.feed.config.Rules != nil {
		rules = max(rules, fo.feed.config.Rules())
	}
	if msg.Decode(chunk.GetHead().GetBody(), head) != nil || head.Format <= rules {
		return nil
	}
	fo.paused.Do(func() {
		fo.feed.config.Log.Error("a partner's log is paused until this nation has finished an upgrade", "nation", fo.log.Nation, "needs", head.Format, "have", rules)
	})
	return errNewerFormat
}

// takeWhenAble gives a change to the charter time to arrive, if a chunk has overtaken it.
func (fo *follower) takeWhenAble(ctx context.Context, chunk *msg.Chunk) (*chain.Extension, error) {
	e, err := fo.take(ctx, fo.log, chunk)
	if !errors.Is(err, chain.ErrAhead) {
		return e, err
	}
	waiting, stop := context.WithTimeout(ctx, editionWithin)
	defer stop()
	fo.feed.charter.Follow(waiting, func(*charter.Charter) {
		if e, err = fo.take(ctx, fo.log, chunk); !errors.Is(err, chain.ErrAhead) {
			stop()
		}
	})
	return e, err
}

// endReason says why a stream ended, telling silence and malformed messages apart from a broken
// connection. It has to match gRPC's words, because gRPC has no code of its own for a message that it
// could not read.
func endReason(call context.Context, err error) error {
	if call.Err() != nil {
		return context.Cause(call)
	}
	text := status.Convert(err).Message()
	for _, sign := range []string{"failed to unmarshal", "decompress", "larger than max"} {
		if strings.Contains(text, sign) {
			return fmt.Errorf("%w: %.200s", chain.ErrMalformed, text)
		}
	}
	return err
}
