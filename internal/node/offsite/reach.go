package offsite

import (
	"context"
	"slices"
	"sync"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/keeperset"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// ReachesHalf reports whether enough keepers answer now for a start to have HeardEnough.
func (c *Copy) ReachesHalf(ctx context.Context) bool {
	p := newPoll(c.keepers())
	return c.count(p).hasQuorum() || c.askUntil(ctx, p.keepers.all, func(a answer) bool {
		p.take(a)
		return c.count(p).hasQuorum()
	})
}

// CanSpare reports whether a station may be removed. A majority of the keepers that are left meets every majority of the present
// ones, so one of those must have all that is confirmed. After another change, that takes a while. A recovery that has only the
// charter begins with the first nine stations, so the same goes for those.
// A station that is down may go, since that is how a centre which is free to go on alone ends the wait for a majority that is dead.
func (c *Copy) CanSpare(ctx context.Context, station int) bool {
	keepers, founders := c.quorum(), (*keeperset.Set)(nil).Quorum(c.Endpoint.Charter(), c.changes.Nation)
	if !keepers.Has(int32(station)) && !founders.Has(int32(station)) {
		return true
	}
	var confirmed uint64
	c.View(func(r store.Reader) { confirmed = ledger.Archive{Reader: r}.CopiedThrough() })
	confirmed = max(confirmed, c.Gate.Safe())
	if len(keepers.Groups) > 0 && !slices.Equal(keepers.Groups[0], founders.Keepers()) {
		clock.Pause(ctx, 2*sendEvery) // for the spares' next piece
	}
	level, isUp := map[int32]bool{}, false
	isLevel := func(station int32) bool { return level[station] }
	return c.askUntil(ctx, c.keepers().stations, func(a answer) bool {
		if a.refused || a.absent {
			return false
		}
		position, _, _ := c.judge(a.heads[0])
		isUp, level[a.from.number()] = isUp || a.from.Index == station, position >= confirmed
		return keepers.MetBy(isLevel) && founders.MetBy(isLevel)
	}) || !isUp && ctx.Err() == nil
}

// AnswersWithout reports whether the stations that answer now would make a quorum once one was removed.
func (c *Copy) AnswersWithout(ctx context.Context, station int32) bool {
	left, answers := c.quorum().Without(station), map[int32]bool{}
	return left.Groups == nil || c.askUntil(ctx, c.keepers().stations, func(a answer) bool {
		answers[a.from.number()] = !a.refused && !a.absent
		return left.MetBy(func(station int32) bool { return answers[station] })
	})
}

// IsFounding reports whether the ledger has never had its copy taken, and a quorum answers that it has none. No site can be recovered from those.
func (c *Copy) IsFounding(ctx context.Context) bool {
	keepers, blank := c.quorum(), map[int32]bool{}
	return !c.HeardEnough() && c.neverCopied() && c.askUntil(ctx, c.keepers().stations, func(a answer) bool {
		blank[a.from.number()] = !a.refused && !a.absent && !a.whole && !slices.ContainsFunc(a.heads, func(head *msg.Signed) bool { return head != nil })
		return keepers.MetBy(func(station int32) bool { return blank[station] })
	})
}

// askUntil asks some keepers for their heads, and reports whether their answers were enough in time.
func (c *Copy) askUntil(ctx context.Context, keepers []*keeper, enough func(answer) bool) bool {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	answers := make(chan answer, 2*len(keepers))
	for _, k := range keepers {
		asking.Go(func() { c.askHeads(ctx, k, answers) })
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
