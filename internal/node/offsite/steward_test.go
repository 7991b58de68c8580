package offsite

// These are the mistakes that spec/keepers.pml plants, on real keepers.

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/keeperset"
	"accord.example/boreal/internal/rules/ledger"
)

func (r *rig) choose(stations ...int32) {
	choose := &keeperset.Change{Does: &keeperset.Change_Choose{Choose: &keeperset.Group{Stations: stations}}}
	r.must(r.commit(&ledger.Command{Does: &ledger.Command_Keepers{Keepers: choose}}))
}

// settle lets the leader make its changes, with ticks as a replica has them.
func (r *rig) settle(c *Copy) {
	for range 12 {
		r.report(c)
	}
}

func (r *rig) expectKeepers(c *Copy, want ...int32) {
	r.Helper()
	if r.settle(c); len(c.quorum().Groups) != 1 || !slices.Equal(c.quorum().Groups[0], want) {
		r.Fatalf("the keepers are %v, and not %v", c.quorum().Groups, want)
	}
}

func (r *rig) mustConfirm(c *Copy) (took time.Duration) {
	r.Helper()
	_, took, err := r.confirm(c)
	r.must(err)
	return took
}

func (r *rig) stopAll(stations ...int) {
	for _, station := range stations {
		r.stops[station]()
	}
}

func (r *rig) clone() (disk *store.Memory) {
	r.locked(func() { disk = r.disk.Clone() })
	return disk
}

func TestANationThatChoosesNothingWaitsOnlyForItsNearestFive(t *testing.T) {
	tripsMs := []int{160, 20, 300, 90, 600, 230, 55, 265, 125, 195, 10}
	withRigOf(t, len(tripsMs), func(r *rig) {
		for i, ms := range tripsMs {
			r.sites[i].roundTrip.Store(int64(ms) * int64(time.Millisecond))
		}
		c, stop := r.start(store.NewMemory())
		defer stop()
		r.save(1)
		r.pass(2 * time.Second)
		if took := r.mustConfirm(c); took < 160*time.Millisecond {
			r.Errorf("before any change, the first nine confirm in %v", took)
		}
		r.settle(c)
		r.expectKeepers(c, 1, 3, 6, 8, 10)
		flushes := r.sites[0].flushes.Load()
		for range 100 {
			if took := r.mustConfirm(c); took != 55*time.Millisecond {
				r.Fatalf("an answer took %v", took)
			}
		}
		if flushes = r.sites[0].flushes.Load() - flushes; flushes > 15 {
			r.Errorf("a spare flushed %d times for 100 orders", flushes)
		}
		if ms, _ := c.quorum().RoundTripMs(r.keeping.Load().Survey); ms != 55 {
			r.Errorf("the survey has the quorum %d ms away", ms)
		}
	})
}

func TestKeepersThatDieInTurnAreReplacedAndComeBackAndNoAnswerWaits(t *testing.T) {
	withRigOf(t, 6, func(r *rig) {
		c, stop := r.start(store.NewMemory())
		defer stop()
		r.save(1)
		r.choose(0, 1, 2)
		r.expectKeepers(c, 0, 1, 2)
		for station := range 3 {
			r.stops[station]()
			for range 60 {
				if took := r.mustConfirm(c); took > 0 {
					r.Fatalf("after station %d died, an answer waited %v", station, took)
				}
				r.pass(100 * time.Millisecond)
			}
		}
		r.expectKeepers(c, 3, 4, 5)
		r.restart(0)
		r.wipe(1)
		r.restart(2)
		r.expectKeepers(c, 0, 1, 2)
	})
}

func TestNoAnswerWaitsForAChangeToOtherKeepers(t *testing.T) {
	withRigOf(t, 6, func(r *rig) {
		c, stop := r.start(store.NewMemory())
		defer stop()
		r.save(1)
		r.choose(0, 1, 2)
		r.expectKeepers(c, 0, 1, 2)
		r.choose(3, 4, 5)
		for range 300 {
			if took := r.mustConfirm(c); took > 0 {
				r.Fatalf("an answer waited %v", took)
			}
			r.pass(10 * time.Millisecond)
		}
		r.expectKeepers(c, 3, 4, 5)
	})
}

