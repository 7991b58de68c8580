package ledger_test

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func submitting(requests ...*ledger.Request) (commands []*ledger.Command) {
	for _, r := range requests {
		commands = append(commands, &ledger.Command{By: "desk", Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: r}}})
	}
	return commands
}

// ordering has nation 0 answer a request on what it holds.
func (w *world) ordering(r *ledger.Request) *ledger.Order {
	result := w.apply(0, submitting(r)...)[0]
	w.must(result.Err)
	return result.Order
}

func (w *world) orderNamed(id string) *ledger.Order {
	return ledger.Archive{Reader: w.nations[0].store}.Find(id)
}

func smallOrder(id string, from int64) *ledger.Request {
	return &ledger.Request{Id: id, NotBefore: from, DurationS: 4, EnergyJ: 200, StorageMb: 50}
}

func urgently(r *ledger.Request) *ledger.Request {
	r.Urgent = true
	return r
}

// newRoomyWorld has an uplink of the usual speed.
func newRoomyWorld(t failer) *world {
	c, keys, err := charter.Reference(charter.Size{Nations: nations, Stations: nations, Satellites: 1})
	if err = cmp.Or(err, keys.SignAll(c)); err != nil {
		t.Fatalf("%v", err)
	}
	return newWorldOf(t, c, keys)
}

// A twin has the same windows taken, but by held orders, so that its lane is open.
func TestUrgentOrdersAreGrantedAsIfTheLaneWereOpen(t *testing.T) {
	w, twin := newRoomyWorld(t), newRoomyWorld(t)
	var routine, held []*ledger.Request
	for i := range int64(1100) {
		routine = append(routine, smallOrder(fmt.Sprint("routine-", i), w.start+i*71*hourS/1100))
	}
	granted := w.apply(0, submitting(routine...)...)
	for _, result := range granted {
		r := smallOrder(result.Order.Request.Id, result.Order.Start)
		r.Acknowledge, held = ledger.Request_IN_TURN, append(held, r)
	}
	twin.apply(0, submitting(held...)...)

	late := w.ordering(smallOrder("as-soon-as-possible", 0))
	for i := range 20 {
		r := smallOrder(fmt.Sprint("urgent-", i), 0)
		r.NotAfter, r.Acknowledge = w.start+6*hourS, ledger.Request_IN_TURN
		want := twin.ordering(r).Start
		if i == 0 && (late.Delayed.GetCouldStart() != want || late.Delayed.GetBehindOrder() != "routine-1099") {
			t.Errorf("an order that got %s, and could have had %s, says %v", w.clock(late.Start), w.clock(want), late.Delayed)
		}
		r.Acknowledge = ledger.Request_UNSTATED
		if o := w.ordering(urgently(r)); o.Start != want || want == 0 || o.LaneNumber == 0 || o.Delayed != nil {
			t.Fatalf("want a window at %s: %v", w.clock(want), o)
		}
	}
	for _, was := range granted {
		if o := w.orderNamed(was.Order.Request.Id); o.Start != was.Order.Start || o.Start == 0 || o.State.Ended() || len(o.History) > 3 {
			t.Fatalf("a routine order had %s, and is now %v", w.clock(was.Order.Start), o)
		}
	}
	all := w.orders(0)
	slices.SortFunc(all, func(a, b *ledger.Order) int { return int(a.Start - b.Start) })
	for i := 1; i < len(all); i++ {
		if all[i].LaneNumber <= all[i-1].LaneNumber {
			t.Fatalf("%v runs after %v", all[i], all[i-1])
		}
	}
	w.compareTwins()
}

