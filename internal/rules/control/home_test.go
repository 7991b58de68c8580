package control_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/world/msg"
)

// command has a nation's leader commit a command, and all hear of it.
func (a *accord) command(i int, c *ledger.Command) ledger.Result {
	defer a.run(time.Second)
	return a.leaders[i].commit(c)[0]
}

func (a *accord) cancelOrder(i int, r *ledger.Request) {
	a.command(i, &ledger.Command{Does: &ledger.Command_Cancel{Cancel: r.Id}})
}

func (a *accord) setPolicy(i int, p *ledger.Policy) {
	a.command(i, &ledger.Command{Does: &ledger.Command_Policy{Policy: p}})
}

func (a *accord) giveByHand(i int, g *ledger.Give) ledger.Result {
	g.Id, g.Hour = fmt.Sprint("gift-", a.wall.Milliseconds()), a.Slot.Hour
	return a.command(i, &ledger.Command{Does: &ledger.Command_Give{Give: g}})
}

// idle waits until loans count as unused, and have had time to go back through every nation.
func (a *accord) idle() {
	a.Wait(1801)
	a.run(30 * time.Second)
}

func (a *accord) holding(i int) escrow.Bundle {
	book := a.Nations[i].Ledger.Book()
	return escrow.Bundle{Time: book.Held(0, a.Slot.Hour, i), Budget: book.Balance(0, a.Slot.Hour, i)}
}

func (a *accord) deedCount() int { return len(a.Nations[0].Ledger.Book().Deeds(0, a.Slot.Hour)) }

// requestAt returns an order for exact seconds.
func (a *accord) requestAt(start, durationS, energyJ int64) *ledger.Request {
	r := a.Request(durationS, energyJ)
	r.NotBefore, r.NotAfter = start, start+durationS
	return r
}

// The order needs quota of nations 1 and 2. Only nation 1 lends, and its loan goes back whenever it lies unused.
func TestAQueuedOrderCausesFewDeeds(t *testing.T) {
	for name, c := range map[string]struct {
		withhold func(*accord)
		most     int // deeds, once the first loans have gone back
	}{
		"a lender is at its floor": {func(a *accord) { a.closeOtherLanes(2) }, 0},
		"a lender at its floor answers now first and now last": {func(a *accord) {
			a.closeOtherLanes(2)
			for second := range time.Duration(700) {
				a.after(second*time.Second, func() {
					a.leaders[1].lag, a.leaders[2].lag = 50*time.Millisecond, second%2*500*time.Millisecond
				})
			}
		}, 0},
		"a lender offers what it never lends": {func(a *accord) {
			hour := escrow.Hour(a.Slot.Hour)
			a.leaders[2].answers = func(ask *msg.Ask) *msg.Answer {
				answer := new(msg.Answer)
				for _, want := range ask.Wants {
					spare := new(msg.Spare)
					if answer.Spare = append(answer.Spare, spare); want.Survey {
						spare.Time, spare.EnergyJ = []*msg.Span{{Start: hour.Start, End: hour.End}}, a.FreeJ(2)
					}
				}
				return answer
			}
		}, 30},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAccordOf(t, 3)
			c.withhold(a)
			dealt, r := a.holding(1).Time, a.requestAt(a.Slot.Hour*escrow.HourS+600, 60, a.Charter.Share(0, 0).EnergyJ*5/2)
			r.Queue = true
			if d := a.order(0, r); d.granted() {
				t.Fatal("it was granted")
			}
			a.idle()
			first := a.deedCount()
			a.run(10 * time.Minute)
			a.cancelOrder(0, r)
			if a.idle(); first == 0 || a.deedCount() > first+c.most || !slices.Equal(a.holding(1).Time, dealt) {
				t.Errorf("it caused %d deeds, and its lender has %d s of %d", a.deedCount(), a.holding(1).Time.Len(), dealt.Len())
			}
		})
	}
}

func TestAQueuedOrderThatHasBorrowedInVainIsGrantedOnceItCanBe(t *testing.T) {
	a := newAccordOf(t, 3)
	far := a.closeOtherLanes(2)
	r := a.requestAt(a.Slot.Hour*escrow.HourS+600, 60, a.Charter.Share(0, 0).EnergyJ*5/2)
	r.Queue = true
	serial := a.order(0, r).Order.Serial
	if a.idle(); !a.Nations[0].Ledger.IsQueued(serial) {
		t.Fatal("it is not queued")
	}
	for _, r := range far {
		a.cancelOrder(2, r)
	}
	if a.Nations[0].Ledger.IsQueued(serial) {
		t.Error("it is still queued, though its lender has left its floor")
	}
}

