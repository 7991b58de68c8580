package offsite

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/store"
)

// tellGate does what a replica does as it applies a change.
func (r *rig) tellGate(c *Copy) (end Mark) {
	r.locked(func() { end.Position, end.Hash = c.changes.End(r.disk) })
	c.Gate.Note(end, false, false)
	c.Gate.Stored()
	return end
}

// confirm saves an order and waits at the gate. It returns the stations that have the order a moment later.
func (r *rig) confirm(c *Copy) (holders []int, took time.Duration, err error) {
	hold, began := c.Gate.Hold(), time.Now()
	r.save(1)
	end := r.tellGate(c)
	ctx, cancel := context.WithTimeout(r.Context(), time.Minute)
	defer cancel()
	err = hold.Await(ctx)
	took = time.Since(began)
	r.pass(time.Millisecond)
	for _, k := range c.keepers().all {
		if k.position.Load() == end.Position {
			holders = append(holders, k.Index)
		}
	}
	return holders, took, err
}

func TestAChangeGoesToEveryStationAtOnceAndWaitsOnlyForAMajority(t *testing.T) {
	withRig(t, func(r *rig) {
		c, stop := r.start(store.NewMemory())
		defer stop()
		r.save(1)
		r.pass(clock.UntilBeat(sendEvery, 0) + time.Second + time.Millisecond)
		expect := func(when string, want ...int) {
			if holders, took, err := r.confirm(c); err != nil || !slices.Equal(holders, want) || took > 0 {
				r.Fatalf("%s, stations %v have the order, after %v (%v)", when, holders, took, err)
			}
		}
		expect("with all up", 0, 1, 2)
		r.stops[0]()
		expect("as one fails", 1, 2)
		expect("after that", 1, 2)
		if r.pass(time.Minute); len(c.Progress().Missing) > 0 {
			r.Error("a minority counts as missing")
		}
		r.stops[1]()
		_, _, err := r.confirm(c)
		if missing := c.Progress().Missing; err == nil || !slices.Equal(missing, []int32{0, 1}) {
			r.Errorf("with one station of three the wait ends in %v, and stations %v are missing", err, missing)
		}
	})
}

func TestWhatWasReadBeforeAHaltOrASnapshotNeverPasses(t *testing.T) {
	for name, overtake := range map[string]func(*Gate){"halt": func(g *Gate) { g.Note(Mark{Position: 2}, true, false) }, "snapshot": (*Gate).Forget} {
		gate := new(Gate)
		hold := gate.Hold()
		gate.Note(Mark{Position: 1}, false, false)
		overtake(gate)
		hold.Raise(2)
		if err := hold.Await(t.Context()); !errors.Is(err, ErrOvertaken) || gate.Safe() != 0 {
			t.Errorf("after a %s the wait ends in %v, and the log is safe up to %d", name, err, gate.Safe())
		}
	}
}

func TestStationsWithSlowDisksKeepUpWithABusyNation(t *testing.T) {
	withRig(t, func(r *rig) {
		r.flush.Store(int64(600 * time.Millisecond))
		c, stop := r.start(store.NewMemory())
		defer stop()
		var took time.Duration
		for range 4 {
			var err error
			r.save(600)
			_, took, err = r.confirm(c)
			r.must(err)
		}
		if took > 2*time.Second {
			r.Errorf("the fourth 600 orders still took %v", took)
		}
	})
}

func TestNoPieceForAPartnerGrowsToHoldUpAHeartbeat(t *testing.T) {
	const roundTrip = 80 * time.Millisecond
	for least := 10 * time.Millisecond; least < 100*time.Millisecond; least += time.Millisecond {
		size := pieceSize{bytes: leastPieceBytes}
		crossing := func() time.Duration { return least * time.Duration(size.bytes/leastPieceBytes) }
		for range 10 {
			if size.note(roundTrip+crossing(), true, false); crossing() > 400*time.Millisecond {
				t.Fatalf("where the least piece takes %v, one took %v", least, crossing())
			}
		}
		if crossing() < sendEvery/4 {
			t.Errorf("where the least piece takes %v, they stay at %v", least, crossing())
		}
	}
}
