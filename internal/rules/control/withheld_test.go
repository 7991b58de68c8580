package control_test

import (
	"slices"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// requestFor is an order for just some seconds.
func (a *accord) requestFor(start, durationS int64) *ledger.Request {
	r := a.Request(durationS, 0)
	r.NotBefore, r.NotAfter = start, start+durationS
	return r
}

func (a *accord) freeTime(i int) escrow.Runs { return a.Nations[i].Ledger.Free(0, a.Slot.Hour).Time }

// lendSeconds has nation 1 lend nation 0 some runs by hand.
func (a *accord) lendSeconds(runs ...escrow.Run) {
	gift := &ledger.Give{Hour: a.Slot.Hour}
	for _, run := range runs {
		gift.Time = append(gift.Time, &msg.Span{Start: run.Start, End: run.End})
	}
	a.Give(1, []*ledger.Give{gift})
}

// belowItsFloor leaves nation 1 only the first imager, and there only runs of the given lengths, each at the end of a block.
// So it lends no second that a window of a typical length needs.
func belowItsFloor(t *testing.T, lengthsS ...int64) (*accord, escrow.Runs) {
	a := newAccordOf(t, 2)
	a.drain(1, a.Slot.Hour)
	blocks := slices.Clone(a.freeTime(1))
	for i, lengthS := range lengthsS {
		blocks[1+i].End -= lengthS
	}
	a.lendSeconds(blocks...)
	return a, slices.Clone(a.freeTime(1))
}

func TestALenderThatWithholdsEnergyIsStillAskedForStorageAndSeconds(t *testing.T) {
	for _, lacks := range []string{"storage", "seconds"} {
		a := newAccordOf(t, 2)
		a.drain(1, a.Slot.Hour)
		a.Give(1, []*ledger.Give{{Hour: a.Slot.Hour, EnergyJ: a.FreeJ(1) - 1600}})
		a.Submit(0, a.Request(1, a.FreeJ(0)))
		large, other := a.Request(5, 1600), a.requestFor(a.freeTime(1)[1].Start, 5)
		if lacks == "storage" {
			other = a.Request(5, 0)
			other.StorageMb = a.Nations[0].Ledger.FreeBudget(0, a.Slot.Hour).StorageMB + 1
		}
		if granted := a.settle(large, other); granted[large] || !granted[other] {
			t.Errorf("an order that lacks only %s is refused with one that the floor keeps energy from", lacks)
		}
	}
}

// Of a run of 11 s, the floor can spare the last. The long order is booked on it first.
func TestAShortWindowIsNotRefusedWithALongOneAroundIt(t *testing.T) {
	a, runs := belowItsFloor(t, 11)
	long, short := a.requestFor(runs[0].End-5, 5), a.requestFor(runs[0].End-1, 1)
	if granted := a.settle(long, short); granted[long] || !granted[short] {
		t.Errorf("the long order is granted: %t, and the short one: %t", granted[long], granted[short])
	}
}

func TestTheFloorWithholdsNoWindowForAnothersSake(t *testing.T) {
	for _, other := range []string{"earlier", "adjoining"} {
		a, runs := belowItsFloor(t, 8, 11)
		spare, needed := a.requestFor(runs[1].Start, 1), a.requestFor(runs[0].Start, 1)
		if other == "adjoining" {
			needed = a.requestFor(runs[1].Start+1, 1)
		}
		if granted := a.settle(spare, needed); granted[needed] || !granted[spare] {
			t.Errorf("%s: the second that the floor needs is granted: %t, and the spare one: %t", other, granted[needed], granted[spare])
		}
	}
}

func TestALenderAtItsFloorGivesAnyNumberOfRuns(t *testing.T) {
	a, runs := belowItsFloor(t, append(slices.Repeat([]int64{1}, 40), 8)...)
	var orders []*ledger.Request
	for _, run := range runs {
		orders = append(orders, a.requestFor(run.Start, run.Len()))
	}
	if a.settle(orders...); !slices.Equal(a.freeTime(1), runs[40:]) {
		t.Errorf("the lender kept %v", a.freeTime(1))
	}
}

// afterRuns leaves nation 1 some runs, and nation 0 no seconds before the last of them. It returns an order that ends with that run.
func afterRuns(t *testing.T, durationS int64, lengthsS ...int64) (*accord, *ledger.Request) {
	a, runs := belowItsFloor(t, lengthsS...)
	last := runs[len(runs)-1]
	for _, run := range slices.Clone(a.freeTime(0)) {
		if run.Start < last.Start && !a.Submit(0, a.requestFor(run.Start, run.Len())) {
			t.Fatalf("nation 0 could not use %v", run)
		}
	}
	r := a.Request(durationS, 0)
	r.NotAfter = last.End
	return a, r
}

func TestAnOrderFindsTheOneSecondThatAFloorCanSpare(t *testing.T) {
	a, r := afterRuns(t, 1, append(slices.Repeat([]int64{8}, 10), 11)...)
	if !a.settle(r)[r] {
		t.Error("the order was refused")
	}
}

// ownSecondsLast has an order of 5 s meet some runs, then ten that the lender's floor needs, and then a loan of its own nation's.
func ownSecondsLast(t *testing.T, firstS ...int64) (*accord, *ledger.Request) {
	a, r := afterRuns(t, 5, append(firstS, slices.Repeat([]int64{8}, 10)...)...)
	loan := &msg.Span{Start: r.NotAfter + 2, End: r.NotAfter + 7}
	a.Give(0, []*ledger.Give{{Receiver: 1, Hour: a.Slot.Hour, Time: []*msg.Span{loan}}})
	r.NotAfter = loan.End
	return a, r
}

func TestALenderAtItsFloorGivesBackTheBorrowersOwnSeconds(t *testing.T) {
	for name, firstS := range map[string][]int64{"nothing": nil, "scraps": {1, 1, 1, 1, 1}, "runs with a second to spare": {11, 11, 11, 11, 11, 11}} {
		if a, r := ownSecondsLast(t, firstS...); !a.settle(r)[r] {
			t.Errorf("after %s, the order was refused", name)
		}
	}
}

// The floor can spare the short order's second. That order needs energy that the other has booked.
func TestAnOrderFindsItsWindowThoughASurveyTriedAShorterOnes(t *testing.T) {
	a, r := ownSecondsLast(t, 1)
	short := a.requestFor(a.freeTime(1)[0].Start, 1)
	r.EnergyJ, short.EnergyJ = 1, a.FreeJ(0)+a.FreeJ(1)
	if !a.settle(r, short)[r] {
		t.Error("the order was refused")
	}
}

// The lender is at its floor, and answers before our deed has come.
func TestALenderAtItsFloorIsAskedAgainIfOurLoanCrossedItsAnswer(t *testing.T) {
	a := newAccordOf(t, 2)
	a.drain(1, a.Slot.Hour)
	r := a.Request(5, a.FreeJ(0))
	a.Apply(0, &ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Receiver: 1, Hour: a.Slot.Hour, EnergyJ: 1000}}})
	if !a.settle(r)[r] {
		t.Error("the order was refused")
	}
}

