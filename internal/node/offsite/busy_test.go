package offsite

import (
	"context"
	"crypto/ed25519"
	"errors"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
)

// keepBusy has a leader store a change every 50 ms, which is a fraction of the round trip to its stations.
func (r *rig) keepBusy(c *Copy) (stop func()) {
	ctx, cancel := context.WithCancel(r.Context())
	var saving sync.WaitGroup
	saving.Go(func() {
		for clock.Pause(ctx, 50*time.Millisecond) && !c.Halted() {
			if err := r.trySaving(1); !errors.Is(err, ledger.ErrHalted) { // it may halt at this very instant
				r.must(err)
			}
			r.tellGate(c)
		}
	})
	return func() { cancel(); saving.Wait() }
}

func (r *rig) moveStationsAway() {
	for i := range r.sites {
		r.sites[i].roundTrip.Store(int64(300 * time.Millisecond))
	}
}

// Bug 1231: a reading ended only at an empty answer, and the old site's next piece always came first.
func TestANewLifeBeginsBesideABusyOldSiteWithAllThatItConfirmed(t *testing.T) {
	withRig(t, func(r *rig) {
		r.moveStationsAway()
		old := &rig{T: r.T, charter: r.charter, keys: r.keys, beside: r, replica: 1}
		old.hold()
		old.voice.Store(new([]ed25519.PublicKey))
		c, stop := old.start(store.NewMemory())
		defer stop()
		defer old.keepBusy(c)()
		r.pass(2 * time.Second)

		_, stop = r.start(r.restored())
		defer stop()
		r.pass(5 * time.Second)
		r.locked(func() {
			if r.ledger.AwaitsCopy() {
				r.Error("the copy has not been read back")
			}
		})
		if r.voteLife(); !r.lives(5 * time.Second) {
			r.Fatal("no life has begun")
		}
		confirmed, _ := ledger.Archive{Reader: old.disk}.Piece(0, 0, c.Gate.Safe(), 1<<30)
		if got := r.saved(); !c.Halted() || got < len(confirmed.Orders) || len(confirmed.Orders) < 100 {
			r.Errorf("the new life has %d orders of %d; the old site has halted: %v", got, len(confirmed.Orders), c.Halted())
		}
	})
}

// Bug 1231: the new life's own pieces did the same.
func TestABusyNewLifeFinishesReadingAFarStation(t *testing.T) {
	withRig(t, func(r *rig) {
		r.loseDisks(5)
		r.stops[2]()
		c, stop := r.start(r.restored())
		defer stop()
		r.expectReadBack(5)
		r.newLife()
		r.moveStationsAway()
		defer r.keepBusy(c)()
		r.serve(2, func(*wire.KeptPieces) {})
		r.pass(30 * time.Second)
		r.locked(func() {
			if r.ledger.WantsCopyAt(2) {
				r.Error("the station is still unread")
			}
		})
	})
}
