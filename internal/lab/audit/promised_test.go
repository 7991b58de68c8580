package audit

import (
	"testing"
	"time"

	"accord.example/boreal/internal/lab/record"
)

// Nation 0 grants on a deed of nation 1's that is still pending at the end.
func TestNoOrderMayRestOnAPendingDeed(t *testing.T) {
	for _, awaits := range [][]int{nil, {1}, {2}} {
		for _, cut := range []bool{false, true} {
			sc := newScene(t)
			sc.borrow(sec).with(func(a *actor) { a.AwaitsLoansFrom = awaits }).becomes(record.Expired, "loan_unconfirmed")
			sc.Deeds = sc.Deeds[:1]
			sc.Deeds[0].Pending = true
			sc.pulses(1, func(_ time.Duration, p *record.Pulse) { p.LastDeed = 1 })
			if cut {
				sc.cut(1, sec, 95*sec)
			}
			if !sc.blames(t, "within_quota", "claims second") || !sc.blames(t, "endings_are_true", "before its loan counted") {
				t.Errorf("the auditor excuses an order that awaits %v (with a cut: %t)", awaits, cut)
			}
		}
	}
}

func TestOnlyAnOpenOrderOfAnEarlierReleaseMayAwaitALoan(t *testing.T) {
	for _, c := range []struct {
		upgraded time.Duration
		state    record.State
		blamed   bool
	}{{0, record.Accepted, true}, {sec, record.Accepted, true}, {3 * sec, record.Accepted, false}, {3 * sec, record.Sealed, true}, {3 * sec, record.Executed, true}} {
		e := &evidence{Record: &record.Record{Run: record.Run{Upgraded: c.upgraded}}}
		s := &story{sent: 2 * sec, last: &record.Order{State: c.state, AwaitsLoansFrom: []int{1}}}
		if said := e.untrueAwaiting(s, look{Order: s.last}); (said != "") != c.blamed {
			t.Errorf("of %+v, the auditor says %q", c, said)
		}
	}
}
