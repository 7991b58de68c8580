package ledger_test

import (
	"fmt"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

func TestAnOrderEndsThoughItsSatelliteIsNeverHeardAgain(t *testing.T) {
	for name, befalls := range map[string]func(*world){
		"sealed":   func(*world) {},
		"on board": func(w *world) { w.pass(0) },
		"its nation is halted": func(w *world) {
			w.restoreMarked(0, w.nations[0].store)
			w.must(w.do(0, recovery(&ledger.Recover{Step: new(ledger.Recover_ReadFrom)})).Err)
		},
		"its nation lacks its key": func(w *world) {
			w.carry(w.motion(msg.Motion_REVOKE, 0))
			if w.carry(w.motion(msg.Motion_GRANT, 0)); !w.nations[0].LacksKey(0) {
				w.t.Fatalf("it has its key")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			end := w.order(0, &ledger.Request{DurationS: 5}).Window().End
			w.tick(0)
			befalls(w)
			w.wait(end + 7*dayS)
			if o := w.orders(0)[0]; o.State != msg.State_SEALED && o.State != msg.State_ON_BOARD {
				t.Fatalf("within a week it is %s %s", o.State.Word(), o.Reason.Word())
			}
			w.wait(w.now + 1)
			if o := w.orders(0)[0]; o.State != msg.State_EXPIRED || o.Reason != msg.Reason_NO_RECORD || o.LaneNumber != 1 {
				t.Errorf("after a week it is %v", o)
			}
			w.compareTwins()
		})
	}
}

// The order goes on board, and then no report arrives for four weeks.
func TestALateReceiptCorrectsAnOrderThatWasGivenUp(t *testing.T) {
	for want, befalls := range map[string]func(*world){
		"executed ": func(*world) {},
		"cancelled ": func(w *world) {
			w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Cancel{Cancel: "order-0"}}).Err)
			w.uplink(0, w.sign(0, w.nations[0].Draft(0, w.contact())))
		},
		"expired blackout": func(w *world) {
			w.must(w.close(0, &flight.Close{Kind: msg.Closures_BLACKOUTS}))
			w.tick(0)
			w.uplink(0, w.sign(0, w.nations[0].Draft(0, w.contact())))
		},
		"expired revoked": func(w *world) {
			w.carry(w.motion(msg.Motion_REVOKE, 0))
			w.pass(1)
		},
	} {
		t.Run(want, func(t *testing.T) {
			w := newWorld(t)
			if want == "expired blackout" {
				w = acquainted(t)
			}
			w.order(0, &ledger.Request{DurationS: 5})
			w.pass(0)
			befalls(w)
			w.wait(w.start + 8*dayS)
			if o := w.orders(0)[0]; o.Reason != msg.Reason_NO_RECORD {
				t.Fatalf("with no word from its satellite it is %s %s", o.State.Word(), o.Reason.Word())
			}
			w.wait(w.start + 28*dayS)
			w.pass(0)
			if o := w.orders(0)[0]; o.State.Word()+" "+o.Reason.Word() != want {
				t.Errorf("the satellite is back, and it is %s %s", o.State.Word(), o.Reason.Word())
			}
			w.compareTwins()
		})
	}
}

func TestALeapOfTheTimeGivesUpNoOrder(t *testing.T) {
	w := newWorld(t)
	w.order(0, &ledger.Request{DurationS: 5})
	w.pass(0)
	w.leap(0, yearS)
	if o := w.orders(0)[0]; o.State.Ended() {
		t.Errorf("it is %s %s", o.State.Word(), o.Reason.Word())
	}
}

// The order never goes on board, and its satellite runs on with the same disk.
func TestASatelliteIsAskedAfterAnOrderThatWasGivenUp(t *testing.T) {
	for _, days := range []int64{6, 8} {
		w := newWorld(t)
		w.pass(0)
		w.order(0, &ledger.Request{DurationS: 5})
		w.tick(0)
		w.wait(w.start + days*dayS)
		w.pass(0)
		w.pass(0)
		if o := w.orders(0)[0]; o.Reason != msg.Reason_MISSED {
			t.Fatalf("the satellite is back after %d days, and it is %s %s", days, o.State.Word(), o.Reason.Word())
		}
	}
}