// The lender's floor keeps all its seconds of some hours, and none of the next. Other orders can use only the ends of those hours.
func TestAnOrderReachesALateHourThoughLaterOrdersAreSurveyedWithIt(t *testing.T) {
	const hours = 4
	a := newAccordOf(t, 2)
	r := a.Request(5, 0)
	r.NotAfter += (hours - 1) * escrow.HourS
	var orders []*ledger.Request
	for i := range hours {
		free := slices.Clone(a.freeTime(1))
		for _, run := range slices.Clone(a.freeTime(0)) {
			a.Submit(0, a.requestFor(run.Start, run.Len()))
		}
		if i < hours-1 {
			a.drain(1, a.Slot.Hour)
			for j := range free {
				free[j].End -= min(free[j].Len(), 8)
			}
			a.lendSeconds(slices.DeleteFunc(free, func(run escrow.Run) bool { return run.Len() == 0 })...)
			for _, run := range slices.Clone(a.freeTime(0)) {
				a.Submit(0, a.requestFor(run.Start, run.Len()))
			}
			orders = append(orders, a.requestFor(a.freeTime(1)[20].Start, 4))
		}
		a.Slot.Hour++
	}
	if !a.settle(append(orders, r)...)[r] {
		t.Error("the order was refused")
	}
}

// The floor needs every run of 6 s, and can spare one run of 4 s or one of 5 s. It must not spend that on the shorter.
func TestAnOrderFindsItsWindowThoughAFloorCouldSpareAShorterOneInstead(t *testing.T) {
	a, r := afterRuns(t, 5, slices.Concat(slices.Repeat([]int64{6}, 26), slices.Repeat([]int64{4}, 8), slices.Repeat([]int64{5}, 6))...)
	a.Give(0, []*ledger.Give{{Receiver: 1, Satellite: 1, Hour: a.Slot.Hour, EnergyJ: a.Charter.Share(1, 1).EnergyJ}})
	if !a.settle(r)[r] {
		t.Error("the order was refused")
	}
}

func TestALenderIsNotAskedAgainForSecondsThatItsFloorKeeps(t *testing.T) {
	a, r := afterRuns(t, 5, 8, 8, 8)
	if a.settle(r)[r] || a.asks != 1 {
		t.Errorf("it took %d asks, or was granted", a.asks)
	}
}

// All of a lender's runs are asked for together, and the floor allows only some.
func TestTheFloorWithholdsALongWindowAndNotAShortOneWithIt(t *testing.T) {
	a, _ := nearTheirFloors(t, 2)
	free := a.freeTime(1)
	long, short := a.requestFor(free[1].Start, free[len(free)-1].End-free[1].Start), a.requestFor(free[0].Start, 5)
	if granted := a.settle(long, short); granted[long] || !granted[short] {
		t.Errorf("the long order is granted: %t, and the short one: %t", granted[long], granted[short])
	}
}
