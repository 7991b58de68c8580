package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/msg"
)

func TestATargetIsNotVisibleOnlyIfAPassCouldHaveBroughtIt(t *testing.T) {
	w := newWorld(t)
	earliest := w.nations[0].Earliest(0)
	for id, c := range map[string]struct {
		notAfter int64
		want     msg.Reason
	}{
		"within the cutoff":     {w.now + 60, msg.Reason_NO_PASS},
		"before the first pass": {earliest + 4, msg.Reason_NO_PASS},
		"after it":              {earliest + 5, msg.Reason_NOT_VISIBLE},
	} {
		request := &ledger.Request{Id: id, Target: &msg.Point{LatDeg: 70}, NotAfter: c.notAfter, DurationS: 5}
		result := w.do(0, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request}}})
		if got := result.Order.GetReason(); got != c.want {
			t.Errorf("a range that ends %s got %v (%v), want %v", id, got, result.Err, c.want)
		}
	}
}
