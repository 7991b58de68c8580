package offsite

import (
	"crypto/ed25519"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// voteLife has the halted nation, which is alone in its Accord, vote itself a new life.
func (r *rig) voteLife() { r.voteLifeAs(1, 0) }

// voteLifeAs names the life's number, and the least mandate that it may have.
func (r *rig) voteLifeAs(life uint64, mandate uint32) {
	_, key := charter.NewKey()
	public := key.Public().(ed25519.PublicKey)
	r.hold(append([]ed25519.PrivateKey{key}, *r.voices.Load()...)...)
	r.must(r.commit(&ledger.Command{Does: &ledger.Command_Recover{Recover: &ledger.Recover{Step: &ledger.Recover_Ask{Ask: life}}}}))
	var ballot *msg.Vote
	var err error
	r.locked(func() {
		motion := r.ledger.Governance().Propose(&msg.Motion{Kind: msg.Motion_GRANT, Key: public, Life: life}, false, false)
		motion.Mandate = max(motion.Mandate, mandate)
		ballot, err = r.ledger.Governance().Ballot(motion)
	})
	r.must(err)
	r.must(r.commit(&ledger.Command{Does: &ledger.Command_Vote{Vote: escrow.SignVote(r.charter.Fingerprint(), ballot, r.keys.Nations[0], key)}}))
	r.voice.Store(&[]ed25519.PublicKey{public})
}

// lives gives a life that has been voted some time, and reports whether it has begun.
func (r *rig) lives(within time.Duration) (begun bool) {
	r.pass(within)
	r.must(r.commit(&ledger.Command{Does: &ledger.Command_Tick{Tick: new(ledger.Tick)}}))
	r.locked(func() { begun = r.ledger.Halted() == "" })
	return begun
}

func (r *rig) newLife() {
	r.Helper()
	if r.voteLife(); !r.lives(time.Second) {
		r.Error("no life has begun")
	}
}

// newLifeAtALoss is for a nation that can't read a quorum of its stations.
func (r *rig) newLifeAtALoss() {
	r.Helper()
	if r.voteLife(); r.lives(time.Minute) {
		r.Error("a life has begun without a quorum")
	}
	r.must(r.commit(&ledger.Command{Does: &ledger.Command_Recover{Recover: &ledger.Recover{Step: &ledger.Recover_Ask{Ask: 1}, AcceptLoss: true}}}))
	if !r.lives(0) {
		r.Error("no life has begun on the administrator's word")
	}
}

// loseDisks has the nation save orders, and returns its ledger as it was when it stopped.
func (r *rig) loseDisks(orders int) *store.Memory {
	_, stop := r.start(store.NewMemory())
	r.save(orders)
	r.pass(2 * time.Second)
	stop()
	return r.disk
}

func (r *rig) restored() *store.Memory { return r.restoredFrom(store.NewMemory()) }

func (r *rig) restoredFrom(backup *store.Memory) *store.Memory {
	r.disk = backup
	var err error
	r.ledger, err = ledger.Load(r.charter, 0, r.disk)
	r.must(err)
	r.save(0)
	r.must(ledger.MarkRestored(r.disk))
	return r.disk
}

// oldSiteSends gives the first station all that some disk holds.
func (r *rig) oldSiteSends(c *Copy, disk *store.Memory) {
	records, head := ledger.Archive{Reader: disk}.Piece(0, 0, math.MaxUint64, math.MaxInt)
	r.sendFirstStation(c, records, head)
}

func (r *rig) sendFirstStation(c *Copy, records *ledger.Records, head *msg.Head) {
	c.visit(c.keepers().all[0], func(client wire.KeeperClient) {
		newest, err := askNewest(r.Context(), client, false)
		r.must(err)
		_, err = client.Keep(r.Context(), &wire.KeepRequest{Piece: c.seal(records, head), Follows: newest.Head.GetSignature()})
		r.must(err)
	})
}

func (r *rig) expectLate(orders int) {
	r.Helper()
	r.pass(time.Minute)
	if got := r.saved(); got != orders {
		r.Errorf("it has %d orders of %d", got, orders)
	}
}

func TestWhatAnOldSiteAddsUntilTheVoteIsRead(t *testing.T) {
	withRig(t, func(r *rig) {
		old := r.loseDisks(5)
		r.save(5)
		middle := old.Clone()
		r.save(5)
		c, stop := r.start(r.restored())
		defer stop()
		r.expectReadBack(5)
		r.oldSiteSends(c, middle)
		r.expectReadBack(10)
		r.oldSiteSends(c, old)
		r.newLife()
		r.expectLate(15)
	})
}

func TestAKeeperThatReturnsInTheNewLifeIsReadOnce(t *testing.T) {
	withRig(t, func(r *rig) {
		r.loseDisks(5)
		for _, stop := range r.stops {
			stop()
		}
		_, stop := r.start(r.restored())
		r.expectReadBack(0)
		r.newLifeAtALoss()
		stop()

		var reads atomic.Int32
		_, stop = r.start(r.disk)
		r.serve(1, func(*wire.KeptPieces) { reads.Add(1) })
		r.expectLate(5)
		stop()
		reads.Store(0)
		_, stop = r.start(r.disk)
		defer stop()
		if r.expectLate(5); reads.Load() > 0 {
			r.Error("the next leader reads that keeper again")
		}
	})
}

func TestAKeeperIsReadThoughTheNewLifeHasDroppedTheStartOfItsLog(t *testing.T) {
	withRig(t, func(r *rig) {
		r.loseDisks(5)
		for _, stop := range r.stops {
			stop()
		}
		_, stop := r.start(r.restored())
		defer stop()
		r.expectReadBack(0)
		r.newLifeAtALoss()
		for i := range 20 { // which takes its log beyond the former life's
			r.must(r.commit(&ledger.Command{Does: &ledger.Command_Policy{Policy: &ledger.Policy{ReservePercent: int64(1 + i)}}}))
		}
		r.locked(func() { ledger.ChangeLog(0).Retain(r.disk, r.charter.Start.Unix()+1, 0) })
		r.serve(1, func(*wire.KeptPieces) {})
		r.pass(time.Minute)
		r.expectLate(5)
	})
}

func TestPiecesAreReadWhenTheirKeyIsFoundInTheNewLife(t *testing.T) {
	withRig(t, func(r *rig) {
		_, mislaid := charter.NewKey()
		r.hold(mislaid)
		r.loseDisks(5)
		r.hold()
		_, stop := r.start(r.restored())
		defer stop()
		r.expectReadBack(0)
		r.newLifeAtALoss()
		r.expectLate(0)
		r.hold(append(slices.Clip(*r.voices.Load()), mislaid)...)
		r.expectLate(5)
	})
}

// damageFirstPiece leaves the copy at one station, in two pieces of five orders each, and then damages the first. It returns the nation's disk.
func (r *rig) damageFirstPiece() *store.Memory {
	_, stop := r.start(store.NewMemory())
	r.stops[1]()
	r.stops[2]()
	for range 2 {
		r.save(5)
		r.pass(2 * time.Second)
	}
	stop()
	r.stops[0]()
	path := filepath.Join(r.dirs[0], "copies", "nation-0-at-0", "0000000001")
	data, err := os.ReadFile(path)
	r.must(err)
	data[20]++
	r.must(os.WriteFile(path, data, 0o600))
	r.serve(0, func(*wire.KeptPieces) {})
	return r.disk
}

func TestADamagedPieceHidesNoLaterOneAndItsKeeperStaysUnread(t *testing.T) {
	withRig(t, func(r *rig) {
		r.damageFirstPiece()
		c, stop := r.start(store.NewMemory())
		defer stop()
		r.expectReadBack(5)
		r.newLifeAtALoss()
		if r.expectLate(5); !c.Wants(0) {
			r.Error("the keeper counts as read to the end")
		}
	})
}

func TestAKeeperIsSentADamagedPieceAgain(t *testing.T) {
	withRig(t, func(r *rig) {
		_, stop := r.start(r.damageFirstPiece())
		r.pass(2 * time.Second)
		stop()
		_, stop = r.start(store.NewMemory())
		defer stop()
		r.expectReadBack(10)
	})
}

// A folder's last order is in no piece. So it was never confirmed, unless the life between began without the whole copy.
func TestAFoldersLastOrderIsDroppedOnlyIfNoLifeSinceBeganAtALoss(t *testing.T) {
	for _, c := range []struct{ lost, away, replacedLater, want int }{
		{0, 0, 0, 2}, {1, 0, 0, 2}, {0, 0, 3, 2}, {2, 0, 0, 3}, {3, 0, 0, 3}, {3, 0, 3, 3},
		{0, 2, 0, 2}, {0, 2, 1, 2}, {0, 2, 2, 3}, // a loss is accepted, and the stations then return with their disks
	} {
		t.Run(fmt.Sprintf("%d lost, %d away and %d replaced", c.lost, c.away, c.replacedLater), func(t *testing.T) {
			withRig(t, func(r *rig) {
				folder := r.loseDisks(2).Clone()
				end, _ := ledger.ChangeLog(0).End(folder)
				r.save(1)
				last, _ := ledger.Archive{Reader: r.disk}.Piece(0, end, math.MaxUint64, math.MaxInt)
				ledger.SetAside(folder, last)
				r.must(ledger.MarkRestored(folder))
				for station := range c.lost {
					r.wipe(station)
				}
				for station := range c.away {
					r.stops[station]()
				}
				_, stop := r.start(r.restored())
				if r.pass(time.Minute); c.away > 0 {
					r.newLifeAtALoss()
				} else {
					r.newLife()
				}
				for station := range c.away {
					r.restart(station)
				}
				if r.pass(time.Minute); c.away > 0 {
					r.pass(time.Minute) // for those that have only just returned
				}
				for station := range c.replacedLater {
					r.wipe(station)
					r.pass(time.Minute)
				}
				stop()

				_, stop = r.start(folder)
				defer stop()
				r.pass(time.Minute)
				if r.voteLifeAs(2, 3); !r.lives(time.Minute) {
					r.Fatal("no third life has begun")
				}
				if got := r.saved(); got != c.want {
					r.Errorf("it has %d orders, want %d", got, c.want)
				}
			})
		})
	}
}

// A life of ledger 42 whose time had been set announced a blackout, and the next life lifted it.
func TestAKeepersOrderSaysWhichOfLedger42sListsIsTheLater(t *testing.T) {
	withRig(t, func(r *rig) {
		const secondEra = 1 << 51
		_, head := ledger.Archive{Reader: r.loseDisks(1)}.Piece(0, 0, math.MaxUint64, math.MaxInt)
		c, stop := r.start(r.restored())
		defer stop()
		blackout := &msg.Closures{Version: secondEra + 1, Closures: []*msg.Closure{{Start: 1, End: pilot.Forever}}}
		for i, list := range []*msg.Closures{blackout, {Version: 2}} {
			r.sendFirstStation(c, &ledger.Records{Closures: []*msg.Closures{list}}, head)
			r.pass(time.Minute)
			r.locked(func() {
				if closed := len(r.ledger.Closed(0)) > 0; closed != (i == 0) {
					t.Errorf("after list %d the satellite is closed: %v", i, closed)
				}
			})
		}
	})
}
