package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// A fork is a nation whose disks go back in time with nothing to show it, and all that its desks and its satellite saw.
type fork struct {
	*world
	random  *rand.Rand
	granted []*ledger.Order
	ran     []*onboard.LoggedCommand
}

// work grants and cancels orders. Both branches draw on the same few ids and hours.
func (f *fork) work(orders int) {
	for range orders {
		id := f.random.Int64N(12)
		request := f.inHour(1+id%6, f.charter.Share(0, 0).EnergyJ/2)
		request.Id, request.Acknowledge = fmt.Sprint("id-", id), ledger.Request_IN_TURN
		if f.random.IntN(4) == 0 {
			f.do(0, &ledger.Command{Does: &ledger.Command_Cancel{Cancel: request.Id}})
		} else if o := f.do(0, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request}}}).Order; o.GetStart() != 0 {
			f.granted = append(f.granted, o)
		}
	}
}

// This is the bound of a rollback that goes unnoticed.
func TestBothBranchesOfAnUnnoticedRollbackEndTrulyAndNothingOverlapsOnBoard(t *testing.T) {
	var sharedSerials, sharedIDs, displacedRuns int
	for seed := range uint64(60) {
		f := &fork{world: newWorld(t), random: rand.New(rand.NewPCG(seed, 284))}
		f.onEntry = func(e onboard.Entry) {
			if e.Event == onboard.Executed {
				f.ran = append(f.ran, e.Command)
			}
		}
		maybe := func(do func()) {
			if f.random.IntN(2) == 0 {
				do()
			}
		}
		f.work(3)
		old := f.nations[0].store.Clone()
		f.wait(f.start + 10)
		f.work(6)
		maybe(func() { f.pass(0) })
		both := f.copyOf(0)

		f.restore(0, old)
		f.wait(f.start + 120)
		f.work(8)
		maybe(func() { f.pass(0) })
		both.pieces = append(both.pieces, f.copyOf(0).pieces...)
		f.random.Shuffle(len(both.pieces), func(i, j int) { both.pieces[i], both.pieces[j] = both.pieces[j], both.pieces[i] })
		f.wait(f.start + 3*hourS - 1)
		maybe(func() { f.restore(0, store.NewMemory()); f.tick(0) })
		f.restoreMarked(0, f.nations[0].store)
		maybe(func() { f.takePieces(0, both) })
		f.newLife(0)
		for _, hour := range []int64{3, 5, 9} {
			f.wait(f.start + hour*hourS)
			f.takePieces(0, both)
			f.passes(0)
			f.passes(0)
		}
		f.compareTwins()

		orders := f.orders(0)
		f.judge(seed, orders)
		for _, o := range orders {
			if o.Filed() != o.Serial {
				sharedSerials++
			}
			if o.DisplacedTo != 0 && o.State == msg.State_EXECUTED {
				displacedRuns++
			}
			if f.findOrder(0, o.Request.Id).Filed() != o.Filed() {
				sharedIDs++
			}
		}
	}
	if min(sharedSerials, sharedIDs, displacedRuns) < 5 {
		t.Errorf("only %d orders shared a serial, %d an id, and %d ran though displaced", sharedSerials, sharedIDs, displacedRuns)
	}
}

func (f *fork) judge(seed uint64, orders []*ledger.Order) {
	for _, told := range f.granted {
		if !slices.ContainsFunc(orders, func(o *ledger.Order) bool {
			return o.Request.Id == told.Request.Id && o.Serial == told.Serial && o.Start == told.Start
		}) {
			f.t.Fatalf("seed %d: this is lost: %v", seed, told)
		}
	}
	executed, spentJ := 0, map[int64]int64{}
	for _, o := range orders {
		if o.State == msg.State_EXECUTED {
			executed++
		}
		if shown := f.findOrder(0, o.Request.Id); !o.State.Ended() || o.GivenUp || o.State == msg.State_EXECUTED && shown.State != o.State {
			f.t.Fatalf("seed %d: this has not ended, or its id hides its run: %v", seed, o)
		}
	}
	for i, c := range f.ran {
		if spentJ[c.Start/hourS] += c.EnergyJ; spentJ[c.Start/hourS] > f.charter.Share(0, 0).EnergyJ || i > 0 && c.Start < f.ran[i-1].Start+f.ran[i-1].DurationS {
			f.t.Fatalf("seed %d: there was no room for %+v", seed, c)
		}
		if !slices.ContainsFunc(orders, func(o *ledger.Order) bool {
			return o.Serial == c.Order && o.Start == c.Start && o.State == msg.State_EXECUTED
		}) {
			f.t.Fatalf("seed %d: no order says that %+v ran", seed, c)
		}
	}
	if executed != len(f.ran) {
		f.t.Fatalf("seed %d: %d orders say that they ran, and %d did", seed, executed, len(f.ran))
	}
}

func TestARollbackPastASealingShowsInTheCopy(t *testing.T) {
	w := newWorld(t)
	request := w.inHour(1, 1)
	request.Id, request.Acknowledge = "a", ledger.Request_NOW
	o := w.submit(0, request)
	old := w.nations[0].store.Clone()
	w.pass(0)
	elsewhere := w.copyOf(0)
	w.restore(0, old)
	if w.readBack(0, elsewhere); o.State != msg.State_ACCEPTED || w.nations[0].Halted() == "" {
		t.Errorf("it could cancel %v, which is on board", o)
	}
}
