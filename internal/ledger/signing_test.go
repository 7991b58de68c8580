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

// The order's range has no pass left, so it keeps whichever reason it was last given.
func TestAQueuedOrderDoesNotBlameAKeyThatWasNotYetLookedFor(t *testing.T) {
	w := newWorld(t)
	hour, grant := w.now/hourS+2, w.motion(msg.Motion_GRANT, 0)
	w.submit(0, &ledger.Request{
		Id: "a", NotBefore: hour * hourS, NotAfter: (hour + 1) * hourS, DurationS: 5, EnergyJ: w.charter.Share(0, 0).EnergyJ + 1, Queue: true,
	})
	w.wait((hour+1)*hourS - 600)
	w.carry(grant)
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: 5}}}).Err) // made before the grant carried
	w.fetchKey()
	w.wait((hour + 1) * hourS)
	if o := w.archive(0).Find("a"); o.State != msg.State_EXPIRED || o.Reason != msg.Reason_NO_ENERGY {
		t.Errorf("it is %s %s", o.State.Word(), o.Reason.Word())
	}
	w.compareTwins()
}