func TestSparesConfirmNothingOnceMostKeepersAreLostAtOnce(t *testing.T) {
	withRigOf(t, 6, func(r *rig) {
		c, stop := r.start(store.NewMemory())
		defer stop()
		r.save(1)
		r.choose(0, 1, 2)
		r.expectKeepers(c, 0, 1, 2)
		r.stopAll(0, 1)
		if _, _, err := r.confirm(c); err == nil || !slices.Equal(c.Progress().Missing, []int32{0, 1}) {
			r.Errorf("it got %v, and misses %v", err, c.Progress().Missing)
		}
		r.restart(1)
		r.mustConfirm(c)
		r.expectKeepers(c, 1, 2, 3)
	})
}

// moveOn changes the keepers from 0, 1 and 2 to 4, 5 and 6, which alone then get a second order. Station 0 misses the change.
// It returns the disks from before the change, and leaves every station down.
func (r *rig) moveOn() (old *store.Memory) {
	c, stop := r.start(store.NewMemory())
	defer stop()
	r.save(1)
	r.choose(0, 1, 2)
	r.expectKeepers(c, 0, 1, 2)
	old = r.clone()
	r.stops[0]()
	r.choose(4, 5, 6)
	r.expectKeepers(c, 4, 5, 6)
	r.stopAll(1, 2, 3)
	r.mustConfirm(c)
	r.stopAll(4, 5, 6)
	return old
}

func TestALifeReadsTheNewestKeepersWhateverSetItBeginsWith(t *testing.T) {
	for _, from := range []string{"the charter", "old disks"} {
		t.Run(from, func(t *testing.T) {
			withRigOf(t, 7, func(r *rig) {
				disk := r.moveOn()
				if from == "the charter" {
					disk = store.NewMemory()
				}
				for station := range 4 { // most of the old keepers, and most of all stations
					r.restart(station)
				}
				c, stop := r.start(disk)
				defer stop()
				r.expectReadBack(1)
				if r.voteLife(); r.lives(time.Minute) {
					r.Fatal("a life has begun without the last order")
				}
				r.stopAll(0, 1, 2, 3)
				r.restart(5)
				r.restart(6)
				if !r.lives(time.Minute) || r.saved() != 2 {
					r.Fatalf("most keepers are back, and no life has begun with both orders: it has %d", r.saved())
				}
				r.mustConfirm(c)
				if chosen := r.keeping.Load().Set.GetChoice().GetStations(); !slices.Equal(chosen, []int32{4, 5, 6}) {
					r.Errorf("the new life has chosen %v", chosen)
				}
			})
		})
	}
}

func TestTheSetOfALifeThatAcceptedALossOutranksTheOneThatItMissed(t *testing.T) {
	withRigOf(t, 7, func(r *rig) {
		old := r.moveOn()
		r.restart(0)
		c, stop := r.start(r.restoredFrom(old))
		r.newLifeAtALoss()
		r.restart(1)
		r.restart(2)
		r.mustConfirm(c)
		r.settle(c)
		stop()
		r.stopAll(1, 2)
		for station := 4; station < 7; station++ {
			r.restart(station)
		}
		c, stop = r.start(r.restored())
		defer stop()
		if r.pass(time.Minute); !slices.Equal(c.quorum().Keepers(), []int32{0, 1, 2}) {
			r.Errorf("the next recovery goes by %v", c.quorum().Groups)
		}
	})
}

func TestOldDisksTakeNoWordOfTheirOwnKeepersOnceThoseAreEmptied(t *testing.T) {
	withRigOf(t, 7, func(r *rig) {
		old := r.moveOn()
		r.restart(0)
		r.wipe(1)
		r.wipe(2)
		c, stop := r.start(old)
		defer stop()
		if r.pass(time.Minute); c.HeardEnough() {
			r.Error("it has heard all the keepers of its old set, and goes on")
		}
		r.restart(6)
		r.expectReadBack(2)
	})
}

// The ledger goes back under a replica that has made its check, as in a snapshot of a running machine.
func TestAThawedLeaderConfirmsNothingUnderItsOldSet(t *testing.T) {
	withRigOf(t, 7, func(r *rig) {
		old := r.moveOn()
		for station := range 3 {
			r.restart(station)
		}
		r.sites[1].paused.Store(true)
		r.sites[2].paused.Store(true)
		c, stop := r.start(old)
		defer stop()
		c.TakeWord(true)
		if _, _, err := r.confirm(c); err == nil {
			r.Error("the one keeper that missed the change confirms an order")
		}
		r.sites[1].paused.Store(false)
		if r.pass(time.Minute); !c.Halted() {
			r.Error("it goes on")
		}
	})
}

