package ledger_test

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// submit sends a request just as it is.
func (w *world) submit(n int, r *ledger.Request) *ledger.Order {
	result := w.do(n, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: r}}})
	w.must(result.Err)
	return result.Order
}

func TestAnOrdersReasonIsTrue(t *testing.T) {
	t.Run("energy is lacking, not seconds", func(t *testing.T) {
		w := newWorld(t)
		hour, share := w.now/hourS+2, w.charter.Share(0, 0).EnergyJ
		w.order(0, &ledger.Request{NotBefore: hour * hourS, DurationS: 1, EnergyJ: share, Acknowledge: ledger.Request_IN_TURN})
		// The range begins in the hour before, just after the nation's last seconds there.
		before := w.nations[0].Free(0, hour-1).Time
		from := max(before[len(before)-1].End-4, before[len(before)-1].Start)
		o := w.order(0, &ledger.Request{NotBefore: from, NotAfter: (hour + 1) * hourS, DurationS: 10, EnergyJ: 1, Acknowledge: ledger.Request_IN_TURN})
		without := w.order(0, &ledger.Request{NotBefore: from, NotAfter: (hour + 1) * hourS, DurationS: 10, Acknowledge: ledger.Request_IN_TURN})
		if o.Reason == msg.Reason_NO_TIME && without.Start != 0 {
			t.Errorf("it is refused no_time, and the same order without energy is granted %s", w.clock(without.Start))
		}
	})
	t.Run("the lane has closed, and the energy has come", func(t *testing.T) {
		w := newWorld(t)
		hour, share := w.now/hourS+2, w.charter.Share(0, 0).EnergyJ
		w.submit(0, &ledger.Request{Id: "a", NotBefore: hour * hourS, NotAfter: (hour + 1) * hourS, DurationS: 5, EnergyJ: share + 1, Queue: true})
		w.submit(0, &ledger.Request{Id: "later", NotBefore: (hour + 2) * hourS, DurationS: 5, Acknowledge: ledger.Request_NOW})
		w.must(w.give(1, &ledger.Give{Id: "gift", Hour: hour, EnergyJ: share}).Err)
		w.must(w.hear(0, 1, false))
		for w.now < (hour+1)*hourS {
			w.wait(w.now + 600)
		}
		if o := w.archive(0).Find("a"); o.Reason == msg.Reason_NO_ENERGY {
			t.Errorf("it is %s no_energy, though its hour had the energy from two hours before", o.State.Word())
		} else if o.State != msg.State_EXPIRED || o.Reason != msg.Reason_BEHIND_LANE || o.Advice.GetBehindOrder() != "later" {
			t.Errorf("it is %s %s, behind %q", o.State.Word(), o.Reason.Word(), o.Advice.GetBehindOrder())
		}
		w.compareTwins()
	})
	for name, want := range map[string]msg.Reason{"the energy has come, and no station answers": msg.Reason_STATION_UNREACHABLE, "the energy never comes": msg.Reason_NO_ENERGY} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			hour, share := w.now/hourS+2, w.charter.Share(0, 0).EnergyJ
			w.submit(0, &ledger.Request{Id: "a", NotBefore: hour * hourS, NotAfter: (hour + 1) * hourS, DurationS: 5, EnergyJ: share + 1, Queue: true})
			if want == msg.Reason_STATION_UNREACHABLE {
				w.spreadNews()
				w.silence(0, 0, 1, 2)
				w.wait(w.now + 300)
				w.must(w.give(1, &ledger.Give{Id: "gift", Hour: hour, EnergyJ: share}).Err)
				w.must(w.hear(0, 1, false))
			}
			for w.now < (hour+1)*hourS {
				w.wait(w.now + 60)
			}
			if o := w.archive(0).Find("a"); o.State != msg.State_EXPIRED || o.Reason != want {
				t.Errorf("it is %s %s", o.State.Word(), o.Reason.Word())
			}
			w.compareTwins()
		})
	}
	t.Run("one sighting lacks seconds, and a later one only energy", func(t *testing.T) {
		w := newWorld(t)
		hour, share := w.now/hourS+2, w.charter.Share(0, 0).EnergyJ
		w.order(0, &ledger.Request{NotBefore: (hour + 1) * hourS, DurationS: 1, EnergyJ: share})
		theirs := w.nations[1].Free(0, hour).Time[0]
		sightings := []*ledger.Sighting{{Start: theirs.Start, End: theirs.End}, {Start: (hour + 1) * hourS, End: (hour + 2) * hourS}}
		if p := w.nations[0].Place(&ledger.Request{Target: new(msg.Point), DurationS: 5, EnergyJ: 1}, sightings); p.Reason != msg.Reason_NO_ENERGY {
			t.Errorf("the reason is %s", p.Reason.Word())
		}
	})
	t.Run("there are passes, and the nation is down", func(t *testing.T) {
		w := newWorld(t)
		order := w.order(0, &ledger.Request{NotBefore: w.now + 10*hourS, DurationS: 5})
		w.wait(order.Start + 60)
		if o := w.orders(0)[0]; o.State != msg.State_EXPIRED || o.Reason != msg.Reason_MISSED {
			t.Errorf("it is %s %s", o.State.Word(), o.Reason.Word())
		}
	})
	t.Run("there are passes, and the key is lost", func(t *testing.T) {
		w := newWorld(t)
		for _, kind := range []msg.Motion_Kind{msg.Motion_REVOKE, msg.Motion_GRANT} {
			w.carry(w.motion(kind, 0))
			w.must(errors.Join(w.hear(0, 1, false), w.hear(0, 2, false)))
		}
		w.nations[0].keys = [][]byte{laterKey.Public().(ed25519.PublicKey)}
		w.tick(0)
		order := w.order(0, &ledger.Request{NotBefore: w.now + 10*hourS, DurationS: 5})
		for w.nations[0].keys = nil; w.now <= order.Start; {
			w.wait(w.now + hourS)
		}
		if o := w.orders(0)[0]; o.State != msg.State_EXPIRED || o.Reason != msg.Reason_NO_KEY {
			t.Errorf("it is %s %s", o.State.Word(), o.Reason.Word())
		}
	})
}

