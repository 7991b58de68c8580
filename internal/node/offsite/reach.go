package offsite

import (
	"context"
	"slices"
	"sync"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
)

// ReachesHalf reports whether enough keepers answer now for a start to have HeardEnough.
func (c *Copy) ReachesHalf(ctx context.Context) bool {
	counted := c.keepers().counted
	p := newPoll(counted)
	return p.hasQuorum() || c.askUntil(ctx, counted, func(a answer) bool {
		p.take(a, true)
		return p.hasQuorum()
	})
}

// CanSpare reports whether a station may be removed. A majority of the stations that are left meets every majority of the present
// ones, so one of those must have all that is confirmed. After another change, that takes a while.
// A station that is down may always go, since nothing else ends the wait for a majority that is dead.
func (c *Copy) CanSpare(ctx context.Context, station int) bool {
	stations, needed := wire.Quorum(c.Endpoint.Charter(), c.changes.Nation)
	if !slices.ContainsFunc(stations, func(id wire.Identity) bool { return id.Index == station }) {
		return true
	}
	var confirmed uint64
	c.View(func(r store.Reader) { confirmed = ledger.Archive{Reader: r}.CopiedThrough() })
	confirmed = max(confirmed, c.Gate.Safe())
	isUp := false
	return c.askUntil(ctx, c.keepers().counted, func(a answer) bool {
		if a.refused || a.absent {
			return false
		}
		isUp = isUp || a.from.Index == station
		if position, _, _ := c.judge(a.heads[0]); position >= confirmed {
			needed--
		}
		return needed == 0
	}) || !isUp && ctx.Err() == nil
}

// askUntil asks some keepers for their heads, and reports whether their answers were enough in time.
func (c *Copy) askUntil(ctx context.Context, keepers []*keeper, enough func(answer) bool) bool {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	answers := make(chan answer, 2*len(keepers))
	for _, k := range keepers {
		asking.Go(func() { c.askHeads(ctx, k, true, answers) })
	}
	for {
		select {
		case a := <-answers:
			if ctx.Err() == nil && enough(a) { // after the timeout each gives an empty answer
				return true
			}
		case <-ctx.Done():
			return false
		}
	}
}
