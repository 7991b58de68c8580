package trials

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Every order is for seconds that an idle partner holds, and nobody else wants.
func TestOrdersAreNotRefusedForQuotaThatAnIdlePartnerHolds(t *testing.T) {
	long(t)
	const satellites, ordersEach = 24, 120
	tr := start(t, launch.Config{Speed: 1, Size: charter.Size{Nations: 7, Replicas: 1, Satellites: satellites}, SatellitesPerProcess: satellites})
	tr.awaitPartners()
	var refused atomic.Int64
	var desks sync.WaitGroup
	for nation := 1; nation < len(tr.desks); nation++ {
		desks.Go(func() {
			for i := range ordersEach {
				satellite, hour := i%satellites, tr.hour(6+i/satellites*6+nation).Unix()
				block := slices.Collect(tr.accord.Charter.Dealt(satellite, 0, hour, hour+3600))[1]
				order, err := tr.desks[nation].Submit(tr.ctx(), client.Request{
					ID: fmt.Sprint(i), Satellite: &satellite, NotBefore: time.Unix(block.Start, 0), NotAfter: time.Unix(block.Start+5, 0),
					DurationS: 5, EnergyJ: 1000, StorageMB: 500, Acknowledge: client.InTurn,
				})
				if err != nil {
					t.Error(err)
				} else if order.Reason == "no_time" {
					refused.Add(1)
				}
			}
		})
	}
	if desks.Wait(); refused.Load() > 0 {
		t.Errorf("%d orders were refused for seconds that an idle partner holds", refused.Load())
	}
}

// Nation 1 is as rich as nation 2 on the satellite that is wanted, but has given the others away.
func TestAnOrderTurnsToAnotherLenderWhenOneIsAtItsFloor(t *testing.T) {
	const satellites = 4
	tr := start(t, launch.Config{Speed: 1, Size: charter.Size{Replicas: 1, Satellites: satellites}})
	hour := tr.hour(10)
	for satellite := 1; satellite < satellites; satellite++ {
		gift := client.Gift{ID: fmt.Sprint(satellite), Receiver: 2, Satellite: satellite, Hour: hour}
		gift.EnergyJ = tr.accord.Charter.Share(satellite, 1).EnergyJ
		tr.give(1, gift)
	}
	tr.awaitPartners()
	tr.granted(0, during("first", hour, tr.shareJ()*2))
	tr.denied(0, during("second", hour, tr.shareJ()/2), client.Refused, "no_energy")
	if keptJ := tr.held(1, 1, hour).EnergyJ; keptJ != tr.shareJ() {
		t.Errorf("the nation at its floor kept %d of %d J", keptJ, tr.shareJ())
	}
}

// Both lenders are at their floors in every hour but the last.
func TestAWideOrderPassesTheHoursInWhichLendersAreAtTheirFloors(t *testing.T) {
	long(t)
	const satellites, hours = 4, 8
	tr := start(t, launch.Config{Speed: 1, Size: charter.Size{Replicas: 1, Satellites: satellites}})
	first := tr.hour(10)
	for i := range (hours - 1) * 2 {
		lender, hour := 1+i%2, first.Add(time.Duration(i/2)*time.Hour)
		for satellite := 1; satellite < satellites; satellite++ {
			gift := client.Gift{ID: fmt.Sprint(i, "-", satellite), Satellite: satellite, Hour: hour}
			gift.EnergyJ = tr.accord.Charter.Share(satellite, lender).EnergyJ
			tr.give(lender, gift)
		}
	}
	tr.awaitPartners()
	request := during("early", first, tr.shareJ()*3/2)
	request.NotAfter = first.Add((hours - 1) * time.Hour)
	tr.denied(0, request, client.Refused, "no_energy")
	request.ID, request.NotAfter = "wide", first.Add(hours*time.Hour)
	tr.granted(0, request)
}

