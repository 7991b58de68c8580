package node

import (
	"fmt"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
)

// A lender's answer brings the deeds that its loan rests on, so a loan needs no log to have caught up.
func TestAReturningNationBorrowsBeforeItsBacklogOfDeedsIsIn(t *testing.T) {
	borrowBehindABacklog(t, nil)
}

// Only the link to nation 3 comes back. The order is sent once the other two logs are under way through that nation.
func TestANationOnADetourBorrowsBeforeItsBacklogOfDeedsIsIn(t *testing.T) {
	borrowBehindABacklog(t, []links.Way{{From: 0, To: 1}, {From: 1, To: 0}, {From: 0, To: 2}, {From: 2, To: 0}})
}

func borrowBehindABacklog(t *testing.T, stillCut []links.Way) {
	inVirtualTime(t, 4, 1, func(a *virtualAccord) {
		const hours, each = 60, 20
		time.Sleep(15 * time.Second) // until all timetables are out
		around := links.Around([]int{0}, 4)
		heal := a.fault(a.Cut(around, links.Silent))
		a.fault(a.Slow(around, links.Conditions{RTT: 80 * time.Millisecond, MbitS: 0.5}))
		for hour := int64(hours); hour > 0; hour-- { // the coming hours' deeds are the last in the logs
			for giver := 1; giver <= 3; giver++ {
				var gifts []*ledger.Command
				for i := range each {
					gift := &ledger.Give{Id: fmt.Sprint(hour, "-", i), Receiver: int32(1 + giver%3), Hour: a.charter.Start.Unix()/escrow.HourS + hour, EnergyJ: 1}
					gifts = append(gifts, &ledger.Command{Does: &ledger.Command_Give{Give: gift}})
				}
				_, err := a.nodes[giver][0].propose(a.Context(), gifts...)
				a.must(err)
			}
			time.Sleep(200 * time.Millisecond)
		}
		time.Sleep(2 * time.Second)
		a.fault(a.Cut(stillCut, links.Silent))
		if heal(); stillCut != nil {
			time.Sleep(5 * time.Second)
		}
		healed := time.Now()
		from := a.charter.Start.Unix() + 5*escrow.HourS
		for order := new(ledger.Order); order.GetStart() == 0; time.Sleep(100 * time.Millisecond) {
			if time.Since(healed) > 20*time.Second {
				a.Fatalf("the last order is %v", order)
			}
			request := &ledger.Request{Id: time.Since(healed).String(), NotBefore: from, NotAfter: from + escrow.HourS, DurationS: 1, EnergyJ: a.charter.Share(0, 0).EnergyJ + 1}
			var err error
			if order, err = a.nodes[0][0].Submit(a.Context(), request, ""); err != nil {
				a.Log(time.Since(healed), err)
			}
		}
		a.Log("the first loan came after", time.Since(healed))
		a.nodes[0][0].look(func(l *ledger.Ledger) {
			if took := time.Since(healed); took > 2*time.Second || l.LastDeed(1) >= hours*each {
				a.Errorf("the first loan took %v, with %d of a partner's %d deeds in", took, l.LastDeed(1), hours*each)
			}
		})
	})
}
