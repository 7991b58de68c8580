package ledger_test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"pgregory.net/rapid"

	"accord.example/boreal/internal/lab/proptest"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

const yearS = 365 * 24 * hourS

// Nation 0's time leaps and is set back, again and again. The satellite's clock may go with it.
func TestPromisesHoldThoughTheTimeLeapsAndIsSetBack(t *testing.T) {
	proptest.Check(t, func(t *rapid.T) {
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

// As above, but with orders that wait, loans that come early, and outages that hide part of a leap.
func TestSettingTheTimeBackDisturbsNoWaitOrLoan(t *testing.T) {
	if os.Getenv("BOREAL_LONG") == "" {
		t.Skip("its walks take seconds; set BOREAL_LONG=1")
	}
	proptest.Check(t, func(t *rapid.T) {
		w := newWalk(t)
		w.disputed = true // a satellite that is ahead may refuse what is out of order by its own clock
		for range rapid.IntRange(20, 60).Draw(t, "steps") {
			nation := w.nations[0]
			soon := w.now + nation.leadS + 900*rapid.Int64Range(0, 16).Draw(t, "quarters ahead")
			switch turn := rapid.Uint16().Draw(t, "turn") % 10; {
			case turn < 2:
				id := fmt.Sprint("patient ", rapid.IntRange(0, 9).Draw(t, "id"))
				request := &ledger.Request{Id: id, NotBefore: soon, NotAfter: soon + hourS, DurationS: 10, EnergyJ: w.charter.Share(0, 0, 0).EnergyJ * int64(2+turn*4) / 5}
				w.do(0, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request, Patient: true}}})
			case turn == 2:
				w.decideAll(rapid.Bool().Draw(t, "booked"))
			case turn == 3:
				w.give(1, &ledger.Give{Receiver: 0, Hour: soon / hourS, Seconds: 100, EnergyJ: w.charter.Share(0, 1, 0).EnergyJ / 4})
				w.bringEarly(0, 1, soon/hourS)
			case turn != 4:
				w.step(t, max(int(turn)-8, 0))
			case nation.leadS == 0:
				w.leap(0, rapid.SampledFrom([]int64{hourS, 3 * hourS, 30 * hourS, yearS}).Draw(t, "leap"))
				if nation.leadS <= 3*hourS {
					w.skewS = nation.leadS
					w.pass(0)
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
		w.decideAll(false)
		w.skewS = 0
		w.reboot(w.disks[0])
		w.settle()
		w.check()
		ids := map[string]bool{}
		for _, o := range w.orders(0) {
			if ids[o.Request.Id] {
				t.Fatalf("a second order has the id of %v", o)
			}
			ids[o.Request.Id] = true
		}
	})
}

// decideAll ends nation 0's waits, or offers each order the first window of its range.
func (w *world) decideAll(booked bool) {
	settle := new(ledger.Settle)
	for waiting := range w.nations[0].Waiting(0) {
		decision, r := &ledger.Decision{Turn: waiting.Turn}, waiting.Submit.Request
		if booked {
			decision.Window = &ledger.Sighting{Start: r.NotBefore, End: r.NotBefore + r.DurationS}
		}
		settle.Decisions = append(settle.Decisions, decision)
	}
	w.do(0, &ledger.Command{Does: &ledger.Command_Settle{Settle: settle}})
}

// standStill keeps down a nation that is ahead. Its ledger then runs on from where it stopped.
func (w *world) standStill(n int, until int64) {
	w.nations[n].leadS -= until - w.now
	w.wait(until)
}

func TestATimeOfAnEarlierEraMovesNothing(t *testing.T) {
	w := newWorld(t)
	w.leap(0, yearS)
	w.must(w.setTime(0))
	again := &ledger.Command{Does: &ledger.Command_SetTime{SetTime: &ledger.SetTime{To: w.now - 60, Why: "a repeat"}}}
	results := w.commit(0, &ledger.Batch{Now: w.now + yearS, Commands: []*ledger.Command{again}})
	if now := w.nations[0].Now(); now != w.now || !errors.Is(results[0].Err, ledger.ErrCannotSetTime) {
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

func TestAnOrderFromALeapHoldsUpNoOthersForgetting(t *testing.T) {
	w := newWorld(t)
	w.leap(0, yearS)
	if astray := w.order(0, &ledger.Request{Id: "astray", DurationS: 1, EnergyJ: 1 << 30}); astray.State != msg.State_REFUSED {
		t.Fatalf("got %v", astray)
	}
	w.must(w.setTime(0))
	w.order(0, &ledger.Request{Id: "later", DurationS: 1, EnergyJ: 1 << 30})
	w.wait(w.now + 40*24*hourS)
	if left := w.orders(0); len(left) != 1 || left[0].Serial != 1 {
		t.Errorf("after the retention there is %v, want only the order that is dated next year", left)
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
