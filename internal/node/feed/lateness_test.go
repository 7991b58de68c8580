package feed

import (
	"sync/atomic"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// queueing puts a stream's chunks in a queue instead of sending them.
type queueing struct {
	chunkStream
	queue chan *msg.Chunk
}

func (q queueing) Send(chunk *msg.Chunk) error {
	q.queue <- chunk
	return nil
}

// Bug 400. A refusal that rests on the mirror is final, so the mirror must show the partner's cancellations.
func TestAMirrorIsNotCurrentWhileItsHeartbeatsComeLate(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 2, Replicas: 1}, links.Conditions{})
		var slow atomic.Bool
		r.leader(1).lie.Store(new(func(cursor *wire.Cursor, stream chunkStream) error {
			queue := make(chan *msg.Chunk, 1000)
			go func() {
				defer close(queue)
				_ = r.leader(1).Feed.Follow(cursor, queueing{stream, queue})
			}()
			for chunk := range queue {
				if slow.Load() && cursor.Log == msg.Log_CLAIMS {
					clock.Pause(stream.Context(), 2*heartbeatEvery)
				}
				_ = stream.Send(chunk)
			}
			return nil
		}))
		current := func() bool { return r.leader(0).Freshness(1) == health.Up }
		r.startAll().until("the mirror is current", current)
		slow.Store(true)
		r.until("it is two seconds behind", func() bool { return time.Since(r.leader(0).Partner(1).Claims.AsOf) > 2*time.Second })
		if current() {
			t.Error("it still counts as current")
		}
		slow.Store(false)
		if took := r.until("it is current again", current); took > time.Second {
			t.Errorf("that took %v", took)
		}
	})
}

func TestAPartnersWrongClockIsNotTakenForLatenessForLong(t *testing.T) {
	for _, c := range []struct{ offAtFirst, offLater, mostDoubted time.Duration }{
		{time.Hour, time.Hour, 0},
		{-time.Hour, -time.Hour, 0},
		{0, time.Hour, 0},
		{0, -2 * time.Second, time.Minute},
		{0, -time.Hour, 10 * time.Minute},
	} {
		var claims track
		now, doubted := time.Now(), time.Duration(0)
		claims.lateness.heard(now, now.Add(c.offAtFirst))
		for range time.Hour / heartbeatEvery {
			if now = now.Add(heartbeatEvery); !claims.recent(now) {
				doubted += heartbeatEvery
			}
			claims.lateness.heard(now, now.Add(c.offLater))
		}
		if doubted > c.mostDoubted {
			t.Errorf("%+v: the mirror was doubted for %v", c, doubted)
		}
	}
}
