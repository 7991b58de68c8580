package control_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// drain has a lender give nation 0 its energy of an hour on every satellite but the first.
func (a *accord) drain(lender int, hour int64) {
	for satellite := 1; satellite < len(a.Charter.Satellites); satellite++ {
		a.Give(lender, []*ledger.Give{{Satellite: int32(satellite), Hour: hour, EnergyJ: a.Charter.Share(satellite, lender).EnergyJ}})
	}
}

// nearTheirFloors leaves each lender one imager of five and some of another, so that it can spare about a tenth of one.
func nearTheirFloors(t *testing.T, nations int) (a *accord, spareJ int64) {
	a = newAccordOf(t, nations)
	share := a.Charter.Share(0, 0)
	for lender := 1; lender < nations; lender++ {
		imagers := 0
		for satellite, model := range a.Charter.Satellites {
			if model.Kind != a.Charter.Satellites[0].Kind {
				continue
			}
			if imagers++; imagers > 1 {
				keptJ := map[int]int64{2: share.EnergyJ * 35 / 100}[imagers]
				a.Give(lender, []*ledger.Give{{Satellite: int32(satellite), Hour: a.Slot.Hour, EnergyJ: share.EnergyJ - keptJ}})
			}
		}
	}
	a.Submit(0, a.Request(1, share.EnergyJ))
	return a, share.EnergyJ / 10
}

func TestASmallOrderIsNotRefusedWithALargeOneThatMeetsTheFloor(t *testing.T) {
	a, spareJ := nearTheirFloors(t, 2)
	large, small := a.Request(5, 5*spareJ), a.Request(5, spareJ/2)
	if granted := a.settle(large, small); granted[large] || !granted[small] {
		t.Error("the small order alone should have been granted")
	}
}

func TestLendersNearTheirFloorsCoverAnOrderTogether(t *testing.T) {
	a, spareJ := nearTheirFloors(t, 4)
	r := a.Request(5, 2*spareJ)
	if !a.settle(r)[r] {
		t.Error("each of three lenders could spare half of it, and it was refused")
	}
}

func TestTheQuoteThatFollowsALoanIsWhatTheFloorStillAllows(t *testing.T) {
	a, spareJ := nearTheirFloors(t, 2)
	borrow := func(energyJ int64) (left *msg.Spare) {
		ask := &msg.Ask{Early: true, Wants: []*msg.Want{{Hour: a.Slot.Hour, EnergyJ: energyJ}}}
		a.leaders[0].ask(control.Ask{Lender: 1, Ask: ask}, func(answer *msg.Answer) { left = answer.Spare[0] })
		a.run(2 * roundTrip)
		return left
	}
	first := borrow(spareJ / 2)
	if first.GetLastDeed() == 0 || first.EnergyJ == 0 {
		t.Fatalf("after a loan of half of what can be spared, the quote is %v", first)
	}
	if second := borrow(first.EnergyJ); second.GetLastDeed() <= first.LastDeed || second.EnergyJ != 0 {
		t.Errorf("asked for the %d J that it had quoted, the lender went from deed %d to %d, and has %d J left", first.EnergyJ, first.LastDeed, second.GetLastDeed(), second.GetEnergyJ())
	}
}

func TestTheQuoteThatFollowsALoanOfSecondsHasTheFloorToo(t *testing.T) {
	a, spareJ := nearTheirFloors(t, 2)
	block, left := a.freeTime(1)[3], new(msg.Spare)
	ask := &msg.Ask{Early: true, Wants: []*msg.Want{{Hour: a.Slot.Hour, Time: []*msg.Span{{Start: block.Start, End: block.End}}}}}
	a.leaders[0].ask(control.Ask{Lender: 1, Ask: ask}, func(answer *msg.Answer) { left = answer.Spare[0] })
	if a.run(2 * roundTrip); left.LastDeed == 0 || left.EnergyJ > 2*spareJ || left.Floor == nil {
		t.Errorf("it can spare about %d J, and the quote is %v", spareJ, left)
	}
}

func TestALoanThatHasComeBackCanBeLentAgainAtOnce(t *testing.T) {
	a, spareJ := nearTheirFloors(t, 2)
	for i := range 5 {
		lend := func(energyJ int64) error {
			gift := &ledger.Give{Hour: a.Slot.Hour, EnergyJ: energyJ, KeepFloor: true}
			return a.Do(1, &ledger.Command{Does: &ledger.Command_Give{Give: gift}}).Err
		}
		if first, second := lend(spareJ*3/4), lend(spareJ*3/4); first != nil || second == nil {
			t.Fatalf("after %d returns, the loan that fits got %v, and the next %v", i, first, second)
		}
		a.Give(0, []*ledger.Give{{Receiver: 1, Hour: a.Slot.Hour, EnergyJ: spareJ * 3 / 4, Back: true, KeepFloor: true}})
	}
}

