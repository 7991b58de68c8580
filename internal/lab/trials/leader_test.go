package trials

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
)

// A leader loses its majority while it is lending, and is then elected again. It must take up
// all its duties: here, signing deeds and sending orders up.
func TestALeaderThatIsElectedAgainTakesUpItsDuties(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Speed: passSpeed})
	tr.awaitPartners()
	for round := range 6 {
		first, desk := tr.hour(40), tr.replica(giver, tr.leader(giver))
		lending, stop := context.WithCancel(t.Context())
		var lenders sync.WaitGroup
		for lender := range 8 {
			lenders.Go(func() {
				for i := 0; i < 60 && lending.Err() == nil; i++ {
					id, hour := fmt.Sprint(round, "-", lender, "-", i), first.Add(time.Duration(i%20)*time.Hour)
					_, _ = desk.Give(lending, client.Gift{ID: id, Receiver: receiver, Hour: hour, EnergyJ: 1})
				}
			})
		}
		time.Sleep(40 * time.Millisecond)
		_, resume := tr.stall(giver)
		time.Sleep(2 * time.Second) // the leader steps down
		stop()
		lenders.Wait()
		resume()

		gift := client.Gift{ID: fmt.Sprint("after-", round), Receiver: receiver, Hour: tr.hour(70), StorageMB: 7}
		had := tr.held(receiver, receiver, gift.Hour)
		tr.give(giver, gift)
		tr.awaitHeld(receiver, receiver, gift.Hour, plus(had, 1, gift))
	}
	tr.granted(giver, during("after", tr.hour(3), 1))
	tr.awaitOrder(giver, "after", client.Executed, "")
}
