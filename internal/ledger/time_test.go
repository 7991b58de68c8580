package ledger_test

import (
	"errors"
	"testing"

	"accord.example/boreal/internal/ledger"
)

func TestNoWindowIsGrantedByATimeThatIsHoursOld(t *testing.T) {
	w := newWorld(t)
	w.now += 3 * hourS // the nation was down
	n := w.nations[0]
	submit := &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: &ledger.Request{Id: "a", DurationS: 5}}}}
	give := &ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Receiver: 1, Hour: w.start/hourS + 1, EnergyJ: 1}}}
	for _, result := range n.Apply(n.store, &ledger.Batch{Commands: []*ledger.Command{submit, give}}).Results {
		if !errors.Is(result.Err, ledger.ErrNotReady) {
			t.Errorf("at %s a batch without a time got %+v", w.clock(w.now), result)
		}
	}
}
