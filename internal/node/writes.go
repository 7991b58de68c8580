package node

import (
	"context"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger/access"
)

type writeKey struct{}

// WithWrite returns a context under which every command that is in a token's name belongs to one write.
func WithWrite(ctx context.Context, w *access.Write) context.Context {
	return context.WithValue(ctx, writeKey{}, w)
}

// WithMoreToWrite returns the context for a command that is not the last of its write.
func WithMoreToWrite(ctx context.Context) context.Context {
	if w := writeOf(ctx); w != nil {
		return WithWrite(ctx, &access.Write{Id: w.Id, Digest: w.Digest, Continues: true})
	}
	return ctx
}

func writeOf(ctx context.Context) *access.Write {
	w, _ := ctx.Value(writeKey{}).(*access.Write)
	return w
}

// Written returns how a write ended, or nil if this replica's copy has no ending for it.
func (n *Node) Written(id []byte) (w *access.Written) {
	n.machine.view(func(r store.Reader) { w = access.Ended(r, id) })
	return w
}
