package node

import (
	"fmt"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
)

// borrow demands that nation 0 grants more than its share of an hour, at the first attempt.
func (a *virtualAccord) borrow(hoursAhead int64) {
	a.Helper()
	from := a.charter.Start.Unix() + hoursAhead*escrow.HourS
	request := &ledger.Request{
		Id: fmt.Sprint(hoursAhead), NotBefore: from, NotAfter: from + escrow.HourS, DurationS: 1, EnergyJ: a.charter.Share(0, 0).EnergyJ + 1, Acknowledge: ledger.Request_IN_TURN,
	}
	until(a.T, "the order is answered", func() bool {
		order, err := a.nodes[0][0].Submit(a.Context(), request, "")
		if err == nil && order.Start == 0 {
			a.Fatalf("the order is %v", order)
		}
		return err == nil
	})
}

func TestALinkThatOftenStandsStillForASecondCausesNoRefusal(t *testing.T) {
	inVirtualTime(t, 2, 1, func(a *virtualAccord) {
		for stall := range int64(12) {
			time.AfterFunc(time.Second, a.fault(a.Cut(links.Around([]int{0}, 2), links.Silent)))
			time.Sleep(time.Duration(stall%4) * 300 * time.Millisecond)
			a.borrow(10 + 2*stall)
			time.Sleep(1030 * time.Millisecond)
		}
	})
}

// An ask that is given up before its answer can come is sent again, and the lender gives again.
func TestOneAskIsEnoughOnASlowLink(t *testing.T) {
	inVirtualTime(t, 2, 1, func(a *virtualAccord) {
		a.fault(a.Slow(links.Around([]int{0}, 2), links.Conditions{RTT: 3 * time.Second}))
		time.Sleep(20 * time.Second)
		a.borrow(10)
		time.Sleep(4 * time.Second)
		a.nodes[1][0].look(func(l *ledger.Ledger) {
			if deeds := l.LastDeed(1); deeds != 1 {
				a.Errorf("the lender has made %d deeds", deeds)
			}
		})
	})
}
