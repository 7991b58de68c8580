package wire

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/grpc/peer"

	"accord.example/boreal/internal/world/msg"
)

func TestAFullKeeperDropsNoPieceThatItHasJustConfirmed(t *testing.T) {
	overfill(t, Identity{Role: Station}, 64<<10)
}

func TestAFullPartnerDropsNoPieceThatItHasJustConfirmed(t *testing.T) {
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

// chainOf returns requests for pieces 1, 2 and so on, each of which follows the one before.
func chainOf(pieces byte) (requests []*KeepRequest) {
	var follows []byte
	for i := range pieces {
		head := &msg.Signed{Signature: []byte{i + 1}}
		requests, follows = append(requests, &KeepRequest{Piece: &Piece{Head: head, Sealed: make([]byte, 100)}, Follows: follows}), head.Signature
	}
	return requests
}

func expectKept(ctx context.Context, t *testing.T, k *Keeper, want ...byte) {
	t.Helper()
	kept, err := k.Kept(ctx, new(KeptRequest))
	var got []byte
	for _, piece := range kept.Pieces {
		if got = append(got, piece.Head.GetSignature()...); len(piece.Earlier) > 0 || piece.Head == nil {
			t.Error("a replica of wire 13 would miss a part of", piece)
		}
	}
	if err != nil || !bytes.Equal(got, want) {
		t.Errorf("it has pieces %v, and not %v (%v)", got, want, err)
	}
}

func TestOfManyPiecesAKeeperTakesOnlyThoseThatFollowItsNewest(t *testing.T) {
	k := NewKeeper(newTestAccord(t).endpoint(Identity{Role: Station}, ""), t.TempDir())
	defer k.Close()
	ctx := peer.NewContext(t.Context(), &peer.Peer{AuthInfo: callerInfo{caller: server}})
	newest, err := k.Keep(ctx, slices.Delete(chainOf(5), 2, 3)...)
	if err != nil || !bytes.Equal(newest.Head.Signature, []byte{2}) {
		t.Errorf("with the third piece left out, it answers %v (%v)", newest, err)
	}
	expectKept(ctx, t, k, 1, 2)
}

// A disk may write a flush's blocks in any order. A hole among the pieces would count as damage in every later recovery.
func TestAFlushThatLostPowerLeavesNoHole(t *testing.T) {
	endpoint, dir, requests := newTestAccord(t).endpoint(Identity{Role: Station}, ""), t.TempDir(), chainOf(5)
	ctx := peer.NewContext(t.Context(), &peer.Peer{AuthInfo: callerInfo{caller: server}})
	must := func(_ any, err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	k := NewKeeper(endpoint, dir)
	must(k.Keep(ctx, requests[0]))
	must(k.Keep(ctx, requests[1:]...))
	must(nil, k.Close())
	path := filepath.Join(dir, "copies", "nation-0-at-0", "0000000001")
	data, err := os.ReadFile(path)
	must(nil, err)
	data[len(data)/2]++
	must(nil, os.WriteFile(path, data, 0o600))
	k = NewKeeper(endpoint, dir)
	defer k.Close()
	must(k.Keep(ctx, requests[1:]...))
	expectKept(ctx, t, k, 1, 2, 3, 4, 5)
}
