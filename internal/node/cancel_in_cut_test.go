package node

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

// The orders come 20 ms apart, so the cut finds one at every step of a loan. Every other one is cancelled while it lasts.
func TestOrdersForAPlaceThatAreQueuedAndCancelledInACutClaimOnlySecondsThatTheirNationHolds(t *testing.T) {
	inVirtualTime(t, 3, 1, func(a *virtualAccord) {
		const orders, cutAt = 40, 20
		time.Sleep(15 * time.Second) // until all timetables are out
		n := a.nodes[0][0]
		// Each order can have only some seconds of a partner's, when its place lies below the satellite.
		flight, first := orbit.NewPropagator(a.charter.Satellites[0].Orbit), a.charter.Start.Unix()+20*escrow.HourS
		var partners []escrow.Run
		for i := range int64(orders) {
			for block := range a.charter.Dealt(0, 1+int(i%3%2), first+900*i, first+900*(i+1)) {
				if block.End-block.Start >= 4 {
					partners = append(partners, escrow.Run{Start: block.Start, End: block.End})
					break
				}
			}
		}
		var desks sync.WaitGroup
		var heal func()
		for i := range orders {
			if i == cutAt {
				heal = a.fault(a.Cut(links.Around([]int{0}, 3), links.Silent))
			}
			from := partners[i].End - 4
			at, err := flight.Position(from)
			a.must(err)
			request := &ledger.Request{
				Id: fmt.Sprint("o", i), Target: &msg.Point{LonDeg: at.LonDeg, LatDeg: at.LatDeg}, DurationS: 4, NotBefore: from, NotAfter: from + 4,
				Acknowledge: ledger.Request_IN_TURN, Queue: true,
			}
			desks.Go(func() { _, _ = n.Submit(a.Context(), request, "") }) // the ledger is read below
			time.Sleep(20 * time.Millisecond)
		}
		for i := 1; i < orders; i += 2 {
			result, err := n.Do(a.Context(), &ledger.Command{Does: &ledger.Command_Cancel{Cancel: fmt.Sprint("o", i)}})
			a.must(cmp.Or(err, result.Err))
			time.Sleep(200 * time.Millisecond)
		}
		desks.Wait()
		heal()
		time.Sleep(20 * time.Second)

		var all []*ledger.Order
		n.machine.view(func(disk store.Reader) { all = slices.Collect(ledger.Archive{Reader: disk}.Orders(ledger.Listing{})) })
		borrowed := map[bool]int{} // by whether they came in the cut
		for _, o := range all {
			if o.Start == 0 || o.State.Ended() {
				continue
			} else if o.Borrowed {
				borrowed[o.Serial > cutAt]++
			}
			for _, nation := range a.nodes {
				nation[0].look(func(l *ledger.Ledger) {
					for second := o.Start; second < o.Start+o.Request.DurationS; second++ {
						if held := l.Book().Held(int(o.Satellite), second/escrow.HourS, 0); len(held.Within(escrow.Run{Start: second, End: second + 1})) == 0 {
							a.Errorf("by nation %d's book, nation 0 doesn't hold second %d of %v", nation[0].Nation(), second, o)
							return
						}
					}
				})
			}
		}
		if a.Log(borrowed); len(all) != orders || min(borrowed[false], borrowed[true]) < cutAt/4 {
			a.Errorf("%d orders are saved; %d from before the cut have borrowed, and %d from within it", len(all), borrowed[false], borrowed[true])
		}
	})
}
