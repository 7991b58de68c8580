package offsite

// These are the mistakes that spec/quorum.pml plants, on real keepers.

import (
	"context"
	"crypto/ed25519"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/access"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
)

func (r *rig) restart(station int) {
	r.stops[station]()
	r.serve(station, func(*wire.KeptPieces) {})
}

func (r *rig) wipe(station int) {
	r.dirs[station] = r.TempDir()
	r.restart(station)
}

// report tells the ledger how far its stations are, as each of the leader's ticks does.
func (r *rig) report(c *Copy) {
	r.pass(time.Second)
	r.must(r.commit(&ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{Copy: c.Progress()}}}))
}

// saveTwo leaves one order at all stations, and a second at stations 1 and 2. Station 0 is down. It returns the disk from between.
func (r *rig) saveTwo(c *Copy) (old *store.Memory) {
	r.save(1)
	r.report(c)
	r.locked(func() { old = r.disk.Clone() })
	r.stops[0]()
	r.save(1)
	r.report(c)
	return old
}

// leaveOrderAtDeadStation does saveTwo. Then station 0 returns, station 1 loses its disk, and station 2 stops.
func (r *rig) leaveOrderAtDeadStation() (old *store.Memory) {
	c, stop := r.start(store.NewMemory())
	old = r.saveTwo(c)
	stop()
	r.restart(0)
	r.wipe(1)
	r.stops[2]()
	return old
}

func TestAStationThatLostItsDiskVouchesForNoStart(t *testing.T) {
	withRig(t, func(r *rig) {
		old := r.leaveOrderAtDeadStation()
		for start := range 2 {
			c, stop := r.start(old)
			if r.pass(time.Minute); c.HeardEnough() || c.Gate.Safe() > 0 {
				r.Errorf("start %d takes the word of a station that has lost its disk", start)
			}
			if stop(); c.keepers().all[1].position.Load() > 0 {
				r.Error("it fills the empty station from a ledger that may be old")
			}
			r.restart(1)
		}
		r.restart(2)
		_, stop := r.start(old)
		defer stop()
		r.expectReadBack(2)
	})
}

func TestARefilledStationCountsAgain(t *testing.T) {
	withRig(t, func(r *rig) {
		c, stop := r.start(store.NewMemory())
		r.save(1000)
		r.report(c)
		stop()
		r.wipe(1)
		r.stops[2]()
		_, stop = r.start(r.disk)
		r.pass(time.Minute)
		r.restart(2)
		r.pass(time.Minute)
		stop()
		r.stops[2]()
		r.restart(1)
		c, stop = r.start(r.disk)
		defer stop()
		if !c.HeardEnough() {
			r.Error("one dead station of three holds up a start")
		}
	})
}

func TestAFoundingNeedsEachStationOnlyOnce(t *testing.T) {
	withRig(t, func(r *rig) {
		r.stops[0]()
		c, stop := r.start(store.NewMemory())
		defer stop()
		r.restart(0)
		r.pass(10 * time.Second)
		r.stops[0]()
		if !c.HeardEnough() || !c.Reread(r.Context()) {
			r.Error("it waits for the dead station")
		}
	})
}

func TestANewLifeWaitsForAMajorityThatHasKeptItsDisks(t *testing.T) {
	withRig(t, func(r *rig) {
		r.leaveOrderAtDeadStation()
		_, stop := r.start(r.restored())
		r.expectReadBack(1)
		r.locked(func() {
			if !r.ledger.AwaitsCopy() {
				r.Error("it would answer without the last order")
			}
		})
		r.voteLife()
		for range 2 { // the next leader finds a seal at the empty station
			if r.lives(time.Minute) {
				r.Error("a life has begun without the last order")
			}
			stop()
			_, stop = r.start(r.disk)
		}
		defer stop()
		if r.restart(2); !r.lives(time.Minute) || r.saved() != 2 {
			r.Errorf("the station is back, and no life has begun with both orders: it has %d", r.saved())
		}
	})
}

