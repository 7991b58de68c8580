package node

import (
	"context"
	"sync"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// checkHearing tells a lender that is slow from one that can't hear us, each time that an ask has had no answer in time.
// When a link is cut one way, the lender's heartbeats go on arriving for some seconds, and would keep it in doubt.
// So they don't count until one of its replicas has completed a new handshake, which needs no disk and no majority.
// That takes three round trips, too long on a slow link, so the answer to an empty survey will do as well.
func (b *borrower) checkHearing(ctx context.Context, lender int) {
	n := b.node
	for {
		select {
		case <-b.partners[lender].unanswered:
		case <-ctx.Done():
			return
		}
		calls, stop := whileHeard(ctx, lender, n.feed.Abreast)
		var calling sync.WaitGroup
		for index := range b.partners[lender].replicas {
			calling.Go(func() {
				if _, err := b.partners[lender].borrow(calls, index, &msg.Ask{Survey: true}); err == nil {
					stop()
				}
			})
			calling.Go(func() {
				defer stop()
				for calls.Err() == nil && !n.answers(calls, wire.Identity{Role: wire.Replica, Nation: lender, Index: index}) {
					clock.Pause(calls, askTimeout/4)
				}
			})
		}
		// However slow the link, that answer gets a round trip and askTimeout before the lender is given up.
		if clock.Pause(calls, max(b.partners[lender].roundTrip()+askTimeout-hearAgainWithin, 0)) {
			n.vigil.noteDeaf(lender, true)
		}
		calling.Wait()
		n.vigil.noteDeaf(lender, false)
		clock.Pause(ctx, askTimeout) // or a lender that is only slow would count as deaf all the time
	}
}

// timeLinkEvery is how soon a link is known to have become slow.
const timeLinkEvery = 5 * time.Second

// timeLink keeps a partner's round trip known. Once an ask is overdue, it is too late to tell a slow link from a cut one.
func (p *partner) timeLink(ctx context.Context) {
	survey := func() {
		if replica, up := p.pick(); up {
			ctx, cancel := context.WithTimeout(ctx, longestCall)
			defer cancel()
			_, _ = p.borrow(ctx, replica, &msg.Ask{Survey: true})
		}
	}
	for clock.Pause(ctx, timeLinkEvery) {
		if survey(); p.roundTrip() > askTimeout/2 { // that may have been a passing stall
			survey()
		}
	}
}

// whileHeard returns a context that ends once a lender is no longer heard.
func whileHeard(ctx context.Context, lender int, hears func(nation int) bool) (context.Context, context.CancelFunc) {
	heard, stop := context.WithCancel(ctx)
	go clock.Every(heard, askTimeout/10, func() {
		if !hears(lender) {
			stop()
		}
	})
	return heard, stop
}