// The mirror shows the lender's quota in every hour, but it is at its floor in all but the last.
func TestAWideOrderGetsTheOneHourThatItsLenderCanSpare(t *testing.T) {
	const hours = 8
	a := newAccordOf(t, 2)
	r := a.Request(5, 1000)
	r.NotAfter += (hours - 1) * 3600
	for i := range hours {
		if a.Submit(0, a.Request(1, a.FreeJ(0))); i < hours-1 {
			a.drain(1, a.Slot.Hour)
		}
		a.Slot.Hour++
	}
	if !a.settle(r)[r] {
		t.Error("it was refused, though the lender would have lent its last hour")
	}
}

// Every lender is at its floor in every hour, but for one lender's last hour. The floors leave remainders, which
// add up to a small order and not to a large one.
func TestManyLendersAtTheirFloorsGiveTrueAnswersInFewRoundTrips(t *testing.T) {
	const nations, hours = many, 8
	a := newAccordOf(t, nations)
	wide, wider, small := a.Request(5, 5000), a.Request(5, 5000), a.Request(5, 1000)
	wide.NotAfter += (hours - 2) * 3600
	wider.NotAfter += (hours - 1) * 3600
	for i := range hours {
		a.Submit(0, a.Request(1, a.FreeJ(0)))
		for lender := 1; lender < nations; lender++ {
			for satellite := int32(1); satellite < int32(len(a.Charter.Satellites)) && (i < hours-1 || lender != 3); satellite++ {
				gift := &ledger.Give{Id: fmt.Sprint(i, "-", satellite), Satellite: satellite, Hour: a.Slot.Hour, EnergyJ: a.Charter.Share(int(satellite), lender).EnergyJ}
				a.Apply(lender, &ledger.Command{Does: &ledger.Command_Give{Give: gift}})
			}
		}
		a.Slot.Hour++
	}
	for lender := 1; lender < nations; lender++ {
		a.Do(lender, &ledger.Command{Does: &ledger.Command_Asked{Asked: new(ledger.Asked)}}) // publishes its deeds
	}
	// Two asks in vain, one survey of each lender, and one ask of each lender that the order needs.
	for i, r := range []*ledger.Request{wide, wider, small} {
		a.run(5 * time.Second)
		began, asked := a.wall, a.asks
		granted := a.settle(r)[r]
		if trips, asks := (a.wall-began)/roundTrip, a.asks-asked; granted != (r != wide) || trips > 6 || asks > nations+[]int{5, 5, 15}[i] {
			t.Errorf("order %d is granted: %t, after %d round trips and %d asks", i, granted, trips, asks)
		}
	}
}

// In each hour but the last, the lender can spare some of what the order needs.
func TestAWideOrderPassesHoursOfWhichTooLittleCanBeSpared(t *testing.T) {
	const hours = 8
	a := newAccordOf(t, 2)
	share := a.Charter.Share(0, 1)
	r := a.Request(5, share.EnergyJ*9/10)
	r.NotAfter += (hours - 1) * 3600
	for i := range hours {
		a.Submit(0, a.Request(1, a.FreeJ(0)))
		for satellite, imagers := 1, 1; satellite < len(a.Charter.Satellites) && i < hours-1; satellite++ {
			if a.Charter.Satellites[satellite].Kind == a.Charter.Satellites[0].Kind {
				imagers++
				keptJ := map[int]int64{2: share.EnergyJ * 35 / 100, 3: share.EnergyJ * int64(i/4)}[imagers]
				a.Give(1, []*ledger.Give{{Satellite: int32(satellite), Hour: a.Slot.Hour, EnergyJ: max(1, share.EnergyJ-keptJ)}})
			}
		}
		a.Slot.Hour++
	}
	if !a.settle(r)[r] {
		t.Error("it was refused, though the lender would have lent its last hour")
	}
}

// The lender is at its floor, and has the seconds for only a few orders here. The rest of its energy is no part of that floor.
func TestWhatIsNoPartOfTheFloorIsLentThoughMoreWasAsked(t *testing.T) {
	for _, nations := range []int{2, 3} {
		a := newAccordOf(t, nations)
		share := a.Charter.Share(0, 1)
		for lender := 1; lender < nations; lender++ {
			a.drain(lender, a.Slot.Hour)
			free := a.Nations[lender].Ledger.Free(0, a.Slot.Hour).Time
			a.Give(lender, []*ledger.Give{{Hour: a.Slot.Hour, Seconds: free.Len() - share.EnergyJ/2/200}})
		}
		a.Submit(0, a.Request(1, a.FreeJ(0)))
		large, small := a.Request(5, share.EnergyJ*8/10), a.Request(5, share.EnergyJ/10)
		if nations == 2 {
			if granted := a.settle(large, small); granted[large] || !granted[small] {
				t.Error("the small order alone should have been granted")
			}
		} else if !a.settle(large)[large] {
			t.Error("each of two lenders could spare half of the large order, and it was refused")
		}
	}
}

