package feed

import (
	"sync/atomic"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A page of /v1/claims names as unheard the partners that may have orders that it can't list, and
// asks Hears for them. One whose backlog is still coming in is such a partner.
func TestAPartnerWhoseBacklogIsStillComingIsUnheard(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 2, Replicas: 1, Satellites: 240}, links.Conditions{RTT: 80 * time.Millisecond, MbitS: 2}).startAll()
		r.hears(0, 1, "directly", directly)
		heal := r.cut(0, 1, links.Reset)
		const orders = 6 * ordersPerHour
		r.write(1, func(s store.Store) {
			history(r.charter, 1, orders, func(claim *msg.Claim) { claims(1).AppendClaims(s, []*msg.Claim{claim}) })
		})
		r.hears(0, 1, "not for 5 s", func(p Progress) bool { return time.Since(p.AsOf) > 5*time.Second })
		heal()
		f := r.leader(0)
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(20 * time.Millisecond) {
			heard, p := f.Hears(1), f.Partner(1)
			if p.Orders == orders {
				r.until("it is heard again", func() bool { return f.Hears(1) })
				return
			}
			if heard {
				t.Fatalf("it counts as heard with %d of %d orders, in a view that is %v old", p.Orders, orders, time.Since(p.Claims.AsOf).Round(time.Second))
			}
		}
		t.Fatal("the backlog never came")
	})
}

// A replica counts as current for a while after it last made sure, and may be falling behind meanwhile.
func TestAViewIsAsOldAsItsSourcesLastConfirmation(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 3, Replicas: 1}, links.Conditions{})
		const lag = 2 * time.Second
		r.leader(1).lag = lag
		r.cut(0, 1, links.Reset)
		r.startAll()
		for _, reader := range []int{0, 2} { // through a relay, and directly
			r.until("it is heard", func() bool { return r.leader(reader).Hears(1) })
			asOf := r.leader(reader).Partner(1).Claims.AsOf
			if age := time.Since(asOf); age < lag {
				t.Errorf("nation %d takes its view to be %v old", reader, age)
			}
		}
	})
}

// Nation 1's clock is a day ahead. It tells nation 2 of an order, and is cut off. Later nation 0 hears of that order from nation 2.
func TestWhatARelayHasKeptIsNotFreshThoughItsOwnersClockIsAhead(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 3, Replicas: 1}, usual)
		r.cut(0, 1, links.Reset)
		heal := r.cut(0, 2, links.Reset)
		r.announce(1, "first")
		state := r.nations[1].state.Clone()
		r.leader(1).lie.Store(new(func(cursor *wire.Cursor, stream chunkStream) error {
			if cursor.Nation != 1 || cursor.Log != msg.Log_CLAIMS || cursor.After > 0 {
				return nil
			}
			return stream.Send(claims(1).Publish(state, r.charter, r.keys.Nations[1], 0, time.Now().Add(24*time.Hour).UnixMilli()))
		}))
		has := func(n int) bool { return r.leader(n).track(claims(1)).position.Load() == 1 }
		r.startAll().until("the relay has the order, and hears no more", func() bool { return has(2) && notAtAll(r.leader(2).Partner(1).Claims) })
		heal()
		r.until("the order is relayed", func() bool { return has(0) })
		if f := r.leader(0); f.Hears(1) || !f.Partner(1).Claims.AsOf.IsZero() {
			t.Errorf("a nation that nobody hears is heard: %v, as of %v", f.Hears(1), f.Partner(1).Claims.AsOf)
		}
	})
}

// relayOf1 has nation 2 pass on to nation 0, which can't reach nation 1, each heartbeat that it is handed.
func relayOf1(t *testing.T) (r *rig, relay func(dated time.Time)) {
	r = newRig(t, charter.Size{Nations: 3, Replicas: 1}, usual)
	r.cut(0, 1, links.Reset)
	var beat atomic.Pointer[msg.Chunk]
	r.leader(2).lie.Store(new(func(cursor *wire.Cursor, stream chunkStream) error {
		if cursor.Nation != 1 || cursor.Log != msg.Log_CLAIMS || beat.Load() == nil {
			return nil
		}
		return stream.Send(beat.Load())
	}))
	return r.startAll(), func(dated time.Time) {
		beat.Store(claims(1).Publish(store.NewMemory(), r.charter, r.keys.Nations[1], 0, dated.UnixMilli()))
	}
}

func TestAPartnerIsHeardThroughARelayThoughItsClockWasOnceAhead(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r, relay := relayOf1(t)
		relay(time.Now().Add(24 * time.Hour))
		r.until("that heartbeat is taken", func() bool { return !r.leader(0).Partner(1).Claims.AsOf.IsZero() })
		mended := time.Now().Add(time.Second)
		r.until("a later one is", func() bool {
			relay(time.Now())
			return r.leader(0).Partner(1).Claims.AsOf.After(mended)
		})
	})
}

// Nation 1, whose clock is a day ahead, has since been cut off from everybody.
func TestALyingRelayPassesOffNoOldHeartbeatAsFresh(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r, relay := relayOf1(t)
		r.cut(1, 2, links.Reset)
		relay(time.Now().Add(24*time.Hour - time.Minute)) // it was written a minute ago
		r.until("the relay has had its turn", func() bool {
			heartbeat, _ := r.leader(0).track(claims(1)).heartbeat(time.Now())
			return heartbeat != nil
		})
		if asOf := r.leader(0).Partner(1).Claims.AsOf; time.Since(asOf) < time.Minute {
			t.Errorf("a nation that nobody hears is heard, as of %v", asOf)
		}
	})
}

// If its owner's clock is ahead, the reader can't tell how old it is.
func TestARelayThatIsCatchingUpPassesOnNoHeartbeatFromBeforeTheCut(t *testing.T) {
	var relay track
	cut := time.Now()
	relay.heard(cut, &chain.Extension{Head: &msg.Head{WallMs: cut.UnixMilli()}}, 1, true, true, 0)
	healed := cut.Add(time.Hour)
	relay.heard(healed, &chain.Extension{Head: &msg.Head{Position: 1}, Fresh: [][]byte{nil}}, 1, true, false, 0)
	if heartbeat, reachable := relay.heartbeat(healed); reachable && heartbeat != nil {
		t.Error("a heartbeat that is an hour old is passed on")
	}
}
