package feed

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/world/msg"
)

// Relays take turns, so that a backlog crosses once. But a liar can drag its turn out, and liars' turns add up.
// So each relay that has to wait is asked on the side for what we lack. That ends at its first chunk with nothing new.

const (
	pollEvery = time.Second
	// pollAfter outlasts a round of prompt refusals, so an owner that is down costs few more calls.
	pollAfter = 2 * time.Second
)

// calls is how we stand with one nation's streams of a log.
type calls struct {
	open  atomic.Int32
	ended atomic.Bool // since pollRelays last looked
}

// A waitingRelay is one that may be asked on the side.
type waitingRelay struct {
	route  route // only the call on the side uses it
	nation int
	waited time.Duration
	asked  atomic.Bool // that call is open
}

// pollRelays asks each relay for news whenever it has waited too long for its turn, until ctx ends.
// One timer serves all relays. A starved replica loses many owners at once, and a timer for each owner and relay would keep it starved.
func (fo *follower) pollRelays(ctx context.Context, stops []stop) {
	var asking sync.WaitGroup
	defer asking.Wait()
	f, relays := fo.feed, make([]waitingRelay, len(stops))
	for i := range relays {
		// It holds up no other relay, so it has grace. Hanging up on a thin line would only have the chunk sent again.
		relays[i].route = route{nations: stops[i : i+1], budget: f.budgets.polls, patience: silence, grace: firstGrace, untilLevel: true, onlyNews: true}
		relays[i].nation = stops[i].nation
	}
	for clock.Pause(ctx, pollEvery) {
		// Only claims have a challenge, which shows that nothing is hidden.
		assured := fo.log.Kind == msg.Log_CLAIMS && f.Hears(fo.log.Nation)
		for i := range relays {
			relay, calls := &relays[i], &fo.calls[relays[i].nation]
			// When a cut ends, owners get the first chance to send their backlogs.
			cutOff := relay.nation != f.self.Nation && !f.direct(relay.nation)
			if relay.waited += pollEvery; calls.ended.Swap(false) || calls.open.Load() > 0 || cutOff {
				relay.waited = 0
			}
			if relay.waited >= pollAfter && !assured && !relay.asked.Swap(true) {
				asking.Go(func() { fo.askAside(ctx, relay) })
			}
		}
	}
}

// askAside makes one call on the side, and for claims a challenge after it.
func (fo *follower) askAside(ctx context.Context, relay *waitingRelay) {
	level := fo.fetchNews(ctx, &relay.route)
	line := fo.feed.line(fo.log, relay.route.source())
	relay.asked.Store(false) // the challenge's answer may name what only the next call brings
	if level && fo.log.Kind == msg.Log_CLAIMS {
		fo.takePulse(ctx, &supplier{sourceConn: line})
	}
}

// fetchNews tries a relay's replicas, and reports whether the route now stands at one that has given all it has.
// Replicas pass news to each other, so one that has none speaks for all. The next time, another is asked.
func (fo *follower) fetchNews(ctx context.Context, side *route) bool {
	for range side.nations[0].replicas {
		side.bringsSince = time.Time{}
		how := fo.try(ctx, side)
		if how == done {
			return true
		}
		if side.failed(how); how == unheard {
			break
		}
	}
	return false
}
