package logship

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"accord.example/boreal/internal/compat"
	"accord.example/boreal/internal/platform/bubble"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/platform/store/disk"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/station/logstore"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/release"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A notebook is a machine that saves each proposal under its first letter.
type notebook struct {
	db      *pebble.DB
	garbles bool
}

func (n *notebook) Load(db *pebble.DB) error { n.db = db; return nil }
func (n *notebook) Unload()                  {}

func (n *notebook) Apply(b *pebble.Batch, proposals [][]byte) ([]any, error) {
	s := disk.Batch(b)
	s.Set(ledger.TotalsKey(), msg.Encode(&ledger.Totals{Version: release.Ledger}))
	for _, proposal := range proposals {
		s.Set(ledger.DigestKey, compat.Extend(compat.Digest(s), proposal))
		if !n.garbles {
			s.Set([]byte{'n', proposal[0]}, proposal)
		}
	}
	return make([]any, len(proposals)), b.Commit(pebble.NoSync)
}

// A link is the way to a keeper.
type link struct {
	dir       string
	roundTrip time.Duration
	bytesS    int
	disk      sizedDisk

	mu      sync.Mutex
	store   *logstore.Store
	cut     bool
	carried int           // bytes, with those that a cut lost
	longest time.Duration // that one message took up the link
	seen    []byte
}

func (l *link) with(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change()
}

func cross[Answer proto.Message](ctx context.Context, l *link, request proto.Message, call func(*logstore.Store) (Answer, error)) (answer Answer, err error) {
	carry := func(m proto.Message) (err error) {
		encoded, _ := proto.Marshal(m)
		busy := time.Duration(len(encoded)) * time.Second / time.Duration(l.bytesS)
		clock.Pause(ctx, busy+l.roundTrip/2)
		l.with(func() {
			if l.carried, l.longest, l.seen = l.carried+len(encoded), max(l.longest, busy), append(l.seen, encoded...); l.cut || ctx.Err() != nil {
				err = status.Error(codes.Unavailable, "the link is cut")
			}
		})
		return err
	}
	if err = carry(request); err == nil {
		l.with(func() { answer, err = call(l.store) })
	}
	if err == nil {
		err = carry(answer)
	}
	if err != nil {
		answer = *new(Answer)
	}
	return answer, err
}

func (l *link) Hold(ctx context.Context, offer *wire.LogOffer, _ ...grpc.CallOption) (*wire.LogHolding, error) {
	return cross(ctx, l, offer, func(s *logstore.Store) (*wire.LogHolding, error) { return s.Hold(0, offer) })
}

func (l *link) ReadBase(ctx context.Context, r *wire.BaseRange, _ ...grpc.CallOption) (*wire.BaseChunk, error) {
	return cross(ctx, l, r, func(s *logstore.Store) (*wire.BaseChunk, error) { return s.ReadBase(r) })
}

func (l *link) ReadLog(ctx context.Context, c *wire.LogCursor, _ ...grpc.CallOption) (*wire.LogPieces, error) {
	return cross(ctx, l, c, func(s *logstore.Store) (*wire.LogPieces, error) { return s.ReadLog(c) })
}

// restart lets a test change the keeper's disk.
func (l *link) restart(meanwhile func()) {
	l.with(func() {
		l.store.Close()
		meanwhile()
		l.store = logstore.New(l.dir, l.disk.free)
	})
}

func (l *link) held() (held *wire.LogHolding) {
	l.with(func() { held, _ = l.store.Hold(0, new(wire.LogOffer)) })
	return held
}

// flap cuts the link for a second in every ten.
func (l *link) flap(ctx context.Context) {
	for clock.Pause(ctx, 9*time.Second) {
		l.with(func() { l.cut = true })
		time.Sleep(time.Second)
		l.with(func() { l.cut = false })
	}
}

func newLink(t *testing.T, roundTrip time.Duration, bitsS int) *link {
	l := &link{dir: t.TempDir(), roundTrip: roundTrip, bytesS: bitsS / 8}
	l.store = logstore.New(l.dir, l.disk.free)
	t.Cleanup(func() { l.store.Close() })
	return l
}

// A centre is a nation of one replica, with one keeper.
type centre struct {
	*testing.T
	*Shipper
	replica *replica.Replica
	to      *link
	disk    sizedDisk
	keys    []ed25519.PrivateKey // the newest last
	resign  func()
}

