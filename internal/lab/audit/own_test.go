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
