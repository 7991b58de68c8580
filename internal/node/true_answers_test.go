package node

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

func TestASearchOffersALoanOnlyWhileTheLenderIsAboveItsFloor(t *testing.T) {
	inVirtualTime(t, 2, 1, func(a *virtualAccord) {
		time.Sleep(15 * time.Second) // until all timetables are out
		from, shareJ := a.charter.Start.Unix()+20*escrow.HourS, a.charter.Share(0, 0).EnergyJ
		offered := func() bool {
			offers, err := a.nodes[0][0].Weigh(a.Context(), &ledger.Request{Target: new(msg.Point), DurationS: 60, EnergyJ: shareJ + 1000}, []orbit.Opportunity{{Start: from + 60, End: from + 600}})
			a.must(err)
			return offers[0].Lendable
		}
		if !offered() {
			a.Error("an idle lender's quota is not offered")
		}
		for satellite := range a.charter.Satellites {
			_, err := a.nodes[1][0].Submit(a.Context(), &ledger.Request{
				Id: fmt.Sprint(satellite), Satellite: int32(satellite), NotBefore: from, DurationS: 1, EnergyJ: a.charter.Share(satellite, 1).EnergyJ * 9 / 10,
			}, "")
			a.must(err)
		}
		if time.Sleep(5 * time.Second); offered() {
			a.Error("what the lender's floor withholds is offered")
		}
	})
}

// A cut leaves the lenders on the borrower's side without their witnesses. Orders that must borrow come before, during and after that.
func TestNoRefusalCallsALenderSilentThatIsWithinReach(t *testing.T) {
	const nations = 7
	side := []int{0, 1, 2}
	inVirtualTime(t, nations, 1, func(a *virtualAccord) {
		time.Sleep(15 * time.Second) // until all timetables are out
		withinReach := func(nation int32) bool { return slices.Contains(side, int(nation)) }
		var desks sync.WaitGroup
		for i := range int64(40) {
			if i == 8 {
				a.fault(a.Cut(links.Around(side, nations), links.Silent))
			}
			from := a.charter.Start.Unix() + (6+i)*escrow.HourS
			desks.Go(func() {
				order, err := a.nodes[0][0].Submit(a.Context(), &ledger.Request{
					Id: fmt.Sprint(i), NotBefore: from, NotAfter: from + escrow.HourS, DurationS: 1,
					EnergyJ: a.charter.Share(0, 0).EnergyJ * (3 + i%4) / 2, Acknowledge: ledger.Request_IN_TURN,
				}, "")
				if err != nil || order.Start == 0 && !order.Retryable() || slices.ContainsFunc(order.Missing.GetPartners(), withinReach) {
					a.Errorf("order %d is %v, and names %v: %v", i, order.GetReason(), order.GetMissing(), err)
				}
			})
			time.Sleep(time.Duration(4*i) * time.Millisecond)
		}
		desks.Wait()
	})
}
