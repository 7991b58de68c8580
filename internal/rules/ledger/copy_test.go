package ledger_test

import (
	"fmt"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

func TestTheCopyHasTheOrdersThatEndedUnderLedger40(t *testing.T) {
	w := newWorld(t)
	w.submit(0, &ledger.Request{Id: "ended", NotBefore: w.now + hourS, DurationS: 1})
	w.pass(0)
	w.wait(w.now + 6*hourS)
	w.pass(0)
	w.wait(w.now + 6*hourS)
	w.submit(0, &ledger.Request{Id: "open", NotBefore: w.now + hourS, DurationS: 1})
	if o := w.findOrder(0, "ended"); o.State != msg.State_EXECUTED {
		t.Fatalf("the first order is %v", o)
	}
	disk := w.nations[0].store.Clone()
	ledger.ChangeLog(0).Erase(disk) // ledger 40 had none
	totals := ledger.ReadTotals(disk)
	totals.Version = 40
	disk.Set([]byte("T"), msg.Encode(totals))
	ledger.Migrate(w.charter, 0, disk)
	w.restore(0, disk)
	w.tick(0)
	elsewhere := w.copyOf(0)
	w.restore(0, store.NewMemory())
	w.readBack(0, elsewhere)
	if w.findOrder(0, "open") == nil {
		t.Fatal("the copy was not read")
	}
	if w.findOrder(0, "ended") == nil {
		t.Error("the copy lacks the order that had ended")
	}
}

func TestAQueuedOrderInTheCopyEndsIfItsSatelliteIsNotInTheFleet(t *testing.T) {
	w := newWorld(t)
	w.restoreMarked(0, w.nations[0].store)
	for i, satellite := range []int32{int32(len(w.charter.Satellites)), -1} {
		o := &ledger.Order{
			Serial: uint64(i + 1), Request: &ledger.Request{Id: fmt.Sprint(i), Satellite: satellite, DurationS: 1},
			Satellite: satellite, State: msg.State_QUEUED, History: []*ledger.Event{{State: msg.State_QUEUED, At: w.now}},
		}
		w.must(w.do(0, recovery(&ledger.Recover{Step: &ledger.Recover_Records{Records: &ledger.Records{Orders: []*ledger.Order{o}}}})).Err)
		w.expectEndings(0, map[*ledger.Order]string{o: "expired no_record"})
	}
	w.newLife(0)
	w.compareTwins()
}

// The nation keeps its orders for a year, and a station keeps only the pieces of the last 37 days.
func TestEndedOrdersOutliveThePiecesThatFirstHeldThemUnderALongRetention(t *testing.T) {
	w := newWorld(t)
	w.choosePolicy(&ledger.Policy{RetentionS: yearS})
	o := w.order(0, w.inHour(1, 1))
	w.pass(0)
	w.wait(o.Start + 60)
	if w.pass(0); w.findOrder(0, o.Request.Id).State != msg.State_EXECUTED {
		t.Fatal("the order has not run")
	}
	elsewhere := w.copyOf(0)
	for day := range 42 {
		w.wait(w.now + dayS)
		w.do(0, &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{Copy: &ledger.CopyProgress{Position: elsewhere.catchUp(0, w.nations[0].store).head.Position}}}})
		if elsewhere.catchUp(0, w.nations[0].store); day < 5 {
			elsewhere.pieces = nil
		}
	}
	w.restore(0, store.NewMemory())
	if w.readBack(0, elsewhere); w.findOrder(0, o.Request.Id) == nil {
		t.Error("the order is gone")
	}
}

func TestOpenOrdersOutliveThePiecesThatFirstHeldThem(t *testing.T) {
	w := newWorld(t)
	var ids []string
	for i := range int64(40) {
		ids = append(ids, w.order(0, w.inHour(30+i/2, 1)).Request.Id)
	}
	w.wait(w.now + 25*hourS)
	elsewhere := w.copyOf(0)
	elsewhere.pieces = nil // dropped for room
	for range 2 {
		w.do(0, &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{Copy: &ledger.CopyProgress{Position: elsewhere.head.Position}}}})
	}
	elsewhere.catchUp(0, w.nations[0].store)
	w.restore(0, store.NewMemory())
	w.readBack(0, elsewhere)
	for _, id := range ids {
		if w.findOrder(0, id) == nil {
			t.Fatalf("%s is gone", id)
		}
	}
}