func TestAJointSetNeedsBothMajoritiesAndTheNextLeaderEndsIt(t *testing.T) {
	for name, down := range map[string][]int{"the old": {0, 1}, "the new": {3, 4}} {
		t.Run(name, func(t *testing.T) {
			withRigOf(t, 6, func(r *rig) {
				c, stop := r.start(store.NewMemory())
				r.save(1)
				r.choose(0, 1, 2)
				r.expectKeepers(c, 0, 1, 2)
				r.stopAll(down...)
				r.choose(3, 4, 5)
				begin := &keeperset.Change_Begin{Begin: &keeperset.Group{Stations: []int32{3, 4, 5}}}
				r.must(c.change(r.Context(), &keeperset.Change{Epoch: r.keeping.Load().Set.Epoch, Does: begin}))
				if _, _, err := r.confirm(c); err == nil || !r.keeping.Load().Set.Joint() {
					r.Errorf("without stations %v it got %v, and has the set %v", down, err, r.keeping.Load().Set)
				}
				stop()
				r.restart(down[0])
				c, stop = r.start(r.disk)
				defer stop()
				r.mustConfirm(c)
				r.restart(down[1])
				r.settle(c)
				r.expectKeepers(c, 3, 4, 5)
			})
		})
	}
}

// Stations fail and return, leaders change, and the choice does, all at any moment. Then the replicas are lost, and stations return in any order.
func TestALifeHasEveryConfirmedOrderAfterAnySwaps(t *testing.T) {
	const stations = 6
	for seed := range uint64(12) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			withRigOf(t, stations, func(r *rig) {
				random := rand.New(rand.NewPCG(seed, 0))
				c, stop := r.start(store.NewMemory())
				r.save(1)
				r.settle(c)
				disks, confirmed := []*store.Memory{store.NewMemory()}, 0
				for range 80 {
					switch station := random.IntN(stations); random.IntN(10) {
					case 0:
						r.stops[station]()
					case 1, 2, 3:
						r.restart(station)
					case 4:
						r.choose(int32(station), int32(station+1)%stations, int32(station+2)%stations)
					case 5:
						stop()
						c, stop = r.start(r.disk)
					case 6:
						disks = append(disks, r.clone())
					}
					r.save(1)
					end := r.tellGate(c)
					if r.pass(time.Duration(random.IntN(3000)) * time.Millisecond); c.Gate.Safe() >= end.Position {
						confirmed = r.saved()
					}
					r.must(r.commit(&ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{Copy: c.Progress()}}}))
				}
				stop()
				if epoch := r.keeping.Load().Set.GetEpoch(); epoch < 4 {
					r.Errorf("the set had only %d steps", epoch)
				}
				r.stopAll(random.Perm(stations)...)
				disk := disks[random.IntN(len(disks))]
				r.restoredFrom(disk)
				_, stop = r.start(disk)
				defer stop()
				r.voteLife()
				for _, station := range random.Perm(stations) {
					if r.restart(station); r.lives(time.Minute) {
						break
					}
				}
				if !r.lives(0) || r.saved() < confirmed {
					r.Errorf("%d orders were confirmed, and the ledger has %d; it lives: %v", confirmed, r.saved(), r.lives(0))
				}
			})
		})
	}
}

// A ledger that has only the charter has no set, and the first nine stations may all be spares with new disks.
func TestFoundingAgainHearsTheKeepersBeyondTheFirstNine(t *testing.T) {
	withRigOf(t, 11, func(r *rig) {
		c, stop := r.start(store.NewMemory())
		r.save(1)
		r.choose(8, 9, 10)
		r.expectKeepers(c, 8, 9, 10)
		r.mustConfirm(c)
		stop()
		r.stopAll(9, 10)
		for station := range 9 {
			r.wipe(station)
		}
		c, stop = r.start(store.NewMemory())
		defer stop()
		if r.pass(time.Minute); c.HeardEnough() {
			r.Error("it has heard nine empty stations, and goes on as a new nation")
		}
		r.restart(9)
		r.restart(10)
		r.expectReadBack(2)
	})
}
