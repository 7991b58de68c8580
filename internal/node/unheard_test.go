package node

import (
	"fmt"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/rules/ledger"
)

func TestANationThatIsAwayCostsItsPartnersFewCalls(t *testing.T) {
	inVirtualTime(t, 4, 1, func(a *virtualAccord) {
		carried := func() int64 {
			time.Sleep(5 * time.Second)
			before, _ := a.Carried()
			time.Sleep(20 * time.Second)
			after, _ := a.Carried()
			return after - before
		}
		whole := carried()
		a.stop(3, 0)
		// Half of the links are left.
		if short := carried(); short > whole*6/10 {
			a.Errorf("four nations sent %d bytes, and three of them send %d", whole, short)
		}
	})
}

func TestARelayThatHearsNoMoreIsStillAskedForWhatItHas(t *testing.T) {
	inVirtualTime(t, 3, 1, func(a *virtualAccord) {
		heal := a.fault(a.Cut(links.Around([]int{0}, 3), links.Reset))
		for i := range 3 {
			_, err := a.nodes[2][0].Submit(a.Context(), &ledger.Request{Id: fmt.Sprint(i), DurationS: 1}, "")
			a.must(err)
		}
		time.Sleep(3 * time.Second)
		a.stop(2, 0)
		time.Sleep(10 * time.Second)
		heal()
		if time.Sleep(5 * time.Second); a.nodes[0][0].feed.Partner(2).Orders != 3 {
			a.Errorf("the nation that was cut off has %+v", a.nodes[0][0].feed.Partner(2))
		}
	})
}
