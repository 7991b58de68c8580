package ledger_test

import (
	"errors"
	"testing"

	"pgregory.net/rapid"

	"accord.example/boreal/internal/lab/seeds"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// steal has the thief of nation 0's key get a gift of 1 J countersigned.
func (w *world) steal(hour int64, after *msg.DeedID, number uint64) {
	id := &msg.DeedID{Mandate: escrow.FirstMandate, Number: number}
	if stolen := w.bestOf(&msg.Deed{Id: id, After: after, Receiver: 2, Hour: hour, EnergyJ: 1}); len(stolen.Countersignatures) == 0 {
		w.t.Fatalf("the thief got no quorum")
	}
}

// reinstate gives nation 0 its next mandate and that one's key. It hears only nation 1.
func (w *world) reinstate() {
	w.replaceKey()
	w.fetchKey()
}

func (w *world) fetchKey() {
	w.nations[0].keys = [][]byte{w.motion(msg.Motion_GRANT, 0).Key}
	w.tick(0)
}

// expectOrder has nation 0 ask for seconds of its own in some hour.
func (w *world) expectOrder(id string, hour int64, want msg.Reason) {
	if o := w.orderExactly(0, id, w.dealtBlock(0, hour), 0); o.Reason != want {
		w.t.Fatalf("order %q is %v %v, want %v", id, o.State, o.Reason, want)
	}
}

func TestAReinstatedNationKeepsOffJustTheHoursThatAThiefHasTouched(t *testing.T) {
	w := newWorld(t)
	hour := w.start/hourS + 2
	own := &msg.DeedID{Mandate: escrow.FirstMandate, Number: 1}
	w.must(w.give(0, &ledger.Give{Receiver: 1, Hour: hour + 1, EnergyJ: 1}).Err)
	w.must(w.give(0, &ledger.Give{Receiver: 1, Hour: hour + 2, EnergyJ: 1}).Err)
	w.steal(hour, nil, 1)
	w.steal(hour+1, own, 2)
	w.reinstate()
	w.expectOrder("one witness heard", hour+2, msg.Reason_UNCLEARED)
	w.spreadNews()
	w.expectOrder("under a number that the nation has used", hour, msg.Reason_UNCLEARED)
	w.expectOrder("after the nation's own deed", hour+1, msg.Reason_UNCLEARED)
	if err := w.give(0, &ledger.Give{Id: "gift", Receiver: 1, Hour: hour, EnergyJ: 1}).Err; !errors.Is(err, ledger.ErrNotFree) {
		t.Errorf("a gift of that hour got %v", err)
	}
	if o := w.order(0, &ledger.Request{NotBefore: hour * hourS, DurationS: 1}); o.Start/hourS != hour+2 {
		t.Errorf("an order with a wide range is %v %v at %s", o.State, o.Reason, w.clock(o.Start))
	}
	w.compareTwins()
}

// Of the range's two hours, a thief has touched one, and the nation has lent the other's energy.
func TestAnOrderThatFitsOnlyAnUnclearedHourIsToldSo(t *testing.T) {
	w := newWorld(t)
	hour, shareJ := w.start/hourS+2, w.charter.Share(0, 0).EnergyJ
	w.must(w.give(0, &ledger.Give{Receiver: 1, Hour: hour + 1, EnergyJ: shareJ / 2}).Err)
	w.steal(hour, nil, 1)
	w.reinstate()
	w.spreadNews()
	for energyJ, want := range map[int64]msg.Reason{shareJ: msg.Reason_UNCLEARED, shareJ + 1: msg.Reason_NO_ENERGY} {
		for queue, state := range map[bool]msg.State{false: msg.State_REFUSED, true: msg.State_QUEUED} {
			r := &ledger.Request{NotBefore: hour * hourS, NotAfter: (hour + 2) * hourS, DurationS: 1, EnergyJ: energyJ, Queue: queue}
			serial := w.order(0, r).Serial
			w.tick(0)
			if o := w.archive(0).Order(serial); o.State != state || o.Reason != want {
				t.Errorf("an order for %d J is %v %v, want %v %v", energyJ, o.State, o.Reason, state, want)
			}
		}
	}
	w.compareTwins()
}

// The accomplice is a witness, and says that it has recorded nothing.
func TestOneWitnessCannotHideAThiefsDeed(t *testing.T) {
	w := newWorld(t)
	hour := w.start/hourS + 2
	w.steal(hour, nil, 1)
	lie := &msg.Testimonies{Testimonies: []*msg.Testimony{{Floor: 1000}}}
	w.forge(2, msg.Encode(&msg.Notice{About: &msg.Notice_Testimonies{Testimonies: lie}}))
	w.reinstate()
	w.spreadNews()
	w.expectOrder("stolen", hour, msg.Reason_UNCLEARED)
	w.expectOrder("untouched", hour+1, msg.Reason_NO_REASON)
}

func TestTestimonyFromBeforeASecondTheftClearsNothing(t *testing.T) {
	w := newWorld(t)
	w.reinstate()
	w.spreadNews()
	revoke, grant := w.motion(msg.Motion_REVOKE, 0), w.motion(msg.Motion_GRANT, 0)
	revoke.Mandate, grant.Mandate = 2, 3
	w.carry(revoke)
	w.carry(grant)
	w.expectOrder("one witness heard", w.start/hourS+2, msg.Reason_UNCLEARED)
	w.spreadNews()
	w.expectOrder("both heard", w.start/hourS+2, msg.Reason_NO_REASON)
}

// givePending has nation 0 give 1 J, and plead with just some of its witnesses.
func (w *world) givePending(hour int64, witnesses ...int) {
	result := w.do(0, &ledger.Command{By: "desk", Does: &ledger.Command_Give{Give: &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: 1}}})
	w.must(result.Err)
	pending := w.nations[0].Pending()
	plea := w.accord.Sign(w.keys.Nations[0], &msg.Plea{Mandate: escrow.FirstMandate, Deeds: [][]byte{pending[len(pending)-1].Signed.Body}})
	for _, n := range witnesses {
		if w.countersign(n, plea) == nil {
			w.t.Fatalf("nation %d did not record the deed", n)
		}
	}
}

