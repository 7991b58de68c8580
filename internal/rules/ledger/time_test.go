package ledger_test

import (
	"errors"
	"testing"

	"pgregory.net/rapid"

	"accord.example/boreal/internal/lab/seeds"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/rules/timekeeping"
	"accord.example/boreal/internal/world/msg"
)

const yearS = 365 * 24 * hourS

// leap restarts all of a nation's machines with clocks that are ahead.
func (w *world) leap(n int, byS int64) {
	nation := w.nations[n]
	nation.leadS += byS
	w.commit(n, &ledger.Batch{Now: w.now + nation.leadS, CountedFrom: w.now + nation.leadS, Era: nation.Era()})
	w.tick(n)
}

// standStill keeps down a nation that is ahead. Its ledger then runs on from where it stopped.
func (w *world) standStill(n int, until int64) {
	w.nations[n].leadS -= until - w.now
	w.wait(until)
}

// setTime gives a nation the true time, as its administrator.
func (w *world) setTime(n int) error {
	set := &ledger.SetTime{To: w.now, Era: w.nations[n].Era(), Why: "the clocks were wrong"}
	err := w.do(n, &ledger.Command{By: "desk", Does: &ledger.Command_SetTime{SetTime: set}}).Err
	if err == nil {
		w.nations[n].leadS = 0
		w.tick(n)
	}
	return err
}

func TestNoWindowIsGrantedByATimeThatIsHoursOld(t *testing.T) {
	w := newWorld(t)
	w.now += 3 * hourS // the nation was down
	n := w.nations[0]
	submit := &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: &ledger.Request{Id: "a", DurationS: 5}}}}
	give := &ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Receiver: 1, Hour: w.start/hourS + 1, EnergyJ: 1}}}
	for _, result := range n.Apply(n.store, &ledger.Batch{Commands: []*ledger.Command{submit, give}}).Results {
		if !errors.Is(result.Err, ledger.ErrNotReady) {
			t.Errorf("at %s a batch without a time got %+v", w.clock(w.now), result)
		}
	}
}

func TestOneWrongTimeDeletesNothingAndIsNotForEver(t *testing.T) {
	w := newWorld(t)
	saved := w.order(0, &ledger.Request{Id: "saved", DurationS: 1, EnergyJ: 1 << 30})
	w.must(w.give(0, &ledger.Give{Id: "gift", Receiver: 1, Hour: w.start/hourS + 5, EnergyJ: 1000}).Err)
	held := w.nations[0].FreeBudget(0, w.start/hourS+5)
	w.leap(0, yearS)
	w.wait(w.now + 2*hourS)
	w.must(w.setTime(0))

	if left := w.orders(0); len(left) != 1 || left[0].Serial != saved.Serial {
		t.Errorf("the leap has left the orders %v", left)
	}
	if free := w.nations[0].FreeBudget(0, w.start/hourS+5); free != held {
		t.Errorf("it had %v free after its gift, and now has %v", held, free)
	}
	if w.must(w.hear(1, 0, false)); w.nations[1].LastDeed(0) != 1 {
		t.Error("its log has lost the deed that its partner had yet to hear")
	}
	if o := w.order(0, &ledger.Request{Id: "soon", DurationS: 1, NotAfter: w.now + 6*hourS}); o.Start < w.now || o.Start > w.now+6*hourS {
		t.Errorf("an order for the next six hours is %v", o)
	}
}

// Nation 0's time leaps and is set back, again and again. The satellite's clock may go with it.
func TestPromisesHoldThoughTheTimeLeapsAndIsSetBack(t *testing.T) {
	seeds.Check(t, func(t *rapid.T) {
		w := newWalk(t)
		shared := rapid.Bool().Draw(t, "the satellite leaps too")
		w.disputed = shared // it may then refuse what is out of order by its own clock
		for range rapid.IntRange(20, 60).Draw(t, "steps") {
			switch turn := rapid.Uint16().Draw(t, "turn") % 8; {
			case turn != 3:
				w.step(t, max(int(turn)-5, 0))
			case w.nations[0].leadS == 0:
				w.leap(0, rapid.SampledFrom([]int64{hourS, 3 * hourS, 30 * hourS, yearS}).Draw(t, "leap"))
				if shared && w.nations[0].leadS <= 3*hourS {
					w.skewS = w.nations[0].leadS
				}
			default:
				w.standStill(0, w.now+rapid.Int64Range(0, 59).Draw(t, "minutes down")*60)
				w.must(w.setTime(0))
			}
			w.check()
		}
		if w.nations[0].leadS != 0 {
			w.must(w.setTime(0))
		}
		w.skewS = 0
		w.reboot(w.disks[0])
		w.settle()
		w.check()
	})
}

func TestATimeOfAnEarlierEraMovesNothing(t *testing.T) {
	w := newWorld(t)
	w.leap(0, yearS)
	w.must(w.setTime(0))
	again := &ledger.Command{Does: &ledger.Command_SetTime{SetTime: &ledger.SetTime{To: w.now - 60, Why: "a repeat"}}}
	results := w.commit(0, &ledger.Batch{Now: w.now + yearS, Commands: []*ledger.Command{again}})
	if now := w.nations[0].Now(); now != w.now || results[0].Err != nil || w.nations[0].Era() != 1 {
		t.Errorf("the time is %s, and a repeated setting got %v", w.clock(now), results[0].Err)
	}
}