// Each order is earlier than the last, and the satellite gets the segments of all those moments in any order, or not at all.
func TestPassedOrdersRunOnceWhateverSegmentsArrive(t *testing.T) {
	for seed := range uint64(20) {
		w, dice := newWorld(t), rand.New(rand.NewPCG(seed, 0))
		var ran []uint64
		w.onEntry = func(e onboard.Entry) {
			if e.Event == onboard.Executed {
				ran = append(ran, e.Command.Order)
			}
		}
		var segments []*msg.Signed
		for i, minute := range []int64{90, 100, 80, 95, 70, 60} {
			r := smallOrder(fmt.Sprint(i), w.start+60*minute)
			r.Urgent = i >= 2
			w.ordering(r)
			w.tick(0)
			segments = append(segments, w.sign(0, w.nations[0].Draft(0, w.contact())))
			for range dice.IntN(3) {
				if report := w.uplink(0, segments[dice.IntN(len(segments))]); dice.IntN(2) == 0 {
					w.downlink(0, report)
				}
			}
		}
		for _, i := range dice.Perm(len(segments)) {
			w.uplink(0, segments[i])
		}
		if w.wait(w.start + 2*hourS); !slices.Equal(ran, []uint64{6, 5, 3, 1, 4, 2}) {
			t.Fatalf("seed %d: the satellite ran %v", seed, ran)
		}
		w.compareTwins()
	}
}

// The ledger's time is held back, so the window that has run is still to come for it.
func TestNoOrderPassesOneThatHasRun(t *testing.T) {
	w := newWorld(t)
	ran := w.ordering(smallOrder("ran", w.start+hourS+1800))
	w.ordering(smallOrder("far", w.start+9*hourS))
	w.pass(0)
	w.lagS = 2 * hourS
	w.wait(w.start + 2*hourS)
	if w.pass(0); w.orderNamed("ran").State != msg.State_EXECUTED {
		t.Fatalf("got %v", w.orderNamed("ran"))
	}
	if o := w.ordering(urgently(smallOrder("urgent", 0))); o.Start < ran.Start || o.WentAheadOf != 1 {
		t.Errorf("got %v", o)
	}
	w.compareTwins()
}

func TestAPolicyCanHaveOrdersAcknowledgedInTurn(t *testing.T) {
	w := newWorld(t)
	set := func(p *ledger.Policy) { w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Policy{Policy: p}}).Err) }
	expect := func(id string, hour int64, how ledger.Request_Acknowledge, want msg.State) {
		t.Helper()
		r := smallOrder(id, w.start+hour*hourS)
		r.Acknowledge = how
		if got := w.apply(0, submitting(r)...)[0]; got.Order.GetState() != want || got.Order == nil && !errors.Is(got.Err, ledger.ErrConflict) {
			t.Errorf("order %s, %v: got %v, %v; want %v", id, how, got.Order, got.Err, want)
		}
	}
	const conflict = msg.State_STATE_UNKNOWN
	expect("before", 8, ledger.Request_UNSTATED, msg.State_ACCEPTED)
	set(&ledger.Policy{InTurn: new(true)})
	set(&ledger.Policy{ReservePercent: 10})
	expect("before", 8, ledger.Request_UNSTATED, msg.State_ACCEPTED)
	expect("before", 8, ledger.Request_NOW, msg.State_ACCEPTED)
	expect("before", 8, ledger.Request_IN_TURN, conflict)
	expect("says-now", 9, ledger.Request_NOW, msg.State_ACCEPTED)
	expect("during", 11, ledger.Request_UNSTATED, msg.State_HELD)
	set(&ledger.Policy{InTurn: new(false)})
	expect("during", 11, ledger.Request_UNSTATED, msg.State_HELD)
	expect("during", 11, ledger.Request_IN_TURN, msg.State_HELD)
	expect("during", 11, ledger.Request_NOW, conflict)
	expect("after", 10, ledger.Request_UNSTATED, msg.State_ACCEPTED)
	w.compareTwins()
}

func TestTheCopyHasTheNewLaneNumberOfASealedOrderThatWasPassed(t *testing.T) {
	w := newWorld(t)
	w.ordering(smallOrder("passed", w.start+2*hourS))
	if w.pass(0); w.orderNamed("passed").State != msg.State_ON_BOARD {
		t.Fatalf("got %v", w.orderNamed("passed"))
	}
	elsewhere := w.copyOf(0)
	w.ordering(urgently(smallOrder("urgent", 0)))
	want := w.orderNamed("passed")
	elsewhere.catchUp(0, w.nations[0].store)

	w.restore(0, store.NewMemory())
	w.readBack(0, elsewhere)
	if got := w.orderNamed("passed"); got.LaneNumber != want.LaneNumber || got.Passed.GetBy() != "urgent" {
		t.Errorf("it had the lane number %d, and is read back as %v", want.LaneNumber, got)
	}
	w.compareTwins()
}
