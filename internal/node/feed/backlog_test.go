package feed

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/platform/bubble"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func TestABacklogOfAnySizeIsDueWithinThreeSeconds(t *testing.T) {
	now := time.Now()
	for size, atLeast := range map[uint64]time.Duration{1: 0, 10_000: 900 * time.Millisecond, 1 << 60: 2400 * time.Millisecond} {
		b := newBacklog(now, 7, 7+size, false)
		if takes := b.due(7 + size - 1).Sub(now); takes < atLeast || takes > min(3*time.Second, 2*atLeast+time.Millisecond) {
			t.Errorf("the last of %d entries is due after %v", size, takes)
		}
		if b.due(7 + size).After(now) {
			t.Errorf("what came after %d entries is held back too", size)
		}
	}
	if newBacklog(now, 9, 7, true).due(9).After(now) {
		t.Error("a reader that is ahead of us is made to wait")
	}
}

func TestARelayGivesTheOwnerAHeadStartAndThenSendsTheBacklog(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 3, Replicas: 1}, links.Conditions{})
		var waited atomic.Int64 // from the call until its first claims
		relay := r.leader(2)
		relay.lie.Store(new(func(cursor *wire.Cursor, stream chunkStream) error {
			called := time.Now()
			return relay.Feed.Follow(cursor, tampering{stream, func(chunk *msg.Chunk) {
				if cursor.Nation == 1 && cursor.Log == msg.Log_CLAIMS && len(chunk.Entries) > 0 {
					waited.CompareAndSwap(0, int64(time.Since(called)))
				}
			}})
		}))
		r.cut(0, 1, links.Reset)
		heal := r.cut(0, 2, links.Reset)
		r.write(1, func(s store.Store) {
			for serial := range uint64(leastHeldBack) {
				claims(1).AppendClaims(s, []*msg.Claim{{Order: serial + 1, Start: 100, DurationS: 1, State: msg.State_ACCEPTED}})
			}
		})
		r.startAll().until("the relay has the claims", func() bool { return relay.Partner(1).Orders == leastHeldBack })
		heal()
		r.until("they are passed on", func() bool { return r.leader(0).Partner(1).Orders == leastHeldBack })
		if waited := time.Duration(waited.Load()); waited < ownersHeadStart {
			t.Errorf("the relay began after only %v", waited)
		}
	})
}

// A desk's batch is one entry, so a backlog of few entries can be large. The relay is reached first, as a near one is after a cut.
func TestABacklogOfBatchesCrossesOnlyFromItsOwner(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const orders = 40 * leastHeldBack
		r := newRig(t, charter.Size{Nations: 3, Replicas: 1, Satellites: 240}, links.Conditions{RTT: 10 * time.Millisecond})
		_, err := r.network.Slow([]links.Way{{From: 0, To: 1}, {From: 1, To: 0}}, links.Conditions{RTT: 200 * time.Millisecond})
		check(t, err)
		var relayed atomic.Int64
		relay := r.leader(2)
		relay.lie.Store(new(func(cursor *wire.Cursor, stream chunkStream) error {
			return relay.Feed.Follow(cursor, tampering{stream, func(chunk *msg.Chunk) {
				if cursor.Nation == 1 {
					relayed.Add(int64(len(chunk.Entries)))
				}
			}})
		}))
		heal, err := r.network.Cut(links.Around([]int{0}, 3), links.Silent)
		check(t, err)
		r.write(1, func(s store.Store) { bookings(s, r.charter, 1, orders) })
		r.startAll().until("the relay has the claims", func() bool { return relay.Partner(1).Orders == orders })
		time.Sleep(2 * time.Second)
		heal()
		r.until("the claims have come", func() bool { return r.leader(0).Partner(1).Orders == orders })
		if relayed.Load() > 0 {
			t.Errorf("the relay sent %d entries too", relayed.Load())
		}
	})
}

func TestManyPartnersBacklogsGoThroughRaftAFewChunksAtATime(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const nations, notices = 7, 256
		r := newRig(t, charter.Size{Nations: nations, Replicas: 1}, links.Conditions{})
		r.commitTakes = 500 * time.Millisecond
		for n := 1; n < nations; n++ {
			for range notices {
				r.announce(n, "a deed")
			}
		}
		r.startAll()
		for n := 1; n < nations; n++ {
			r.sees(0, n, notices)
		}
		r.write(0, func(store.Store) {
			if most := r.nations[0].mostCommitting; most > noticesAtOnce {
				t.Errorf("orders had to wait behind %d notices", most)
			}
		})
	})
}

func TestPartnersWhoseNoticesAreNotDueHoldUpNoOther(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const nations, last = 6, 5
		r := newRig(t, charter.Size{Nations: nations, Replicas: 1}, links.Conditions{})
		var waiting atomic.Int32
		r.due = func(nation int) bool { waiting.Add(1); return nation == last }
		for n := 1; n < last; n++ {
			for range noticesAtOnce / (last - 1) {
				r.announce(n, "a timetable for next year")
			}
		}
		r.startAll().until("every nation has those chunks", func() bool { return waiting.Load() >= (nations-1)*(last-1) })
		r.announce(last, "a deed")
		r.sees(0, last, 1)
		if early := r.notices(0, 1); len(early) > 0 {
			t.Errorf("%d notices were committed before they were due", len(early))
		}
	})
}

