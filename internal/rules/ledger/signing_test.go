package ledger_test

import (
	"errors"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func TestNothingIsRefusedForAKeyUntilTheLeaderHasLookedForIt(t *testing.T) {
	for _, there := range []bool{true, false} {
		w := newWorld(t)
		grant := w.motion(msg.Motion_GRANT, 0)
		w.carry(grant)
		request := &ledger.Request{Id: "new", DurationS: 5}
		submit := admitting(request, false)
		gift := &ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Receiver: 1, Hour: w.now/hourS + 2, EnergyJ: 1}}}
		stale := &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: 5}}} // made before the grant carried
		for i, result := range w.apply(0, submit, gift, stale, submit, gift) {
			if i%3 == 0 && w.unlent(request, result).Waits == 0 || i%3 == 1 && !errors.Is(result.Err, ledger.ErrNotReady) {
				t.Fatalf("before the leader has looked, command %d gets %v (%v)", i, result.Order, result.Err)
			}
		}
		want, wantErr := msg.Reason_NO_KEY, ledger.ErrNoKey
		if there {
			w.nations[0].keys, want, wantErr = [][]byte{grant.Key}, msg.Reason_NO_REASON, nil
		}
		w.tick(0)
		results := w.apply(0, submit, gift)
		if results[0] = w.unlent(request, results[0]); results[0].Err != nil || results[0].Order.Reason != want || !errors.Is(results[1].Err, wantErr) {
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

// The place is seen by two satellites. The nation is revoked on one, and then changes its key on the other.
func TestAQueuedOrderIsNotRevokedWhileOneOfItsSatellitesAwaitsAKey(t *testing.T) {
	c, keys, err := charter.Reference(charter.Size{Nations: nations, Stations: nations, Satellites: 2})
	if err = errors.Join(err, keys.SignAll(c)); err != nil {
		t.Fatal(err)
	}
	w := newWorldOf(t, c, keys)
	revocation, grant := w.motion(msg.Motion_REVOKE, 0), w.motion(msg.Motion_GRANT, 0)
	revocation.Satellites, grant.Satellites = []int32{1}, []int32{0}
	w.carry(revocation)
	from := w.start + 3*hourS
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{
		Request:   &ledger.Request{Id: "a", Target: &msg.Point{LatDeg: 70}, DurationS: 1, EnergyJ: c.Share(0, 0).EnergyJ + 1, Queue: true},
		Sightings: []*ledger.Sighting{{Satellite: 1, Start: from, End: from + hourS}, {Start: from + hourS, End: from + 2*hourS}},
	}}}).Err)
	w.carry(grant)
	if o := w.archive(0).Find("a"); w.nations[0].Place(o.Request, o.Sightings).Reason != msg.Reason_NO_KEY {
		t.Error("the revoked satellite speaks for both")
	}
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: 5}}}).Err) // made before the grant carried
	w.fetchKey()
	if o := w.archive(0).Find("a"); o.State != msg.State_QUEUED || o.Reason != msg.Reason_NO_ENERGY {
		t.Errorf("it is %s %s", o.State.Word(), o.Reason.Word())
	}
	w.compareTwins()
}
