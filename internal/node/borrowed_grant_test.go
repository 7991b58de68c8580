package node

import (
	"testing"
	"time"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/rules/ledger"
)

func TestACutRightAfterABorrowedGrantFindsItsDeedInTheBook(t *testing.T) {
	const nations = 4
	inVirtualTime(t, nations, 1, func(a *virtualAccord) {
		began := time.Now()
		if a.borrow(10); time.Since(began) > 140*time.Millisecond {
			a.Errorf("the loan took %v", time.Since(began))
		}
		heal := a.fault(a.Cut(links.Around([]int{0}, nations), links.Silent))
		defer heal()
		time.Sleep(3 * time.Second)
		for nation, replicas := range a.nodes {
			replicas[0].look(func(l *ledger.Ledger) {
				if l.OrdersOnPromises() > 0 || nation == 0 && len(l.Book().Slots()) == 0 {
					a.Errorf("nation %d has an order whose deed it lacks", nation)
				}
			})
		}
	})
}
