package feed

import (
	"runtime/pprof"
	"strings"
	"sync/atomic"
	"testing"

	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A starved replica loses many owners at once. If each then costs as much as there are relays, it stays starved.
// This counts all the goroutines of the process, so it runs alone.
func TestALostOwnerCostsNoGoroutineForEachRelay(t *testing.T) {
	const nations, logs, mostForEach = 32, 2 * 31, 8
	r := newRig(t, charter.Size{Nations: nations, Replicas: 1}, usual)
	for n := 1; n < nations; n++ {
		r.leader(n).listener.Close()
	}
	r.start(0, 0)
	var following int
	r.until("each log is sought from its owner and from relays", func() bool {
		var stacks strings.Builder
		check(t, pprof.Lookup("goroutine").WriteTo(&stacks, 2))
		following = 0
		for stack := range strings.SplitSeq(stacks.String(), "\n\n") {
			if strings.Contains(stack, "feed.(*follower).") {
				following++
			}
		}
		return strings.Count(stacks.String(), "feed.(*follower).walk(") >= 2*logs
	})
	if following > mostForEach*logs {
		t.Errorf("%d goroutines follow %d logs", following, logs)
	}
}

func TestOneReplicaOfARelaySaysThatItHasNoNews(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 3, Replicas: 3}, usual)
		var calls atomic.Int32
		for i, relay := range r.nations[2].replicas {
			r.nations[1].replicas[i].listener.Close()
			relay.lie.Store(new(func(cursor *wire.Cursor, stream chunkStream) error {
				if caller, _ := wire.Caller(stream.Context()); caller.Nation == 0 && cursor.Log == msg.Log_CLAIMS {
					calls.Add(1)
				}
				return relay.Feed.Follow(cursor, stream)
			}))
			r.start(2, i)
		}
		reader := r.open(0, 0)
		defer reader.Close()
		fo := reader.newFollower(claims(1), reader.takeClaims)
		side := &route{nations: []stop{{source{2, 0}, 3}}, patience: silence, untilLevel: true}
		if fo.fetchNews(t.Context(), side); calls.Swap(0) != 1 {
			t.Error("a replica that is in touch was not believed")
		}
		r.nations[2].replicas[1].adrift.Store(true)
		if fo.fetchNews(t.Context(), side); calls.Load() != 2 {
			t.Errorf("with the next replica out of touch, %d were asked", calls.Load())
		}
	})
}
