package feed

import (
	"context"
	"crypto/sha256"
	"sync/atomic"
	"testing"
	"time"

	"accord.example/boreal/internal/charter"
	"accord.example/boreal/internal/knownbug"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/msg"
	"accord.example/boreal/internal/store"
	"accord.example/boreal/internal/wire"
)

// Each of the liar's replicas answers, says nothing, and hangs up just before it would count as silent.
func TestARelayThatSaysNothingCannotKeepItsTurnByHangingUp(t *testing.T) {
	t.Parallel()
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
}

// Both liars have kept heartbeats from a fast clock, and come before the honest relay on the route.
func TestTwoLyingRelaysHideNoOrderForTenSeconds(t *testing.T) {
	t.Parallel()
	if knownbug.Racy(t, 230, `gave up waiting until the order comes another way`) { // on a busy machine a liar may miss its turn
		return
	}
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
}

// An honest relay passes on as many checkpoints as it may take itself, so its reader can't tell whose flood it is.
func TestARelayIsNotBlamedForItsOwnersCheckpoints(t *testing.T) {
	t.Parallel()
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
}
