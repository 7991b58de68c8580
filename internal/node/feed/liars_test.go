package feed

import (
	"context"
	"crypto/sha256"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Each of the liar's replicas answers, says nothing, and hangs up just before it would count as silent.
func TestARelayThatSaysNothingCannotKeepItsTurnByHangingUp(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 4, Replicas: 5}, usual)
		r.cut(0, 1, links.Reset)
		relayAgain, stalling := r.stopRelaying(3), new(atomic.Bool)
		for _, liar := range r.nations[2].replicas {
			liar.lie.Store(new(func(cursor *wire.Cursor, stream chunkStream) error {
				if caller, _ := wire.Caller(stream.Context()); caller.Nation == 0 && cursor.Nation == 1 && cursor.Log == msg.Log_CLAIMS {
					_ = stream.SendHeader(nil)
					stalling.Store(true)
					_ = await(stream.Context(), nil, backlogSilence-heartbeatEvery)
				}
				return errNoSource
			}))
		}
		r.announce(1, "hidden")
		r.startLeadersAndAllOf(2)
		r.until("the liar has its turn", stalling.Load)
		relayAgain()
		r.until("the order comes another way", func() bool { return r.leader(0).Partner(1).Orders == 1 })
	})
}

// Both liars have kept heartbeats from a fast clock, and come before the honest relay on the route.
func TestTwoLyingRelaysHideNoOrderForTenSeconds(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 5, Replicas: 1}, usual)
		r.cut(0, 1, links.Reset)
		relayAgain, stalling := r.stopRelaying(4), new(atomic.Bool)
		for _, liar := range []*replica{r.leader(2), r.leader(3)} {
			liar.lie.Store(new(func(cursor *wire.Cursor, stream chunkStream) error {
				if caller, _ := wire.Caller(stream.Context()); caller.Nation != 0 || cursor.Nation != 1 || cursor.Log != msg.Log_CLAIMS {
					return errNoSource
				}
				_ = stream.SendHeader(nil)
				stalling.Store(stalling.Load() || liar == r.leader(2))
				for wait := backlogSilence / 2; await(stream.Context(), nil, wait) == nil; wait = heartbeatEvery {
					_ = stream.Send(claims(1).Publish(store.NewMemory(), r.charter, r.keys.Nations[1], 0, time.Now().UnixMilli()))
				}
				return errNoSource
			}))
			liar.falsePulse.Store(new(func(context.Context, *wire.Challenge) (*msg.Signed, error) { return nil, errNoSource }))
		}
		r.announce(1, "hidden")
		r.startAll().until("the first liar has its turn", stalling.Load)
		relayAgain()
		r.until("the order comes another way", func() bool { return r.leader(0).Partner(1).Orders == 1 })
	})
}

// An honest relay passes on as many checkpoints as it may take itself, so its reader can't tell whose flood it is.
func TestARelayIsNotBlamedForItsOwnersCheckpoints(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 3, Replicas: 1}, links.Conditions{})
		r.cut(0, 1, links.Reset)
		var callsSince atomic.Int32
		r.leader(2).lie.Store(new(func(cursor *wire.Cursor, stream chunkStream) error {
			if cursor.Nation != 1 || cursor.Log != msg.Log_CLAIMS {
				return errNoSource
			}
			if cursor.After >= skipsAtOnce {
				callsSince.Add(1)
			}
			for at := cursor.After + 1; at <= cursor.After+2*skipsAtOnce; at++ {
				head := &msg.Head{Nation: 1, Log: cursor.Log, Position: at, Hash: make([]byte, sha256.Size), TrimmedAt: 1}
				_ = stream.Send(&msg.Chunk{After: at, Previous: head.Hash, Head: msg.Accord(r.charter.Fingerprint()).Sign(r.keys.Nations[1], head)})
			}
			return await(stream.Context(), nil, time.Hour)
		}))
		r.startAll().until("the reader has hung up on the flood", func() bool { return callsSince.Load() > 0 })
		if incidents := r.leader(0).Incidents(); len(incidents) > 0 {
			t.Errorf("the relay is blamed: %+v", incidents)
		}
	})
}

// No challenge dates the authority log, so nothing tells these kept heartbeats from fresh ones.
func TestALyingRelayHidesNoDeed(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := hideDeed(t, usual, "hidden")
		r.until("the deed comes another way", func() bool { return len(r.notices(0, 1)) == 1 })
	})
}

// The deed needs over 3 s of the honest relay's link, which is longer than a relay's turn.
func TestALyingRelayHidesNoDeedThatIsSlowToCross(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := hideDeed(t, links.Conditions{MbitS: 0.5}, strings.Repeat("x", 250_000))
		for began := time.Now(); len(r.notices(0, 1)) == 0; time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > time.Minute { // a thin link is promised no time, but the liar could go on for ever
				t.Fatal("the deed is still hidden")
			}
		}
	})
}

