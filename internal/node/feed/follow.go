package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

const (
	// detourAfter gives the owner's other replicas their turn before any relay.
	detourAfter = 400 * time.Millisecond
	// A relay whose heartbeats are older than maxRelayLag may be replaying them, and is left for
	// the next. If it is really the clocks that are so far apart, the only harm is that relays take
	// turns.
	maxRelayLag = 5 * time.Second

	// firstGrace is how much longer than its due a chunk may take while its line is busy. It doubles
	// each time that it runs out, so no link is too thin, and no stuck stream is kept for ever.
	firstGrace = 30 * time.Second

	maxChunkMessageBytes = chain.MaxEntryBytes + 4<<10
)

// A taker checks a chunk and saves what is new in it.
type taker func(context.Context, chain.Log, *msg.Chunk) (*chain.Extension, error)

// A follower keeps our copy of one log up to date. It never stops trying the
// log's owner, and tries relays as well for as long as that fails.
type follower struct {
	feed  *Feed
	log   chain.Log
	track *track
	calls []calls // by the nation that is called

	taking chan struct{} // a lock. It is held through a commit, and a mutex would stop the clock of tests
	take   taker
	commit func(context.Context, int, *msg.Chunk) error // for an authority log
	skips  []*rate.Limiter                              // by the nation that brings the checkpoints
	// When the owner first contradicted our copy, and where that ended.
	contradicted    time.Time
	contradictedEnd uint64

	// After a sibling's copy has broken off: how long to do without, and until when.
	copyRest time.Duration
	nextCopy time.Time
}

func (f *Feed) newFollower(log chain.Log, take taker) *follower {
	fo := &follower{feed: f, log: log, track: f.track(log), take: take, taking: make(chan struct{}, 1), calls: make([]calls, len(f.tracks))}
	for range f.tracks {
		fo.skips = append(fo.skips, rate.NewLimiter(rate.Every(skipEvery), skipsAtOnce))
	}
	return fo
}

func (fo *follower) follow(ctx context.Context) {
	f, log := fo.feed, fo.log
	direct := &route{budget: f.budgets.owners, rest: 100 * time.Millisecond, patience: silence, grace: firstGrace}
	relays := &route{budget: f.budgets.relays, onlyReady: true, rest: 500 * time.Millisecond, patience: silence}
	// This replica may be alone in not hearing the owner. Siblings don't follow authority, but they can carry a call.
	if log.Kind == msg.Log_CLAIMS && len(f.siblings) > 0 {
		relays.nations = append(relays.nations, stop{source{f.self.Nation, 0}, len(f.siblings)})
	} else if log.Kind == msg.Log_AUTHORITY && f.leaders[log.Nation] != nil {
		relays.nations = append(relays.nations, stop{source{f.self.Nation, 0}, 1})
	}
	for _, nation := range f.partners() {
		replicas := len(f.config.Charter.Nations[nation].Replicas)
		first := stop{source{nation, f.firstSource(nation)}, replicas}
		if nation == log.Nation {
			direct.nations = append(direct.nations, first)
		} else {
			relays.nations = append(relays.nations, first)
		}
	}
	var detours sync.WaitGroup
	if len(relays.nations) > 0 {
		detours.Go(func() { fo.detour(ctx, relays) })
	}
	fo.walk(ctx, direct)
	detours.Wait()
}

// detour follows the log through relays for as long as its owner is not heard.
func (fo *follower) detour(ctx context.Context, relays *route) {
	// waitUntil returns once the owner is heard, or is not, or ctx has ended. It sleeps through the owner's lease.
	waitUntil := func(heard bool) {
		for leased := time.Duration(0); clock.Pause(ctx, leased+clock.UntilBeat(100*time.Millisecond, -leased)) && fo.track.direct(time.Now()) != heard; {
			leased = min(fo.track.directFor(time.Now()), silence+detourAfter) // a backlog's is longer, and a heartbeat cuts it short
		}
	}
	for clock.Pause(ctx, silence) {
		waitUntil(false)
		relays.bringsSince = time.Time{}
		walking, stop := context.WithCancel(ctx)
		var walker sync.WaitGroup
		stops := slices.Clone(relays.nations) // the walk changes its own
		walker.Go(func() { fo.pollRelays(walking, stops) })
		walker.Go(func() { fo.walk(walking, relays) })
		if fo.log.Kind == msg.Log_CLAIMS {
			walker.Go(func() { fo.challenge(walking) })
		}
		waitUntil(true)
		stop()
		walker.Wait()
	}
}

