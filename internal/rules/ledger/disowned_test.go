package ledger_test

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// disown gives nation 0 a new key, and has nation 1 drop the thief's fork and read the true log.
func (w *world) disown() {
	w.replaceKey()
	w.nations[0].keys = [][]byte{w.motion(msg.Motion_GRANT, 0).Key}
	w.tick(0)
	after, _ := authority(0).End(w.nations[1].store)
	chunk := authority(0).Publish(w.nations[0].store, w.charter, w.keys.Nations[0], after, 1, laterKey)
	if err := w.do(1, &ledger.Command{Does: &ledger.Command_Hear{Hear: &ledger.Hear{Chunk: chunk}}}).Err; !errors.Is(err, chain.ErrDisowned) {
		w.t.Fatalf("the true log got %v", err)
	}
	w.must(w.hear(1, 0, false))
}

func TestAThiefsTimetablesGiveWayToTheTrueOnes(t *testing.T) {
	w := newWorld(t)
	w.onOutcome = func(n int, outcome *ledger.Outcome) {
		for _, incident := range outcome.Incidents {
			t.Errorf("nation %d blames honest nation %d: %v", n, incident.Nation, incident.Err)
		}
	}
	hour := w.nations[0].ScheduledTo()
	invented := &msg.Timetable{Hour: hour + 1, Contacts: []*msg.Contact{{Start: (hour + 1) * hourS, End: (hour+1)*hourS + 60}}}
	w.must(w.hearThief(1, &msg.Notice{About: &msg.Notice_Timetable{Timetable: &msg.Timetable{Hour: hour}}}, &msg.Notice{About: &msg.Notice_Timetable{Timetable: invented}}))
	w.disown()
	w.wait(w.now + 2*hourS)
	w.must(w.hear(1, 0, false))
	ofNation0 := func(n int) []ledger.Contact {
		return slices.DeleteFunc(slices.Clone(w.nations[n].Contacts(0)), func(c ledger.Contact) bool { return c.Station != 0 })
	}
	if got, want := ofNation0(1), ofNation0(0); !slices.Equal(got, want) {
		t.Errorf("the partner counts on %v, and the nation keeps %v", got, want)
	}
	w.compareTwins()

	// The true one is then final, like any other.
	blamed := false
	w.onOutcome = func(_ int, outcome *ledger.Outcome) { blamed = blamed || len(outcome.Incidents) > 0 }
	w.forge(0, msg.Encode(&msg.Notice{About: &msg.Notice_Timetable{Timetable: invented}}))
	if w.must(w.hear(1, 0, false)); !blamed || !slices.Equal(ofNation0(1), ofNation0(0)) {
		t.Error("the nation changed its timetable")
	}
}

func TestAThiefsTermsAndCountsGoWithItsFork(t *testing.T) {
	w := newWorld(t)
	hour := w.now/hourS + 5
	arrivals := &msg.Heard{Arrivals: []*msg.Arrival{{Giver: 1, Hour: hour, Deed: math.MaxUint64}}}
	w.must(w.hearThief(1,
		&msg.Notice{About: &msg.Notice_Terms{Terms: &msg.Terms{ReservePercent: 100}}},
		&msg.Notice{About: &msg.Notice_LastDeed{LastDeed: 1000}},
		&msg.Notice{About: &msg.Notice_Heard{Heard: arrivals}}))
	w.disown()
	deed := w.give(1, &ledger.Give{Hour: hour, EnergyJ: 1}).Deed
	for _, l := range []*ledger.Ledger{w.nations[1].Ledger, w.load(1, w.nations[1].store)} {
		if reserve, given := l.Terms(0).ReservePercent, l.DeedsGiven(0); reserve != 0 || given != 0 || !l.InTransit(deed) {
			t.Errorf("the nation seems to keep a reserve of %d%% and to have given %d deeds; a deed that it lacks is in transit: %t", reserve, given, l.InTransit(deed))
		}
	}
	w.compareTwins()
}

// Only a witness's first word at its highest floor is kept, so the thief's would stand for all later revocations.
func TestAThiefsTestimonyGoesWithItsFork(t *testing.T) {
	w := newWorld(t)
	hour := w.now/hourS + 5
	damning := &msg.Testimony{Giver: 1, Floor: math.MaxUint32, Newest: []*msg.Recorded{{Hour: hour + 1, Digest: make([]byte, 32)}}}
	w.must(w.hearThief(1, &msg.Notice{About: &msg.Notice_Testimonies{Testimonies: &msg.Testimonies{Testimonies: []*msg.Testimony{damning}}}}))
	w.disown()
	w.carry(w.motion(msg.Motion_REVOKE, 1))
	w.carry(w.motion(msg.Motion_GRANT, 1))
	w.must(w.hear(1, 2, false))
	if !w.nations[1].Uncleared(0, hour) {
		t.Error("the thief's word cleared an hour")
	}
	if w.must(w.hear(1, 0, false)); w.nations[1].Uncleared(0, hour) || w.nations[1].Uncleared(0, hour+1) {
		t.Error("both witnesses' words did not clear the hours")
	}
	w.compareTwins()
}

