package audit

import (
	"testing"
	"time"

	"accord.example/boreal/internal/lab/record"
)

func TestLocalGrantsAreThoseOnQuotaHeldWhenSent(t *testing.T) {
	for name, c := range map[string]struct {
		credited time.Duration
		seconds  bool
		want     int
	}{
		"seconds that came before": {9990 * milli, true, 2}, "seconds that came after": {10005 * milli, true, 1},
		"energy that came before": {9990 * milli, false, 2}, "energy that came after": {10005 * milli, false, 1},
	} {
		r := newRefusal(t, 8000)
		if c.seconds {
			r.moveWindow(0, 9*sec, c.credited)
			r.order(0, 0, r.start, 10*sec)
		} else {
			r.move(record.Deed{Giver: 1, Hour: r.start / 3600, EnergyJ: 1}, 9*sec, c.credited)
			r.spend(0, r.share.EnergyJ+1, 10*sec)
		}
		r.Exchanges[len(r.Exchanges)-1].Answered = 10*sec + r.Run.RoundTrip
		f := r.audit(t).Figures
		if wantMs := []float64{1: 10, 2: 80}[c.want]; f.LocalByNation[0].N != c.want || f.LocalP99Ms != wantMs || f.LocalByNation[1].P99 != 10 || f.Waited != 0.2 {
			t.Errorf("%s: got %+v, and %v waited", name, f.Local, f.Waited)
		}
	}
}

func TestSmallClassesArePooled(t *testing.T) {
	class := func(n int, wait time.Duration) (waits []time.Duration) {
		for range n {
			waits = append(waits, wait)
		}
		return waits
	}
	for slow, want := range map[int]float64{0: 5, 499: 5, 500: 90} {
		if got := pooledP99(class(60_000, 5*milli), class(slow, 90*milli)); got != want {
			t.Errorf("with %d slow orders among 60,000: got %v, want %v", slow, got, want)
		}
	}
	if got := pooledP99(class(1000, 5*milli), class(20, 90*milli)); got != 90 {
		t.Errorf("a small class that is over 1%% of all was left out: got %v", got)
	}
}

func TestGrantsLostToACutThatCouldNotBeNoticed(t *testing.T) {
	for name, c := range map[string]struct {
		cutOff   int
		from, to time.Duration
		want     int
	}{
		"cut after the grant":        {1, 11 * sec, 90 * sec, 1},
		"cut just before it":         {1, 8100 * milli, 90 * sec, 1},
		"cut long enough before it":  {1, 7900 * milli, 90 * sec, 0},
		"cut only after the cutoff":  {1, 31 * sec, 90 * sec, 0},
		"mended before the cutoff":   {1, 11 * sec, 29 * sec, 0},
		"cut between other partners": {2, 11 * sec, 90 * sec, 0},
	} {
		sc := newScene(t)
		a := sc.own(3000, 10*sec).becomes(record.Expired, "missed")
		refusal{scene: sc}.onlyContact(1, 30*sec, a.Start)
		sc.cut(c.cutOff, c.from, c.to)
		if f := sc.audit(t).Figures; f.LostToCuts != c.want || f.Ran != 0.75 || (f.RanButForCuts == 1) != (c.want == 1) {
			t.Errorf("%s: %d lost, ran %v, and %v but for cuts", name, f.LostToCuts, f.Ran, f.RanButForCuts)
		}
	}
}
