package feed

import (
	"crypto/ed25519"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func (r *rig) voiceOfNation1(public ed25519.PublicKey) *escrow.Voices {
	mandates, certificate := escrow.NewMandates(r.charter), new(msg.Certificate)
	for _, voter := range []int32{0, 2} {
		vote := &msg.Vote{Voter: voter, Motion: &msg.Motion{Kind: msg.Motion_GRANT, Nation: 1, Mandate: 2, Key: public}}
		certificate.Votes = append(certificate.Votes, escrow.SignVote(r.charter.Fingerprint(), vote, r.keys.Nations[voter]))
	}
	_, err := mandates.Add(certificate)
	check(r.t, err)
	return mandates.Voices()
}

// Nation 1's claims and notices, which fill several chunks each, reach nation 2 under its charter key. Then it gets a new key, and nation 0 can reach only nation 2.
func TestLogsFromBeforeANewKeyComeThroughARelay(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const orders, notices = 50_000, 1000
		r := newRig(t, charter.Size{Nations: 3, Replicas: 1}, usual)
		public, private := charter.NewKey()
		var voices atomic.Pointer[escrow.Voices]
		r.voicing = func(n int) *Voicing {
			return &Voicing{All: voices.Load, AwaitsSay: func(wire.Identity) bool { return false }, Own: func() []ed25519.PrivateKey {
				return []ed25519.PrivateKey{private}[:len(voices.Load().Of(n))]
			}}
		}
		r.cut(0, 1, links.Reset)
		heal := r.cut(0, 2, links.Reset)
		r.write(1, func(s store.Store) {
			var all []*msg.Claim
			for serial := range uint64(orders) {
				all = append(all, &msg.Claim{Order: serial + 1, Start: 100 + int64(serial), DurationS: 1, State: msg.State_ACCEPTED})
			}
			claims(1).AppendClaims(s, all)
			for range notices {
				authority(1).Append(s, []byte("notice"))
			}
		})
		has := func(n int) bool { return r.leader(n).Partner(1).Orders == orders && len(r.notices(n, 1)) == notices }
		r.startAll().until("the relay has them", func() bool { return has(2) })

		voices.Store(r.voiceOfNation1(public))
		heal()
		r.until("they are relayed", func() bool { return has(0) })
	})
}

// Nation 0 has taken a claim from a replica that lacked the new key. Then it hears one that has the key, and is a moment behind.
func TestAReplicaThatIsAMomentBehindDisownsNothing(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 3, Replicas: 1}, usual)
		public, private := charter.NewKey()
		var voices atomic.Pointer[escrow.Voices]
		r.voicing = func(int) *Voicing {
			return &Voicing{All: voices.Load, Own: noVoicing.Own, AwaitsSay: noVoicing.AwaitsSay}
		}
		r.cut(2, 1, links.Reset)
		r.cut(2, 0, links.Reset)
		r.announce(1, "first")
		behind := r.nations[1].state.Clone()
		r.announce(1, "second")
		r.startAll().sees(0, 1, 2)

		var told atomic.Bool
		var next atomic.Pointer[wire.Cursor]
		r.leader(1).lie.Store(new(func(cursor *wire.Cursor, stream chunkStream) error {
			if cursor.Nation != 1 || cursor.Log != msg.Log_CLAIMS {
				return nil
			}
			if told.Swap(true) {
				next.Store(cursor)
				return nil
			}
			return stream.Send(claims(1).Publish(behind, r.charter, r.keys.Nations[1], cursor.After, time.Now().UnixMilli(), private))
		}))
		voices.Store(r.voiceOfNation1(public))
		r.until("it asks again", func() bool { return next.Load() != nil })
		if next.Load().After == 0 {
			t.Error("a true copy was erased")
		}
	})
}

// behindARelay has nation 2 take nation 1's notices, of 256 KiB each, under its charter key. Then nation 1 gets a new key.
// The function that is returned lets nation 0 reach nation 2, and waits for it to have the notices.
func behindARelay(t *testing.T, notices int) (r *rig, catchUp func()) {
	r = newRig(t, charter.Size{Nations: 3, Replicas: 1}, usual)
	public, private := charter.NewKey()
	var voices atomic.Pointer[escrow.Voices]
	r.voicing = func(n int) *Voicing {
		return &Voicing{All: voices.Load, AwaitsSay: noVoicing.AwaitsSay, Own: func() []ed25519.PrivateKey {
			return []ed25519.PrivateKey{private}[:len(voices.Load().Of(n))]
		}}
	}
	r.cut(0, 1, links.Reset)
	heal := r.cut(0, 2, links.Reset)
	r.write(1, func(s store.Store) {
		for range notices {
			authority(1).Append(s, make([]byte, 256<<10))
		}
	})
	await := func(n int) {
		for began := time.Now(); len(r.notices(n, 1)) < notices; time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > 90*time.Second {
				t.Fatalf("nation %d has %d of %d notices", n, len(r.notices(n, 1)), notices)
			}
		}
	}
	r.startAll()
	await(2)
	voices.Store(r.voiceOfNation1(public))
	return r, func() { heal(); await(0) }
}

