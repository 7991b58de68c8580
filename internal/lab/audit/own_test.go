package audit

import (
	"net/http"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/record"
)

func TestOnlyARepeatOfAnUnansweredCancellationMayMissTheOrder(t *testing.T) {
	for _, c := range []struct {
		firstSent   time.Duration
		firstStatus int
		blamed      bool
	}{{sec, http.StatusServiceUnavailable, false}, {sec, http.StatusNotFound, true}, {2 * sec, http.StatusServiceUnavailable, true}} {
		sc := newScene(t)
		sc.own(9000, sec).exchange(record.Cancel, c.firstSent).fails(c.firstStatus).exchange(record.Cancel, 3*sec).fails(http.StatusNotFound).answer().Due = c.firstSent
		if sc.blames(t, "own_orders_at_once", "not found") != c.blamed {
			t.Errorf("want %+v", c)
		}
	}
}

func TestACopyOfASecondCancellationMayMissTheOrderToo(t *testing.T) {
	sc := newScene(t)
	s := sc.own(9000, sec)
	for _, x := range []struct {
		sent   time.Duration
		status int
	}{{sec / 2, http.StatusNotFound}, {sec, http.StatusServiceUnavailable}, {3 * sec, http.StatusNotFound}} {
		s.exchange(record.Cancel, x.sent).fails(x.status).answer().Due = sec / 2
	}
	if sc.blames(t, "own_orders_at_once", "not found") {
		t.Error("the copy is blamed for the answer that the first one had")
	}
}

func TestAnyFinalAnswerEndsACancellation(t *testing.T) {
	for _, straggler := range []bool{false, true} {
		sc := newScene(t)
		s := sc.own(9000, sec)
		s.exchange(record.Cancel, sec/2).fails(http.StatusNotFound).answer().Due = sec / 2
		if straggler { // a copy of the second, which the client gives up only after another copy's answer
			x := s.exchange(record.Cancel, sec).fails(0).answer()
			x.Due, x.Answered = sec/2, 2*sec
		}
		s.cancel(sec).answer().Due = sec / 2
		s.exchange(record.Cancel, 3*sec).fails(http.StatusNotFound).answer().Due = sec / 2
		if !sc.blames(t, "own_orders_at_once", "not found") {
			t.Errorf("404, 200, 404 passes (with a straggler: %v)", straggler)
		}
	}
}
