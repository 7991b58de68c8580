package ledger_test

import (
	"crypto/sha256"
	"encoding/binary"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// promise has a nation debit a gift, and returns the body of the pending deed.
func (w *world) promise(lender int, give *ledger.Give) []byte {
	result := w.do(lender, &ledger.Command{Does: &ledger.Command_Give{Give: give}})
	w.must(result.Err)
	return result.Deed.Signed.Body
}

// grantOn leaves a nation an order that awaits some promised deeds, as ledger 42 could.
func (w *world) grantOn(n int, id string, window escrow.Run, energyJ int64, deeds ...[]byte) *ledger.Order {
	r := &ledger.Request{Id: id, NotBefore: window.Start, NotAfter: window.End, DurationS: window.Len(), EnergyJ: energyJ}
	return w.grantRequestOn(n, r, deeds...)
}

// grantRequestOn is grantOn for a request whose range is its window. A copy of the ledger grants it, with the deeds only in its memory.
func (w *world) grantRequestOn(n int, r *ledger.Request, deeds ...[]byte) *ledger.Order {
	disk, earlier := w.nations[n].store, w.orders(n)
	trusting, awaits := w.load(n, disk), []*ledger.Awaited(nil)
	for _, body := range deeds {
		d, err := trusting.Book().Parse(&msg.Signed{Body: body})
		w.must(err)
		trusting.Book().Restore(d)
		digest := sha256.Sum256(body)
		awaits = append(awaits, &ledger.Awaited{
			Lender: int32(d.ID.Giver), Hour: d.Hour, Mandate: d.ID.Mandate, Number: d.ID.Number, Digest: digest[:], Receiver: int32(d.Receiver),
		})
	}
	submit := &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: r}}}
	o := trusting.Apply(disk, &ledger.Batch{Now: w.now, Commands: []*ledger.Command{submit}}).Results[0].Order
	if o.GetStart() == 0 {
		w.t.Fatalf("the promises don't cover %v", o)
	}
	o.Awaits = awaits
	for _, o := range append(earlier, o) {
		if o.Awaits != nil { // the copy has taken an earlier one's promises for kept
			ledger.PutOrder(disk, o)
		}
	}
	w.restore(n, disk)
	return w.findOrder(n, r.Id)
}

func spanOf(run escrow.Run) []*msg.Span { return []*msg.Span{{Start: run.Start, End: run.End}} }

func TestAnOrderOnAPromiseIsSealedOnlyOnceItsWholeChainCounts(t *testing.T) {
	w, hour := newLoanWorld(t)
	window := w.dealtBlock(0, hour)
	before := w.promise(0, &ledger.Give{Receiver: 2, Hour: hour, EnergyJ: 1})
	own := w.promise(0, &ledger.Give{Receiver: 1, Hour: hour, Time: spanOf(window)})
	w.promise(0, &ledger.Give{Receiver: 2, Hour: hour, EnergyJ: 1})
	o := w.grantOn(1, "promised", window, 1, before, own)
	if o.GetLaneNumber() == 0 || len(o.Awaits) != 2 || !o.Borrowed {
		t.Fatalf("the order is %v", o)
	}
	if w.pass(1); w.findOrder(1, "promised").State != msg.State_ACCEPTED || len(w.nations[1].Book().Deeds(0, hour)) > 0 {
		t.Fatal("a promise was taken for a deed")
	}
	w.must(w.hear(1, 0, false))
	for range w.nations[1].Awaited() {
		t.Error("the order still awaits")
	}
	w.pass(1)
	w.wait(window.End + 1)
	w.pass(1)
	if o := w.findOrder(1, "promised"); o.State != msg.State_EXECUTED {
		t.Errorf("the order is %v %v", o.State, o.Reason)
	}
	w.compareTwins()
}

// The page gains other deeds before the promised one, and a second order's promise is never kept.
func TestAnOrderOnAPromisedBudgetRunsWhateverElseBecomesOfItsHour(t *testing.T) {
	w, hour := newLoanWorld(t)
	first, shareJ := w.dealtBlock(1, hour), w.charter.Share(0, 1).EnergyJ
	second := escrow.Run{Start: first.Start + 5, End: first.End}
	first.End = second.Start
	kept := w.promise(0, &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: 100})
	broken := w.promise(2, &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: 50})
	w.grantOn(1, "kept", first, shareJ+100, kept)
	w.grantOn(1, "broken", second, 50, kept, broken)
	if err := w.give(1, &ledger.Give{Id: "energy", Receiver: 0, Hour: hour, EnergyJ: 1}).Err; err == nil {
		t.Error("the nation gave away what it was only promised")
	}
	w.must(w.give(1, &ledger.Give{Id: "seconds", Receiver: 0, Hour: hour, Seconds: 1}).Err)
	w.must(w.hear(1, 0, false))
	w.pass(1)
	w.wait((hour + 1) * hourS)
	w.pass(1)
	if o := w.findOrder(1, "kept"); o.State != msg.State_EXECUTED {
		t.Errorf("the order whose deed came is %v %v", o.State, o.Reason)
	}
	if o := w.findOrder(1, "broken"); o.State != msg.State_EXPIRED || o.Reason != msg.Reason_LOAN_UNCONFIRMED {
		t.Errorf("the order whose deed never came is %v %v", o.State, o.Reason)
	}
	for range w.nations[1].Awaited() {
		t.Error("an order that has ended still awaits")
	}
	w.compareTwins()
}

