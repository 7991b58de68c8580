package feed

import (
	"slices"
	"testing"
)

func testRoute(nations ...int) *route {
	r := &route{rest: heartbeatEvery, patience: silence}
	for _, nation := range nations {
		r.nations = append(r.nations, stop{source{nation, 0}, 3})
	}
	return r
}

// Only a relay's leader has authority to pass on, so no replica may be left out.
func TestEverySourceGetsItsTurnHoweverTheOthersFail(t *testing.T) {
	for _, how := range []ending{refused, silent, lied} {
		for _, nations := range [][]int{{1}, {1, 2}, {1, 2, 3}} {
			r, tried := testRoute(nations...), map[source]bool{}
			for range 3 * len(nations) {
				tried[r.source()] = true
				r.failed(how)
			}
			if len(tried) != 3*len(nations) {
				t.Errorf("after ending %d among %v, only %v were tried", how, nations, tried)
			}
		}
	}
}

func TestASilentNationCostsOneWait(t *testing.T) {
	r := testRoute(1, 2)
	var tried []source
	for _, how := range []ending{refused, silent, refused} {
		if wait := r.failed(how); wait != 0 {
			t.Errorf("it waits %v while sources are untried", wait)
		}
		tried = append(tried, r.source())
	}
	if want := []source{{1, 1}, {2, 0}, {2, 1}}; !slices.Equal(tried, want) {
		t.Errorf("it tried %v, want %v", tried, want)
	}
}

func TestPatienceGrowsWithSilenceAndComesBack(t *testing.T) {
	r := testRoute(1)
	for range 30 {
		r.failed(refused)
	}
	if r.patience != silence {
		t.Errorf("refusals changed the patience to %v", r.patience)
	}
	for range 30 {
		r.failed(silent)
	}
	if r.patience != backlogSilence {
		t.Errorf("after long silence the patience is %v", r.patience)
	}
	if r.answered(usual.RTT); r.patience != silence {
		t.Errorf("after a prompt answer the patience is %v", r.patience)
	}
}
