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