func keyOf(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

func newCentre(t *testing.T, to *link, keepLogBytes int64) *centre {
	c, machine, dir, quiet := &centre{T: t, to: to, keys: []ed25519.PrivateKey{keyOf(1)}, resign: func() {}}, new(notebook), t.TempDir(), slog.New(slog.DiscardHandler)
	must(t, replica.Found(dir))
	var err error
	c.replica, err = replica.Open(replica.Config{Dir: dir, Members: 1, Machine: machine, KeepLogBytes: keepLogBytes, ElectionTimeout: 5 * time.Second, Log: quiet})
	must(t, err)
	ran := make(chan error)
	running, stop := context.WithCancel(context.Background())
	go func() { ran <- c.replica.Run(running) }()
	t.Cleanup(func() { c.resign(); stop(); must(t, <-ran) })
	_, err = c.replica.Lead(running)
	must(t, err)
	c.Shipper = New(Config{
		Dir: dir, Free: c.disk.free, Log: c.replica, Logger: quiet, Keepers: func() []int32 { return []int32{7} },
		Current: func(context.Context) bool { return true },
		View: func(read func(store.Reader)) {
			snapshot := machine.db.NewSnapshot()
			defer snapshot.Close()
			read(disk.Reader(snapshot))
		},
		Dial: func(int32) (wire.LogKeeperClient, io.Closer, error) { return to, io.NopCloser(nil), nil },
		Keys: Keys{
			Newest: func() ed25519.PrivateKey { return c.keys[len(c.keys)-1] },
			Find: func(public ed25519.PublicKey) (ed25519.PrivateKey, error) {
				for _, key := range c.keys {
					if public.Equal(key.Public()) {
						return key, nil
					}
				}
				return nil, errors.New("no such key")
			},
		},
	})
	c.write('a', 10)
	return c
}

// lead begins a new term, as a process that remembers only what is on its disk.
func (c *centre) lead() {
	c.resign()
	c.base = nil
	term, stop := context.WithCancel(context.Background())
	var leading sync.WaitGroup
	leading.Go(func() {
		for again := true; again; again = clock.Pause(term, lookEvery) {
			c.stream(term)
		}
	})
	c.resign = func() { stop(); leading.Wait() }
}

const secret = "a target"

// write commits random bytes, which don't compress.
func (c *centre) write(letter byte, size int) {
	noise := make([]byte, size)
	rand.Read(noise)
	_, err := c.replica.Propose(c.Context(), append([]byte(string(letter)+secret), noise...))
	must(c.T, err)
}

func (c *centre) expectRebuilt(when string) Verification {
	c.Helper()
	done, err := c.Verify(c.Context(), new(notebook))
	if err != nil {
		c.Fatalf("%s: %v", when, err)
	}
	return done
}

func TestALedgerIsRebuiltFromAKeeperThatCanReadNoneOfIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newLink(t, 20*time.Millisecond, 100e6)
		c := newCentre(t, l, 0)
		c.lead()
		time.Sleep(3 * time.Second)
		c.write('b', replica.MaxProposalBytes-100)
		c.write('c', 10)
		if done := c.expectRebuilt("with a large entry"); done.Station != 7 || done.Entries != 2 || done.Records != 5 {
			t.Errorf("got %+v", done)
		}
		if _, err := c.Verify(t.Context(), &notebook{garbles: true}); !errors.Is(err, ErrDiffers) {
			t.Errorf("a machine that applies the log wrongly got %v", err)
		}
		if c.resign(); bytes.Contains(l.seen, []byte(secret)) {
			t.Error("the keeper was sent plain text")
		}
	})
}

func TestTransfersGoOnAfterBreaksAndLeaveMostOfALink(t *testing.T) {
	const size = 2 << 20
	for _, bitsS := range []int{384e3, 10e6} {
		bubble.Test(t, func(t *testing.T) {
			l := newLink(t, 600*time.Millisecond, bitsS)
			c := newCentre(t, l, 0)
			c.write('b', size)
			var flapping sync.WaitGroup
			flaps, stop := context.WithCancel(t.Context())
			flapping.Go(func() { l.flap(flaps) })
			defer func() { stop(); flapping.Wait() }()
			for began := time.Now(); l.held().Base == nil; time.Sleep(25 * time.Second) {
				if c.lead(); time.Since(began) > 10*time.Minute {
					t.Fatalf("at %d bit/s the base never arrives", bitsS)
				}
			}
			c.expectRebuilt("over a link that breaks")
			if c.resign(); l.carried > 2*size*3/2 || l.longest > l.roundTrip {
				t.Errorf("at %d bit/s, %d bytes crossed for twice %d, and one message took the link for %v", bitsS, l.carried, size, l.longest)
			}
		})
	}
}