func TestAnOldSiteFindsEveryStationSealedFromBeforeTheLifeBegins(t *testing.T) {
	withRig(t, func(r *rig) {
		old := r.loseDisks(1000)
		backup := old.Clone()
		r.must(ledger.MarkRestored(backup))
		_, stop := r.start(old)
		r.save(1)
		r.pass(time.Second)
		stop()
		c, stop := r.start(backup)
		defer stop()
		r.expectReadBack(1001)
		r.newLife()
		for range 100 { // meanwhile the new life sends again what it shares with the old site
			for _, k := range c.keepers().all {
				c.visit(k, func(client wire.KeeperClient) {
					newest, err := askNewest(r.Context(), client, false)
					if r.must(err); !(ledger.Archive{Reader: old}).LacksChanges(r.charter, 0, newest.Head, []ed25519.PublicKey{}) {
						r.Fatalf("%v would let the old site go on", k.Identity)
					}
				})
			}
			r.pass(20 * time.Millisecond)
		}
	})
}

// The ledger goes back under a replica that has made its check, as in a snapshot of a running machine.
func TestARereadShowsThatARunningLedgerHasGoneBack(t *testing.T) {
	withRig(t, func(r *rig) {
		c, stop := r.start(store.NewMemory())
		defer stop()
		old := r.saveTwo(c)
		if !c.Reread(r.Context()) || c.Halted() {
			r.Error("two stations of three don't vouch for a current ledger")
		}
		was, err := ledger.Load(r.charter, 0, old)
		r.must(err)
		r.locked(func() { r.disk, r.ledger = old, was })
		if !c.Reread(r.Context()) || !c.Halted() {
			r.Error("the old ledger goes on")
		}
		if r.stops[1](); c.Reread(r.Context()) {
			r.Error("it takes the word of one station of three")
		}
	})
}

func TestAStationThatIsUpIsSparedOnlyOnceMostHaveCaughtUp(t *testing.T) {
	withRig(t, func(r *rig) {
		c, stop := r.start(store.NewMemory())
		defer stop()
		if r.saveTwo(c); !c.CanSpare(r.Context(), 2) {
			r.Error("one dead station of three bars a removal")
		}
		if r.stops[1](); c.CanSpare(r.Context(), 2) || !c.CanSpare(r.Context(), 1) {
			r.Error("the last station that is up may go, or a dead one may not")
		}
	})
}

func TestAPauseOfTheReplicaIsNoKeepersSilence(t *testing.T) {
	withRig(t, func(r *rig) {
		var tasks sync.WaitGroup
		ctx, pause := context.WithCancel(r.Context())
		running := runningTime(ctx, &tasks)
		r.pass(time.Second)
		pause()
		tasks.Wait()
		if r.pass(time.Minute); running() < time.Second || running() >= answerWithin {
			r.Errorf("a second's running and a minute's pause count as %v", running())
		}
	})
}

// After one removal, the leader reports only what a majority of the rest has.
func TestAStationIsNotSparedWhileMostLackWhatWasOnceConfirmed(t *testing.T) {
	withRig(t, func(r *rig) {
		c, stop := r.start(store.NewMemory())
		r.saveTwo(c)
		stop()
		r.restart(0)
		r.stops[1]()
		r.must(r.commit(&ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{Copy: &ledger.CopyProgress{Position: 1}}}}))
		if c.Gate.Forget(); c.CanSpare(r.Context(), 2) {
			r.Error("the last station with an order may go")
		}
	})
}

// Stations 0 and 1 lose their disks with the replica, and station 2 is down.
func TestAFoundingAfterALossTakesNoEmptyStationsForAQuorum(t *testing.T) {
	withRig(t, func(r *rig) {
		r.loseDisks(1)
		r.wipe(0)
		r.wipe(1)
		r.stops[2]()
		c, stop := r.start(store.NewMemory())
		defer stop()
		if r.pass(time.Minute); c.HeardEnough() {
			r.Error("it takes two empty stations for a quorum")
		}
		r.restart(2)
		r.expectReadBack(1)
	})
}

