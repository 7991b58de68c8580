package wire

import (
	"bytes"
	"slices"
	"testing"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/peer"

	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/platform/spool"
)

// The keeper has a room of 64 KiB, and not of 1 GiB, so that it is soon full.
func TestAFullKeeperDropsNoPieceThatItHasJustConfirmed(t *testing.T) {
	if knownbug.Open(t, 988, `after 100 more, the first piece is gone`) {
		return
	}
	const roomBytes = 64 << 10
	k := NewKeeper(newTestAccord(t).endpoint(Identity{Role: Station}, ""), t.TempDir())
	small, err := spool.Open(t.TempDir(), roomBytes)
	if err != nil {
		t.Fatal(err)
	}
	k.shelves[0] = &shelf{limit: rate.NewLimiter(rate.Inf, 0), spool: small}
	defer k.Close()
	ctx := peer.NewContext(t.Context(), &peer.Peer{AuthInfo: callerInfo{caller: server}})
	first := []byte("a confirmed order")
	if _, err := k.Keep(ctx, &KeepRequest{Piece: &Piece{Sealed: first}}); err != nil {
		t.Fatal(err)
	}
	for _, more := range []int{10, 100} {
		for range more {
			_, _ = k.Keep(ctx, &KeepRequest{Piece: &Piece{Sealed: make([]byte, 1<<10)}}) // to refuse these would be right
		}
		kept, err := k.Kept(ctx, new(KeptRequest))
		if err != nil {
			t.Fatal(err)
		}
		if !slices.ContainsFunc(kept.Pieces, func(p *Piece) bool { return bytes.Equal(p.Sealed, first) }) {
			t.Fatalf("after %d more, the first piece is gone", more)
		}
	}
}