func TestARivalOfThePromisedDeedFreesNoOrder(t *testing.T) {
	w, hour := newLoanWorld(t)
	window := w.dealtBlock(0, hour)
	w.grantOn(1, "promised", window, 0, w.promise(0, &ledger.Give{Receiver: 1, Hour: hour, Time: spanOf(window)}))
	rival := &ledger.Fetched{Deeds: []*msg.Signed{w.bestOf(loanOf(1, 1, hour))}}
	if w.do(1, &ledger.Command{Does: &ledger.Command_Fetched{Fetched: rival}}).Applied != 1 {
		t.Fatal("the rival does not count")
	}
	if w.tick(1); w.findOrder(1, "promised").State != msg.State_ACCEPTED {
		t.Error("the order was sealed")
	}
}

func TestANewLifeStillAwaitsWhatItsFormerOrdersDid(t *testing.T) {
	w, hour := newLoanWorld(t)
	window, backup := w.dealtBlock(1, hour), w.nations[0].store.Clone()
	promised := &msg.Deed{Id: &msg.DeedID{Giver: 1, Mandate: 1, Number: 1}, Hour: hour, Time: []*msg.Seconds{{OffsetS: uint32(window.Start % hourS), LengthS: 10, Epoch: 1}}}
	w.grantOn(0, "promised", window, 0, msg.Encode(promised))
	kept := w.copyOf(0)
	w.restoreMarked(0, backup)
	w.readBack(0, kept)
	w.newLife(0)
	for range w.nations[0].Awaited() {
		return
	}
	t.Error("the new life would seal the order without its deed")
}

// newLoanWorld has nations that know each other's releases.
func newLoanWorld(t *testing.T) (w *world, hour int64) {
	w = newWorld(t)
	w.spreadNews()
	return w, w.start/hourS + 2
}

// loanOf is nation 0's deed with some number, which comes right after the one before.
func loanOf(number uint64, receiver int32, hour int64) *msg.Deed {
	d := &msg.Deed{Id: &msg.DeedID{Mandate: escrow.FirstMandate, Number: number}, Receiver: receiver, Hour: hour, EnergyJ: 1}
	if number > 1 {
		d.After = &msg.DeedID{Mandate: escrow.FirstMandate, Number: number - 1}
	}
	return d
}

// Nation 1 granted on nation 0's promise, behind nation 2's earmark. After the upgrade nation 0 gives the same seconds to nation 2.
func TestAnOrderOnAnEarmarkNeverRunsOnWhatItsLenderGaveToAnother(t *testing.T) {
	w, hour := newLoanWorld(t)
	window, before := w.dealtBlock(0, hour), w.nations[0].store.Clone()
	w.grantOn(1, "promised", window, 0, w.promise(0, &ledger.Give{Receiver: 1, Hour: hour, Time: spanOf(window)}))
	earmarks := binary.BigEndian.AppendUint64([]byte{'1'}, 1)
	w.nations[2].store.Set(earmarks, []byte("as ledger 42 wrote them"))
	for _, n := range []int{1, 2} {
		disk := w.nations[n].store
		ledger.PutVersion(disk, 44)
		ledger.Migrate(w.charter, n, disk)
		w.restore(n, disk)
	}
	if _, kept := w.nations[2].store.Get(earmarks); kept {
		t.Error("the witness still stores its earmarks")
	}
	w.restore(0, before)
	w.must(w.give(0, &ledger.Give{Id: "rival", Receiver: 2, Hour: hour, Time: spanOf(window)}).Err)
	w.spreadNews()
	w.orderExactly(2, "rival", window, 0)
	for _, now := range []int64{w.now, window.End + 1} {
		w.wait(now)
		w.pass(1)
		w.pass(2)
	}
	if o := w.findOrder(1, "promised"); o.State != msg.State_EXPIRED || o.Reason != msg.Reason_LOAN_UNCONFIRMED {
		t.Errorf("the order on the promise is %v %v", o.State, o.Reason)
	}
	if o := w.findOrder(2, "rival"); o.State != msg.State_EXECUTED {
		t.Errorf("the order on the deed that counts is %v %v", o.State, o.Reason)
	}
}
