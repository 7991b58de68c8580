package feed

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/platform/bubble"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Nation 2 hides nation 1's order behind heartbeats that it has kept from a fast clock.
func TestNoAnswerToAChallengeHidesAnOrder(t *testing.T) {
	t.Parallel()
	for name, answer := range map[string]func(*rig, *wire.Challenge) (signer int, pulse *msg.Pulse){
		"an old one": func(*rig, *wire.Challenge) (int, *msg.Pulse) {
			return 1, &msg.Pulse{Nation: 1, Nonce: make([]byte, nonceBytes)}
		},
		"a forged one": func(_ *rig, c *wire.Challenge) (int, *msg.Pulse) { return 2, &msg.Pulse{Nation: 1, Nonce: c.Nonce} },
		"the true one": func(r *rig, c *wire.Challenge) (int, *msg.Pulse) {
			return 1, &msg.Pulse{Nation: 1, Nonce: c.Nonce, Position: r.leader(1).OwnClaims()}
		},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				r, relay := relayOf1(t)
				r.announce(1, "hidden")
				var answers atomic.Int32
				r.leader(2).falsePulse.Store(new(func(_ context.Context, c *wire.Challenge) (*msg.Signed, error) {
					answers.Add(1)
					signer, pulse := answer(r, c)
					return msg.Accord(r.charter.Fingerprint()).Sign(r.keys.Nations[signer], pulse), nil
				}))
				r.until("three challenges are answered", func() bool {
					relay(time.Now())
					if r.leader(0).Hears(1) {
						t.Fatal("the nation is heard, though its order is hidden")
					}
					return answers.Load() >= 3
				})
			})
		})
	}
}

func TestAPartnerIsHeardThroughAChainOfRelays(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 4, Replicas: 1}, usual)
		for _, pair := range [][2]int{{0, 2}, {0, 3}, {1, 3}} {
			r.cut(pair[0], pair[1], links.Reset)
		}
		r.startAll().until("the far end is heard", func() bool { return r.leader(0).Hears(3) })
	})
}

func TestARelayThatBringsNoAnswersIsLeftForAnother(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 4, Replicas: 1}, usual)
		r.cut(0, 1, links.Reset)
		relayAgain := r.stopRelaying(3)
		r.leader(2).lie.Store(new(func(cursor *wire.Cursor, stream chunkStream) error {
			for cursor.Nation == 1 && cursor.Log == msg.Log_CLAIMS && await(stream.Context(), nil, heartbeatEvery) == nil {
				_ = stream.Send(claims(1).Publish(store.NewMemory(), r.charter, r.keys.Nations[1], 0, time.Now().UnixMilli()))
			}
			return errNoSource
		}))
		r.leader(2).falsePulse.Store(new(func(context.Context, *wire.Challenge) (*msg.Signed, error) { return nil, errNoSource }))
		r.announce(1, "hidden")
		r.startAll().until("the liar has its turn", func() bool { return r.leader(0).Partner(1).Claims.Via == 2 })
		relayAgain()
		r.until("the order comes another way", func() bool { return r.leader(0).Hears(1) && r.leader(0).Partner(1).Orders == 1 })
	})
}

// stopRelaying has a nation withhold nation 1's logs. It resumes once it connects that nation with nation 0, which is when the 10 s begin.
func (r *rig) stopRelaying(n int) (resume func()) {
	relay := r.leader(n)
	relay.lie.Store(new(func(cursor *wire.Cursor, stream chunkStream) error {
		if cursor.Nation == 1 {
			return errNoSource
		}
		return relay.Feed.Follow(cursor, stream)
	}))
	return func() {
		r.until("the honest relay is in touch with both ends", func() bool { return relay.direct(1) && r.leader(0).direct(n) })
		relay.lie.Store(nil)
	}
}

// The replicas that are left out refuse calls. One that took them in silence would cost its nation a turn as a relay.
func (r *rig) startLeadersAndAllOf(whole int) {
	for n, nation := range slices.Backward(r.nations) {
		for i, rep := range nation.replicas {
			if n == whole || rep == r.leader(n) {
				r.start(n, i)
			} else {
				rep.listener.Close()
			}
		}
	}
}

