package offsite

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// Checked is closed once Check has heard enough. Until then the replica must decide and deny nothing.
func (c *Copy) Checked() <-chan struct{} { return c.checked }

// HeardEnough reports whether this start has compared the ledger with half of the counted keepers, or has none.
// Any half has one of every majority, and so all that Progress has reported.
func (c *Copy) HeardEnough() bool { return c.heardEnough.Load() || c.Keepers() == 0 }

// Check is for a replica that has just started. All the nation's disks may have gone back in time, which no roll call
// shows. So it asks the keepers for their newest heads, and has the ledger halt if it lacks one.
//
// It waits for most of the counted keepers, but only for answerWithin, so that the nation can still be administered.
// The leader judges each of the others as soon as that answers. Check returns only once it has HeardEnough.
func (c *Copy) Check(ctx context.Context) {
	checked, heardAll := sync.OnceFunc(func() { close(c.checked) }), sync.OnceFunc(func() { close(c.heardAll) })
	for again := true; again; again = !c.HeardEnough() && ctx.Err() == nil {
		c.checkWith(ctx, c.keepers(), checked, heardAll)
	}
}

// checkWith gives up on hearing enough only if a roster changes the keepers.
func (c *Copy) checkWith(ctx context.Context, keepers *keeperList, checked, heardAll func()) {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		heads   []*msg.Signed
		counted bool
		asked   bool // false if the charter gives it no address, and so it keeps nothing
	}
	answers := make(chan answer, len(keepers.all))
	for _, k := range keepers.all {
		asking.Go(func() {
			a := answer{counted: slices.Contains(keepers.counted, k)}
			c.visit(k, func(client wire.KeeperClient) { a.heads, a.asked = askHeads(ctx, client), true })
			answers <- a
		})
	}
	patience, stop := context.WithTimeout(ctx, answerWithin)
	defer stop()
	heard, counted, keeping := 0, 0, len(keepers.counted)
	hearUntil := func(enough func() bool, done func()) {
		for len(answers) > 0 || !enough() && patience.Err() == nil {
			select {
			case a := <-answers:
				if heard++; a.counted && a.asked {
					counted++
				} else if a.counted {
					keeping--
				}
				c.compare(ctx, a.heads)
				c.heardEnough.CompareAndSwap(false, 2*counted >= keeping && ctx.Err() == nil)
			case <-patience.Done():
			}
		}
		if ctx.Err() == nil {
			done()
		}
	}
	persist(ctx, func() bool { return c.Barrier(ctx) == nil })
	hearUntil(func() bool { return 2*counted > keeping || keeping == 0 || heard == len(keepers.all) }, checked)
	hearUntil(func() bool { return heard == len(keepers.all) }, heardAll)
	for !c.HeardEnough() && c.keepers() == keepers && clock.Pause(ctx, backlogEvery) {
		hearUntil(c.HeardEnough, heardAll)
	}
}

// askHeads takes no failure for an answer, but from a keeper of a release that keeps no copy.
func askHeads(ctx context.Context, client wire.KeeperClient) []*msg.Signed {
	const publicLogs = 2
	for {
		newest, err := askNewest(ctx, client, true)
		if published := newest.GetPublished(); err == nil || status.Code(err) == codes.Unimplemented || !clock.Pause(ctx, retryEvery) {
			return append(published[:min(len(published), publicLogs)], newest.GetHead())
		}
	}
}

// compare has the ledger halt if it lacks what one of the heads covers.
func (c *Copy) compare(ctx context.Context, heads []*msg.Signed) {
	for _, head := range heads {
		persist(ctx, func() bool {
			_, lost, ok := c.judge(head)
			return ok && (!lost || c.Halted() || c.show(ctx, head) == nil)
		})
	}
}

func persist(ctx context.Context, try func() bool) {
	for !try() && clock.Pause(ctx, 10*time.Millisecond) {
	}
}