// One witness has recorded the deeds, and the other has voted by then.
func TestPendingDeedsOfTheNationsOwnBarNoHour(t *testing.T) {
	for published := range 3 {
		for pending := 1; pending <= 3; pending++ {
			w := newWorld(t)
			hour := w.start/hourS + 2
			for range published {
				w.must(w.give(0, &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: 1}).Err)
			}
			w.voteFor(1, w.motion(msg.Motion_REVOKE, 0))
			for range pending {
				w.givePending(hour, 2)
			}
			w.reinstate()
			w.must(w.hear(0, 2, false))
			if got := len(w.nations[0].Pending()); got != pending {
				t.Fatalf("%d deeds are pending, want %d", got, pending)
			}
			w.expectOrder("pending", hour, msg.Reason_NO_REASON)
			if w.plead(0); len(w.nations[0].Pending()) > 0 || w.nations[0].Uncleared(0, hour) {
				t.Error("the deeds were not published, or that barred their hour")
			}
			w.compareTwins()
		}
	}
}

// The thief's deed is a rival of the nation's first, so the witnesses' newest is the nation's second.
func TestAThiefsDeedCannotHideBehindAPendingOne(t *testing.T) {
	for _, thiefs := range []uint64{1, 2} { // with and without a gap in the witnesses' records
		w := newWorld(t)
		hour := w.start/hourS + 2
		w.steal(hour, nil, thiefs)
		w.must(w.give(0, &ledger.Give{Receiver: 1, Hour: hour + 1, EnergyJ: 1}).Err)
		w.givePending(hour)
		w.givePending(hour, 1, 2)
		w.reinstate()
		w.spreadNews()
		w.expectOrder("stolen", hour, msg.Reason_UNCLEARED)
		w.expectOrder("own", hour+1, msg.Reason_NO_REASON)
		w.compareTwins()
	}
}

// A witness has recorded only the second deed, and so can't say that no thief has had the first one's number.
func TestAGapBelowAPendingDeedBarsItsHourOnlyUntilThatIsPublished(t *testing.T) {
	w := newWorld(t)
	hour := w.start/hourS + 2
	w.givePending(hour)
	w.givePending(hour, 2)
	w.reinstate()
	w.must(w.hear(0, 2, false))
	w.expectOrder("pending", hour, msg.Reason_UNCLEARED)
	w.plead(0)
	w.expectOrder("published", hour, msg.Reason_NO_REASON)
	w.compareTwins()
}

func TestASilentWitnessBarsNoHourThatAThiefCouldNotReach(t *testing.T) {
	w := newWorld(t)
	w.reinstate()
	w.wait(w.start + hourS)
	reach := (w.now + w.charter.HorizonS + 2*dayS) / hourS
	w.wait(w.start + 3*dayS)
	w.expectOrder("within reach", reach, msg.Reason_UNCLEARED)
	w.expectOrder("beyond", reach+1, msg.Reason_NO_REASON)
	w.compareTwins()
}

func TestAChangeOfKeyWithoutARevocationWaitsForNoWitness(t *testing.T) {
	w := newWorld(t)
	w.carry(w.motion(msg.Motion_GRANT, 0))
	w.fetchKey()
	w.expectOrder("alone", w.start/hourS+2, msg.Reason_NO_REASON)
}

func TestANationThatSkipsToACheckpointStillGetsItsWitnessesTestimony(t *testing.T) {
	w := newWorld(t)
	w.carry(w.motion(msg.Motion_REVOKE, 0))
	w.voteFor(1, w.motion(msg.Motion_GRANT, 0))
	w.voteFor(2, w.motion(msg.Motion_GRANT, 0))
	w.must(w.hear(1, 2, false))
	for range 20 {
		w.wait(w.now + dayS)
	}
	w.spreadNews()
	w.fetchKey()
	w.expectOrder("back", w.now/hourS+2, msg.Reason_NO_REASON)
}