func TestAKeeperIsMadeWholeAgain(t *testing.T) {
	damage := func(c *centre, l *link, pattern string) {
		l.restart(func() {
			paths, _ := filepath.Glob(filepath.Join(l.dir, pattern))
			must(c.T, os.Truncate(paths[0], 100))
		})
	}
	for name, c := range map[string]struct {
		harm    func(*centre, *link)
		newBase bool
	}{
		"a restart":       {func(_ *centre, l *link) { l.restart(func() {}) }, false},
		"a new leader":    {func(c *centre, _ *link) { c.lead() }, false},
		"a shortened log": {func(c *centre, l *link) { damage(c, l, "pieces/0*") }, false},
		"an empty disk":   {func(c *centre, l *link) { l.restart(func() { must(c.T, os.RemoveAll(l.dir)) }) }, true},
		"a damaged base":  {func(c *centre, l *link) { damage(c, l, "*.base") }, false},
		"a new key":       {func(c *centre, _ *link) { c.resign(); c.keys = []ed25519.PrivateKey{keyOf(2)}; c.lead() }, true},
		"a cut that outlasts the replica's log": {func(c *centre, l *link) {
			l.with(func() { l.cut = true })
			for range 20 {
				c.write('d', 20<<10)
				time.Sleep(time.Second)
			}
			l.with(func() { l.cut = false })
		}, true},
		"a log that outgrows its base": {func(c *centre, _ *link) { c.resign(); c.leastLogBytes = 1000; c.lead(); c.write('d', 2000) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				l := newLink(t, 20*time.Millisecond, 100e6)
				n := newCentre(t, l, 100<<10)
				n.lead()
				time.Sleep(3 * time.Second)
				n.write('b', 200)
				time.Sleep(3 * time.Second)
				first := l.held().Base
				c.harm(n, l)
				n.write('c', 10)
				time.Sleep(5 * time.Second)
				if n.expectRebuilt("after it"); bytes.Equal(l.held().Base.Name, first.Name) == c.newBase {
					t.Errorf("whether the keeper has a new base is %v", !c.newBase)
				}
			})
		})
	}
}

// The second centre stands for disks that have gone back, and have used the same indexes again.
func TestAKeepersLogOfAnotherHistoryIsNotContinued(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newLink(t, 20*time.Millisecond, 1e6)
		first, second := newCentre(t, l, 0), newCentre(t, l, 0)
		first.write('b', 10)
		first.lead()
		first.expectRebuilt("in the first history")
		first.resign()
		old := l.held().Base
		second.write('b', 200<<10)
		second.write('c', 10)
		second.lead()
		time.Sleep(2 * time.Second)
		if held := l.held(); !proto.Equal(held.Base, old) || proto.Equal(held.Last.Run, old.Run) {
			t.Errorf("while the new base is on its way, the keeper has %v", held)
		}
		second.write('d', 10)
		time.Sleep(time.Minute)
		second.expectRebuilt("in the second history")
	})
}

func TestAVerificationFindsAGapInTheLog(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newLink(t, 20*time.Millisecond, 100e6)
		c := newCentre(t, l, 0)
		c.lead()
		for _, letter := range "bcd" {
			time.Sleep(2 * time.Second)
			c.write(byte(letter), 1000)
		}
		time.Sleep(2 * time.Second)
		path := filepath.Join(l.dir, "pieces", fmt.Sprintf("%010d", 1)) // it rots while the keeper runs
		data, err := os.ReadFile(path)
		must(t, err)
		data[len(data)/2]++
		must(t, os.WriteFile(path, data, 0o600))
		if _, err := c.Verify(t.Context(), new(notebook)); err == nil || !strings.Contains(err.Error(), "nothing that follows") {
			t.Errorf("got %v", err)
		}
	})
}
