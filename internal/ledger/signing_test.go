package ledger_test

import (
	"errors"
	"testing"

	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/msg"
)

func TestNothingIsRefusedForAKeyUntilTheLeaderHasLookedForIt(t *testing.T) {
	for _, there := range []bool{true, false} {
		w := newWorld(t)
		grant := w.motion(msg.Motion_GRANT, 0)
		w.carry(grant)
		submit := &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: &ledger.Request{Id: "new", DurationS: 5}}}}
		gift := &ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Receiver: 1, Hour: w.now/hourS + 2, EnergyJ: 1}}}
		stale := &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: 5}}} // made before the grant carried
		for i, result := range w.apply(0, submit, gift, stale, submit, gift) {
			if i != 2 && !errors.Is(result.Err, ledger.ErrNotReady) {
				t.Fatalf("before the leader has looked, command %d gets %v (%v)", i, result.Order, result.Err)
			}
		}
		want, wantErr := msg.Reason_NO_KEY, ledger.ErrNoKey
		if there {
			w.nations[0].keys, want, wantErr = [][]byte{grant.Key}, msg.Reason_NO_REASON, nil
		}
		w.tick(0)
		if results := w.apply(0, submit, gift); results[0].Err != nil || results[0].Order.Reason != want || !errors.Is(results[1].Err, wantErr) {
			t.Errorf("the key is there: %v, and they get %+v", there, results)
		}
		w.compareTwins()
	}
}