func TestMoreFromBeforeANewKeyThanMemoryHoldsComesThroughARelay(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		_, catchUp := behindARelay(t, mostHeldBytes>>18+8)
		catchUp()
	})
}

type slowStream struct{ chunkStream }

func (s slowStream) Send(chunk *msg.Chunk) error {
	if len(chunk.Entries) > 0 {
		time.Sleep(holdFor / 16)
	}
	return s.chunkStream.Send(chunk)
}

func TestALogFromBeforeANewKeyComesThroughASlowRelay(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r, catchUp := behindARelay(t, 20)
		relay := r.leader(2)
		relay.lie.Store(new(func(cursor *wire.Cursor, stream chunkStream) error {
			return relay.Feed.Follow(cursor, slowStream{stream})
		}))
		catchUp()
	})
}

// Nation 1 gets a new key, contradicts nation 0's copy of its claims until that is erased, and then falls silent.
// A mirror that isn't filled for one partner lists no partner's orders.
func TestAPartnerThatDisownsItsLogAndFallsSilentStopsNoList(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 3, Replicas: 1}, usual)
		public, private := charter.NewKey()
		var voices atomic.Pointer[escrow.Voices]
		r.voicing = func(int) *Voicing {
			return &Voicing{All: voices.Load, Own: noVoicing.Own, AwaitsSay: noVoicing.AwaitsSay}
		}
		r.cut(2, 1, links.Reset)
		r.cut(2, 0, links.Reset)
		r.announce(1, "first")
		own := r.nations[1].state.Clone()
		r.announce(1, "a thief's")
		r.startAll().sees(0, 1, 2)
		r.until("the mirror is filled", func() bool { return r.leader(0).Filled(1) })

		var erased atomic.Bool
		r.leader(1).lie.Store(new(func(cursor *wire.Cursor, stream chunkStream) error {
			if cursor.Nation != 1 || cursor.Log != msg.Log_CLAIMS {
				return nil
			}
			if cursor.After == 0 {
				erased.Store(true)
				return nil
			}
			return stream.Send(claims(1).Publish(own, r.charter, r.keys.Nations[1], cursor.After, time.Now().UnixMilli(), private))
		}))
		voices.Store(r.voiceOfNation1(public))
		r.until("the copy is erased", erased.Load)
		r.until("the mirror may be read", func() bool { return r.leader(0).Filled(1) })
		if p := r.leader(0).Partner(1); r.leader(0).Hears(1) || !p.Claims.AsOf.IsZero() {
			t.Errorf("the empty copy passes for a fresh one: %+v", p.Claims)
		}
	})
}

// One replica was down while nation 1 disowned a thief's claims. It comes back when nation 1 can't be reached.
func TestAReplicaThatHoldsADisownedLogIsFilledByItsSiblings(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 3, Replicas: 3}, usual)
		public, private := charter.NewKey()
		var voices atomic.Pointer[escrow.Voices]
		r.voicing = func(n int) *Voicing {
			return &Voicing{All: voices.Load, AwaitsSay: noVoicing.AwaitsSay, Own: func() []ed25519.PrivateKey {
				return []ed25519.PrivateKey{private}[:len(voices.Load().Of(n))]
			}}
		}
		r.cut(2, 1, links.Reset)
		r.cut(2, 0, links.Reset)
		r.announce(1, "first")
		own := r.nations[1].state.Clone()
		r.write(1, func(s store.Store) {
			claims(1).AppendClaims(s, []*msg.Claim{{Order: 9, Start: 100, DurationS: 9, State: msg.State_ACCEPTED}})
		})
		replicas := r.startAll().nations[0].replicas
		r.until("the thief's claim is mirrored", func() bool { return replicas[0].Partner(1).Orders == 2 })

		r.restart(0, 0, func(*replica) {
			replicas[1].stop()
			replicas[2].stop()
			r.write(1, func(store.Store) { r.nations[1].state = own })
			voices.Store(r.voiceOfNation1(public))
			r.announce(1, "second")
			r.announce(1, "third")
			for i := 1; i < len(replicas); i++ {
				r.restart(0, i, func(rep *replica) { check(t, os.RemoveAll(rep.dir)) }) // which saves waiting for the erasure
				r.until("a sibling has the true log", func() bool { return replicas[i].Used(1, 0, 0).Seconds == 3 })
			}
			r.cut(0, 1, links.Reset)
		})
		r.fills(replicas[0], 1, 3)
	})
}
