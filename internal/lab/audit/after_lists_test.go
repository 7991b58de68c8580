package audit

import (
	"net/http"
	"testing"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

func TestOnlyALateOrderOfAnUnansweredRequestExplainsARunThatTheListLacks(t *testing.T) {
	send := func(sc *scene, from int64, status int) *actor {
		a := sc.own(from, 99*sec).fails(status).logs(onboard.Loaded, "", 110*sec).run()
		a.vanishes()
		sc.LateOrders = append(sc.LateOrders, a.Order)
		return a
	}
	afterRefusal := func(retryable bool) func(*scene) {
		return func(sc *scene) {
			a := send(sc, 9000, 0)
			sc.Orders = append(sc.Orders, record.Order{ID: a.ID, Serial: a.Serial + 1, State: record.Refused, Reason: "no_time", Ran: "no", Retryable: retryable})
		}
	}
	for _, c := range []struct {
		name   string
		blamed bool
		play   func(*scene)
	}{
		{"it was taken in after the list", false, func(sc *scene) { send(sc, 9000, 0) }},
		{"the list has a retryable refusal of it", false, afterRefusal(true)},
		{"the list has a final refusal of it", true, afterRefusal(false)},
		{"it was never saved", true, func(sc *scene) { send(sc, 9000, 0); sc.LateOrders = nil }},
		{"it was saved with another window", true, func(sc *scene) { send(sc, 9000, 0); sc.LateOrders[0].Start++ }},
		{"it was rejected", true, func(sc *scene) { send(sc, 9000, http.StatusBadRequest) }},
		{"the request was for something else", true, func(sc *scene) { send(sc, 9000, 0).request.DurationS++ }},
		{"one request was granted twice", true, func(sc *scene) {
			first := send(sc, 9000, 0)
			first.request.NotAfter += 20000
			send(sc, 20000, http.StatusBadRequest)
			sc.LateOrders[1].ID = first.ID
		}},
	} {
		sc := newScene(t)
		c.play(sc)
		if blamed := sc.blames(t, "endings_are_true", "has no order with serial"); blamed != c.blamed {
			t.Errorf("%s: blamed is %v", c.name, blamed)
		}
	}
}

func TestNoCancellationExplainsTwoOpenOrdersInOneWindow(t *testing.T) {
	for _, status := range []int{0, http.StatusConflict} {
		sc := newScene(t)
		sc.own(9000, sec).exchange(record.Cancel, 99*sec).fails(status)
		sc.own(9000, 100*sec).fails(0)
		if !sc.blames(t, "no_overlap", "overlaps") {
			t.Errorf("a cancellation with status %d hides the overlap", status)
		}
	}
}
