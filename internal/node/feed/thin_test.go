package feed

import (
	"crypto/rand"
	"sync/atomic"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A cut ends, over a link that is thin. The backlog may take as long as the link needs, but it must arrive.
func TestABacklogCrossesAThinLink(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		mbitS   float64
		nations int // with three, the owner stays cut off
	}{
		"of 0.5 Mbit":            {0.5, 2},
		"of 0.25 Mbit":           {0.25, 2},
		"through a third nation": {0.25, 3},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				r := newRig(t, charter.Size{Nations: c.nations, Replicas: 3, Satellites: 240}, links.Conditions{RTT: 80 * time.Millisecond, MbitS: c.mbitS}).startAll()
				r.hears(0, 1, "directly", directly)
				var heal func()
				for partner := 1; partner < c.nations; partner++ {
					heal = r.cut(0, partner, links.Reset)
				}
				r.hears(0, 1, "not at all", notAtAll)

				const orders, deeds = 3000, 256 // about half an hour of one nation's
				r.write(1, func(s store.Store) {
					history(r.charter, 1, orders, func(claim *msg.Claim) { claims(1).AppendClaims(s, []*msg.Claim{claim}) })
					for range deeds {
						deed := make([]byte, 200)
						rand.Read(deed)
						authority(1).Append(s, deed)
					}
				})
				want := r.leader(1).end(claims(1))
				awaitBacklog := func(n int) {
					for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
						var have []uint64
						level := len(r.notices(n, 1)) == deeds
						for _, rep := range r.nations[n].replicas {
							have = append(have, rep.end(claims(1)))
							level = level && have[len(have)-1] == want
						}
						if level {
							t.Log("nation", n, "caught up after", time.Since(began))
							return
						}
						if time.Since(began) > time.Minute {
							t.Fatalf("after a minute, nation %d has %v of %d claims and %d of %d deeds", n, have, want, len(r.notices(n, 1)), deeds)
						}
					}
				}
				if c.nations == 3 {
					awaitBacklog(2)
				}
				heal()
				awaitBacklog(0)
			})
		})
	}
}

// Patience with a thin link must not let one relay hold back what another would bring at once.
func TestARelayThatTricklesDoesNotKeepUsFromAnother(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 4, Replicas: 1}, links.Conditions{})
		_, err := r.network.Slow([]links.Way{{From: 2, To: 0}}, links.Conditions{MbitS: 0.1})
		check(t, err)
		liar, trickling := r.leader(2), new(atomic.Bool)
		liar.lie.Store(new(func(cursor *wire.Cursor, stream chunkStream) error {
			if cursor.Nation != 1 || cursor.Log != msg.Log_AUTHORITY {
				return liar.Feed.Follow(cursor, stream)
			}
			trickling.Store(true)
			return stream.Send(&msg.Chunk{Entries: [][]byte{make([]byte, chain.MaxEntryBytes)}})
		}))
		r.cut(0, 1, links.Reset)
		heal := r.cut(0, 3, links.Reset)
		r.announce(1, "the truth")
		r.startAll().until("the relay is sending", trickling.Load)
		heal()
		if took := r.sees(0, 1, 1); took > 10*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

// Nation 0 reaches only nation 1, whose lines thus also carry nation 2's claims. A replica that can't
// read its ledger still relays those from its mirror, so its line stays as busy as a thin link's.
func TestAReplicaWhoseLedgerHangsIsLeftThoughItStillRelays(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 3, Replicas: 3}, usual).startAll()
		r.withoutSiblings(0) // or the line to nation 1 might not be busy
		allHear := func(n, from int, how func(Progress) bool) {
			for _, rep := range r.nations[n].replicas {
				r.until("the partner is heard", func() bool { return how(rep.Partner(from).Claims) })
			}
		}
		allHear(0, 1, directly)
		allHear(1, 2, directly)
		r.cut(0, 2, links.Reset)
		allHear(0, 2, func(p Progress) bool { return p.Reachable && p.Via == 1 })

		var serial uint64
		go clock.Every(t.Context(), heartbeatEvery, func() { // heartbeats alone don't make a line busy
			var news []*msg.Claim
			for range 40 {
				serial++
				news = append(news, &msg.Claim{Order: serial, Start: int64(serial), DurationS: 1, EnergyJ: int64(serial * serial * 7919 % 997), State: msg.State_ACCEPTED})
			}
			r.write(2, func(s store.Store) { claims(2).AppendClaims(s, news) })
		})
		hung := r.nations[1].replicas[0]
		hung.diskHangs.Store(true)
		r.announce(1, "while one replica hangs")
		t.Log(r.sees(0, 1, 1))
	})
}