// Each of the liar's replicas hangs up before it is found out, and the next takes its place.
func TestARelayThatBringsNoAnswersCannotKeepItsTurnByHangingUp(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 4, Replicas: 3}, usual)
		r.cut(0, 1, links.Reset)
		relayAgain := r.stopRelaying(3)
		for _, liar := range r.nations[2].replicas {
			liar.lie.Store(new(func(cursor *wire.Cursor, stream chunkStream) error {
				for beats := 0; beats < 5 && cursor.Nation == 1 && cursor.Log == msg.Log_CLAIMS && await(stream.Context(), nil, heartbeatEvery) == nil; beats++ {
					_ = stream.Send(claims(1).Publish(store.NewMemory(), r.charter, r.keys.Nations[1], 0, time.Now().UnixMilli()))
				}
				return errNoSource
			}))
			liar.falsePulse.Store(new(func(context.Context, *wire.Challenge) (*msg.Signed, error) { return nil, errNoSource }))
		}
		r.announce(1, "hidden")
		r.startLeadersAndAllOf(2)
		r.until("the liar has its turn", func() bool { return r.leader(0).Partner(1).Claims.Via == 2 })
		relayAgain()
		r.until("the order comes another way", func() bool { return r.leader(0).Partner(1).Orders == 1 })
	})
}

// The liar has kept heads from a fast clock, and doles out the orders one by one, so it is never level.
func TestARelayThatBringsNoAnswersCannotKeepItsTurnByTrickling(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const orders = 100
		r := newRig(t, charter.Size{Nations: 4, Replicas: 1}, usual)
		r.cut(0, 1, links.Reset)
		relayAgain := r.stopRelaying(3)
		r.leader(2).lie.Store(new(func(cursor *wire.Cursor, stream chunkStream) error {
			kept := store.NewMemory()
			for at := uint64(0); at < orders && cursor.Nation == 1 && cursor.Log == msg.Log_CLAIMS; at++ {
				claims(1).AppendClaims(kept, []*msg.Claim{{Order: at + 1, Start: 100, DurationS: 1, State: msg.State_ACCEPTED}})
				if at >= cursor.After && await(stream.Context(), nil, heartbeatEvery) == nil {
					_ = stream.Send(claims(1).Publish(kept, r.charter, r.keys.Nations[1], at, time.Now().UnixMilli()))
				}
			}
			return errNoSource
		}))
		r.leader(2).falsePulse.Store(new(func(context.Context, *wire.Challenge) (*msg.Signed, error) { return nil, errNoSource }))
		for range orders {
			r.announce(1, "held back")
		}
		r.startAll().until("the liar has its turn", func() bool { return r.leader(0).Partner(1).Orders > 0 })
		relayAgain()
		r.until("the orders come another way", func() bool { return r.leader(0).Partner(1).Orders == orders })
	})
}

// A slowOwner keeps challenges open, as a slow link does.
type slowOwner struct {
	wire.PartnerClient
	asked  chan *wire.Challenge
	answer chan struct{}
}

func (o slowOwner) Pulse(ctx context.Context, c *wire.Challenge, _ ...grpc.CallOption) (*msg.Signed, error) {
	o.asked <- c
	return nil, await(ctx, o.answer, time.Hour)
}

func TestOneNationsChallengesDoNotCrowdOutAnothers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const flood = 6 * challengesAtOnce
		owner := slowOwner{asked: make(chan *wire.Challenge, flood+1), answer: make(chan struct{})}
		from := &supplier{sourceConn: &sourceConn{PartnerClient: owner, challenges: newChallenges(4)}}
		for range flood {
			go func() { _, _ = from.pulse(t.Context(), 3, new(wire.Challenge)) }()
		}
		synctest.Wait()
		honest := new(wire.Challenge)
		go func() { _, _ = from.pulse(t.Context(), 0, honest) }()
		synctest.Wait()
		for range challengesAtOnce { // one round trip
			<-owner.asked
			owner.answer <- struct{}{}
			synctest.Wait()
		}
		for len(owner.asked) > 0 {
			if <-owner.asked == honest {
				return
			}
		}
		t.Error("a challenge still waits behind another nation's flood")
	})
}
