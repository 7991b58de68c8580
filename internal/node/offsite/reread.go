package offsite

// A snapshot of running machines may be put back, and then remembers a check that is long out of date. Its first write
// shows that, since a station takes a piece only if it follows its newest. An answer that writes nothing must ask.

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/wire"
)

// rereadEvery leaves most of a station's calls to the leader's pieces, however many desks ask.
const rereadEvery = 10 * time.Millisecond

// rereads are the questions that a replica's desks are waiting on. One call to a station answers all that came before it.
type rereads struct {
	mu      sync.Mutex
	waiting map[*reread]bool
	bells   []clock.Bell // one for each station
}

type reread struct {
	whole   map[wire.Identity]bool // by the stations that have answered
	settled chan struct{}
}

// Reread compares the ledger with a quorum of the stations afresh, and reports whether that answered. If the ledger proved old, it has halted.
func (c *Copy) Reread(ctx context.Context) bool {
	q, all := &reread{whole: map[wire.Identity]bool{}, settled: make(chan struct{})}, &c.rereads
	if c.tally(q.whole).hasQuorum() {
		return true
	}
	all.locked(func() {
		all.waiting[q] = true
		for _, bell := range all.bells {
			bell.Ring()
		}
	})
	defer all.locked(func() { delete(all.waiting, q) })
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	select {
	case <-q.settled:
		return true
	case <-ctx.Done():
		return false
	}
}

func (all *rereads) locked(do func()) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.waiting == nil {
		all.waiting = map[*reread]bool{}
	}
	do()
}

// ServeRereads calls the stations for Reread, until ctx ends.
func (c *Copy) ServeRereads(ctx context.Context) {
	for ctx.Err() == nil {
		keepers := c.keepers()
		listed, end := context.WithCancel(ctx)
		var calling sync.WaitGroup
		c.rereads.locked(func() {
			c.rereads.bells = nil
			for _, k := range keepers.stations {
				bell := clock.NewBell()
				bell.Ring()
				c.rereads.bells = append(c.rereads.bells, bell)
				calling.Go(func() { c.visit(k, func(client wire.KeeperClient) { c.rereadAt(listed, k, client, bell) }) })
			}
		})
		for clock.Pause(ctx, time.Second) && c.keepers() == keepers {
		}
		end()
		calling.Wait()
	}
}

func (c *Copy) rereadAt(ctx context.Context, k *keeper, client wire.KeeperClient, bell clock.Bell) {
	for all := &c.rereads; clock.Pause(ctx, rereadEvery); {
		select {
		case <-bell:
		case <-ctx.Done():
		}
		if !c.quorum().Has(k.number()) { // a spare's word matters only if most keepers have lost their disks
			clock.Pause(ctx, retryEvery)
		}
		var asked []*reread
		all.locked(func() { asked = slices.Collect(maps.Keys(all.waiting)) })
		if len(asked) == 0 {
			continue
		}
		newest, err := askNewest(ctx, client, false)
		if _, lost, _ := c.judge(newest.GetHead()); lost {
			err = c.Barrier(ctx) // a follower is often just behind, which needs no entry in the log
		}
		if err != nil {
			bell.Ring()
			continue
		}
		if slices.ContainsFunc(newest.Heads(), c.cannotJudge) {
			continue
		}
		if c.compare(ctx, answer{heads: newest.Heads()}); ctx.Err() != nil {
			return
		}
		whole := newest.Whole() || c.neverCopied() // such a ledger heard every station at its start, and has yet to fill them
		all.locked(func() {
			for _, q := range asked {
				if q.whole[k.Identity] = whole; all.waiting[q] && c.tally(q.whole).hasQuorum() {
					delete(all.waiting, q)
					close(q.settled)
				}
			}
		})
	}
}
