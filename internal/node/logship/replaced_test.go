package logship

import (
	"context"
	"crypto/ed25519"
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"accord.example/boreal/internal/platform/bubble"
)

// The second centre stands for a nation that has lost its disks, and has yet to find that out.
func TestALedgerThatMayBeOldReplacesNothingAtAKeeper(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newLink(t, 20*time.Millisecond, 100e6)
		first, second := newCentre(t, l, 0), newCentre(t, l, 0)
		first.write('b', 10)
		first.lead()
		time.Sleep(3 * time.Second)
		first.write('c', 10)
		first.expectRebuilt("in the first history")
		first.resign()
		before := l.held()
		var current atomic.Bool
		second.Current = func(context.Context) bool { return current.Load() }
		second.lead()
		time.Sleep(time.Minute)
		rebuilt := false
		own, _ := first.head()
		must(t, Rebuild(t.Context(), t.TempDir(), first.Keys, Source{l, l.held()}, new(notebook), func(b *Rebuilt) (uint64, error) {
			_, err := b.CatchUp(t.Context(), []Source{{l, before}})
			rebuilt = proto.Equal(b.at, own)
			return 1, err
		}))
		if !proto.Equal(l.held().Base, before.Base) || !rebuilt {
			t.Errorf("the keeper had %v, and has %v", before, l.held())
		}
		current.Store(true)
		time.Sleep(5 * time.Second)
		second.expectRebuilt("in the second history")
	})
}

func TestAVerificationBeginsAgainIfItsBaseIsReplaced(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newLink(t, 600*time.Millisecond, 100e6)
		c := newCentre(t, l, 0)
		c.write('b', 512<<10)
		c.lead()
		c.expectRebuilt("at first")
		c.resign()
		replaced := make(chan struct{})
		go func() {
			defer close(replaced)
			time.Sleep(5 * time.Second)
			l.restart(func() { must(t, os.RemoveAll(l.dir)) })
			c.lead()
		}()
		c.expectRebuilt("with the keeper's disk replaced meanwhile")
		<-replaced
	})
}

// As just after a new life, whose leader has yet to reach the keeper.
func TestAKeeperOfAnotherHistoryIsNotLevelAndNoSignOfDamage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newLink(t, 20*time.Millisecond, 100e6)
		first, second := newCentre(t, l, 0), newCentre(t, l, 0)
		first.lead()
		first.expectRebuilt("in the first history")
		first.write('b', 10)
		first.expectRebuilt("with one more entry")
		first.resign()
		if _, err := second.Verify(t.Context(), new(notebook)); !errors.Is(err, ErrNoneLevel) {
			t.Errorf("got %v", err)
		}
	})
}

// A new life's log begins at a lower index than the former's, whose pieces the keeper still has in the same file.
func TestAFormerHistorysKeyIsNotCountedAsOneThatALedgerRestsOn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newLink(t, 20*time.Millisecond, 100e6)
		former := newCentre(t, l, 0)
		former.lead()
		for range 10 {
			time.Sleep(time.Second)
			former.write('b', 10)
		}
		former.resign()
		c := newCentre(t, l, 0)
		c.keys = append(c.keys, keyOf(2))
		c.lead()
		time.Sleep(5 * time.Second)
		c.write('c', 10)
		time.Sleep(2 * time.Second)
		from := Source{l, l.held()}
		must(t, Rebuild(t.Context(), t.TempDir(), c.Keys, from, new(notebook), func(b *Rebuilt) (uint64, error) {
			_, err := b.CatchUp(t.Context(), []Source{from})
			if b.Entries != 1 || !b.AllUnder(keyOf(2).Public().(ed25519.PublicKey)) {
				t.Errorf("%d entries and their base are under %d keys", b.Entries, len(b.believed))
			}
			return 1, err
		}))
	})
}

func TestAKeeperWhoseBaseIsUnderAReplacedKeyDoesNotCountAsHavingTheLog(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newLink(t, 20*time.Millisecond, 100e6)
		c := newCentre(t, l, 0)
		c.lead()
		time.Sleep(5 * time.Second)
		c.resign()
		tail, err := c.Follow(t.Context(), 7, l.held())
		must(t, err)
		before := tail.Rebuilds()
		if c.keys = append(c.keys, keyOf(2)); !before || tail.Rebuilds() {
			t.Errorf("it counted before the change: %v, and after it: %v", before, tail.Rebuilds())
		}
	})
}
