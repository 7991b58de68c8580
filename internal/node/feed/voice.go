package feed

import (
	"context"
	"crypto/ed25519"
	"errors"
	"time"

	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// A Voicing is what a Feed needs once a nation's charter key has been replaced. All but Say are called often.
type Voicing struct {
	// All are the keys that must endorse nations' heads, and Own those of ours that this replica has.
	All func() *escrow.Voices
	Own func() []ed25519.PrivateKey
	// AwaitsSay reports whether a caller must first show the heads of ours that it holds. Say has the ledger judge them.
	AwaitsSay func(caller wire.Identity) bool
	Say       func(ctx context.Context, caller wire.Identity, heads ...*msg.Signed)
}

var noVoicing = &Voicing{
	All: func() *escrow.Voices { return nil }, Own: func() []ed25519.PrivateKey { return nil },
	AwaitsSay: func(wire.Identity) bool { return false },
}

// voice returns the keys of which one must endorse a log's heads, if its owner's charter key has been replaced.
func (f *Feed) voice(log chain.Log) []ed25519.PublicKey { return f.config.Voicing.All().Of(log.Nation) }

// disownAfter outlasts the time by which a replica that calls itself current may be behind. Until then, what it
// contradicts may be true entries that came from a sibling which lacked the new key.
const disownAfter = 5 * time.Second

// disown erases our copy of a log, which the chunk contradicts. That must come from the owner itself. It
// sends none before it has seen our copy's head, which may be the only proof that its ledger is an old one.
func (fo *follower) disown(ctx context.Context, chunk *msg.Chunk) {
	if end := fo.cursor().After; fo.contradicted.IsZero() || end != fo.contradictedEnd {
		fo.contradicted, fo.contradictedEnd = time.Now(), end
	}
	if time.Since(fo.contradicted) < disownAfter {
		return
	}
	fo.contradicted = time.Time{}
	fo.track.unhear() // and no more, or a partner that now falls silent would stop the lists of all the others
	if fo.log.Kind == msg.Log_CLAIMS {
		_ = fo.feed.WithMirror(func(m *mirror.Mirror) { m.Erase(fo.log.Nation) }) // a damaged one is thrown away whole
		return
	}
	// The ledger erases its copy as it refuses the chunk. If it doesn't get to, the chunk will come again.
	_ = fo.commit(ctx, fo.log.Nation, &msg.Chunk{After: chunk.After, Previous: chunk.Previous, Entries: chunk.Entries, Head: chunk.Head.Bare()})
}

// A hold keeps the entries that a relay took before their owner had its voice, until a later head vouches for them.
// Of those that it has no room for it keeps only hashes, and they are fetched a second time.
type hold struct {
	trail   chain.Trail
	chunks  []*msg.Chunk
	bytes   int
	voucher *msg.Chunk // of the whole trail, during the second time
}

var errFetchAgain = errors.New("entries that there was no room to hold have been vouched for")

const (
	// mostHeldBytes is a day of a busy nation's claims.
	mostHeldBytes = 16 << 20
	// holdFor outlasts the time over which a relay spreads a backlog. One that takes longer is followed on the side.
	holdFor = 8 * time.Second
)

type vouchedFor struct{}

// VouchedFor reports whether the chunk that is committed with ctx needs no voice, since a later head has vouched for it.
func VouchedFor(ctx context.Context) bool { return ctx.Value(vouchedFor{}) != nil }

// voiceToTake is voice, but for a chunk that a later head has vouched for.
func (f *Feed) voiceToTake(ctx context.Context, log chain.Log) []ed25519.PublicKey {
	if VouchedFor(ctx) {
		return nil
	}
	return f.voice(log)
}

// hearOrHold is hear for a stream. It reports no error for a chunk that it holds.
func (fo *follower) hearOrHold(ctx context.Context, h *hold, chunk *msg.Chunk, via int, level bool) (lease time.Duration, err error) {
	vouches := func(chunk *msg.Chunk) bool {
		return fo.log.Vouches(fo.feed.config.Charter, chunk, &h.trail, fo.feed.voice(fo.log)...)
	}
	switch {
	case h.voucher != nil && len(chunk.Entries) > 0 && h.trail.Has(chunk) && vouches(h.voucher):
		return 0, fo.takeHeld(ctx, []*msg.Chunk{chunk})
	case h.voucher != nil:
		*h = hold{}
	case vouches(chunk):
		if err := fo.takeHeld(ctx, h.chunks); err != nil {
			return 0, err
		}
		if h.bytes > mostHeldBytes {
			*h = hold{trail: h.trail, voucher: chunk}
			return 0, errFetchAgain
		}
	}
	lease, err = fo.hear(ctx, chunk, via, level)
	if !errors.Is(err, chain.ErrReplacedKey) || via == fo.log.Nation || len(chunk.Entries) == 0 || !h.trail.Add(chunk) {
		*h = hold{}
		return lease, err
	}
	const entryBytes = 24 // in memory, besides its own
	if h.bytes += chunk.SizeVT() + entryBytes*len(chunk.Entries); h.bytes <= mostHeldBytes {
		h.chunks = append(h.chunks, chunk)
	}
	return 0, nil
}

// takeHeld believes the chunks' entries, and nothing that their heads say of the time.
func (fo *follower) takeHeld(ctx context.Context, chunks []*msg.Chunk) error {
	fo.track.saving.Add(1)
	defer fo.track.saving.Add(-1)
	fo.taking <- struct{}{}
	defer func() { <-fo.taking }()
	for _, chunk := range chunks {
		if _, err := fo.take(context.WithValue(ctx, vouchedFor{}, true), fo.log, chunk); err != nil {
			return err
		}
	}
	return nil
}
