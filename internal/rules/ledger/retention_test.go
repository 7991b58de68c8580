package ledger_test

import (
	"slices"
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
			r.Queue, r.NotAfter, r.EnergyJ = true, w.now+2*lateS, w.charter.Share(0, 0).EnergyJ+1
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

func TestAnOrderThatTheSweepPassedIsForgottenInItsTurn(t *testing.T) {
	w := newWorld(t)
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Policy{Policy: &ledger.Policy{RetentionS: dayS}}}).Err)
	tooMuch := w.charter.Share(0, 0).EnergyJ + 1
	w.order(0, &ledger.Request{NotAfter: w.now + 10*dayS, DurationS: 1, EnergyJ: tooMuch, Queue: true})
	w.order(0, &ledger.Request{DurationS: 1, EnergyJ: tooMuch})
	w.wait(w.now + 5*dayS)
	left := w.orders(0)
	if len(left) != 1 || left[0].State != msg.State_QUEUED {
		t.Fatalf("the nation has %v", left)
	}
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Cancel{Cancel: left[0].Request.Id}}).Err)
	w.wait(w.now + dayS - 1)
	if len(w.orders(0)) != 1 {
		t.Fatal("it was forgotten within the retention")
	}
	w.wait(w.now + hourS)
	for _, prefix := range []byte("oeiym") { // orders, ids, days and stragglers
		for range w.nations[0].store.Scan([]byte{prefix}, []byte{prefix + 1}) {
			t.Errorf("past the retention there is still a record under %q", prefix)
		}
	}
}

func TestTheAuditTrailHasEachOrderForAYear(t *testing.T) {
	w := newWorld(t)
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Policy{Policy: &ledger.Policy{RetentionS: dayS}}}).Err)
	trail := func(afterDays int64) (lines []string) {
		w.wait(w.now + afterDays*dayS)
		for act := range w.archive(0).Submissions(0) {
			lines = append(lines, act.String())
		}
		return lines
	}
	refuse := func(count int) {
		for range count {
			w.order(0, &ledger.Request{DurationS: 1, EnergyJ: w.charter.Share(0, 0).EnergyJ + 1})
		}
	}
	refuse(5)
	trail(10)
	refuse(3)
	all := trail(0)
	if len(all) != 8 || len(w.orders(0)) != 3 {
		t.Fatalf("the nation keeps %d orders, and its trail is %v", len(w.orders(0)), all)
	}
	for _, step := range []struct{ days, lines int64 }{{10, 8}, {345, 8}, {5, 3}, {10, 0}} {
		if got := trail(step.days); !slices.Equal(got, all[:step.lines]) {
			t.Errorf("after %d days the trail is %v", (w.now-w.start)/dayS, got)
		}
	}
}

// An order that waited for days can end as no_record long before its window, and keeps its place until then.
// If it were forgotten meanwhile, its satellite's word would bring it back, to be forgotten again with another's id.
func TestForgettingAnOrderFreesNoOtherOrdersID(t *testing.T) {
	w := newWorld(t)
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Policy{Policy: &ledger.Policy{RetentionS: dayS}}}).Err)
	request := &ledger.Request{Id: "a", NotAfter: w.now + 30*dayS, DurationS: 1, EnergyJ: w.charter.Share(0, 0).EnergyJ + 1, Queue: true}
	submit := func() *ledger.Order {
		result := w.do(0, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request}}})
		w.must(result.Err)
		return result.Order
	}
	submit()
	w.wait(w.now + 5*dayS)
	for hour := w.nations[0].ScheduledTo(); hour <= w.now/hourS+11+ledger.ScheduleHours; hour++ { // so few contacts are left that it is sealed early
		w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: hour}}}).Err)
	}
	w.must(w.give(1, &ledger.Give{Id: "gift", Hour: w.now/hourS + 48, EnergyJ: 1}).Err)
	w.must(w.hear(0, 1, false))
	w.wait(w.now + 11*hourS)
	first := submit()
	receive := func(state msg.State, reason msg.Reason) {
		w.downlink(0, &msg.Report{Receipts: []*msg.Receipt{{
			Order: first.Serial, Mandate: first.Mandate, Start: first.Start, AheadS: first.Start - w.start, State: state, Reason: reason,
		}}})
		if o := w.archive(0).Order(first.Serial); o.GetState() != state {
			t.Fatalf("it is %v", o)
		}
	}
	receive(msg.State_EXPIRED, msg.Reason_NO_RECORD)
	w.wait(w.now + dayS + hourS)
	if again := submit(); again.Serial != first.Serial {
		t.Error("while it may still run, its id made a second order")
	}
	w.wait(first.Start + 1)
	receive(msg.State_EXECUTED, msg.Reason_NO_REASON)
	w.wait(w.now + dayS + hourS)
	for _, o := range w.orders(0) {
		t.Errorf("order %d is %v, and its id finds %v", o.Serial, o.State, w.archive(0).Find(o.Request.Id))
	}
	w.compareTwins()
}