// closeOtherLanes puts a nation at its floor, with an acknowledged order after the Accord's hour on each other satellite.
func (a *accord) closeOtherLanes(i int) (far []*ledger.Request) {
	for satellite := 1; satellite < len(a.Charter.Satellites); satellite++ {
		r := a.Request(1, 0)
		r.Satellite, r.Acknowledge, r.NotBefore, r.NotAfter = int32(satellite), ledger.Request_NOW, r.NotAfter, r.NotAfter+escrow.HourS
		if far = append(far, r); !a.order(i, r).granted() {
			a.T.Fatal("a later order was not granted")
		}
	}
	return far
}

func TestTheFloorFollowsLanesAndBlackoutsAtOnce(t *testing.T) {
	for name, shrink := range map[string]func(*accord){
		"lanes": func(a *accord) { a.closeOtherLanes(1) },
		"blackouts": func(a *accord) {
			for satellite := 1; satellite < len(a.Charter.Satellites); satellite++ {
				pilot := a.Charter.Pilot(satellite)
				a.command(pilot, &ledger.Command{Does: &ledger.Command_Tick{Tick: new(ledger.Tick)}})
				blackout := &flight.Close{Kind: msg.Closures_BLACKOUTS, Subject: int32(satellite), Reason: "a fault"}
				if err := a.command(pilot, &ledger.Command{Does: &ledger.Command_Close{Close: blackout}}).Err; err != nil {
					a.T.Fatal(err)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAccordOf(t, 2)
			if !a.order(0, a.requestAt(a.holding(1).Time[0].Start, 5, 0)).granted() {
				t.Fatal("the first loan was refused")
			}
			if shrink(a); a.order(0, a.Request(5, a.Charter.Share(0, 0).EnergyJ*19/10)).granted() {
				t.Error("the lender gave away the only satellite that it can use")
			}
		})
	}
}

func TestAGiftDoesNotRepayALoanThatOrdersHaveUsed(t *testing.T) {
	a := newAccordOf(t, 2)
	shareJ := a.Charter.Share(0, 0).EnergyJ
	a.order(0, a.Request(5, shareJ*3/2))
	a.idle()
	a.giveByHand(1, &ledger.Give{EnergyJ: shareJ / 4})
	if a.idle(); a.FreeJ(0) != shareJ/4 {
		t.Errorf("%d J are left of a gift of %d", a.FreeJ(0), shareJ/4)
	}
}

func TestOrdersWithNoDeadlineKeepNoLoanOfAnotherHour(t *testing.T) {
	expectLoanBackBesideSmallOrders(newAccordOf(t, 2), 0)
}

// expectLoanBackBesideSmallOrders leaves a loan unused, while its borrower orders one second every quarter of an hour.
func expectLoanBackBesideSmallOrders(a *accord, notAfter int64) {
	share, r := a.holding(1).Budget, a.Request(5, a.Charter.Share(0, 0).EnergyJ*3/2)
	a.order(0, r)
	a.cancelOrder(0, r)
	for range 3 {
		small := a.Request(1, 0)
		small.NotBefore, small.NotAfter = 0, notAfter
		a.Wait(900)
		a.order(0, small)
	}
	if a.run(10 * time.Second); a.holding(1).Budget != share {
		a.T.Errorf("the unused loan has not gone back: the lender has %v of %v", a.holding(1).Budget, share)
	}
}

func TestAReserveKeepsTheOwnShareAndNoLoan(t *testing.T) {
	a := newAccordOf(t, 2)
	own, others := a.holding(0).Time, a.holding(1).Time
	a.setPolicy(0, &ledger.Policy{ReservePercent: 100})
	r := a.requestAt(others[len(others)-1].Start, 10, 0)
	a.order(0, r)
	a.cancelOrder(0, r)
	if a.order(1, a.requestAt(own[0].Start, 4, 0)).granted() {
		t.Error("seconds of a share that is wholly reserved were lent")
	}
	if !a.order(1, a.requestAt(r.NotBefore, 10, 0)).granted() {
		t.Error("the lender can't have its own seconds back")
	}
}

func TestNoFinalRefusalRestsOnASilentPartnersTerms(t *testing.T) {
	for _, policy := range []*ledger.Policy{{ReservePercent: 100}, {RefusedPartners: []int32{0}}, {RefusedSatellites: []int32{0}}} {
		a := newAccordOf(t, 2)
		a.setPolicy(1, policy)
		a.cutOff(1)
		a.run(5 * time.Second)
		if d := a.order(0, a.Request(5, a.Charter.Share(0, 0).EnergyJ+1000)); d.Order.Reason != msg.Reason_PARTNER_UNREACHABLE {
			t.Errorf("after the policy %v, the reason is %v", policy, d.Order.Reason)
		}
	}
}

func TestNoFinalRefusalRestsOnTheTermsInAnUnreadLog(t *testing.T) {
	a := newAccordOf(t, 2)
	a.setPolicy(1, &ledger.Policy{RefusedPartners: []int32{0}})
	a.cutOff(1)
	a.run(5 * time.Second)
	a.Partners[1].Mirror, a.Partners[1].Unread = health.Up, true
	if d := a.order(0, a.beyondShare(1)); !d.Order.Retryable() {
		t.Errorf("the order is %v", d.Order)
	}
}

// The lender bars the borrower, and so answers with no word of its deeds.
func TestNoRefusalIsFinalWhileALogThatMayHoldAGiftIsUnread(t *testing.T) {
	a := newAccordOf(t, 2)
	a.setPolicy(1, &ledger.Policy{RefusedPartners: []int32{0}})
	a.run(time.Second)
	a.Partners[1].Unread = true
	if d := a.order(0, a.beyondShare(1)); !d.Order.Retryable() {
		t.Errorf("the order is %v", d.Order)
	}
}

// Gifts come first, so that each is of its giver's own. Then come orders, cancellations and policies, and in the end all orders are cancelled.
func TestOnceAllIsQuietLoansAreHomeAndGiftsHaveStayed(t *testing.T) {
	const nations = 3
	for seed := range uint64(50) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			a, random := newAccordOf(t, nations), rand.New(rand.NewPCG(seed, 0))
			shareJ := a.Charter.Share(0, 0).EnergyJ
			for giver := range random.IntN(nations) {
				a.giveByHand(giver, &ledger.Give{Receiver: int32(giver+1+random.IntN(nations-1)) % nations, Seconds: 1 + random.Int64N(200), EnergyJ: random.Int64N(shareJ / 2)})
			}
			var owned [nations]escrow.Bundle
			var orders [nations][]*ledger.Request
			for i := range owned {
				owned[i] = a.holding(i)
			}
			for range 12 {
				switch i := random.IntN(nations); random.IntN(5) {
				case 0:
					a.setPolicy(i, []*ledger.Policy{{}, {ReservePercent: 25}, {ReservePercent: 100}, {RefusedSatellites: []int32{0}}, {RefusedPartners: []int32{int32(i+1) % nations}}}[random.IntN(5)])
				case 1:
					if len(orders[i]) > 0 {
						a.cancelOrder(i, orders[i][random.IntN(len(orders[i]))])
					}
				default:
					var reserves [nations]escrow.Bundle
					for j := range reserves {
						reserves[j] = a.heldOfReserve(j)
					}
					r := a.requestAt((a.Slot.Hour+1)*escrow.HourS-60-random.Int64N(600), 1+random.Int64N(50), 10_000+random.Int64N(shareJ*3/2))
					orders[i] = append(orders[i], r)
					a.order(i, r)
					a.run(time.Second)
					for j, before := range reserves {
						if after := a.heldOfReserve(j); after.Time.Len() < before.Time.Len() || !escrow.Covers(after.Budget, before.Budget) {
							t.Fatalf("nation %d has lent of its reserve", j)
						}
					}
				}
			}
			for i := range orders {
				for _, r := range orders[i] {
					a.cancelOrder(i, r)
				}
			}
			a.idle()
			for i, want := range owned {
				if got := a.holding(i); got.Budget != want.Budget || !slices.Equal(got.Time, want.Time) {
					t.Errorf("nation %d has %v and %d s, and owns %v and %d s", i, got.Budget, got.Time.Len(), want.Budget, want.Time.Len())
				}
			}
		})
	}
}

// heldOfReserve returns as much of a nation's own share as it holds, up to its reserve.
func (a *accord) heldOfReserve(i int) escrow.Bundle {
	l, held := a.Nations[i].Ledger, a.holding(i)
	var dealt escrow.Runs
	for block := range a.Charter.Dealt(0, i, a.Slot.Hour*escrow.HourS, (a.Slot.Hour+1)*escrow.HourS) {
		dealt.Add(escrow.Run{Start: block.Start, End: block.End})
	}
	return escrow.Bundle{Time: held.Time.Intersect(dealt).First(dealt.Len() * l.Terms(i).ReservePercent / 100), Budget: escrow.Least(held.Budget, l.Reserve(a.Slot, i))}
}
