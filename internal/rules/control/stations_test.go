package control_test

import (
	"testing"
	"time"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// The nation's own station is lost, and its partners' take turns to be in doubt.
func TestStationsThatKeepFalteringHoldUpAnOrderOnlySoLong(t *testing.T) {
	a := newAccordOf(t, 3)
	for second := range int32(60) {
		a.after(time.Duration(second)*time.Second, func() {
			tick := &ledger.Tick{Probed: true, Unreachable: []int32{0, 1, 2}, UnknownStations: []int32{1 + second%2}}
			a.leaders[0].commit(&ledger.Command{Does: &ledger.Command_Tick{Tick: tick}})
		})
	}
	a.run(time.Second)
	if d := a.order(0, a.Request(1, 1)); d.Order.GetReason() != msg.Reason_STATION_UNREACHABLE || d.waited < 2*time.Second || d.waited > 11*time.Second {
		t.Errorf("after %v, the order is %v (%v)", d.waited, d.Order, d.Err)
	}
}
