package feed

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// Only its date says how old a relayed heartbeat is, and a relay can keep one from a fast clock until it seems new.
// So a reader also challenges the owner, by way of its relays. A view is no younger than the last challenge that was answered.

const (
	challengeEvery = 500 * time.Millisecond
	nonceBytes     = 16
	// challengesAtOnce bounds those on one line, well below the open calls that make an incident.
	challengesAtOnce = 16
)

// challenge dates our view of a partner's claims, until ctx ends.
func (fo *follower) challenge(ctx context.Context) {
	var open sync.WaitGroup // one for each source, so that one that is lost holds up none by another way
	defer open.Wait()
	clock.Every(ctx, challengeEvery, func() {
		if from := fo.track.supplier(time.Now()); from != nil && !from.asked.Swap(true) {
			open.Go(func() { fo.takePulse(ctx, from) })
		}
	})
}

// takePulse makes one challenge, and waits until we have all that the answer names.
func (fo *follower) takePulse(ctx context.Context, from *supplier) {
	ctx, cancel := context.WithTimeout(ctx, staleAfter)
	defer cancel()
	f, asked := fo.feed, time.Now()
	challenge := &wire.Challenge{Nation: int32(fo.log.Nation), Nonce: make([]byte, nonceBytes)}
	rand.Read(challenge.Nonce)
	signed, err := from.pulse(ctx, f.self.Nation, challenge)
	if from.asked.Store(false); err != nil {
		return
	}
	pulse, accord := new(msg.Pulse), msg.Accord(f.config.Charter.Fingerprint())
	owner := func() (ed25519.PublicKey, error) {
		return ed25519.PublicKey(f.config.Charter.Nations[fo.log.Nation].Key), nil
	}
	if accord.Open(signed, pulse, owner) != nil || accord.CheckEndorsements(pulse, &pulse.Endorsements) != nil ||
		!msg.Endorsed(pulse.Endorsements, f.voice(fo.log)) || pulse.Nation != challenge.Nation || !bytes.Equal(pulse.Nonce, challenge.Nonce) {
		return
	}
	for grown := fo.track.next(); ctx.Err() == nil; grown = fo.track.next() {
		if fo.track.position.Load() >= pulse.Position {
			fo.track.assure(asked.Add(-time.Duration(pulse.LagMs) * time.Millisecond))
			break
		}
		_ = await(ctx, grown, heartbeatEvery)
	}
}

// Answer serves wire.Partner's method Pulse.
func (f *Feed) Answer(ctx context.Context, challenge *wire.Challenge) (*msg.Signed, error) {
	caller, ok := wire.Caller(ctx)
	if !ok || caller.Role != wire.Replica {
		return nil, status.Error(codes.PermissionDenied, "only control nodes may make a challenge")
	}
	nation := int(challenge.Nation)
	if nation < 0 || nation >= len(f.tracks) || len(challenge.Nonce) != nonceBytes || challenge.Hops > uint32(2*len(f.tracks)) {
		return nil, status.Error(codes.InvalidArgument, "the challenge is malformed, or has gone in a circle")
	}
	ctx, cancel := context.WithTimeout(ctx, staleAfter)
	defer cancel()
	if err := f.callers[caller.Nation][msg.Log_CLAIMS].pulses.Wait(ctx); err != nil {
		return nil, err
	}
	if nation != f.self.Nation {
		from := f.tracks[nation][msg.Log_CLAIMS].supplier(time.Now())
		if from == nil {
			return nil, errNoSource
		}
		signed, err := from.pulse(ctx, caller.Nation, &wire.Challenge{Nation: challenge.Nation, Nonce: challenge.Nonce, Hops: challenge.Hops + 1})
		if err != nil {
			return nil, errNoSource // its own words might have the caller blamed for a message that is too large
		}
		return signed.Bare(), nil
	}
	if f.relayers.note(caller); !f.config.Current() || !f.maySend(nil) {
		return nil, errNotCurrent
	}
	pulse := &msg.Pulse{Nation: challenge.Nation, Nonce: challenge.Nonce, LagMs: uint32(max(time.Since(f.config.Confirmed()).Milliseconds(), 0))}
	log, read := chain.Log{Nation: nation, Kind: msg.Log_CLAIMS}, false
	f.view(log, func(r store.Reader) { pulse.Position, _ = log.End(r); read = true })
	if !read {
		return nil, errNotCurrent
	}
	accord := msg.Accord(f.config.Charter.Fingerprint())
	pulse.Endorsements = accord.Endorse(pulse, f.config.Voicing.Own())
	return accord.Sign(f.config.Key, pulse), nil
}

// challenges has a slot for each that is open on a line. One first takes a slot of the nation
// that it came from, so that no nation can put more than one round trip's worth ahead of another's.
type challenges struct {
	open     chan struct{}
	byNation []chan struct{}
}

func newChallenges(nations int) *challenges {
	c := &challenges{open: make(chan struct{}, challengesAtOnce)}
	for range nations {
		c.byNation = append(c.byNation, make(chan struct{}, challengesAtOnce))
	}
	return c
}

// A supplier is a source that has brought news of a log.
type supplier struct {
	*sourceConn
	asked atomic.Bool // one of our own is open
}

// supplier returns the source that brings the log, or nil if none does.
func (t *track) supplier(now time.Time) *supplier {
	if !t.progress(now).Reachable {
		return nil
	}
	return t.source.Load()
}

func (s *supplier) pulse(ctx context.Context, caller int, challenge *wire.Challenge) (*msg.Signed, error) {
	const mostBytes = 256 + 128*msg.MaxEndorsements
	for _, slots := range []chan struct{}{s.challenges.byNation[caller], s.challenges.open} {
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return s.Pulse(ctx, challenge, grpc.MaxCallRecvMsgSize(mostBytes))
}
