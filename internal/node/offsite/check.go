package offsite

import (
	"context"
	"slices"
	"sync"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// Checked is closed once Check has ended. Until then the replica must decide and deny nothing.
func (c *Copy) Checked() <-chan struct{} { return c.checked }

// Check is for a replica that has just started. All the nation's disks may have gone back in time, which no roll call
// shows. So it asks the keepers for their newest heads, and has the ledger halt if it lacks one.
//
// It waits for most of the counted keepers, but only for answerWithin, so that dead stations stop no sound nation.
// The leader judges each of the others as soon as that answers.
func (c *Copy) Check(ctx context.Context) {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	heads, counted := make(chan *msg.Signed, len(c.keepers)), make(chan struct{}, len(c.keepers))
	for _, k := range c.keepers {
		asking.Go(func() {
			c.visit(k, func(client wire.KeeperClient) {
				head, err := askNewest(ctx, client)
				for ; unheard(err) && clock.Pause(ctx, retryEvery); head, err = askNewest(ctx, client) {
				}
				heads <- head
			})
			if slices.Contains(c.counted, k) {
				counted <- struct{}{}
			}
		})
	}
	patience, stop := context.WithTimeout(ctx, answerWithin)
	defer stop()
	for heard := 0; heard < min(len(c.counted)/2+1, len(c.counted)) && patience.Err() == nil; heard++ {
		select {
		case <-counted:
		case <-patience.Done():
		}
	}
	persist(ctx, func() bool { return c.Barrier(ctx) == nil })
	for len(heads) > 0 {
		head := <-heads
		persist(ctx, func() bool {
			_, lost, ok := c.judge(head)
			return ok && (!lost || c.Halted() || c.show(ctx, head) == nil)
		})
	}
	if ctx.Err() == nil {
		close(c.checked)
	}
}

func persist(ctx context.Context, try func() bool) {
	for !try() && clock.Pause(ctx, 10*time.Millisecond) {
	}
}