// walk streams from one source of a route after another, until ctx ends, and reports those that
// lie.
func (fo *follower) walk(ctx context.Context, r *route) {
	var asides sync.WaitGroup
	defer asides.Wait()
	aside := make([]atomic.Bool, len(fo.feed.tracks)) // by nation
	for ctx.Err() == nil {
		from := r.source()
		began := time.Now()
		if r.tried == 0 {
			r.idleSince = began
		}
		how := uncalled
		if !aside[from.nation].Load() {
			how = fo.try(ctx, r)
		}
		if how == uncalled {
			clock.Pause(ctx, r.failed(refused))
			continue
		}
		// Slow refusals count as silence, or a relay could stall once with each of its replicas.
		if (how == refused || how == unheard) && r.grace == 0 && time.Since(r.idleSince) > unreachableAfter {
			how = silent
		}
		// A relay gets no grace on the route, or one that trickles could keep us from the others.
		// It may as well be honest and far away, so it is waited for on the side.
		if how == slow && r.grace == 0 {
			aside[from.nation].Store(true)
			alone := &route{nations: []stop{r.nations[r.at]}, patience: backlogSilence, grace: firstGrace, untilLevel: true}
			asides.Go(func() {
				defer aside[from.nation].Store(false)
				for fo.try(ctx, alone) == slow {
					alone.failed(slow)
				}
			})
		}
		// Without the 10 ms, a source that delivers once and hangs up would keep us in a busy loop.
		clock.Pause(ctx, max(r.failed(how), 10*time.Millisecond-time.Since(began)))
	}
}

// try streams from a route's present source, and says how that ended.
func (fo *follower) try(ctx context.Context, r *route) ending {
	from, how := r.source(), refused
	if from.nation == fo.log.Nation {
		fo.track.replica.Store(int32(from.replica))
	}
	if fo.hasNothing(from.nation) || !fo.feed.line(fo.log, from).worthCalling(!r.onlyReady) || r.budget != nil && r.budget.Wait(ctx) != nil {
		return uncalled
	}
	calls, held := &fo.calls[from.nation], new(hold)
	calls.open.Add(1)
	defer calls.open.Add(-1)
	defer calls.ended.Store(true)
	chunk, err := fo.stream(ctx, r, held)
	if errors.Is(err, errFetchAgain) {
		chunk, err = fo.stream(ctx, r, held)
	}
	switch {
	case err == nil:
		how = done
	case errors.Is(err, errNoSource):
		how = unheard
	case errors.Is(err, errSlow):
		how = slow
	case errors.Is(err, errSilent):
		how = silent
	case errors.Is(err, chain.ErrForked):
		how = lied
		fo.feed.report(fo.log.Nation, err, []*msg.Signed{fo.cursor().Head, chunk.GetHead()})
	case errors.Is(err, msg.ErrForged), errors.Is(err, chain.ErrMalformed):
		how = lied
		fo.feed.report(fo.feed.sender(fo.log, from), fmt.Errorf("in the %v log of nation %d: %w", fo.log.Kind, fo.log.Nation, err), nil)
	}
	fo.feed.config.Log.Debug("a feed ended", "nation", fo.log.Nation, "log", fo.log.Kind,
		"via", from.nation, "replica", from.replica, "error", err)
	return how
}

func (fo *follower) cursor() *wire.Cursor {
	cursor := &wire.Cursor{Nation: int32(fo.log.Nation), Log: fo.log.Kind, KnowsRests: true}
	fo.feed.view(fo.log, func(r store.Reader) {
		cursor.After, _ = fo.log.End(r)
		cursor.Head = fo.log.Head(r)
	})
	fo.feed.view(other(fo.log), func(r store.Reader) { cursor.OtherHead = other(fo.log).Head(r) })
	return cursor
}

