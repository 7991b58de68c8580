package wire

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/grpc/peer"

	"accord.example/boreal/internal/platform/knownbug"
)

func TestAFullKeeperDropsNoPieceThatItHasJustConfirmed(t *testing.T) {
	overfill(t, Identity{Role: Station}, 64<<10)
}

func TestAFullPartnerDropsNoPieceThatItHasJustConfirmed(t *testing.T) {
	if knownbug.Open(t, 988, `after 100 more, the first piece is gone`) {
		return
	}
	overfill(t, Identity{Role: Replica, Nation: 1, Index: 1}, 4*64<<10)
}

// overfill gives a keeper a small room, and not 1 GiB, so that it is soon full.
func overfill(t *testing.T, keeper Identity, roomBytes int) {
	k := NewKeeper(newTestAccord(t).endpoint(keeper, ""), t.TempDir())
	k.roomBytes = roomBytes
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
