package lending_test

import (
	"strings"
	"testing"

	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// borrow plays a whole round for nation 0, as a node does. It returns how many round trips and asks that took.
func (a *accord) borrow(requests ...*ledger.Request) (trips, asks int) {
	view := a.nations[0].View
	view.Declined = lending.NewDeclined()
	return a.playRound(view, requests)
}

func (a *accord) playRound(view lending.View, requests []*ledger.Request) (trips, asks int) {
	for short, tries := true, 0; short; tries++ {
		if tries >= lending.SurveyAfter {
			sent := a.survey(view, requests)
			trips, asks = trips+min(sent, 1), asks+sent
		}
		round := lending.NewRound(view)
		for _, r := range requests {
			round.Add(view.Ledger.Shortfalls(r, nil))
		}
		short = false
		trips, asks = trips+min(len(round.Asks()), 1), asks+len(round.Asks())
		for lender, ask := range round.Asks() {
			seen := view.Before(lender, ask)
			gifts, _ := a.nations[lender].Answer(0, ask)
			a.give(lender, gifts)
			short = view.Weigh(lender, ask, seen) || short
		}
	}
	return trips, asks
}

func (a *accord) survey(view lending.View, requests []*ledger.Request) (asks int) {
	var orders [][]ledger.Demand
	for _, r := range requests {
		orders = append(orders, view.Ledger.Shortfalls(r, nil))
	}
	for lender, ask := range view.Survey(orders) {
		trials := a.nations[lender].Trials(0, ask)
		var results []ledger.Result
		for _, trial := range trials {
			results = append(results, a.apply(lender, &ledger.Command{Does: &ledger.Command_Give{Give: trial}}))
		}
		if len(a.nations[lender].Ledger.Unsigned()) > 0 {
			a.t.Fatal("a survey made a deed")
		}
		view.Declined.Limit(lender, lending.Limits(trials, results))
		asks++
	}
	return asks
}

// drain has a lender give nation 0 its energy of an hour on every satellite but the first.
func (a *accord) drain(lender int, hour int64) {
	for satellite := 1; satellite < len(a.charter.Satellites); satellite++ {
		a.give(lender, []*ledger.Give{{Satellite: int32(satellite), Hour: hour, EnergyJ: a.charter.Share(satellite, lender).EnergyJ}})
	}
}

// nearTheirFloors leaves each lender one imager of five and some of another, so that it can spare about a tenth of one.
func nearTheirFloors(t *testing.T, nations int) (a *accord, spareJ int64) {
	a = newAccordOf(t, nations)
	share := a.charter.Share(0, 0)
	for lender := 1; lender < nations; lender++ {
		imagers := 0
		for satellite, model := range a.charter.Satellites {
			if model.Kind != a.charter.Satellites[0].Kind {
				continue
			}
			if imagers++; imagers > 1 {
				keptJ := map[int]int64{2: share.EnergyJ * 35 / 100}[imagers]
				a.give(lender, []*ledger.Give{{Satellite: int32(satellite), Hour: a.slot.Hour, EnergyJ: share.EnergyJ - keptJ}})
			}
		}
	}
	a.submit(0, a.request(1, share.EnergyJ))
	return a, share.EnergyJ / 10
}

func TestASmallOrderIsNotRefusedWithALargeOneThatMeetsTheFloor(t *testing.T) {
	a, spareJ := nearTheirFloors(t, 2)
	large, small := a.request(5, 5*spareJ), a.request(5, spareJ/2)
	if a.borrow(large, small); a.submit(0, large) || !a.submit(0, small) {
		t.Error("the small order alone should have been granted")
	}
}

func TestLendersNearTheirFloorsCoverAnOrderTogether(t *testing.T) {
	a, spareJ := nearTheirFloors(t, 4)
	r := a.request(5, 2*spareJ)
	if a.borrow(r); !a.submit(0, r) {
		t.Error("each of three lenders could spare half of it, and it was refused")
	}
}

func TestALoanThatHasComeBackCanBeLentAgainAtOnce(t *testing.T) {
	a, spareJ := nearTheirFloors(t, 2)
	for i := range 5 {
		lend := func(energyJ int64) error {
			gift := &ledger.Give{Hour: a.slot.Hour, EnergyJ: energyJ, KeepFloor: true}
			return a.do(1, &ledger.Command{Does: &ledger.Command_Give{Give: gift}}).Err
		}
		if first, second := lend(spareJ*3/4), lend(spareJ*3/4); first != nil || second == nil {
			t.Fatalf("after %d returns, the loan that fits got %v, and the next %v", i, first, second)
		}
		a.give(0, []*ledger.Give{{Receiver: 1, Hour: a.slot.Hour, EnergyJ: spareJ * 3 / 4, Back: true, KeepFloor: true}})
	}
}

// The mirror shows the lender's quota in every hour, but it is at its floor in all but the last.
func TestAWideOrderGetsTheOneHourThatItsLenderCanSpare(t *testing.T) {
	const hours = 8
	a := newAccordOf(t, 2)
	r := a.request(5, 1000)
	r.NotAfter += (hours - 1) * 3600
	for i := range hours {
		if a.submit(0, a.request(1, a.freeJ(0))); i < hours-1 {
			a.drain(1, a.slot.Hour)
		}
		a.slot.Hour++
	}
	if a.borrow(r); !a.submit(0, r) {
		t.Error("it was refused, though the lender would have lent its last hour")
	}
}

// Every lender is at its floor in every hour, but for one lender's last hour in one case.
func TestManyLendersAtTheirFloorsTakeFewRoundTrips(t *testing.T) {
	const nations, hours = many, 8
	a := newAccordOf(t, nations)
	wide, wider := a.request(5, 1000), a.request(5, 1000)
	wide.NotAfter += (hours - 2) * 3600
	wider.NotAfter += (hours - 1) * 3600
	for i := range hours {
		a.submit(0, a.request(1, a.freeJ(0)))
		for lender := 1; lender < nations; lender++ {
			for satellite := int32(1); satellite < int32(len(a.charter.Satellites)) && (i < hours-1 || lender != 3); satellite++ {
				gift := &ledger.Give{Satellite: satellite, Hour: a.slot.Hour, EnergyJ: a.charter.Share(int(satellite), lender).EnergyJ}
				a.apply(lender, &ledger.Command{Does: &ledger.Command_Give{Give: gift}})
			}
		}
		a.slot.Hour++
	}
	for lender := 1; lender < nations; lender++ {
		a.do(lender, &ledger.Command{Does: &ledger.Command_Asked{Asked: new(ledger.Asked)}}) // publishes its deeds
	}
	for _, r := range []*ledger.Request{wide, wider} {
		trips, asks := a.borrow(r)
		if granted := a.submit(0, r); granted != (r == wider) || trips > 6 || asks > nations+5 {
			t.Errorf("granted: %t, after %d round trips and %d asks", granted, trips, asks)
		}
	}
}

// In each hour but the last, the lender can spare some of what the order needs.
func TestAWideOrderPassesHoursOfWhichTooLittleCanBeSpared(t *testing.T) {
	const hours = 8
	a := newAccordOf(t, 2)
	share := a.charter.Share(0, 1)
	r := a.request(5, share.EnergyJ*9/10)
	r.NotAfter += (hours - 1) * 3600
	for i := range hours {
		a.submit(0, a.request(1, a.freeJ(0)))
		for satellite, imagers := 1, 1; satellite < len(a.charter.Satellites) && i < hours-1; satellite++ {
			if a.charter.Satellites[satellite].Kind == a.charter.Satellites[0].Kind {
				imagers++
				keptJ := map[int]int64{2: share.EnergyJ * 35 / 100, 3: share.EnergyJ * int64(i/4)}[imagers]
				a.give(1, []*ledger.Give{{Satellite: int32(satellite), Hour: a.slot.Hour, EnergyJ: max(1, share.EnergyJ-keptJ)}})
			}
		}
		a.slot.Hour++
	}
	if a.borrow(r); !a.submit(0, r) {
		t.Error("it was refused, though the lender would have lent its last hour")
	}
}

func TestAnOrderThatASurveyLeftOutIsNotRefused(t *testing.T) {
	a := newAccordOf(t, 2)
	var orders [][]ledger.Demand
	for satellite := range a.charter.Satellites {
		within := escrow.Run{Start: a.now, End: a.now + a.charter.HorizonS}
		budget := charter.Budget{EnergyJ: a.charter.Share(satellite, 0).EnergyJ + 1}
		orders = append(orders, []ledger.Demand{{Placement: ledger.Placement{Satellite: satellite, Range: within}, DurationS: 1, Budget: budget}})
	}
	view := a.nations[0].View
	view.Declined = lending.NewDeclined()
	view.Survey(orders)
	view.Declined.PassOver(1)
	if !view.Hopeless(orders[0], false) || view.Hopeless(orders[len(orders)-1], false) {
		t.Error("only an order whose hours were all surveyed may be refused")
	}
}

// Two windows are asked for together, and the floor allows only the shorter.
func TestTheFloorWithholdsALongWindowAndNotAShortOneWithIt(t *testing.T) {
	a, _ := nearTheirFloors(t, 2)
	free := a.nations[1].Ledger.Free(0, a.slot.Hour).Time
	want := &msg.Want{Hour: a.slot.Hour, Time: []*msg.Span{{Start: free[0].Start, End: free[0].Start + 5}}}
	for _, run := range free[1:] {
		want.Time = append(want.Time, &msg.Span{Start: run.Start, End: run.End})
	}
	a.deliver(0, map[int]*msg.Ask{1: {Wants: []*msg.Want{want}}})
	if left := a.nations[1].Ledger.Free(0, a.slot.Hour).Time; len(left) == 0 || left[0].Start == free[0].Start {
		t.Errorf("of %v, the lender kept %v", free, left)
	}
}

// The lender is at its floor, and has the seconds for only a few orders here. The rest of its energy is no part of that floor.
func TestWhatIsNoPartOfTheFloorIsLentThoughMoreWasAsked(t *testing.T) {
	for _, nations := range []int{2, 3} {
		a := newAccordOf(t, nations)
		share := a.charter.Share(0, 1)
		for lender := 1; lender < nations; lender++ {
			a.drain(lender, a.slot.Hour)
			free := a.nations[lender].Ledger.Free(0, a.slot.Hour).Time
			a.give(lender, []*ledger.Give{{Hour: a.slot.Hour, Seconds: free.Len() - share.EnergyJ/2/200}})
		}
		a.submit(0, a.request(1, a.freeJ(0)))
		large, small := a.request(5, share.EnergyJ*8/10), a.request(5, share.EnergyJ/10)
		if nations == 2 {
			if a.borrow(large, small); a.submit(0, large) || !a.submit(0, small) {
				t.Error("the small order alone should have been granted")
			}
		} else if a.borrow(large); !a.submit(0, large) {
			t.Error("each of two lenders could spare half of the large order, and it was refused")
		}
	}
}

// The lender is at its floor, and holds a loan of the borrower's, which is no part of that.
func TestALoanComesBackFromALenderAtItsFloorThoughMoreWasAsked(t *testing.T) {
	a := newAccordOf(t, 2)
	share := a.charter.Share(0, 1)
	a.drain(1, a.slot.Hour)
	a.give(0, []*ledger.Give{{Receiver: 1, Hour: a.slot.Hour, EnergyJ: share.EnergyJ / 5}})
	a.submit(0, a.request(1, a.freeJ(0)))
	large, small := a.request(5, share.EnergyJ/2), a.request(5, share.EnergyJ/10)
	if a.borrow(large, small); a.submit(0, large) || !a.submit(0, small) {
		t.Error("the small order alone should have been granted")
	}
}

// The lender's floor leaves it 100 J to spare, which is less than a typical order.
func TestATinyOrderIsNotRefusedWithALargeOneThatMeetsTheFloor(t *testing.T) {
	for _, company := range []string{"alone", "with a large one", "with a large one, among many"} {
		a := newAccordOf(t, 2)
		if strings.HasSuffix(company, "many") {
			a = newAccordOf(t, 14)
			for _, n := range a.nations[2:] {
				n.away = true
			}
		}
		share := a.charter.Share(0, 1)
		a.drain(1, a.slot.Hour)
		a.give(1, []*ledger.Give{{Hour: a.slot.Hour, EnergyJ: share.EnergyJ - 1600 - 300}})
		a.submit(0, a.request(1, a.freeJ(0)))
		orders := []*ledger.Request{a.request(1, 100)}
		if company != "alone" {
			orders = append(orders, a.request(5, 1000))
		}
		if a.borrow(orders...); !a.submit(0, orders[0]) {
			t.Errorf("the tiny order was refused %s", company)
		}
	}
}

// coverWithRemainders has four lenders' floors leave each 300 J to spare. The other nations are away.
func coverWithRemainders(t *testing.T, nations int) {
	a := newAccordOf(t, nations)
	for lender := 1; lender < nations; lender++ {
		if a.nations[lender].away = lender > 4; lender <= 4 {
			a.drain(lender, a.slot.Hour)
			// That pays for 11 s, of which orders of one typical length can use 10.
			a.give(lender, []*ledger.Give{{Hour: a.slot.Hour, EnergyJ: a.charter.Share(0, lender).EnergyJ - 2000 - 300}})
		}
	}
	a.submit(0, a.request(1, a.freeJ(0)))
	r := a.request(5, 1000)
	if a.borrow(r); !a.submit(0, r) {
		t.Error("the order was refused")
	}
	for lender := 1; lender <= 4; lender++ {
		if a.freeJ(lender) < 2000 {
			t.Fatalf("nation %d has only %d J left", lender, a.freeJ(lender))
		}
	}
}

func TestLendersCoverAnOrderWithTheRemaindersOfTheirFloors(t *testing.T) { coverWithRemainders(t, 7) }

func TestAmongManyNationsLendersCoverAnOrderWithRemainders(t *testing.T) {
	if !knownbug.Open(t, 153, `the order was refused`) {
		coverWithRemainders(t, 14)
	}
}
