package node

import (
	"fmt"
	"sync/atomic"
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

func TestANationSpendsNoCommitOnHearingOfOthersDeeds(t *testing.T) {
	inVirtualTime(t, 3, 1, func(a *virtualAccord) {
		time.Sleep(15 * time.Second) // until all timetables are out
		var heard, alone atomic.Int32
		for nation, replicas := range a.nodes[1:] {
			m := replicas[0].machine
			m.mu.Lock()
			m.timed = func(batch *ledger.Batch, _ time.Duration) {
				for _, c := range batch.Commands {
					if hear := c.GetHear(); hear != nil && int(hear.Nation) == 2-nation { // the other lender
						if heard.Add(1); batch.Commands[len(batch.Commands)-1].GetTick() == nil {
							alone.Add(1)
						}
					}
				}
			}
			m.mu.Unlock()
		}
		for hour := range int64(4) {
			a.borrow(10 + hour)
			time.Sleep(time.Second)
		}
		if heard.Load() < 4 || alone.Load() > 0 {
			a.Errorf("the lenders heard each other %d times, of which %d took a commit", heard.Load(), alone.Load())
		}
	})
}
