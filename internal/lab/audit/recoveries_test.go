package audit

import (
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/record"
)

func TestAReturnIsTimedByItsCatchUpAndItsFirstLoan(t *testing.T) {
	r := newRefusal(t, 8000)
	r.cut(0, 3*sec, 8*sec)
	r.mirroring(3*sec, 11*sec)
	r.move(record.Deed{Giver: 2, Hour: r.start / 3600, EnergyJ: 1}, 10002*milli, 10004*milli) // which the order doesn't need
	r.moveWindow(0, 10003*milli, 10005*milli)
	r.order(0, 0, r.start, 10*sec)
	v := r.audit(t)
	if i := slices.IndexFunc(v.Fates, func(f Fate) bool { return f.Lenders != nil }); i < 0 || !slices.Equal(v.Fates[i].Lenders, []int{1}) {
		t.Errorf("no fate has nation 1 as its only lender: %+v", v.Fates)
	}
	if got := v.Figures.Returns[0]; got.CatchUpS != 3 || got.SlowCatchUpS != 0 || got.FirstLoanS != 2.01 || got.OthersBeforeMs.N != 2 || got.OthersDuringMs.N != 0 {
		t.Errorf("got %+v", got)
	}
	r.Run.SlowNations = []int{1}
	if got := r.audit(t).Figures.Returns[0]; got.CatchUpS != 0 || got.SlowCatchUpS != 3 {
		t.Errorf("with a slow nation, got %+v", got)
	}
}

func TestAFailoverIsTimedByItsNationsGrantsAndARestartByItsPulses(t *testing.T) {
	sc := newScene(t)
	sc.fault(record.Fault{Do: record.Kill, Nations: []int{0}, Replicas: []int{0}, From: 10 * sec, To: 20 * sec})
	sc.pulses(0, func(at time.Duration, p *record.Pulse) { p.Ready = at < 10*sec || at >= 24*sec })
	sc.own(8000, 10*sec).answer().Answered = 10700 * milli
	sc.own(9000, 30*sec).answer().Answered = 32 * sec
	if got := sc.audit(t).Figures; got.FailoverMs.N != 1 || got.FailoverMs.Max != 700 || got.RestartS != 4 {
		t.Errorf("got %+v", got.Recoveries)
	}
}

func TestAHistoryIsJudgedButNotMeasured(t *testing.T) {
	sc := newScene(t)
	booking := sc.own(8000, -1).answer()
	booking.Due, booking.Answered = -time.Hour, 0
	if v := sc.audit(t); v.Violations != 0 || v.Figures.Booked != 1 || v.Figures.AllOrders != 3 {
		t.Errorf("%d violations, %d booked and %d sent", v.Violations, v.Figures.Booked, v.Figures.AllOrders)
	}
	sc.own(8000, 10*sec)
	if !slices.ContainsFunc(sc.audit(t).Findings, func(f Finding) bool { return f.Check == "no_overlap" && f.Violations == 1 }) {
		t.Error("a grant on a booking's seconds went unnoticed")
	}
}