func TestALeapThatHasStoodForAMonthCannotBeUndone(t *testing.T) {
	w := newWorld(t)
	w.leap(0, yearS)
	w.wait(w.now + 31*24*hourS)
	if err := w.setTime(0); !errors.Is(err, ledger.ErrCannotSetTime) {
		t.Errorf("the deeds are forgotten, yet going back gave %v", err)
	}
}

func TestWhatRanBeforeALeapStillCountsAgainstItsHour(t *testing.T) {
	w := newWorld(t)
	ran := w.order(0, &ledger.Request{DurationS: 1, EnergyJ: 40_000})
	w.pass(0)
	w.wait(ran.Start + 60)
	w.pass(0)
	w.leap(0, yearS)
	w.must(w.setTime(0))
	if claimed := w.nations[0].Claimed(0, ran.Start/hourS); claimed.Budget.EnergyJ != 40_000 {
		t.Errorf("the hour's orders claim %v", claimed)
	}
}

// Its owner may grant such an order's seconds again, so partners must not count it.
func TestPartnersFreeWhatASettingBackHasStranded(t *testing.T) {
	for _, endsFirst := range []bool{false, true} {
		w := newWorld(t)
		w.pass(0)
		w.leap(0, 10*24*hourS)
		o := w.order(0, &ledger.Request{DurationS: 1, EnergyJ: 40_000})
		w.pass(0)
		end := func() {
			w.downlink(0, &msg.Report{Receipts: []*msg.Receipt{{
				Order: o.Serial, Mandate: o.Mandate, Start: o.Start, AheadS: o.Start - o.History[0].At, State: msg.State_EXPIRED, Reason: msg.Reason_CUT_SHORT,
			}}})
		}
		if endsFirst {
			end()
		}
		w.must(w.setTime(0))
		end()

		saved, log := store.NewMemory(), chain.Log{Kind: msg.Log_CLAIMS}
		m := mirror.New(w.charter, saved, func(write func(store.Store)) { write(saved) })
		_, refused, err := m.Accept(0, log.Publish(w.nations[0].store, w.charter, w.keys.Nations[0], 0, 1<<20))
		w.must(errors.Join(refused, err))
		claims, _ := m.Page(mirror.Query{Limit: 10})
		if len(claims) != 1 || claims[0].Doubt != msg.Doubt_DOUBT_CUT_SHORT {
			t.Fatalf("partners see %v of %v", claims, w.orders(0))
		}
		if own, seen := w.nations[0].Claimed(0, o.Start/hourS).Budget.EnergyJ, m.Used(0, 0, o.Start/hourS).EnergyJ; own != 0 || seen != 0 {
			t.Errorf("ended first is %v: its owner counts %d J, and partners %d J", endsFirst, own, seen)
		}
	}
}

// A station has kept a segment from the leap, and shows it to a satellite whose clock is ahead.
func TestATimeThatWasTakenBackVouchesForNothing(t *testing.T) {
	w := newWorld(t)
	w.reboot(onboard.Disk{})
	w.pass(0)
	w.pass(1)
	w.leap(0, 4*hourS)
	kept := w.sign(0, w.nations[0].Draft(0, w.contact()))
	w.must(w.setTime(0))
	w.wait(w.now + 60)
	w.order(0, &ledger.Request{Id: "a", DurationS: 1, NotBefore: w.now + 2*hourS})
	w.pass(0)
	w.pass(0)
	o := w.orders(0)[0]
	if o.State != msg.State_ON_BOARD {
		t.Fatalf("the order is %v", o)
	}
	w.onEntry = func(e onboard.Entry) {
		if e.Event == onboard.Executed {
			t.Errorf("it ran %d s early", o.Start-w.now)
		}
	}
	w.skewS = o.Start - w.now - 1
	w.uplink(0, kept)
	w.wait(w.now + 2)
}

// All of a cut-off nation's machines restart after half an hour, with clocks that are a quarter of an
// hour behind. Nothing that they can see says so. A satellite then loses its disk, and starts behind too.
func TestNoOrderRunsTwiceThoughACutOffNationsMachinesAllRestartBehind(t *testing.T) {
	const behindS = 900
	w, runs := newWorld(t), 0
	w.onEntry = func(e onboard.Entry) {
		if e.Event == onboard.Executed {
			runs++
		}
	}
	o := w.order(0, &ledger.Request{Id: "a", DurationS: 1, NotBefore: w.now + 1800})
	w.pass(0)
	stoppedAt := w.now
	w.nations[0].leadS = stoppedAt - o.Start - 1 // it is down meanwhile
	w.wait(o.Start + 1)

	told := timekeeping.New(1, nations, 0).Tell(timekeeping.Moment{ClockMs: (w.now - behindS) * 1000, Speed: 1, LedgerS: stoppedAt})
	w.nations[0].leadS, w.lagS = told.Now+told.ClockErrorS-w.now, told.ClockErrorS
	w.commit(0, &ledger.Batch{Now: told.Now, ClockErrorS: told.ClockErrorS, CountedFrom: told.CountedFrom})
	w.skewS = -behindS
	w.reboot(onboard.Disk{})
	w.pass(0)
	w.pass(1)
	if w.wait(w.now + hourS); runs != 1 {
		t.Errorf("it ran %d times", runs)
	}
}
