package feed

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/encoding"
	"google.golang.org/protobuf/proto"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func TestClaimsInColumnsTakeHalfTheLink(t *testing.T) {
	c, keys, err := charter.Reference(charter.Size{Nations: 2, Stations: 2, Satellites: 240})
	check(t, err)
	owner := store.NewMemory()
	bookings(owner, c, 1, 10_000)
	chunk := claims(1).Publish(owner, c, keys.Nations[1], 0, 1)
	columns := encoding.GetCompressor(columnsName).(packing)
	packed, inRows := columns.pack(msg.Encode(chunk)), encoding.GetCompressor(packingName).(packing).pack(msg.Encode(chunk))
	if len(packed) > len(inRows)*55/100 {
		t.Errorf("they take %d bytes in columns, and %d in rows", len(packed), len(inRows))
	}
	unpacked, err := columns.Decompress(bytes.NewReader(packed))
	check(t, err)
	plain, _ := io.ReadAll(unpacked)
	got := new(msg.Chunk)
	if check(t, got.UnmarshalVT(plain)); !proto.Equal(got, chunk) {
		t.Error("another chunk came back")
	}
}

// A relay packs whatever an owner has signed, and a reader unpacks whatever it is sent.
func FuzzColumns(f *testing.F) {
	odd := &msg.Claim{Order: 1 << 63, Satellite: -1, Start: 1 << 40, Added: true, Stranded: true}
	for _, entry := range [][]byte{nil, msg.Encode(&msg.Claims{Claims: []*msg.Claim{odd, {}, {Order: 1}}}), {claimTag, 3, 8, 0x81, 0}, {claimTag, 2, 0, 1}, {claimTag, 1, 8}, {7}} {
		f.Add(entry)
	}
	f.Fuzz(func(t *testing.T, entry []byte) {
		if plain, _ := fromColumns(append([]byte{columnsMark}, entry...)); len(plain) > maxChunkMessageBytes {
			t.Fatalf("%d bytes make %d", len(entry), len(plain))
		}
		chunk := &msg.Chunk{After: 3, Entries: append(slices.Repeat([][]byte{{claimTag, 2, 8, 1}}, 100), entry), Rests: true}
		if columns := toColumns(msg.Encode(chunk)); columns != nil && len(entry) < 1<<16 {
			whole := bytes.Join(columns, nil)
			plain, err := fromColumns(whole)
			check(t, err)
			got := new(msg.Chunk)
			if check(t, got.UnmarshalVT(plain)); !proto.Equal(got, chunk) {
				t.Fatalf("%x came back as %x", entry, got.Entries[100:])
			}
			for end := 1; end < len(whole); end++ {
				if _, err := fromColumns(whole[:end]); err == nil {
					t.Fatalf("%d of %d bytes make a chunk", end, len(whole))
				}
			}
		}
	})
}

// The log grows all the time, and each wait for its new end takes a round trip to the keepers.
func TestABacklogWaitsForTheKeepersOnlyOnce(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const orders = 100_000 // nine chunks
		r := newRig(t, charter.Size{Nations: 2, Replicas: 1}, links.Conditions{})
		var serial atomic.Uint64
		r.awaitSafe = func(ctx context.Context) error {
			r.write(1, func(s store.Store) {
				claims(1).AppendClaims(s, []*msg.Claim{{Order: orders + serial.Add(1), Start: 100, DurationS: 1, State: msg.State_HELD}})
			})
			clock.Pause(ctx, 500*time.Millisecond)
			return ctx.Err()
		}
		r.write(1, func(s store.Store) { bookings(s, r.charter, 1, orders) })
		r.startAll()
		if took := r.until("the backlog is in", func() bool { return r.leader(0).Partner(1).Orders >= orders }); took > 2*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

func TestAMirrorOfTheFormerLayoutIsKept(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 2, Replicas: 1}, links.Conditions{})
		r.write(1, func(s store.Store) { bookings(s, r.charter, 1, 3) })
		r.startAll()
		r.until("the claims are in", func() bool { return r.leader(0).Partner(1).Orders == 3 })
		r.leader(0).stop()
		path := filepath.Join(r.leader(0).dir, labelFile)
		label, err := os.ReadFile(path)
		check(t, err)
		check(t, os.WriteFile(path, []byte(strings.Replace(string(label), "layout 7", "layout 6", 1)), 0o600))
		f := r.open(0, 0)
		defer f.Close()
		if now, _ := os.ReadFile(path); f.Partner(1).Orders != 3 || !bytes.Equal(now, label) {
			t.Errorf("it has %d orders, and the label %q", f.Partner(1).Orders, now)
		}
	})
}
