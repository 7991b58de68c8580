package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"accord.example/boreal/internal/lab/seeds"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/skipindex"
	"accord.example/boreal/internal/world/msg"
)

const dayS = 24 * hourS

func (w *world) archive(n int) ledger.Archive { return ledger.Archive{Reader: w.nations[n].store} }

// spread sends orders over several days, with ranges that cross midnights. Some
// run, some are cancelled, some are refused, and some are still open.
func (w *world) spread() {
	for i := range int64(60) {
		r := &ledger.Request{Id: fmt.Sprint(i), NotBefore: w.now + i%7*9*hourS, DurationS: 10, Acknowledge: ledger.Request_IN_TURN}
		if i%3 == 0 {
			r.EnergyJ = 1 << 30
		}
		if i%2 == 0 {
			r.NotAfter = r.NotBefore + 5*hourS
		}
		w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: r}}}).Err)
		if i%5 == 0 {
			w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Cancel{Cancel: r.Id}}).Err)
		}
		w.wait(w.now + hourS)
		w.pass(0)
	}
}

func TestSearchAgreesWithReadingEveryOrder(t *testing.T) {
	w := newWorld(t)
	w.spread()
	all := w.orders(0)
	times := rapid.Int64Range(0, 6*24).Draw
	seeds.Check(t, func(t *rapid.T) {
		s := ledger.Search{From: rapid.Uint64Range(0, 61).Draw(t, "from"), Backward: rapid.Bool().Draw(t, "backward"), HorizonS: w.charter.HorizonS}
		if rapid.Bool().Draw(t, "by state") {
			s.States = rapid.SliceOfN(rapid.SampledFrom([]msg.State{msg.State_HELD, msg.State_EXECUTED, msg.State_CANCELLED, msg.State_REFUSED}), 1, 2).Draw(t, "states")
		}
		if rapid.IntRange(0, 3).Draw(t, "by time") < 3 {
			start := w.start + times(t, "start")*hourS
			s.During = &escrow.Run{Start: start, End: start + times(t, "hours")*hourS}
		}
		if rapid.Bool().Draw(t, "by the index") {
			s.Index = new(skipindex.Filter)
		}
		var want, got []uint64
		for _, o := range all {
			span := o.Window()
			if o.Start == 0 {
				span = o.Request.Range(o.History[0].At, s.HorizonS)
			}
			if (s.From == 0 || o.Serial == s.From || o.Serial < s.From == s.Backward) && (s.States == nil || slices.Contains(s.States, o.State)) &&
				(s.During == nil || span.End > s.During.Start && span.Start < s.During.End) {
				want = append(want, o.Serial)
			}
		}
		if s.Backward {
			slices.Reverse(want)
		}
		for _, o := range w.archive(0).Search(s) {
			if o != nil {
				got = append(got, o.Serial)
			}
		}
		if !slices.Equal(got, want) {
			t.Fatalf("found %v, not %v", got, want)
		}
	})
}

func TestNothingOutlivesItsRetention(t *testing.T) {
	w := newWorld(t)
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Policy{Policy: &ledger.Policy{RetentionS: dayS}}}).Err)
	gift := &ledger.Give{Id: "gift", Receiver: 1, Hour: w.now/hourS + 2, EnergyJ: 1}
	w.must(w.give(0, gift).Err)
	w.spread()
	for end := w.now + 3*dayS; w.now < end; w.pass(0) {
		w.wait(w.now + hourS)
	}
	// left counts the records under each of some prefixes, once time has leapt on.
	left := func(days int64, prefixes string) (counts []int) {
		w.now += days * dayS
		w.apply(0, &ledger.Command{Does: &ledger.Command_Tick{Tick: new(ledger.Tick)}})
		for _, prefix := range []byte(prefixes) {
			counts = append(counts, 0)
			for range w.nations[0].store.Scan([]byte{prefix}, []byte{prefix + 1}) {
				counts[len(counts)-1]++
			}
		}
		return counts
	}
	const ordersIDsDaysGiftsDeeds, acts = "oeiygd", "a"
	if counts := left(10, ordersIDsDaysGiftsDeeds); slices.Max(counts) > 0 {
		t.Errorf("of %q there are still %v", ordersIDsDaysGiftsDeeds, counts)
	}
	if w.give(0, gift).Err == nil {
		t.Error("a gift that was forgotten could be given again")
	}
	if left(300, acts)[0] == 0 {
		t.Error("a short retention erased the audit trail")
	}
	if count := left(100, acts)[0]; count > 0 {
		t.Errorf("%d acts are older than a year", count)
	}
}

func TestAListByTimeHasEveryOrderThatIsKept(t *testing.T) {
	listed := func(w *world, during escrow.Run) bool {
		for _, o := range w.archive(0).Search(ledger.Search{During: &during, HorizonS: w.charter.HorizonS}) {
			if o != nil {
				return true
			}
		}
		return false
	}
	t.Run("it ended late", func(t *testing.T) {
		w := newWorld(t)
		w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Policy{Policy: &ledger.Policy{RetentionS: 3 * dayS}}}).Err)
		window := w.order(0, &ledger.Request{DurationS: 5}).Window()
		w.pass(0)
		w.wait(w.now + 8*dayS)
		w.pass(0)
		w.wait(w.now + dayS)
		if o := w.orders(0)[0]; o.GetState() != msg.State_EXECUTED {
			t.Fatalf("it is %v", o)
		}
		if !listed(w, window) {
			t.Error("one day into a retention of three, the list for its window lacks it")
		}
	})
	t.Run("it is still queued", func(t *testing.T) {
		w := newWorld(t)
		w.order(0, &ledger.Request{NotAfter: w.now + 10*dayS, DurationS: 5, EnergyJ: w.charter.Share(0, 0).EnergyJ + 1, Queue: true})
		w.wait(w.now + 4*dayS)
		if o := w.orders(0)[0]; o.GetState() != msg.State_QUEUED {
			t.Fatalf("it is %v", o)
		}
		if !listed(w, escrow.Run{Start: w.now, End: w.now + dayS}) {
			t.Error("it waits for a window in the next six days, and the list for the next day lacks it")
		}
		w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Cancel{Cancel: w.orders(0)[0].Request.Id}}).Err)
		if !listed(w, escrow.Run{Start: w.now - hourS, End: w.now}) {
			t.Error("it was cancelled, and the list for the last hour of its wait lacks it")
		}
	})
}
