package node

import (
	"context"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Nation 2 keeps asking each replica of nation 1 to ask nation 0 about a key.
func TestQuestionsThatANationRelaysDoNotUseUpItsOwnLimit(t *testing.T) {
	inVirtualTime(t, 3, 3, func(a *virtualAccord) {
		public, private := charter.NewKey()
		giveKey(private, a.nodes[0]...)
		grant := &msg.Motion{Kind: msg.Motion_GRANT, Mandate: 2, Key: public}
		ctx, stop := context.WithCancel(a.Context())
		var asking sync.WaitGroup
		defer asking.Wait()
		defer stop()
		for i := range a.nodes[1] {
			conn, err := a.nodes[2][i].endpoint.Dial(wire.Identity{Role: wire.Replica, Nation: 1, Index: i})
			a.must(err)
			defer conn.Close()
			for range 30 {
				asking.Go(func() {
					for clock.Pause(ctx, 10*time.Millisecond) {
						_, _ = wire.NewPartnerClient(conn).HoldsKey(ctx, &wire.KeyQuestion{Held: escrow.KeyHeld(grant)})
					}
				})
			}
		}
		time.Sleep(4 * time.Second)
		// After that long a voter would turn to relays, of which nation 2 is the only one.
		direct, cancel := context.WithTimeout(ctx, relayPossessionAfter)
		defer cancel()
		said, err := a.nodes[1][0].askAboutKey(direct, wire.Identity{Role: wire.Replica}, &wire.KeyQuestion{Held: escrow.KeyHeld(grant)})
		if len(said.GetByKey()) == 0 {
			a.Error("nation 1's own question got no answer: ", err)
		}
	})
}
