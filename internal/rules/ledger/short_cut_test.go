package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/world/msg"
)

// Station 0's contact ends at :10, station 1's at :30 and station 2's at :50.
func TestAStationsBriefSilenceClosesNoLane(t *testing.T) {
	w := newWorld(t)
	held := w.order(0, &ledger.Request{NotBefore: w.start + 40*60, DurationS: 1, Acknowledge: ledger.Request_IN_TURN})
	w.silence(0, 0, 1, 2)
	w.silence(0)
	if o := w.submit(0, &ledger.Request{Id: "sooner", NotAfter: held.Start, DurationS: 1}); o.Start == 0 {
		t.Errorf("an order before the held one is %v: %v", o.State, o.Reason)
	}
}

func TestAnOutageSpoilsOnlyOrdersThatNoStationIsLeftToCarry(t *testing.T) {
	w := newWorld(t)
	w.spreadNews()
	order := w.order(0, &ledger.Request{NotBefore: w.start + 11*hourS, DurationS: 1, Acknowledge: ledger.Request_IN_TURN})
	w.silence(0, 1, 2)
	for n, want := range []bool{false, false, true} {
		w.must(w.close(n, &flight.Close{Kind: msg.Closures_OUTAGES, Subject: int32(n), End: w.start + 12*hourS}))
		w.spreadNews()
		w.tick(0)
		if o := w.archive(0).Order(order.Serial); (o.Spoiled == msg.Reason_STATION_OUTAGE || o.Reason == msg.Reason_STATION_OUTAGE) != want {
			t.Errorf("with %d of 3 stations closed, the order is %v", n+1, o)
		}
	}
}

// The partners' contacts end at :30 and :50.
func TestContactsThatAreStillToBePublishedCloseNoLane(t *testing.T) {
	w := newWorld(t)
	held := w.order(0, &ledger.Request{NotBefore: w.start + 55*60, DurationS: 1, Acknowledge: ledger.Request_IN_TURN})
	w.wait(w.start + 12*60)
	w.spreadNews()
	if o := w.submit(0, &ledger.Request{Id: "sooner", NotAfter: held.Start, DurationS: 1}); o.Start == 0 {
		t.Errorf("an order before the held one is %v: %v", o.State, o.Reason)
	}
}

func TestNoGrantCountsOnASilentStation(t *testing.T) {
	w := newWorld(t)
	w.silence(0)
	w.silence(0, 0, 1, 2)
	if o := w.submit(0, &ledger.Request{Id: "a", DurationS: 1}); o.Start != 0 {
		t.Error("an order was granted, though no station answers")
	}
}

func TestAnOutageThatIsLiftedClosesNoLane(t *testing.T) {
	w := acquainted(t)
	held := w.order(0, &ledger.Request{NotBefore: w.start + 20*60, NotAfter: w.start + 29*60, DurationS: 1, Acknowledge: ledger.Request_IN_TURN})
	w.pass(0)
	w.must(w.close(0, &flight.Close{Kind: msg.Closures_OUTAGES}))
	w.tick(0)
	w.must(w.reopen(0, &flight.Reopen{Kind: msg.Closures_OUTAGES}))
	if o := w.submit(0, &ledger.Request{Id: "sooner", NotAfter: held.Start, DurationS: 1}); o.Start == 0 {
		t.Errorf("an order before the held one is %v: %v", o.State, o.Reason)
	}
}
