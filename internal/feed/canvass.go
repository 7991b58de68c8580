package feed

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"accord.example/boreal/internal/clock"
	"accord.example/boreal/internal/msg"
	"accord.example/boreal/internal/wire"
)

// Relays take turns, so that a backlog crosses once. But a liar can drag its turn out, and liars' turns add up.
// So each relay that has to wait is asked on the side for what we lack. That ends at its first chunk with nothing new.

const (
	canvassEvery = time.Second
	// canvassAfter outlasts a round of prompt refusals, so an owner that is down costs few more calls.
	canvassAfter = 2 * time.Second
)

// calls is how we stand with one nation's streams of a log.
type calls struct {
	open  atomic.Int32
	ended atomic.Bool // since canvass last looked
}

// canvass asks a relay for news whenever it has waited too long for its turn, until ctx ends.
func (fo *follower) canvass(ctx context.Context, relay stop) {
	var pulses sync.WaitGroup
	defer pulses.Wait()
	f, calls := fo.feed, &fo.calls[relay.nation]
	// It holds up no other relay, so it has grace. Hanging up on a thin line would only have the chunk sent again.
	side := &route{nations: []stop{relay}, patience: silence, grace: firstGrace, untilLevel: true, onlyNews: true}
	for waited := time.Duration(0); clock.Pause(ctx, canvassEvery); {
		// When a cut ends, owners get the first chance to send their backlogs.
		cutOff := relay.nation != f.self.Nation && !f.Direct(relay.nation)
		if waited += canvassEvery; calls.ended.Swap(false) || calls.open.Load() > 0 || cutOff {
			waited = 0
		}
		// Only claims have a challenge, which shows that nothing is hidden.
		if waited < canvassAfter || fo.log.Kind == msg.Log_CLAIMS && f.Hears(fo.log.Nation) {
			continue
		}
		if fo.fetchNews(ctx, side) && fo.log.Kind == msg.Log_CLAIMS {
			line := f.line(fo.log.Kind, side.source())
			from := &supplier{partner: wire.NewPartnerClient(line), challenges: f.challenges[line]}
			pulses.Go(func() { fo.takePulse(ctx, from) }) // its answer may name what only the next call brings
		}
	}
}

// fetchNews tries each of a relay's replicas, and reports whether the route now stands at one that has given all it has.
func (fo *follower) fetchNews(ctx context.Context, side *route) bool {
	for range side.nations[0].replicas {
		side.bringsSince = time.Time{}
		how := fo.try(ctx, side)
		if how == done {
			return true
		}
		side.failed(how)
	}
	return false
}