// Only nation 1 lends, and only of one satellite. It is at its floor until that has seen the place 18 times.
func TestAnOrderForAPlacePassesTheSightingsInWhichLendersAreAtTheirFloors(t *testing.T) {
	long(t)
	const satellites, barred = 4, 18
	tr := start(t, launch.Config{Speed: 1, Size: charter.Size{Replicas: 1, Satellites: satellites}})
	request := imageOf("early", client.Point{0, 82})
	request.EnergyJ, request.NotBefore = tr.shareJ()*3/2, tr.hour(10)
	found, err := tr.desks[0].Opportunities(tr.ctx(), client.Search{Target: *request.Target, From: request.NotBefore, To: tr.hour(70), Paging: client.Paging{Limit: 500}})
	tr.must(err)
	seen := slices.DeleteFunc(found.Items, func(o client.Opportunity) bool { return o.Satellite != 0 })
	if len(seen) <= barred+1 {
		t.Fatalf("satellite 0 sees the place only %d times", len(seen))
	}
	spared := seen[barred].Start.Truncate(time.Hour)
	for hour := request.NotBefore; hour.Before(spared); hour = hour.Add(time.Hour) {
		for satellite := 1; satellite < satellites; satellite++ {
			gift := client.Gift{ID: fmt.Sprint(hour.Unix(), "-", satellite), Receiver: 2, Satellite: satellite, Hour: hour}
			gift.EnergyJ = tr.accord.Charter.Share(satellite, 1).EnergyJ
			tr.give(1, gift)
		}
	}
	tr.setPolicy(2, client.Policy{BarredPartners: []int{0}})
	request.NotAfter = spared
	tr.denied(0, request, client.Refused, "no_energy")
	request.ID, request.NotAfter = "wide", tr.hour(70)
	tr.granted(0, request)
}

// Desks at every replica take each other's loans. Together they need nearly all the energy of each hour.
func TestOrdersThatRaceForLoansAllGetThem(t *testing.T) {
	const desks, hours = 9, 8
	tr := start(t, launch.Config{Speed: 1, Size: charter.Size{Satellites: 4}, Links: links.Conditions{RTT: 40 * time.Millisecond}})
	tr.awaitPartners()
	first := tr.hour(10)
	var racing sync.WaitGroup
	for desk := range desks {
		replica := tr.replica(0, desk%3)
		racing.Go(func() {
			for hour := range time.Duration(hours) {
				request, order := during(fmt.Sprint(desk, "-", int(hour)), first.Add(2*hour*time.Hour), 3*tr.shareJ()/(desks+1)), client.Order{}
				for ctx, err := tr.ctx(), context.Canceled; err != nil && ctx.Err() == nil; {
					order, err = replica.Submit(ctx, request)
				}
				if order.Window == nil {
					t.Errorf("order %s is %s %s", request.ID, order.State, order.Reason)
				}
			}
		})
	}
	racing.Wait()
}

