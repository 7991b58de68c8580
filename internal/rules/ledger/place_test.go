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
	w := newWorldWithUplink(t, 1_000_000) // so that no contact is full
	var submits []*ledger.Command
	for hour := w.start/hourS + 14; len(submits) <= msg.MaxLaneOrders; hour++ {
		gift := &ledger.Give{Hour: hour}
		for _, run := range w.nations[1].Free(0, hour).Time {
			gift.Time = append(gift.Time, &msg.Span{Start: run.Start, End: run.End})
		}
		w.must(w.give(1, gift).Err)
		w.must(w.hear(0, 1, false))
		for range w.nations[0].Free(0, hour).Time.Len() {
			request := &ledger.Request{Id: fmt.Sprint(len(submits)), NotBefore: hour * hourS, NotAfter: (hour + 1) * hourS, DurationS: 1, Acknowledge: ledger.Request_IN_TURN}
			submits = append(submits, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request}}})
		}
	}
	results := w.nations[0].Apply(w.nations[0].store, &ledger.Batch{Now: w.now, Commands: submits}).Results
	if last, next := results[msg.MaxLaneOrders-1].Order, results[msg.MaxLaneOrders].Order; last.State != msg.State_HELD || next.Reason != msg.Reason_LANE_FULL {
		t.Errorf("the last that fits is %v, and the next %v %v", last.State, next.State, next.Reason)
	}
}