// Its ledger may lack the thief's deed.
func TestARestoredWitnessClearsNoNearHourEvenInItsNewLife(t *testing.T) {
	w := newWorld(t)
	backup := w.nations[2].store.Clone()
	w.must(ledger.MarkRestored(backup))
	w.restore(2, backup)
	for _, kind := range []msg.Motion_Kind{msg.Motion_REVOKE, msg.Motion_GRANT} {
		w.voteFor(0, w.motion(kind, 0))
		w.voteFor(1, w.motion(kind, 0))
		w.spreadNews()
	}
	w.fetchKey()
	w.expectOrder("halted", w.start/hourS+2, msg.Reason_UNCLEARED)
	w.newLife(2)
	w.spreadNews()
	w.expectOrder("new life", w.start/hourS+2, msg.Reason_UNCLEARED)
}

// A witness testifies as it hears of a ruling, so here the rulings come after its halt has ended.
func TestANewLifeClearsNoHourOfItsFormerLifesOnALaterRuling(t *testing.T) {
	w := newWorld(t)
	backup := w.nations[2].store.Clone()
	w.must(ledger.MarkRestored(backup))
	w.restore(2, backup)
	w.newLife(2)
	for _, kind := range []msg.Motion_Kind{msg.Motion_REVOKE, msg.Motion_GRANT} {
		w.voteFor(0, w.motion(kind, 0))
		w.voteFor(1, w.motion(kind, 0))
		w.spreadNews()
	}
	w.fetchKey()
	w.expectOrder("new life", w.start/hourS+2, msg.Reason_UNCLEARED)
}

// No deed can be countersigned there, so no thief can have had one.
func TestANationThatHasNoWitnessesWaitsForNone(t *testing.T) {
	c, keys, err := charter.Reference(charter.Size{Nations: 1, Stations: 1, Satellites: 1})
	if err != nil {
		t.Fatal(err)
	}
	w := &world{t: t, charter: c, keys: keys, now: c.Start.Unix(), onOutcome: func(int, *ledger.Outcome) {}}
	w.must(keys.SignAll(c))
	w.accord = c.Fingerprint()
	w.restore(0, store.NewMemory())
	w.tick(0)
	w.voteFor(0, w.motion(msg.Motion_REVOKE, 0))
	w.voteFor(0, w.motion(msg.Motion_GRANT, 0))
	if mandate, live := w.nations[0].Mandates().Current(0, 0); mandate != 2 || !live || w.nations[0].Uncleared(0, w.now/hourS+2) {
		t.Errorf("it has mandate %d, which is live: %v, and may not use its quota", mandate, live)
	}
}

func TestTestimonyThatIsHeardInALeapBarsNoHourForTheNationsOwnDeed(t *testing.T) {
	w := newWorld(t)
	hour := w.start/hourS + 2
	w.must(w.give(0, &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: 1}).Err)
	w.steal(hour+1, nil, 2)
	w.leap(0, 12*hourS)
	w.reinstate()
	w.spreadNews()
	w.must(w.setTime(0))
	w.expectOrder("own", hour, msg.Reason_NO_REASON)
	w.expectOrder("stolen", hour+1, msg.Reason_UNCLEARED)
	w.compareTwins()
}

// Witness 2 signs anything and says that it has recorded nothing, so a deed counts as soon as witness 1 has it.
func TestNoMixOfOwnAndStolenDeedsHidesOneThatCounts(t *testing.T) {
	seeds.Check(t, func(t *rapid.T) {
		w, stolen := newWorld(t), false
		hour := w.start/hourS + 2
		for range rapid.IntRange(1, 8).Draw(t, "steps") {
			switch rapid.IntRange(0, 5).Draw(t, "step") {
			case 0:
				after := rapid.Uint64Range(0, 6).Draw(t, "after")
				d := &msg.Deed{Id: &msg.DeedID{Mandate: escrow.FirstMandate, Number: after + rapid.Uint64Range(1, 2).Draw(t, "span")}, Receiver: 2, Hour: hour, EnergyJ: 1}
				if after > 0 {
					d.After = &msg.DeedID{Mandate: escrow.FirstMandate, Number: after}
				}
				stolen = w.countersign(1, w.pleaFor(d)) != nil || stolen
			case 1:
				w.givePending(hour + 1)
			case 2:
				w.plead(0)
			default:
				w.givePending(hour)
				if pending := w.nations[0].Pending(); rapid.Bool().Draw(t, "pleaded") {
					w.countersign(1, w.accord.Sign(w.keys.Nations[0], &msg.Plea{Mandate: escrow.FirstMandate, Deeds: [][]byte{pending[len(pending)-1].Signed.Body}}))
				}
			}
		}
		lie := &msg.Testimonies{Testimonies: []*msg.Testimony{{Floor: 1000}}}
		w.forge(2, msg.Encode(&msg.Notice{About: &msg.Notice_Testimonies{Testimonies: lie}}))
		w.reinstate()
		if w.must(w.hear(0, 2, false)); stolen && !w.nations[0].Uncleared(0, hour) {
			t.Fatal("the stolen hour is clear")
		}
		if w.plead(0); w.nations[0].Uncleared(0, hour) != stolen {
			t.Fatalf("stolen: %t, but once all is pleaded for the hour is taken for the opposite", stolen)
		}
		w.compareTwins()
	})
}