// The lender is at its floor, which the mirror can't show, so every order must ask.
func TestAFloodOfOrdersThatMustAskMakesNoStorm(t *testing.T) {
	long(t)
	const desks, ordersEach = 40, 25
	tr := start(t, launch.Config{Speed: 1, Size: charter.Size{Nations: 2, Replicas: 1}})
	tr.awaitPartners()
	hour, began := tr.hour(10), time.Now()
	var flood sync.WaitGroup
	for desk := range desks {
		flood.Go(func() {
			for i := range ordersEach {
				if _, err := tr.desks[0].Submit(tr.ctx(), during(fmt.Sprint(desk, "-", i), hour, tr.shareJ()*19/10)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	tr.granted(1, during("own", hour, 1))
	flood.Wait()
	status, err := tr.desks[0].Status(tr.ctx())
	tr.must(err)
	// That is the rounds' pace and store, and the allowance's, with room for asks that are sent again.
	if most := 60 + 25*time.Since(began).Seconds(); status.AsksSent == 0 || float64(status.AsksSent) > most {
		t.Errorf("%d orders made %d asks, want 1 to %.0f", desks*ordersEach, status.AsksSent, most)
	}
}

// Each round asks one lender after the other, and every replica has rounds.
func TestAFloodAtEveryReplicaMakesNoStormOfAllTheirAsks(t *testing.T) {
	long(t)
	const replicas, desks, ordersEach = 3, 30, 20
	tr := start(t, launch.Config{Speed: 1, Size: charter.Size{Nations: 3, Replicas: replicas}})
	tr.awaitPartners()
	hour, began := tr.hour(10), time.Now()
	var flood sync.WaitGroup
	for desk := range desks {
		replica := tr.replica(0, desk%replicas)
		flood.Go(func() {
			for i := range ordersEach { // only the asks are judged here
				_, _ = replica.Submit(tr.ctx(), during(fmt.Sprint(desk, "-", i), hour, tr.shareJ()*29/10))
			}
		})
	}
	flood.Wait()
	asks := 0.0
	for replica := range replicas {
		tr.await(func(ctx context.Context) error {
			status, err := tr.replica(0, replica).Status(ctx)
			asks += float64(status.AsksSent)
			return err
		})
	}
	// That is the pace and its store, with room for the last rounds and for asks ahead.
	if most := 80 + 40*time.Since(began).Seconds(); asks == 0 || asks > most {
		t.Errorf("%d orders made %.0f asks, want 1 to %.0f", desks*ordersEach, asks, most)
	}
}

// The nation's own quota of the next hour would do too, but the lane could never come back for the loan.
func TestAnOrderUsesUpALoanBeforeItMovesTheLanePastIt(t *testing.T) {
	tr := start(t, launch.Config{Speed: 1, Size: charter.Size{Replicas: 1, Satellites: 4}})
	tr.awaitPartners()
	hour := tr.hour(10)
	tr.granted(0, during("borrows", hour, tr.shareJ()+1)) // a lender gives more than is asked for
	wide := during("wide", hour, tr.shareJ()/100)
	wide.NotAfter, wide.Acknowledge = hour.Add(3*time.Hour), client.Now
	if order := tr.submit(0, wide); order.Window == nil || !order.Window.Start.Before(hour.Add(time.Hour)) {
		t.Errorf("it is %s in %v, and the loan is for %v", order.State, order.Window, hour)
	}
}

// A partner asks for all that there is. The lender is then cut off, and has granted nothing yet.
func TestABorrowerLeavesALenderAShareToTask(t *testing.T) {
	long(t)
	const borrower, satellites = 1, 6
	tr := start(t, launch.Config{Speed: 1, Size: charter.Size{Nations: 2, Replicas: 1, Satellites: satellites}, SatellitesPerProcess: satellites})
	tr.awaitPartners()
	tr.impersonate(borrower, false)
	conn, err := tr.endpoint(borrower, 0).Dial(launch.Replica(0, 0).Identity())
	tr.must(err)
	defer conn.Close()
	hour, ask := tr.hour(20), new(msg.Ask)
	for satellite := range int32(satellites) {
		all := []*msg.Span{{Start: hour.Unix(), End: hour.Unix() + 3600}}
		ask.Wants = append(ask.Wants, &msg.Want{Satellite: satellite, Hour: hour.Unix() / 3600, EnergyJ: 1, LastCall: true, Time: all})
	}
	tr.await(func(ctx context.Context) error { _, err := wire.NewPartnerClient(conn).Borrow(ctx, ask); return err })
	tr.fault(tr.accord.Cut([]int{0}, links.Reset))
	for satellite := range satellites {
		request := during(fmt.Sprint(satellite), hour, 1)
		if request.Satellite = &satellite; tr.submit(0, request).Window != nil {
			return
		}
	}
	t.Error("after one ask, the lender can place nothing on any satellite in that hour")
}
