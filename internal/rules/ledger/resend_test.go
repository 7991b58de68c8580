package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// On a thin uplink, an empty satellite gets its orders back one at a time, soonest first. That needn't be the order
// of their grants, on which their proofs go. Together they need every joule of three loans, one under a new mandate.
func TestOrdersOnLoansRunInWhateverTurnTheyGetBackOnBoard(t *testing.T) {
	for _, slots := range [][]int64{{0, 1, 2, 3}, {3, 2, 1, 0}, {2, 3, 0, 1}, {3, 0, 1, 2}} {
		t.Run(fmt.Sprint(slots), func(t *testing.T) {
			w := newWorld(t)
			hour, shareJ := w.start/hourS+3, w.charter.Share(0, 0).EnergyJ
			w.carry(w.motion(msg.Motion_GRANT, 2))
			w.nations[2].keys = [][]byte{w.motion(msg.Motion_GRANT, 2).Key}
			w.tick(2)
			w.spreadNews()
			for i, lender := range []int{-1, 1, 1, 2} {
				energyJ := shareJ
				if lender >= 0 {
					energyJ = shareJ / 2
					w.must(w.give(lender, &ledger.Give{Hour: hour, EnergyJ: energyJ}).Err)
					w.spreadNews()
				}
				w.order(0, &ledger.Request{NotBefore: hour*hourS + slots[i]*600, NotAfter: (hour + 1) * hourS, DurationS: 1, EnergyJ: energyJ})
			}
			w.wait(w.start + 2*hourS)
			w.pass(0)
			w.reboot(onboard.Disk{})
			w.passes(1, 2)
			w.downlink(0, w.uplink(0, w.sign(0, w.nations[0].Draft(0, w.contact()))))

			for aboard := 1; aboard <= len(slots); aboard++ {
				var d ledger.Draft
				for c := (ledger.Contact{Start: w.now, End: w.now}); len(d.Segment.GetCommands()) == 0 && c.End < w.now+hourS; c.End++ {
					d = w.nations[0].Draft(0, c)
				}
				w.downlink(0, w.uplink(0, w.sign(0, d)))
				if rest := slices.DeleteFunc(w.orders(0), func(o *ledger.Order) bool { return o.State == msg.State_ON_BOARD }); len(rest) != len(slots)-aboard {
					t.Fatalf("after %d segments, %d orders are not on board", aboard, len(rest))
				}
			}
			w.runAll(3)
		})
	}
}

// The reply with the orders waits behind other nations' segments, so its time is older than the leeway when it arrives.
func TestAnOrderRunsThoughItGetsBackOnBoardWithAnOldTime(t *testing.T) {
	w := newWorld(t)
	o := w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 1})
	w.pass(0)
	w.wait(o.Start - 900)
	w.reboot(onboard.Disk{})
	w.passes(1, 2)
	booked := w.sign(0, w.nations[0].Draft(0, w.contact()))
	w.wait(o.Start - 280)
	report := w.uplink(0, booked)
	w.downlink(0, report)
	late := w.sign(0, w.nations[0].Answer(report, w.contact()))

	w.wait(o.Start - 56)
	if report = w.uplink(0, late); !w.downlink(0, report) {
		t.Fatal("the satellite did not ask for the time")
	}
	fresh := w.nations[0].Answer(report, w.contact())
	if len(fresh.Segment.Commands) > 0 {
		t.Error("the time comes with commands, and so would wait its turn again")
	}
	w.uplink(0, w.sign(0, fresh))
	w.runAll(1)
}
