package ledger_test

import (
	"fmt"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

func TestATargetIsNotVisibleOnlyIfAPassCouldHaveBroughtIt(t *testing.T) {
	w := newWorld(t)
	earliest := w.nations[0].Earliest(0)
	for id, c := range map[string]struct {
		notAfter int64
		want     msg.Reason
	}{
		"within the cutoff":     {w.now + 60, msg.Reason_NO_PASS},
		"before the first pass": {earliest + 4, msg.Reason_NO_PASS},
		"after it":              {earliest + 5, msg.Reason_NOT_VISIBLE},
	} {
		request := &ledger.Request{Id: id, Target: &msg.Point{LatDeg: 70}, NotAfter: c.notAfter, DurationS: 5}
		result := w.do(0, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request}}})
		if got := result.Order.GetReason(); got != c.want {
			t.Errorf("a range that ends %s got %v (%v), want %v", id, got, result.Err, c.want)
		}
	}
}

func TestALaneTakesNoMoreOrdersThanItsSatelliteKeeps(t *testing.T) {
	w := newWorld(t)
	var submits []*ledger.Command
	// The timetables end before these hours, so no uplink is known to be full.
	for hour := w.start/hourS + 14; len(submits) <= msg.MaxLaneOrders; hour++ {
		gift := &ledger.Give{Id: fmt.Sprint(hour), Hour: hour}
		for _, run := range w.nations[1].Free(0, hour).Time {
			gift.Time = append(gift.Time, &msg.Span{Start: run.Start, End: run.End})
		}
		w.must(w.give(1, gift).Err)
		w.must(w.hear(0, 1, false))
		w.asked(0, 1, hour)
		for range w.nations[0].Free(0, hour).Time.Len() {
			request := &ledger.Request{Id: fmt.Sprint(len(submits)), NotBefore: hour * hourS, DurationS: 1}
			submits = append(submits, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request}}})
		}
	}
	results := w.nations[0].Apply(w.nations[0].store, &ledger.Batch{Now: w.now, Commands: submits}).Results
	if last, next := results[msg.MaxLaneOrders-1].Order, results[msg.MaxLaneOrders].Order; last.State != msg.State_HELD || next.Reason != msg.Reason_NO_PASS {
		t.Errorf("the last that fits is %v, and the next %v %v", last.State, next.State, next.Reason)
	}
}

func TestALastTryKeepsItsShortageOnlyIfItIsStillShort(t *testing.T) {
	for waitS, want := range map[int64]ledger.Shortage_Cause{0: ledger.Shortage_CUT_OFF, 2 * hourS: ledger.Shortage_UNKNOWN} {
		w := newWorld(t)
		request := &ledger.Request{Id: "short", NotAfter: w.start + 2*hourS, DurationS: 5, EnergyJ: w.charter.Share(0, 0, 0).EnergyJ + 1}
		w.do(0, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request, Patient: true}}})
		w.wait(w.now + waitS)
		decision := &ledger.Decision{Turn: 1, Shortage: &ledger.Shortage{Cause: ledger.Shortage_CUT_OFF, Partners: []int32{1}}}
		w.do(0, &ledger.Command{Does: &ledger.Command_Settle{Settle: &ledger.Settle{Decisions: []*ledger.Decision{decision}}}})
		if o := w.orders(0)[0]; o.Advice.GetShortage().GetCause() != want {
			t.Errorf("after %d s the order is refused %v with {%v}, want the cause %v", waitS, o.Reason, o.Advice, want)
		}
	}
}
