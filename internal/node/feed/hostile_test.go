package feed

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"io"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// garbage marshals to bytes that are no message.
type garbage struct{}

func (garbage) MarshalVT() ([]byte, error) { return []byte{0x12, 0xff}, nil }
func (garbage) UnmarshalVT([]byte) error   { return nil }

func TestALyingRelayIsBlamedAndPassedOver(t *testing.T) {
	t.Parallel()
	type lie = func(*Feed, *wire.Cursor, chunkStream) error
	altering := func(change func(*msg.Chunk)) lie {
		return func(f *Feed, cursor *wire.Cursor, stream chunkStream) error {
			return f.Follow(cursor, tampering{stream, change})
		}
	}
	for name, test := range map[string]struct {
		lie  lie
		kind string
	}{
		"an entry": {altering(func(c *msg.Chunk) {
			for _, entry := range c.Entries {
				entry[0]++
			}
		}), "forged"},
		"a signature": {altering(func(c *msg.Chunk) { c.Head.Signature[0]++ }), "forged"},
		"a position":  {altering(func(c *msg.Chunk) { c.After += 1 << 63 }), "malformed"},
		"a bomb":      {altering(func(c *msg.Chunk) { c.Entries = [][]byte{make([]byte, 8<<20)} }), "malformed"},
		"garbage":     {func(_ *Feed, _ *wire.Cursor, stream chunkStream) error { return stream.SendMsg(garbage{}) }, "malformed"},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				r := newRig(t, charter.Size{Nations: 4, Replicas: 1}, links.Conditions{})
				liar := r.leader(2)
				liar.lie.Store(new(func(cursor *wire.Cursor, stream chunkStream) error {
					if cursor.Nation != 1 {
						return liar.Feed.Follow(cursor, stream)
					}
					return test.lie(liar.Feed, cursor, stream)
				}))
				r.cut(0, 1, links.Reset)
				heal := r.cut(0, 3, links.Reset)
				r.announce(1, "the truth")
				r.startAll().blames(0, 2, test.kind)
				heal()
				r.sees(0, 1, 1)
				if got := r.notices(0, 1); got[0] != "the truth" {
					t.Errorf("it took in %q", got)
				}
			})
		})
	}
}

func TestAForkIsBlamedOnItsOwnerEvenThroughARelay(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 3, Replicas: 1}, links.Conditions{})
		r.announce(1, "one history")
		r.start(0, 0)
		r.start(1, 0)
		r.sees(0, 1, 1)
		r.cut(0, 1, links.Reset)
		r.hears(0, 1, "no more", notAtAll)
		r.write(1, func(store.Store) { r.nations[1].state = store.NewMemory() })
		r.announce(1, "another")
		r.announce(1, "and more of it")
		// The relay must get the other history from its owner, not the first from nation 0.
		heal := r.cut(0, 2, links.Reset)
		r.start(2, 0)
		r.until("the relay has the other history", func() bool { return len(r.notices(2, 1)) == 2 })
		heal()
		r.blames(0, 1, "forked")
		if got := r.notices(0, 1); !slices.Equal(got, []string{"one history"}) {
			t.Errorf("it took in %q", got)
		}
		r.announce(2, "the relay's own news")
		r.sees(0, 2, 1)
	})
}

// Here the relay hears of the first history before its owner tells it the other.
func TestAForkIsBlamedOnItsOwnerAfterARelayBroughtTheFirstHistory(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 3, Replicas: 1}, links.Conditions{})
		// Nation 1 alone believes in a new key, or the relay's head would keep it from signing the other.
		public, _ := charter.NewKey()
		voices := map[int]*escrow.Voices{1: r.voiceOfNation1(public)}
		r.voicing = func(n int) *Voicing {
			return &Voicing{
				All: func() *escrow.Voices { return voices[n] }, AwaitsSay: func(wire.Identity) bool { return false },
				Own: func() []ed25519.PrivateKey { return nil },
			}
		}
		r.announce(1, "one history")
		heal := r.cut(1, 2, links.Reset)
		r.startAll()
		r.sees(2, 1, 1)
		r.cut(0, 1, links.Reset)
		r.hears(0, 1, "no more", notAtAll)
		r.write(1, func(store.Store) { r.nations[1].state = store.NewMemory() })
		r.announce(1, "another")
		r.announce(1, "and more of it")
		heal()
		r.blames(2, 1, "forked")
		if got := r.notices(2, 1); !slices.Equal(got, []string{"one history"}) {
			t.Errorf("it took in %q", got)
		}
	})
}

