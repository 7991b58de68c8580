package trials

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/world/charter"
)

// Two nations each hold a part of a window, and both want all of it at the same moment.
func TestOneOfTwoNationsGetsTheWindowThatBothWant(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Speed: 1, Size: charter.Size{Replicas: 1, Satellites: 4}, Links: links.Conditions{RTT: 200 * time.Millisecond}})
	tr.awaitPartners()
	for i, ifShort := range []client.IfShort{client.Refuse, client.Queue, client.Refuse, client.Queue} {
		id, satellite, hour := fmt.Sprint("rival-", i), 0, tr.hour(10+2*i)
		var first, second charter.Block
		for block := range tr.accord.Charter.Deal(satellite, hour.Unix()+600, hour.Unix()+3000) {
			if first, second = second, block; first.End != 0 && first.Nation != second.Nation {
				break
			}
		}
		rivals := []int{first.Nation, second.Nation}
		request := client.Request{
			ID: id, Satellite: &satellite, NotBefore: time.Unix(first.End-1, 0), NotAfter: time.Unix(second.Start+1, 0), DurationS: 2, IfShort: ifShort,
		}
		var desks sync.WaitGroup
		for _, nation := range rivals {
			desks.Go(func() {
				if _, err := tr.desks[nation].Submit(tr.ctx(), request.Exact()); err != nil {
					t.Errorf("order %s of nation %d: %v", id, nation, err)
				}
			})
		}
		if desks.Wait(); t.Failed() {
			return
		}
		tr.await(func(ctx context.Context) error {
			for _, nation := range rivals {
				if order, err := tr.desks[nation].Order(ctx, id); err != nil || order.Window != nil {
					return err
				}
			}
			return fmt.Errorf("neither nation has got order %s", id)
		})
		if deeds := len(tr.deeds(rivals[0], hour)); deeds > 20 {
			t.Errorf("the window of order %s took %d deeds", id, deeds)
		}
	}
}

// The order's nation hears of that deed only once it is countersigned, which takes longer than the giver's no.
func TestAnOrderFollowsSecondsThatTheirHolderHasJustGivenToAnother(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Speed: 1, Size: charter.Size{Nations: 4, Replicas: 1, Satellites: 4}, Links: links.Conditions{RTT: 200 * time.Millisecond}})
	tr.awaitPartners()
	for i := range 3 {
		id, satellite, hour := fmt.Sprint("moved-", i), 0, tr.hour(10+2*i)
		var all []client.Window // or the giver would lend those nearby, and the order would wait for that deed
		for block := range tr.accord.Charter.Dealt(satellite, 1, hour.Unix()+600, hour.Unix()+3000) {
			all = append(all, client.Window{Start: time.Unix(block.Start, 0), End: time.Unix(block.End, 0)})
		}
		_, err := tr.desks[1].Give(tr.ctx(), client.Gift{ID: id, Receiver: 2, Hour: hour, Windows: all})
		tr.must(err)
		wanted := all[len(all)/2].Start
		tr.granted(0, client.Request{ID: id, Satellite: &satellite, NotBefore: wanted, NotAfter: wanted.Add(time.Second), DurationS: 1})
	}
}