// The order runs, and the satellite then comes back empty.
func TestAnOrderThatRanIsNotReportedMissedWhenItIsAskedAfter(t *testing.T) {
	w := newWorld(t)
	w.order(0, &ledger.Request{DurationS: 5})
	w.pass(0)
	w.wait(w.start + 8*dayS)
	w.reboot(onboard.Disk{})
	w.pass(0)
	w.pass(0)
	if o := w.orders(0)[0]; o.Reason != msg.Reason_NO_RECORD || o.GivenUp {
		t.Errorf("it is %v", o)
	}
	if asked := w.nations[0].Draft(0, w.contact()).Segment.Commands; len(asked) > 0 {
		t.Errorf("the satellite has answered, and is still asked after %v", asked)
	}
	w.compareTwins()
}

// They are more than a lane keeps in memory, and more than a contact has room for.
func TestManyOrdersThatWereGivenUpAreAllAskedAfterAndHoldUpNoNewOne(t *testing.T) {
	const many = 1100
	w := newWorld(t)
	w.pass(0)
	for i := range int64(many) {
		w.order(0, &ledger.Request{Id: fmt.Sprint(i), NotBefore: w.start + (1+i/100)*hourS, DurationS: 1})
	}
	w.wait(w.start + hourS/2)
	for hour := range int64(12) {
		w.wait(w.start + (1+hour)*hourS)
	}
	w.wait(w.start + 8*dayS)
	w.compareTwins()
	fresh := w.order(0, &ledger.Request{Id: "fresh", DurationS: 1})
	w.pass(0)
	w.wait(fresh.Window().End)
	for range 10 {
		w.pass(0)
	}
	for _, o := range w.orders(0) {
		if old := o.Serial != fresh.Serial; old && o.Reason != msg.Reason_MISSED || !old && o.State != msg.State_EXECUTED {
			t.Fatalf("order %s is %s %s", o.Request.Id, o.State.Word(), o.Reason.Word())
		}
	}
	w.compareTwins()
}

func TestAnOrderIsAskedAfterNoLongerOnceItIsForgottenOrTheTimeIsSetBack(t *testing.T) {
	for name, befalls := range map[string]func(*world){
		"forgotten": func(w *world) { w.wait(w.now + ledger.DefaultPolicy().RetentionS + dayS) },
		"set back": func(w *world) {
			w.now = w.start + 60 // before its window
			w.must(w.do(0, &ledger.Command{Does: &ledger.Command_SetTime{SetTime: &ledger.SetTime{To: w.now, Why: "a test"}}}).Err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.order(0, &ledger.Request{DurationS: 5})
			w.tick(0)
			w.wait(w.start + 8*dayS)
			asked := func() int { return len(w.nations[0].Draft(0, w.contact()).Segment.Commands) }
			if asked() != 1 {
				t.Fatal("it is not asked after")
			}
			if befalls(w); asked() != 0 {
				t.Error("it is still asked after")
			}
			w.compareTwins()
		})
	}
}

func TestAnOrderThatABlackoutSpoiledIsNotCalledCancelledAfterALossOfDisks(t *testing.T) {
	for _, c := range []struct{ disksHaveIt, receiptFirst bool }{{false, false}, {true, false}, {true, true}} {
		w := acquainted(t)
		old := w.nations[0].store.Clone()
		w.order(0, &ledger.Request{DurationS: 5})
		if w.pass(0); c.disksHaveIt {
			old = w.nations[0].store.Clone()
		}
		copied := w.copyOf(0)
		w.must(w.close(0, &flight.Close{Kind: msg.Closures_BLACKOUTS}))
		w.tick(0)
		report := w.uplink(0, w.sign(0, w.nations[0].Draft(0, w.contact())))
		copied.catchUp(0, w.nations[0].store)
		if w.restore(0, old); c.receiptFirst {
			w.downlink(0, report)
		}
		w.readBack(0, copied)
		w.downlink(0, report)
		if o := w.orders(0)[0]; o.State != msg.State_EXPIRED || o.Reason != msg.Reason_BLACKOUT {
			t.Errorf("%+v: it is %s %s", c, o.State.Word(), o.Reason.Word())
		}
	}
}