func TestOnlyALongBacklogOfAuthorityYieldsToClaims(t *testing.T) {
	w, now := newRightOfWay(), time.Now()
	const all = 10 * unyieldingNotices
	admitted := func(age time.Duration) (notices int) {
		for notices < all && w.admits(now, now.Add(-age), 256) {
			notices += 256
		}
		return notices
	}
	w.claim(now)
	if got := admitted(time.Hour); got != unyieldingNotices {
		t.Errorf("%d notices went before the claims", got)
	}
	if got := admitted(time.Second); got != all {
		t.Errorf("a burst from a partner that was never away stopped after %d", got)
	}
	now = now.Add(wayKeptFor)
	if got := admitted(time.Hour); got != all {
		t.Errorf("only %d notices went on when the claims were in", got)
	}
}

func TestEndlessClaimsHaveTheWayForTenSecondsAndThenSeldom(t *testing.T) {
	const step = 10 * time.Millisecond
	w, now := newRightOfWay(), time.Now()
	had := func(of time.Duration) (had time.Duration) {
		for range of / step {
			now = now.Add(step)
			if w.claim(now); w.claimed(now) {
				had += step
			}
		}
		return had
	}
	if first, later := had(10*time.Second), had(time.Minute); first != 10*time.Second || later > 17*time.Second {
		t.Errorf("they had it for %v of the first 10 s, and %v of the next minute", first, later)
	}
}

func TestAReplicaThatIsSlowToTakeTheOwnersEntriesCallsNoRelay(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 3, Replicas: 1}, links.Conditions{})
		r.commitTakes = 2 * (silence + detourAfter)
		r.startAll().hears(0, 1, "directly", directly)
		r.announce(1, "a deed")
		r.until("the commit has begun", func() (begun bool) {
			r.write(0, func(store.Store) { begun = r.nations[0].committing > 0 })
			return begun
		})
		r.until("it has ended", func() bool {
			direct := r.leader(0).track(authority(1)).direct(time.Now())
			ended := len(r.notices(0, 1)) > 0
			if !direct && !ended {
				t.Fatal("our own slowness was taken for the owner's silence")
			}
			return ended
		})
	})
}

// A borrower turns last to a lender whose mirror is not fresh.
func TestALendersMirrorStaysFreshWhileItsDeedIsSlowToCommit(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 2, Replicas: 1}, links.Conditions{})
		r.commitTakes = 2 * (silence + detourAfter)
		r.startAll().hears(0, 1, "directly", directly)
		r.announce(1, "a deed")
		r.until("the commit has begun", func() (begun bool) {
			r.write(0, func(store.Store) { begun = r.nations[0].committing > 0 })
			return begun
		})
		r.until("it has ended", func() bool {
			if r.leader(0).Freshness(1) != health.Up {
				t.Fatal("our own slowness was taken for the lender's silence")
			}
			return len(r.notices(0, 1)) > 0
		})
	})
}

// Only leaders follow authority, so a new one begins each log with whatever came during the election.
func TestANewLeaderMayBorrowWhileItTakesInALendersFirstChunk(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 2, Replicas: 1}, links.Conditions{})
		r.commitTakes = 2 * (silence + detourAfter)
		r.announce(1, "during the election")
		r.startAll().until("the commit has begun", func() (begun bool) {
			r.write(0, func(store.Store) { begun = r.nations[0].committing > 0 })
			return begun && r.leader(0).Hears(1)
		})
		r.until("it has ended", func() bool {
			if r.leader(0).Freshness(1) != health.Up {
				t.Fatal("one chunk was taken for a backlog")
			}
			return len(r.notices(0, 1)) > 0
		})
	})
}

func TestOnlyEditionsThatBearNoTimeAreKeptForLaterReaders(t *testing.T) {
	r := newRig(t, charter.Size{Nations: 2, Replicas: 1}, links.Conditions{})
	r.write(0, func(s store.Store) {
		for range 3 {
			claims(0).Append(s, make([]byte, 100<<10))
		}
	})
	f, now := r.open(0, 0), time.Now()
	defer f.Close()
	press := &f.presses[msg.Log_CLAIMS]
	for after, kept := range map[uint64]bool{0: true, 2: false} {
		first := press.share(now, nil, after)
		f.write(first, claims(0), nil, after)
		if now = now.Add(2 * editionLife); (press.share(now, nil, after) == first) != kept {
			t.Errorf("the edition after %d: kept is not %v", after, kept)
		}
	}
	if press.share(time.Now().Add(2*rememberFor), nil, 0).chunk != nil {
		t.Error("an edition is kept for ever")
	}
}

func TestCompactionYieldsToClaimsAndAFlushDoesNot(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		way := newRightOfWay()
		files := yieldingFS{vfs.NewMem(), way}
		waits := func(category vfs.DiskWriteCategory) time.Duration {
			began := time.Now()
			_, err := files.Create("table", category)
			check(t, err)
			return time.Since(began)
		}
		way.claim(time.Now())
		if flush, compaction := waits("pebble-memtable-flush"), waits("pebble-compaction"); flush != 0 || compaction != wayKeptFor {
			t.Errorf("a flush waited %v, and a compaction %v", flush, compaction)
		}
	})
}
