package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/knownbug"
	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/msg"
)

func TestAnOrderEndsThoughItsSatelliteIsNeverHeardAgain(t *testing.T) {
	for name, befalls := range map[string]func(*world){
		"sealed":   func(*world) {},
		"on board": func(w *world) { w.pass(0) },
		"its nation is halted": func(w *world) {
			w.restoreMarked(0, w.nations[0].store)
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
		"expired revoked": func(w *world) {
			w.carry(w.motion(msg.Motion_REVOKE, 0))
			w.pass(1)
		},
	} {
		t.Run(want, func(t *testing.T) {
			w := newWorld(t)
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
	if knownbug.Open(t, 24, `back after 8 days, and it is expired no_record`) {
		return
	}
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