// hideDeed returns once a liar has the turn, and an honest relay has the deed to give.
func hideDeed(t *testing.T, honestLink links.Conditions, deed string) *rig {
	r := newRig(t, charter.Size{Nations: 4, Replicas: 1}, usual)
	_, err := r.network.Slow([]links.Way{{From: 3, To: 0}}, honestLink)
	check(t, err)
	r.cut(0, 1, links.Reset)
	relayAgain, liar := r.stopRelaying(3), r.leader(2)
	liar.lie.Store(new(func(cursor *wire.Cursor, stream chunkStream) error {
		if cursor.Nation != 1 || cursor.Log != msg.Log_AUTHORITY {
			return liar.Feed.Follow(cursor, stream)
		}
		for await(stream.Context(), nil, heartbeatEvery) == nil {
			_ = stream.Send(authority(1).Publish(store.NewMemory(), r.charter, r.keys.Nations[1], 0, time.Now().UnixMilli()))
		}
		return errNoSource
	}))
	r.announce(1, deed)
	r.startAll().until("the liar has its turn", func() bool { return r.leader(0).Partner(1).Authority.Via == 2 })
	relayAgain()
	return r
}

// The next relay withholds its own claims too, so it is not asked on the side, and any call to it is its turn.
func TestALiarsTurnEnds(t *testing.T) {
	t.Parallel()
	keptHeartbeats := func(beats int) func(*rig, *wire.Cursor, chunkStream) {
		return func(r *rig, _ *wire.Cursor, stream chunkStream) {
			for sent := 0; sent < beats && await(stream.Context(), nil, heartbeatEvery) == nil; sent++ {
				_ = stream.Send(claims(1).Publish(store.NewMemory(), r.charter, r.keys.Nations[1], 0, time.Now().UnixMilli()))
			}
		}
	}
	for name, c := range map[string]struct {
		replicas int
		lie      func(*rig, *wire.Cursor, chunkStream)
	}{
		"if it brings no answers": {1, keptHeartbeats(1000)},
		"if it also hangs up":     {3, keptHeartbeats(5)},
		"if it trickles": {1, func(r *rig, cursor *wire.Cursor, stream chunkStream) {
			kept := store.NewMemory()
			for at := uint64(0); stream.Context().Err() == nil; at++ {
				claims(1).AppendClaims(kept, []*msg.Claim{{Order: at + 1, Start: 100, DurationS: 1, State: msg.State_ACCEPTED}})
				if at >= cursor.After && await(stream.Context(), nil, heartbeatEvery) == nil {
					_ = stream.Send(claims(1).Publish(kept, r.charter, r.keys.Nations[1], at, time.Now().UnixMilli()))
				}
			}
		}},
		"if it says nothing": {5, func(_ *rig, _ *wire.Cursor, stream chunkStream) {
			_ = await(stream.Context(), nil, backlogSilence-heartbeatEvery)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				r := newRig(t, charter.Size{Nations: 4, Replicas: c.replicas}, usual)
				var lies, passedOn atomic.Bool
				for n, nation := range r.nations {
					for i, rep := range nation.replicas {
						if n == 2 || n == 3 && rep == r.leader(3) {
							r.serveOnly(n, i, func(cursor *wire.Cursor, stream chunkStream) {
								if n == 2 {
									lies.Store(true)
									_ = stream.SendHeader(nil)
									c.lie(r, cursor, stream)
								} else if lies.Load() {
									passedOn.Store(true)
								}
							})
						} else if rep != r.leader(0) {
							rep.listener.Close()
						}
					}
				}
				r.start(0, c.replicas-1)
				r.until("the liar has its turn", lies.Load)
				r.until("the next relay has its turn", passedOn.Load)
			})
		})
	}
}

// serveOnly runs a replica that has no feed, and refuses every call but those for nation 1's claims.
func (r *rig) serveOnly(n, i int, serve func(*wire.Cursor, chunkStream)) {
	rep, server := r.nations[n].replicas[i], r.endpoint(n, i).NewServer(grpc.WaitForHandlers(true))
	rep.lie.Store(new(func(cursor *wire.Cursor, stream chunkStream) error {
		if cursor.Nation == 1 && cursor.Log == msg.Log_CLAIMS {
			serve(cursor, stream)
		}
		return errNoSource
	}))
	rep.falsePulse.Store(new(func(context.Context, *wire.Challenge) (*msg.Signed, error) { return nil, errNoSource }))
	wire.RegisterPartnerServer(server, rep)
	go func() { _ = server.Serve(rep.listener) }()
	r.t.Cleanup(server.Stop)
}