// The lender is at its floor, and holds a loan of the borrower's, which is no part of that.
func TestALoanComesBackFromALenderAtItsFloorThoughMoreWasAsked(t *testing.T) {
	a := newAccordOf(t, 2)
	share := a.Charter.Share(0, 1)
	a.drain(1, a.Slot.Hour)
	a.Give(0, []*ledger.Give{{Receiver: 1, Hour: a.Slot.Hour, EnergyJ: share.EnergyJ / 5}})
	a.Submit(0, a.Request(1, a.FreeJ(0)))
	large, small := a.Request(5, share.EnergyJ/2), a.Request(5, share.EnergyJ/10)
	if granted := a.settle(large, small); granted[large] || !granted[small] {
		t.Error("the small order alone should have been granted")
	}
}

// The lender's floor leaves it 100 J to spare, which is less than a typical order.
func TestATinyOrderIsNotRefusedWithALargeOneThatMeetsTheFloor(t *testing.T) {
	for _, company := range []string{"alone", "with a large one", "with a large one, among many"} {
		a := newAccordOf(t, 2)
		if strings.HasSuffix(company, "many") {
			a = newAccordOf(t, 14)
			for i := 2; i < len(a.Nations); i++ {
				a.bar(i)
			}
		}
		share := a.Charter.Share(0, 1)
		a.drain(1, a.Slot.Hour)
		a.Give(1, []*ledger.Give{{Hour: a.Slot.Hour, EnergyJ: share.EnergyJ - 1600 - 300}})
		a.Submit(0, a.Request(1, a.FreeJ(0)))
		orders := []*ledger.Request{a.Request(1, 100)}
		if company != "alone" {
			orders = append(orders, a.Request(5, 1000))
		}
		if !a.settle(orders...)[orders[0]] {
			t.Errorf("the tiny order was refused %s", company)
		}
	}
}

// coverWithRemainders has four lenders' floors leave each 300 J to spare. The other nations lend nothing.
func coverWithRemainders(t *testing.T, nations int) {
	a := newAccordOf(t, nations)
	for lender := 1; lender < nations; lender++ {
		if lender > 4 {
			a.bar(lender)
		} else {
			a.drain(lender, a.Slot.Hour)
			// That pays for 11 s, of which orders of one typical length can use 10.
			a.Give(lender, []*ledger.Give{{Hour: a.Slot.Hour, EnergyJ: a.Charter.Share(0, lender).EnergyJ - 2000 - 300}})
		}
	}
	a.Submit(0, a.Request(1, a.FreeJ(0)))
	r := a.Request(5, 1000)
	if !a.settle(r)[r] {
		t.Error("the order was refused")
	}
	for lender := 1; lender <= 4; lender++ {
		if a.FreeJ(lender) < 2000 {
			t.Fatalf("nation %d has only %d J left", lender, a.FreeJ(lender))
		}
	}
}

func TestLendersCoverAnOrderWithTheRemaindersOfTheirFloors(t *testing.T) { coverWithRemainders(t, 7) }

func TestAmongManyNationsLendersCoverAnOrderWithRemainders(t *testing.T) {
	coverWithRemainders(t, 14)
}

// The lender is at its floor in every hour of the horizon but one, and the orders need more wants surveyed than an ask holds.
func TestAnOrderThatASurveyLeftOutIsNotRefused(t *testing.T) {
	const hours = 68
	a := newAccordOf(t, 2)
	var orders []*ledger.Request
	for satellite, model := range a.Charter.Satellites {
		if model.Kind == charter.Imaging {
			shareJ := a.Charter.Share(satellite, 0).EnergyJ
			r := a.Request(5, shareJ*7/4)
			r.Satellite, r.NotAfter, orders = int32(satellite), r.NotAfter+(hours-1)*escrow.HourS, append(orders, r)
			for hour := range int64(hours - 1) {
				a.Give(1, []*ledger.Give{{Satellite: int32(satellite), Hour: a.Slot.Hour + hour, EnergyJ: shareJ * 73 / 100}})
			}
		}
	}
	// Nation 1 has too little left of the other satellites' last hour for these orders, and enough for its floor.
	for _, r := range orders[:len(orders)-1] {
		own := a.Request(1, a.Charter.Share(int(r.Satellite), 1).EnergyJ*3/10)
		own.Satellite, own.NotBefore, own.NotAfter = r.Satellite, r.NotAfter-escrow.HourS, r.NotAfter
		a.Submit(1, own)
	}
	for _, r := range orders {
		r.NotBefore += 4 * escrow.HourS // beyond six hours the floor is a half
	}
	granted := a.settle(orders...)
	for i, r := range orders {
		if granted[r] != (i == len(orders)-1) {
			t.Errorf("order %d of %d is granted: %t", i+1, len(orders), granted[r])
		}
	}
}