func TestASignedEntryOfRubbishIsReportedAndSkipped(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 2, Replicas: 1}, links.Conditions{}).startAll()
		r.write(1, func(s store.Store) { claims(1).Append(s, []byte{0x0a, 0xff}) })
		r.announce(1, "what follows")
		r.blames(0, 1, "malformed")
		r.sees(0, 1, 1)
	})
}

func TestAReplayedFeedChangesNothingAndDoesNotHoldTheFollower(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 4, Replicas: 1}, links.Conditions{})
		r.announce(1, "old")
		old := r.nations[1].state.Clone()
		r.announce(1, "newer")
		// The heartbeats are genuine and keep rising, but are an hour old.
		r.leader(2).lie.Store(new(func(cursor *wire.Cursor, stream chunkStream) error {
			log := chain.Log{Nation: 1, Kind: cursor.Log}
			for cursor.Nation == 1 && await(stream.Context(), nil, 20*time.Millisecond) == nil {
				_ = stream.Send(log.Publish(old, r.charter, r.keys.Nations[1], 0, time.Now().Add(-time.Hour).UnixMilli()))
			}
			return errNoSource
		}))
		r.startAll().sees(0, 1, 2)
		r.cut(0, 1, links.Reset)
		r.hears(0, 1, "not directly", func(p Progress) bool { return !p.Direct })
		r.announce(1, "newest")
		r.sees(0, 1, 3)
		r.hears(0, 1, "through the honest relay", func(p Progress) bool { return p.Via == 3 && time.Since(p.AsOf) < time.Minute })
		if got := r.notices(0, 1); !slices.Equal(got, []string{"old", "newer", "newest"}) {
			t.Errorf("it took in %q", got)
		}
	})
}

func firstAnswer(ctx context.Context, line *grpc.ClientConn, cursor *wire.Cursor) codes.Code {
	stream, err := wire.NewPartnerClient(line).Follow(ctx, cursor, grpc.WaitForReady(true))
	if err == nil {
		_, err = stream.Recv()
	}
	return status.Code(err)
}

func (r *rig) dial(from *wire.Endpoint, to int) *grpc.ClientConn {
	line, err := from.Dial(wire.Identity{Role: wire.Replica, Nation: to})
	check(r.t, err)
	r.t.Cleanup(func() { line.Close() })
	return line
}

func TestCallersAreCheckedAndBounded(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 3, Replicas: 1}, links.Conditions{})
		r.start(0, 0)
		station, err := wire.NewEndpoint(r.charter, wire.Identity{Role: wire.Station}, r.keys.Stations[0], "")
		check(t, err)
		station.Use(&r.under)
		if code := firstAnswer(t.Context(), r.dial(station, 0), &wire.Cursor{}); code != codes.PermissionDenied {
			t.Errorf("a station gets %v", code)
		}
		greedy := r.dial(r.endpoint(1, 0), 0)
		for streams := 0; firstAnswer(t.Context(), greedy, &wire.Cursor{}) != codes.ResourceExhausted; streams++ {
			if streams > 100 {
				t.Fatal("a partner can open any number of streams")
			}
		}
		if code := firstAnswer(t.Context(), r.dial(r.endpoint(2, 0), 0), &wire.Cursor{}); code != codes.OK {
			t.Errorf("another partner then gets %v", code)
		}
	})
}

