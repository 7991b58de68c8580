package node

import (
	"testing"
	"time"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/rules/ledger"
)

func TestAGrantAfterOneRoundTripKeepsItsEarmarksThroughACut(t *testing.T) {
	const nations = 4
	inVirtualTime(t, nations, 1, func(a *virtualAccord) {
		expect := func(when string, wantOrders, wantEarmarks int) {
			orders, earmarks := 0, 0
			for _, replicas := range a.nodes {
				replicas[0].look(func(l *ledger.Ledger) {
					orders += l.OrdersOnPromises()
					for range l.Earmarks() {
						earmarks++
					}
				})
			}
			if orders != wantOrders || earmarks != wantEarmarks {
				a.Errorf("%s, %d orders await loans and %d earmarks stand", when, orders, earmarks)
			}
		}
		began := time.Now()
		if a.borrow(10); time.Since(began) > 100*time.Millisecond {
			a.Errorf("the loan took %v", time.Since(began))
		}
		heal := a.fault(a.Cut(links.Around([]int{0}, nations), links.Silent))
		time.Sleep(3 * time.Second)
		expect("in the cut", 1, nations-1)
		heal()
		time.Sleep(4 * time.Second)
		expect("after it", 0, 0)
	})
}
