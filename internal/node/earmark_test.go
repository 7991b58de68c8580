package node

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/rules/escrow"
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

// fromLender has a nation order the start of one of nation 1's blocks in the tenth hour, and returns how long that took.
func (a *virtualAccord) fromLender(nation, block int) time.Duration {
	hour := escrow.Hour(a.charter.Start.Unix()/escrow.HourS + 10)
	start, began := slices.Collect(a.charter.Dealt(0, 1, hour.Start, hour.End))[block].Start, time.Now()
	request := &ledger.Request{Id: fmt.Sprint(block), NotBefore: start, NotAfter: start + 1, DurationS: 1, Acknowledge: ledger.Request_IN_TURN}
	if order, err := a.nodes[nation][0].Submit(a.Context(), request, ""); err != nil || order.Start != start {
		a.Errorf("the order is %v: %v", order, err)
	}
	return time.Since(began)
}

// The first borrower's earmark ends after two round trips, and the second has its deed half a trip later.
func TestTheLoserOfARaceGetsItsDeedAsSoonAsTheEarmarkEnds(t *testing.T) {
	inVirtualTime(t, 4, 1, func(a *virtualAccord) {
		const lag = 70 * time.Millisecond
		go a.fromLender(0, 1)
		time.Sleep(lag)
		if took := a.fromLender(2, 5); lag+took > 210*time.Millisecond {
			a.Errorf("it waited %v", took)
		}
	})
}

func TestTheEndOfAnEarmarkCostsABusyWitnessNoCommit(t *testing.T) {
	inVirtualTime(t, 4, 1, func(a *virtualAccord) {
		var shared atomic.Int32
		witness := a.nodes[3][0]
		witness.machine.mu.Lock()
		witness.machine.timed = func(batch *ledger.Batch, _ time.Duration) {
			for i, c := range batch.Commands {
				if word := c.GetWord(); word != nil && len(word.Earmarks) == 0 && i < len(batch.Commands)-1 {
					shared.Add(1)
				}
			}
		}
		witness.machine.mu.Unlock()
		a.fromLender(0, 1)
		for range 20 {
			time.Sleep(11 * time.Millisecond)
			_, _ = witness.Do(a.Context(), &ledger.Command{Does: &ledger.Command_Cancel{Cancel: "no such order"}})
		}
		if shared.Load() != 1 {
			a.Errorf("%d releases shared a batch", shared.Load())
		}
	})
}
