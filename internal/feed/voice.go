package feed

import (
	"context"
	"crypto/ed25519"

	"accord.example/boreal/internal/chain"
	"accord.example/boreal/internal/escrow"
	"accord.example/boreal/internal/mirror"
	"accord.example/boreal/internal/msg"
	"accord.example/boreal/internal/wire"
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

// disown erases our copy of a log, which the chunk contradicts. That must come from the owner itself. It
// sends none before it has seen our copy's head, which may be the only proof that its ledger is an old one.
func (fo *follower) disown(ctx context.Context, chunk *msg.Chunk) {
	fo.track.forget()
	if fo.log.Kind == msg.Log_CLAIMS {
		_ = fo.feed.WithMirror(func(m *mirror.Mirror) { m.Erase(fo.log.Nation) }) // a damaged one is thrown away whole
		return
	}
	// The ledger erases its copy as it refuses the chunk. If it doesn't get to, the chunk will come again.
	_ = fo.commit(ctx, fo.log.Nation, &msg.Chunk{After: chunk.After, Previous: chunk.Previous, Entries: chunk.Entries, Head: chunk.Head.Bare()})
}
