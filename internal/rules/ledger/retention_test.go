package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

func TestAnOrderThatEndsLateIsKeptForTheWholeRetention(t *testing.T) {
	const retentionS, lateS = dayS, 5 * dayS // the least retention, and more than that and a horizon
	submit := func(w *world, r *ledger.Request) *ledger.Order {
		result := w.do(0, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: r}}})
		w.must(result.Err)
		return result.Order
	}
	for name, runLate := range map[string]func(*world, *ledger.Request){
		"overdue": func(w *world, r *ledger.Request) {
			submit(w, r)
			w.pass(0)
			w.wait(w.now + lateS)
		},
		"long queued": func(w *world, r *ledger.Request) {
			r.Queue, r.NotAfter, r.EnergyJ = true, w.now+2*lateS, w.charter.Share(0, 0, 0).EnergyJ+1
			submit(w, r)
			w.wait(w.now + lateS)
			w.must(w.give(1, &ledger.Give{Id: "gift", Hour: w.now/hourS + 1, EnergyJ: 1}).Err)
			w.must(w.hear(0, 1, false))
			w.pass(0)
			w.wait(w.now + 2*hourS)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Policy{Policy: &ledger.Policy{RetentionS: retentionS}}}).Err)
			for n := range w.nations {
				w.pass(n)
			}
			request := &ledger.Request{Id: "a", DurationS: 1}
			runLate(w, request)
			w.pass(0)
			ended := submit(w, request)
			if ended.State != msg.State_EXECUTED {
				t.Fatalf("it is %v", ended)
			}

			w.wait(w.now + retentionS - 1)
			if again := submit(w, request); again.Serial != ended.Serial {
				t.Fatalf("within the retention its id made a second order, which is %v", again.State)
			}
			w.wait(w.now + hourS)
			if left := w.orders(0); len(left) > 0 {
				t.Errorf("past the retention there is still %v", left)
			}
		})
	}
}

func TestAnOrderThatOutlastsLaterOnesIsForgottenInItsTurn(t *testing.T) {
	const sweptS = 4 * dayS // the horizon and the retention
	for name, endsS := range map[string]int64{"just before the sweep comes": sweptS - hourS, "after it has passed": sweptS + hourS} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Policy{Policy: &ledger.Policy{RetentionS: dayS}}}).Err)
			tooMuch := w.charter.Share(0, 0, 0).EnergyJ + 1
			queued := w.order(0, &ledger.Request{DurationS: 1, Queue: true, NotAfter: w.now + 20*dayS, EnergyJ: tooMuch})
			w.order(0, &ledger.Request{DurationS: 1, EnergyJ: tooMuch}) // refused

			w.wait(w.start + endsS)
			w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Cancel{Cancel: queued.Request.Id}}).Err)
			w.wait(w.now + dayS - 1)
			if left := w.orders(0); len(left) != 1 || left[0].Serial != queued.Serial {
				t.Errorf("within its retention the ledger has %d orders, want only the late one", len(left))
			}
			w.wait(w.now + hourS)
			if again := w.order(0, &ledger.Request{DurationS: 1}); again.Request.Id != queued.Request.Id || len(w.orders(0)) != 1 {
				t.Errorf("past its retention the ledger has %d orders, want only a new one with its id", len(w.orders(0)))
			}
			w.compareTwins()
		})
	}
}