func TestAStationWhoseCopyHasADamagedEndVouchesForNoStart(t *testing.T) {
	withRig(t, func(r *rig) {
		c, stop := r.start(store.NewMemory())
		old := r.saveTwo(c)
		stop()
		r.stops[1]()
		r.stops[2]()
		path := filepath.Join(r.dirs[1], "copies", "nation-0-at-1", "0000000001")
		data, err := os.ReadFile(path)
		r.must(err)
		data[len(data)-1]++
		r.must(os.WriteFile(path, data, 0o600))
		r.restart(0)
		current := r.disk
		for start := range 2 { // the station must remember the damage
			r.restart(1)
			c, stop = r.start(old)
			if r.pass(time.Minute); c.HeardEnough() && !c.Halted() {
				r.Errorf("start %d takes the damaged station's word", start)
			}
			stop()
		}
		r.restart(2)
		_, stop = r.start(current)
		r.pass(time.Minute)
		stop()
		r.stops[2]()
		r.restart(1)
		c, stop = r.start(current)
		defer stop()
		if !c.HeardEnough() {
			r.Error("the station doesn't count though it has been refilled")
		}
	})
}

func TestDisksFromBeforeTheFirstNewKeyHalt(t *testing.T) {
	withRig(t, func(r *rig) {
		_, key := charter.NewKey()
		r.hold(key)
		r.loseDisks(1)
		r.unheardOf.Store(key.Public())
		r.voice.Store(new([]ed25519.PublicKey))
		c, stop := r.start(store.NewMemory())
		defer stop()
		if r.pass(time.Minute); !c.Halted() {
			r.Error("the heads bear the only key that it has had, and it has not halted")
		}
	})
}

func TestDisksFromManyKeysAgoAreNotTakenForCurrent(t *testing.T) {
	withRig(t, func(r *rig) {
		_, early := charter.NewKey()
		_, late := charter.NewKey()
		r.hold(late)
		r.loseDisks(1)
		r.hold(late, early)
		r.unheardOf.Store(late.Public())
		r.voice.Store(&[]ed25519.PublicKey{early.Public().(ed25519.PublicKey)})
		c, stop := r.start(store.NewMemory())
		defer stop()
		if r.pass(time.Minute); c.HeardEnough() && !c.Halted() {
			r.Error("no head bears the old ledger's key, so it goes on without its order")
		}
		r.voice.Store(&[]ed25519.PublicKey{late.Public().(ed25519.PublicKey)})
		r.unheardOf.Store(ed25519.PublicKey{})
		if r.pass(time.Minute); !c.Halted() {
			r.Error("it has heard of the key, and has not halted")
		}
	})
}

func TestAHeadOfUnknownKeysVouchesForNoReadAndIsNotWrittenOver(t *testing.T) {
	withRig(t, func(r *rig) {
		_, early := charter.NewKey()
		_, late := charter.NewKey()
		r.hold(late)
		r.loseDisks(1)
		r.hold(early)
		r.unheardOf.Store(late.Public())
		r.voice.Store(&[]ed25519.PublicKey{early.Public().(ed25519.PublicKey)})
		old := store.NewMemory()
		for _, start := range []string{"first", "second"} {
			c, stop := r.start(old)
			r.save(0)
			if r.pass(time.Minute); c.HeardEnough() || c.Reread(r.Context()) {
				r.Errorf("at its %s start, the stations vouch for the old ledger", start)
			}
			stop()
		}
	})
}

func TestAnEmptiedStationGetsOrdersThatTheLogOfChangesHasDropped(t *testing.T) {
	withRig(t, func(r *rig) {
		c, stop := r.start(store.NewMemory())
		r.save(3)
		const writes = 40
		for i := range byte(writes) {
			r.must(r.commit(&ledger.Command{Write: &access.Write{Id: []byte{i}}, Does: &ledger.Command_Policy{Policy: new(ledger.Policy)}}))
		}
		for range 3 { // the day's own copying of open orders is then over
			r.pass(time.Minute)
			r.report(c)
		}
		r.pass(time.Minute)
		r.locked(func() { ledger.ChangeLog(0).Retain(r.disk, r.charter.Start.Unix()+1, 0) })
		r.save(1)
		for station := range r.dirs {
			r.wipe(station)
			for range 3 {
				r.pass(time.Minute)
				r.report(c)
			}
		}
		r.pass(time.Minute)
		stop()
		_, stop = r.start(store.NewMemory())
		defer stop()
		if r.pass(time.Minute); r.saved() != 4 {
			r.Errorf("%d orders of 4 were read back", r.saved())
		}
		r.locked(func() {
			for i := range byte(writes) {
				if access.Ended(r.disk, []byte{i}) == nil {
					r.Errorf("the id of write %d was not read back", i)
					break
				}
			}
		})
	})
}