// The log is slow, so the next contact is too close. The later windows lack energy, which partners have.
func TestAnOrderIsNotRefusedForQuotaThatNobodyIsAskedFor(t *testing.T) {
	w := newWorld(t)
	w.now = w.start + hourS + 300 - w.charter.CutoffS - 6 // six seconds before a cutoff; the notice is five
	w.tick(0)
	l, saved := w.nations[0].Ledger, w.nations[0].store
	share := w.charter.Share(0, 0).EnergyJ
	if o := w.order(0, &ledger.Request{NotBefore: w.start + 2*hourS, NotAfter: w.start + 3*hourS, DurationS: 1, EnergyJ: share}); o.Start == 0 {
		t.Fatalf("it was not granted: %v", o)
	}
	request := &ledger.Request{Id: "late", NotAfter: w.start + 3*hourS, DurationS: 1, EnergyJ: 1, Acknowledge: ledger.Request_IN_TURN}
	submit := &ledger.Command{Does: &ledger.Command_Admit{Admit: &ledger.Admit{Request: request}}}
	result := l.Apply(saved, &ledger.Batch{Now: w.now, DelayS: 3, Commands: []*ledger.Command{submit}}).Results[0]
	w.must(result.Err)
	if result.Waits != 0 && len(l.Place(request, nil).Shortfalls(request)) == 0 {
		t.Error("the ledger calls the order short of quota, and the search for loans finds nothing lacking")
	}
}

// To save an order is to acknowledge it, unless its desk asks for something else.
func TestALaterOrderRunsFirstOnlyIfTheDeskAskedForThat(t *testing.T) {
	w := newWorld(t)
	first := w.submit(0, &ledger.Request{Id: "first", NotBefore: w.now + 7*hourS, DurationS: 1})
	if second := w.submit(0, &ledger.Request{Id: "second", DurationS: 1}); second.Start != 0 && second.Start < first.Start {
		t.Errorf("the later order runs first, at %s, and the earlier one at %s", w.clock(second.Start), w.clock(first.Start))
	}
}

func TestWatchesAreToldOfAQueuedOrdersNewReason(t *testing.T) {
	w := newWorld(t)
	var told []msg.Reason
	w.onOutcome = func(_ int, outcome *ledger.Outcome) {
		for _, o := range outcome.Changed {
			told = append(told, o.Reason)
		}
	}
	hour, share := w.now/hourS+2, w.charter.Share(0, 0)
	w.submit(0, &ledger.Request{
		Id: "a", NotBefore: hour * hourS, NotAfter: (hour + 1) * hourS, DurationS: 5, EnergyJ: share.EnergyJ + 1, StorageMb: share.StorageMB + 1, Queue: true,
	})
	w.must(w.give(1, &ledger.Give{Id: "gift", Hour: hour, EnergyJ: 1}).Err)
	w.must(w.hear(0, 1, false))
	w.wait(w.now + 600)
	if o := w.archive(0).Find("a"); o.State != msg.State_QUEUED || !slices.Equal(told, []msg.Reason{msg.Reason_NO_ENERGY, msg.Reason_NO_STORAGE}) {
		t.Errorf("it is %s %s, and watches were told %v", o.State.Word(), o.Reason.Word(), told)
	}
}

// One order is on board, and the other is not sealed yet.
func TestAMereChangeOfKeyIsNotCalledARevocation(t *testing.T) {
	for want, kinds := range map[msg.Reason][]msg.Motion_Kind{
		msg.Reason_SUPERSEDED: {msg.Motion_GRANT},
		msg.Reason_REVOKED:    {msg.Motion_REVOKE, msg.Motion_GRANT},
	} {
		w := newWorld(t)
		w.order(0, &ledger.Request{NotBefore: w.start + hourS, DurationS: 5})
		w.pass(0)
		w.order(0, &ledger.Request{NotBefore: w.start + 10*hourS, DurationS: 5})
		for _, kind := range kinds {
			w.carry(w.motion(kind, 0))
		}
		w.nations[0].keys = [][]byte{laterKey.Public().(ed25519.PublicKey)}
		w.tick(0)
		w.pass(0)
		for _, o := range w.orders(0) {
			if o.State != msg.State_EXPIRED || o.Reason != want {
				t.Errorf("after %v, order %d is %s %s", kinds, o.Serial, o.State.Word(), o.Reason.Word())
			}
		}
	}
}

// Certificates that overtake a log come in any order.
func TestAReinstatementThatIsHeardFirstIsNotCalledAChangeOfKey(t *testing.T) {
	w := newWorld(t)
	w.order(0, &ledger.Request{NotBefore: w.start + 10*hourS, DurationS: 5})
	for _, kind := range []msg.Motion_Kind{msg.Motion_REVOKE, msg.Motion_GRANT} {
		w.voteFor(1, w.motion(kind, 0))
		w.voteFor(2, w.motion(kind, 0))
		w.must(errors.Join(w.hear(1, 2, false), w.hear(2, 1, false)))
	}
	grant := w.nations[1].Mandates().Concerning(0)[1]
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Certificate{Certificate: grant.Certificate}}).Err)
	if o := w.orders(0)[0]; o.State != msg.State_EXPIRED || o.Reason != msg.Reason_REVOKED {
		t.Errorf("it is %s %s", o.State.Word(), o.Reason.Word())
	}
}