// stream reads from the route's source for as long as that is of use. It returns
// why it stopped, and the chunk if one was refused.
func (fo *follower) stream(ctx context.Context, r *route, held *hold) (*msg.Chunk, error) {
	from := r.source()
	call, hangUp := context.WithCancelCause(ctx)
	defer hangUp(nil)
	line := fo.feed.line(fo.log, from)
	watchdog := &watchdog{inflow: line.inflow, hangUp: hangUp}
	patience := r.patience
	if from.nation == fo.log.Nation { // a relay could lengthen its turn by answering heartbeats late
		patience = max(patience, 2*fo.feed.config.RoundTrip(from.nation))
	}
	watchdog.start(patience, r.grace)
	defer watchdog.stop()

	began := time.Now()
	stream, err := line.Follow(call, fo.cursor(), grpc.MaxCallRecvMsgSize(maxChunkMessageBytes))
	if err != nil {
		return nil, explain(call, err)
	}
	if header, _ := stream.Header(); header != nil {
		r.answered(time.Since(began))
	}
	inbox, supplier := newInbox(call, fo.log, stream), &supplier{sourceConn: line}
	for deadline, first := time.Now().Add(backlogSilence), true; ; first = false {
		watchdog.start(time.Until(deadline), r.grace)
		chunk, level, err := inbox.next()
		if err != nil {
			if err = explain(call, err); errors.Is(err, errSlow) && r.grace == 0 && !first && held.trail.Empty() {
				err = errSilent // its chunks do come within its turn
			}
			return nil, err
		}
		watchdog.stop() // the time that we take is not the source's silence
		if r.onlyNews && chunk.After+uint64(len(chunk.Entries)) <= fo.feed.end(fo.log) {
			return nil, nil
		}
		if chunk.Confirms != nil && from.nation == fo.log.Nation {
			fo.track.confirms.Store(chunk.Confirms)
		}
		lease, err := fo.hearOrHold(ctx, held, chunk, from.nation, level)
		if err != nil {
			return chunk, err
		}
		if lease > 0 {
			fo.track.source.Store(supplier)
		}
		brings := level || lease > 0 && held.trail.Empty()
		if brings && r.bringsSince.IsZero() {
			r.bringsSince = time.Now()
		}
		switch now := time.Now(); {
		case brings && fo.log.Kind == msg.Log_CLAIMS && from.nation != fo.log.Nation && now.Sub(r.bringsSince) > staleAfter && !fo.feed.Hears(fo.log.Nation):
			r.bringsSince = time.Time{}
			return nil, errSilent // it brings news that seems fresh, but no answer to a challenge
		case r.untilLevel && (lease > 0 || len(chunk.Entries) == 0):
			return nil, nil
		case !held.trail.Empty() && !r.untilLevel && now.Sub(began) > holdFor:
			return nil, errSlow // what is held is lost, so further turns as short as this would bring nothing
		case r.untilLevel || !held.trail.Empty():
			deadline = now.Add(backlogSilence)
		case lease > 0:
			if r.delivered(); len(chunk.Entries) == 0 {
				r.grace = min(r.grace, firstGrace)
			}
			deadline, r.idleSince = now.Add(lease), now
		case now.After(deadline):
			return nil, errSilent
		}
	}
}

// hear takes a chunk in. It returns a lease: how long to wait for the source's next chunk before
// giving up on it. A chunk that shows no sign of life earns none.
func (fo *follower) hear(ctx context.Context, chunk *msg.Chunk, via int, level bool) (lease time.Duration, err error) {
	if len(chunk.Entries) > 0 {
		fo.track.saving.Add(1)
		defer fo.track.saving.Add(-1)
	}
	if via == fo.log.Nation && len(chunk.Entries) > 0 {
		fo.track.hold(time.Now())
		defer fo.track.release()
	}
	fo.taking <- struct{}{}
	defer func() { <-fo.taking }()
	if fo.skips[via].Tokens() < 1 {
		if via == fo.log.Nation { // a relay may only be passing them on
			fo.feed.report(via, errSkipsTooOften, nil)
		}
		return 0, errSkipsTooOften
	}
	e, err := fo.take(ctx, fo.log, chunk)
	if errors.Is(err, chain.ErrDisowned) && via == fo.log.Nation {
		fo.disown(ctx, chunk)
	}
	if err != nil {
		return 0, err
	}
	if e.Skips {
		fo.skips[via].Allow()
	}
	if len(chunk.Entries) > 0 {
		fo.track.takenBytes.Add(int64(chunk.SizeVT()))
	}
	return fo.track.heard(time.Now(), e, via, via == fo.log.Nation, level, restLease(chunk)), nil
}

// explain says why a stream ended, telling silence and garbage apart from a mere break. It has to
// match gRPC's words, because gRPC has no code of its own for a message that it could not read.
func explain(call context.Context, err error) error {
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
