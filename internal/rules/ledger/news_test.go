package ledger_test

import (
	"cmp"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// fallBehind has a nation's leader say whose logs it has not read to their ends.
func (w *world) fallBehind(n int, partners ...int32) {
	w.nations[n].behind = partners
	w.tick(n)
}

// Nation 2 returns from a cut, and a tick falls between two chunks of the pilot's log.
func TestNoOrderIsSpoiledByABlackoutThatABacklogGoesOnToLift(t *testing.T) {
	for _, then := range []string{"it is lifted", "the log ends", "no more comes"} {
		w := acquainted(t)
		w.fallBehind(2, 0, 1)
		o := w.tryHour(2, 9, false)
		w.must(w.close(0, &flight.Close{Kind: msg.Closures_BLACKOUTS}))
		w.must(w.hear(2, 0, false))
		w.tick(2)
		waitS := int64(5)
		switch then {
		case "it is lifted":
			w.liftBlackouts()
			w.fallBehind(2)
		case "the log ends":
			w.fallBehind(2, 1)
		default:
			waitS = 60
		}
		w.wait(w.now + waitS)
		if o = w.archive(2).Order(o.Serial); (o.Reason == msg.Reason_BLACKOUT) == (then == "it is lifted") {
			t.Errorf("%s, and the order is %v %v", then, o.State, o.Reason)
		}
	}
}

func TestNoRefusalIsFinalForWhatMayHaveBeenLiftedUnheard(t *testing.T) {
	for reason, c := range map[msg.Reason]struct{ impose, lift func(*world) }{
		msg.Reason_BLACKOUT: {
			func(w *world) { w.must(w.close(0, &flight.Close{Kind: msg.Closures_BLACKOUTS})) },
			func(w *world) { w.liftBlackouts(); w.passes(0, 2) },
		},
		msg.Reason_STATION_OUTAGE: {
			func(w *world) { w.must(w.close(0, &flight.Close{Kind: msg.Closures_OUTAGES})) },
			func(w *world) { w.must(w.reopen(0, &flight.Reopen{Kind: msg.Closures_OUTAGES})) },
		},
		msg.Reason_REVOKED: {
			func(w *world) { w.carry(w.motion(msg.Motion_REVOKE, 2)) },
			func(w *world) {
				grant := w.motion(msg.Motion_GRANT, 2)
				w.nations[2].keys = [][]byte{grant.Key}
				w.carry(grant)
			},
		},
	} {
		w := acquainted(t)
		try := func(queue bool) *ledger.Order { // only station 0's contact is in time
			return w.order(2, &ledger.Request{NotAfter: w.start + 25*60, DurationS: 1, Queue: queue})
		}
		c.impose(w)
		w.spreadNews()
		if o := try(true); o.State != msg.State_REFUSED || o.Reason != reason || o.Retryable() {
			t.Errorf("with current news of %v, the order is %v", reason, o)
		}
		request := &ledger.Request{Id: "waits", NotAfter: w.start + 25*60, DurationS: 1}
		if unheard := ledger.UnlessHeard(w.nations[2].Ledger, request, nil, []int32{0, 1}); unheard.Reason() != reason {
			t.Errorf("a refusal for %v would wait for %v", reason, unheard)
		}
		w.fallBehind(2, 0, 1)
		w.expectRetryable(try(false), reason)
		queued := try(true)
		w.tick(2)
		c.lift(w)
		w.spreadNews()
		w.fallBehind(2)
		if o := w.archive(2).Order(queued.Serial); o.Start == 0 {
			t.Errorf("once %v is lifted, the queued order is %v", reason, o)
		}
	}
}

// The first satellite's sighting is too soon for any contact, and the nation is revoked on the second.
func TestNoRefusalForAPlaceIsFinalIfOneSightingsRevocationMayHaveBeenLifted(t *testing.T) {
	w := fourUpgraded(t)
	revoke := w.motion(msg.Motion_REVOKE, 2)
	revoke.Satellites = []int32{1}
	w.carryAmong(revoke, []int{0, 1, 2, 3})
	sightings := []*ledger.Sighting{{Start: w.now, End: w.now + 30}, {Satellite: 1, Start: w.start + 2*hourS, End: w.start + 3*hourS}}
	try := func(id string) *ledger.Order {
		submit := &ledger.Submit{Request: &ledger.Request{Id: id, Target: &msg.Point{}, DurationS: 1}, Sightings: sightings}
		result := w.do(2, &ledger.Command{Does: &ledger.Command_Submit{Submit: submit}})
		w.must(result.Err)
		return result.Order
	}
	if o := try("in-touch"); o.Reason != msg.Reason_NO_PASS || o.Retryable() {
		t.Errorf("with current news, the order is %v", o)
	}
	w.fallBehind(2, 0, 1, 3)
	w.expectRetryable(try("cut-off"), msg.Reason_REVOKED)
}

func TestNoRefusalForABlackoutIsFinalBeforeANewLeadersFirstTick(t *testing.T) {
	w := acquainted(t)
	w.must(w.close(0, &flight.Close{Kind: msg.Closures_BLACKOUTS}))
	w.spreadNews()
	request := &ledger.Request{Id: "first", NotAfter: w.start + 25*60, DurationS: 1}
	admit := &ledger.Command{Does: &ledger.Command_Admit{Admit: &ledger.Admit{Request: request}}}
	w.expectRetryable(w.commit(2, &ledger.Batch{Now: w.now, Term: 2, Commands: []*ledger.Command{admit}})[0].Order, msg.Reason_BLACKOUT)
}

// Nation 1 stands in while nation 0 is revoked.
func TestAReinstatedPilotEndsNoBlackoutOfItsStandIn(t *testing.T) {
	w := closedAboard(t)
	logged := w.logged(2)
	w.carry(w.motion(msg.Motion_REVOKE, 0))
	w.tryHour(2, 2, false)
	w.pass(2)
	spared := w.tryHour(2, 9, false)
	w.must(w.close(1, &flight.Close{Kind: msg.Closures_BLACKOUTS, Start: w.start + 2*hourS, End: w.start + 6*hourS}))
	w.pass(1)
	w.liftBlackouts() // its own, though it is revoked
	w.voteFor(0, w.motion(msg.Motion_GRANT, 0))
	w.voteFor(2, w.motion(msg.Motion_GRANT, 0))
	w.must(w.hear(0, 2, false))
	w.must(w.hear(1, 0, false))
	w.fetchKey()
	w.pass(0)
	if w.wait(w.start + 3*hourS); logged[onboard.Loaded] == 0 || logged[onboard.Executed] > 0 {
		t.Errorf("of the order in the stand-in's blackout, the satellite logged %v", logged)
	}
	w.spreadNews()
	w.pass(2)
	if o := w.tryHour(2, 5, false); o.Reason != msg.Reason_BLACKOUT || len(w.nations[0].Closures(msg.Closures_BLACKOUTS)) != 1 {
		t.Errorf("a new order in it is %v", o)
	}
	if o := w.archive(2).Order(spared.Serial); o.State.Ended() || o.Spoiled != 0 {
		t.Errorf("the order in the blackout that was lifted is %v", o)
	}
	if w.close(1, &flight.Close{Kind: msg.Closures_BLACKOUTS}) == nil {
		t.Error("the stand-in can still close the satellite")
	}
	w.must(w.reopen(1, &flight.Reopen{Kind: msg.Closures_BLACKOUTS}))
	w.spreadNews()
	w.passes(1, 2)
	w.expectExecution(2, w.tryHour(2, 5, false))
}

func TestNoRefusalForABlackoutIsFinalJustAfterAShortStop(t *testing.T) {
	w := acquainted(t)
	w.must(w.close(0, &flight.Close{Kind: msg.Closures_BLACKOUTS}))
	w.spreadNews()
	admitAfter := func(id string, gapS int64) ledger.Result {
		w.now += gapS
		admit := &ledger.Admit{Request: &ledger.Request{Id: id, NotAfter: w.start + 25*60, DurationS: 1}}
		return w.commit(2, &ledger.Batch{Now: w.now, FreshS: 3, Commands: []*ledger.Command{{Does: &ledger.Command_Admit{Admit: admit}}}})[0]
	}
	decide := &ledger.Decide{Turn: admitAfter("running", 1).Waits} // as the leader does once it has heard the pilot again
	if decide.Turn == 0 {
		t.Fatal("with no stop, the order waits for no news")
	}
	w.do(2, &ledger.Command{Does: &ledger.Command_Decide{Decide: decide}})
	if o := w.findOrder(2, "running"); o.Reason != msg.Reason_BLACKOUT || o.Retryable() {
		t.Errorf("with no stop, the order is %v", o)
	}
	w.expectRetryable(admitAfter("stopped", 2).Order, msg.Reason_BLACKOUT)
}

// Bug 1375. The pilot's entries keep coming, and nation 2 never reads its log to the end. The pilot has no contact.
func TestALogThatLagsForEverKeepsNoOrderInItsBlackout(t *testing.T) {
	for _, contactLeft := range []bool{true, false} {
		w := acquainted(t)
		o := w.tryHour(2, 1, false)
		if w.pass(2); !contactLeft {
			w.wait(w.start + 55*60)
		}
		w.fallBehind(2, 0)
		w.must(w.close(0, &flight.Close{Kind: msg.Closures_BLACKOUTS}))
		lagUntil := func(end int64) {
			for w.now < end {
				w.forge(0, msg.Encode(&msg.Notice{About: &msg.Notice_Heard{Heard: new(msg.Heard)}}))
				w.must(w.hear(2, 0, false))
				w.wait(w.now + 5)
			}
		}
		if contactLeft {
			lagUntil(w.start + 45*60)
			w.pass(2)
		}
		lagUntil(o.Start)
		if o = w.archive(2).Order(o.Serial); cmp.Or(o.Reason, o.Spoiled) != msg.Reason_BLACKOUT || o.State.Ended() != contactLeft {
			t.Errorf("with a contact left %v, the order is %v", contactLeft, o)
		}
	}
}
