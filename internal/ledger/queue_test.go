package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/msg"
)

func TestAnOrderForAPlaceGoesByItsNewestSightings(t *testing.T) {
	w := newWorld(t)
	in := func(hours int64) []*ledger.Sighting {
		return []*ledger.Sighting{{Start: w.start + hours*hourS, End: w.start + (hours+1)*hourS}}
	}
	submit := func(id string, hours int64, partial bool) ledger.Result {
		r := &ledger.Request{
			Id: id, Target: &msg.Point{LatDeg: 70}, DurationS: 1, EnergyJ: w.charter.Share(0, 0).EnergyJ, Queue: true, Acknowledge: ledger.Request_IN_TURN,
		}
		return w.do(0, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: r, Sightings: in(hours), Partial: partial}}})
	}
	resight := func(o *ledger.Order, hours int64) {
		w.do(0, &ledger.Command{Does: &ledger.Command_Resight{Resight: &ledger.Resight{Serial: o.Serial, Sightings: in(hours)}}})
	}
	cancel := func(id string) { w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Cancel{Cancel: id}}).Err) }
	expect := func(id string, state msg.State, hours int64) {
		t.Helper()
		o := ledger.Archive{Reader: w.nations[0].store}.Find(id)
		if o.GetState() != state || o.GetStart() != 0 && (o.Start-w.start)/hourS != hours {
			t.Errorf("order %s is %v, want it %v in hour %d", id, o, state, hours)
		}
		w.compareTwins()
	}

	submit("three", 3, true)
	submit("four", 4, true)
	expect("four", msg.State_HELD, 4)
	if !submit("a", 3, true).Short {
		t.Error("a partial try was saved without a window")
	}
	expect("a", msg.State_STATE_UNKNOWN, 0)

	a, b := submit("a", 3, false).Order, submit("b", 4, false).Order
	resight(a, 4)
	cancel("three")
	expect("a", msg.State_QUEUED, 0)
	cancel("four")
	expect("a", msg.State_HELD, 4) // it is the older
	expect("b", msg.State_QUEUED, 0)
	resight(b, 5)
	expect("b", msg.State_HELD, 5)
	resight(b, 6) // a former leader's, which comes late
	expect("b", msg.State_HELD, 5)
}