func FuzzCursor(f *testing.F) {
	r := newRig(f, charter.Size{Nations: 2, Replicas: 1}, links.Conditions{})
	r.announce(0, "something")
	r.leader(0).adrift.Store(true) // so that every stream ends by itself
	r.start(0, 0)
	line := r.dial(r.endpoint(1, 0), 0)
	for _, cursor := range []*wire.Cursor{{}, {Nation: -1}, {Log: 7}, {Nation: 1, After: 1<<64 - 1}, {After: 1<<64 - 1, Head: &msg.Signed{Body: []byte{1}}}} {
		data, _ := cursor.MarshalVT()
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		cursor := new(wire.Cursor)
		if cursor.UnmarshalVT(data) != nil {
			return
		}
		firstAnswer(t.Context(), line, cursor)
		if r.nations[0].suspicions.Load() > 0 {
			t.Fatal("a head that we never signed raised suspicion")
		}
	})
}

func FuzzUnpack(f *testing.F) {
	var packed bytes.Buffer
	w, _ := encoding.GetCompressor(packingName).Compress(&packed)
	_, _ = w.Write(make([]byte, 4*maxChunkMessageBytes))
	check(f, w.Close())
	f.Add(packed.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		if plain, err := encoding.GetCompressor(packingName).Decompress(bytes.NewReader(data)); err == nil {
			if n, _ := io.Copy(io.Discard, plain); n > maxChunkMessageBytes {
				t.Fatalf("%d bytes unpack to %d", len(data), n)
			}
		}
	})
}

// A partner claims a second of every satellite in 10,000 hours, centuries ahead. One small chunk
// that touches each of those hours must not have the mirror load them all, under the lock that Used takes.
// A node calls Used while it holds its ledger, so no order would be granted meanwhile.
func TestAPartnersClaimsDoNotHoldUpThoseWhoAskTheMirror(t *testing.T) {
	if os.Getenv("BOREAL_LONG") != "1" {
		t.Skip("set BOREAL_LONG=1 to run it")
	}
	const liar, hours, satellites, firstHour = 1, 10_000, 240, 5_000_000
	r := newRig(t, charter.Size{Nations: 2, Replicas: 1, Satellites: satellites}, usual)
	f := r.open(0, 0)
	defer f.Close()

	log, serial := store.NewMemory(), uint64(0)
	claim := func(hour int64, satellite int32, second int64) *msg.Claim {
		serial++
		return &msg.Claim{Order: serial, Satellite: satellite, Start: (firstHour+hour)*3600 + second, DurationS: 1, State: msg.State_HELD}
	}
	next := func(all []*msg.Claim) *msg.Chunk {
		after, _ := claims(liar).End(log)
		claims(liar).Append(log, msg.Encode(&msg.Claims{Claims: all}))
		return claims(liar).Publish(log, r.charter, r.keys.Nations[liar], after, time.Now().UnixMilli())
	}
	for first := int64(0); first < hours; first += 200 {
		var all []*msg.Claim
		for hour := first; hour < first+200; hour++ {
			for satellite := range int32(satellites) {
				all = append(all, claim(hour, satellite, 0))
			}
		}
		if _, err := f.takeClaims(t.Context(), claims(liar), next(all)); err != nil {
			return // refusing such a log is as good
		}
	}
	var all []*msg.Claim
	for hour := range int64(hours) {
		all = append(all, claim(hour, 0, 2))
	}
	small := next(all)

	heapBytes := func() int64 {
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	runtime.GC()
	before, most, longest, done := heapBytes(), int64(0), time.Duration(0), make(chan struct{})
	var asking sync.WaitGroup
	asking.Go(func() {
		for {
			began := time.Now()
			f.Used(liar, 0, r.charter.Start.Unix()/3600)
			longest, most = max(longest, time.Since(began)), max(most, heapBytes())
			select {
			case <-done:
				return
			case <-time.After(5 * time.Millisecond):
			}
		}
	})
	_, _ = f.takeClaims(t.Context(), claims(liar), small)
	close(done)
	asking.Wait()
	if grewMiB := (most - before) >> 20; longest > 500*time.Millisecond || grewMiB > 100 {
		t.Errorf("a chunk of %d KiB made Used wait for %v, and the heap grow by %d MiB", small.SizeVT()>>10, longest.Round(time.Millisecond), grewMiB)
	}
}