// The partner is away for so long that the fork never shows.
func TestAThiefsTermsDoNotOutliveACheckpoint(t *testing.T) {
	w := newWorld(t)
	w.must(w.hearThief(1, &msg.Notice{About: &msg.Notice_Terms{Terms: &msg.Terms{ReservePercent: 100}}}))
	w.replaceKey()
	for range 9 {
		w.wait(w.now + dayS)
	}
	if w.must(w.hear(1, 0, false)); w.nations[1].Terms(0).ReservePercent != 0 {
		t.Error("the thief's terms still stand")
	}
	w.compareTwins()
}

// A liar signs a log that starts from another hash than all logs do. Each disowning is a line in the audit trail.
func TestALogCannotBeDisownedAgainAndAgain(t *testing.T) {
	w := newWorld(t)
	w.must(w.hear(1, 0, false))
	w.replaceKey()
	forged, hash := store.NewMemory(), bytes.Repeat([]byte{1}, 32)
	forged.Set(authority(0).EndKey(), append(make([]byte, 8), hash...))
	authority(0).Append(forged, nil)
	chunk := authority(0).Publish(forged, w.charter, w.keys.Nations[0], 0, 1, laterKey)
	for _, want := range []error{chain.ErrDisowned, chain.ErrForked} {
		if err := w.do(1, &ledger.Command{Does: &ledger.Command_Hear{Hear: &ledger.Hear{Chunk: chunk}}}).Err; !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

// hearOnlyTheThief has nation 1 hear only a thief of nation 0's key for more than a week. The thief says only that an hour has no contacts.
func (w *world) hearOnlyTheThief() (hour int64) {
	w.must(w.hear(1, 0, false))
	thief := w.nations[0].store.Clone()
	for range 9 {
		w.wait(w.now + dayS)
	}
	hour = w.now/hourS + 5
	authority(0).Append(thief, msg.Encode(&msg.Notice{About: &msg.Notice_Timetable{Timetable: &msg.Timetable{Hour: hour}}}))
	after, _ := authority(0).End(w.nations[1].store)
	chunk := authority(0).Publish(thief, w.charter, w.keys.Nations[0], after, 1)
	w.must(w.do(1, &ledger.Command{Does: &ledger.Command_Hear{Hear: &ledger.Hear{Chunk: chunk}}}).Err)
	return hour
}

func TestAThiefsTimetableDoesNotOutliveACheckpoint(t *testing.T) {
	w := newWorld(t)
	hour := w.hearOnlyTheThief()
	w.replaceKey()
	if w.must(w.hear(1, 0, false)); len(w.archive(1).Timetable(0, hour).GetContacts()) == 0 {
		t.Error("the thief's timetable still stands")
	}
	w.compareTwins()
}

// Nations 0 and 2 grant the new key, and nation 1 learns of it from the log that it takes up at the checkpoint.
func TestAThiefsTimetableDoesNotOutliveACheckpointThatComesBeforeTheNewKey(t *testing.T) {
	w := newWorld(t)
	hour := w.hearOnlyTheThief()
	grant := w.motion(msg.Motion_GRANT, 0)
	w.voteFor(0, grant)
	w.voteFor(2, grant)
	w.must(w.hear(0, 2, false))
	w.must(w.hear(1, 0, false))
	w.spreadNews()
	if mandate, _ := w.nations[1].Mandates().Current(0, 0); mandate != grant.Mandate {
		t.Fatalf("nation 1 knows of mandate %d", mandate)
	}
	if len(w.archive(1).Timetable(0, hour).GetContacts()) == 0 {
		t.Error("the thief's timetable still stands")
	}
}

// The true timetable comes first, and is refused. The new key comes later, and so does its first signature on the log.
func TestATrueTimetableThatWasRefusedCountsOnceTheNewKeySignsItsLog(t *testing.T) {
	w := newWorld(t)
	hour := w.hearOnlyTheThief()
	w.onOutcome = func(int, *ledger.Outcome) {} // the old key has signed two timetables
	contacts := func() int { return len(w.archive(1).Timetable(0, hour).GetContacts()) }
	if w.must(w.hear(1, 0, false)); contacts() != 0 {
		t.Fatal("a checkpoint alone changed a timetable")
	}
	w.replaceKey()
	w.wait(w.now + hourS)
	if w.must(w.hear(1, 0, false)); contacts() == 0 {
		t.Fatal("the thief's timetable still stands")
	}
	w.compareTwins()

	w.forge(0, msg.Encode(&msg.Notice{About: &msg.Notice_Timetable{Timetable: &msg.Timetable{Hour: hour}}}))
	w.must(w.hear(1, 0, false))
	w.wait(w.now + hourS)
	if w.must(w.hear(1, 0, false)); contacts() == 0 {
		t.Error("the nation changed its timetable again under one key")
	}
}

func TestAThiefsTimetableThatWasRefusedGainsNothingByTheNewKey(t *testing.T) {
	w := newWorld(t)
	w.onOutcome = func(int, *ledger.Outcome) {} // the old key has signed two timetables
	hour := w.now/hourS + 5
	check := func(when string) {
		if len(w.archive(1).Timetable(0, hour).GetContacts()) == 0 {
			t.Fatalf("the thief's timetable stands %s", when)
		}
	}
	w.must(w.hearThief(1, &msg.Notice{About: &msg.Notice_Timetable{Timetable: &msg.Timetable{Hour: hour}}}))
	w.replaceKey()
	check("after the grant")
	w.disown()
	check("after the fork is dropped")
	w.compareTwins()
}
