package ledger_test

import (
	"errors"
	"math"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/witness"
	"accord.example/boreal/internal/world/msg"
)

// spanning is a deed of nation 2's whose span of numbers is (after, number].
func (w *world) spanning(after, number uint64, energyJ int64) *msg.Deed {
	d := &msg.Deed{Id: &msg.DeedID{Giver: 2, Mandate: escrow.FirstMandate, Number: number}, Hour: w.start/hourS + 40, EnergyJ: energyJ}
	if after != 0 {
		d.After = &msg.DeedID{Giver: 2, Mandate: escrow.FirstMandate, Number: after}
	}
	return d
}

// signs reports whether nation 0 countersigns a deed.
func (w *world) signs(d *msg.Deed) bool { return w.countersign(0, w.pleaFor(d)) != nil }

func TestAWitnessSignsNoRivalEvenAfterARestart(t *testing.T) {
	w := newWorld(t)
	for _, c := range []struct {
		after, number uint64
		energyJ       int64
		want          bool
	}{
		{3, 6, 1, true}, {3, 6, 1, true}, {3, 6, 2, false}, {3, 7, 1, false}, {5, 6, 1, false}, {4, 5, 1, false}, {5, 9, 1, false},
		{0, 4, 1, false}, {0, 9, 1, false}, {0, 3, 1, true}, {0, 1, 1, false}, {9, math.MaxUint64, 1, true}, {6, 10, 1, false}, {6, 9, 1, true},
	} {
		w.restore(0, w.nations[0].store)
		if got := w.signs(w.spanning(c.after, c.number, c.energyJ)); got != c.want {
			t.Errorf("it signs (%d, %d] of %d J: %t", c.after, c.number, c.energyJ, got)
		}
	}
	w.compareTwins()
}

func TestAWitnessSignsNoRivalThatIsInTheSamePlea(t *testing.T) {
	w := newWorld(t)
	plea := &msg.Plea{Giver: 2, Mandate: escrow.FirstMandate, Deeds: [][]byte{msg.Encode(w.spanning(0, 1, 1)), msg.Encode(w.spanning(0, 1, 2))}}
	pleaded, _, err := witness.OpenPlea(w.charter, w.nations[0].Mandates(), w.accord.Sign(w.keys.Nations[2], plea))
	w.must(err)
	if signed := w.do(0, &ledger.Command{Does: &ledger.Command_Witness{Witness: pleaded}}).Witnessed; !signed[0] || signed[1] {
		t.Errorf("it signs %v", signed)
	}
	if _, news := w.nations[0].Witnessed(w.nations[0].store, pleaded); news {
		t.Error("the same plea again would cost a commit")
	}
}

func TestAPleaNeedsItsGiversKeyAndItsGiversDeeds(t *testing.T) {
	w := newWorld(t)
	body := msg.Encode(w.spanning(0, 1, 1))
	plea := func(signer int, giver int32, mandate uint32, deeds ...[]byte) *msg.Signed {
		return w.accord.Sign(w.keys.Nations[signer], &msg.Plea{Giver: giver, Mandate: mandate, Deeds: deeds})
	}
	for name, signed := range map[string]*msg.Signed{
		"nothing": nil, "no deeds": plea(2, 2, 1), "another's key": plea(1, 2, 1, body), "another's deed": plea(1, 1, 1, body),
		"no nation": plea(2, -1, 1, body), "an unknown mandate": plea(2, 2, 2, body), "a padded deed": plea(2, 2, 1, body, append(body[:len(body):len(body)], body...)),
	} {
		if w.countersign(0, signed) != nil {
			t.Errorf("it answers a plea with %s", name)
		}
	}
}

func TestAWitnessKeepsOnlySoMuch(t *testing.T) {
	w := newWorld(t)
	for number := range uint64(escrow.MaxDeeds + 1) {
		if got := w.signs(w.spanning(number, number+1, 1)); got != (number < escrow.MaxDeeds) {
			t.Fatalf("it signs deed %d of one slot: %t", number+1, got)
		}
	}
	for ahead, want := range map[int64]bool{-25: true, 96: true, 97: false} {
		d := w.spanning(0, 1, 1)
		if d.Hour = w.now/hourS + ahead; w.signs(d) != want {
			t.Errorf("it signs for %d hours ahead: %t", ahead, !want)
		}
	}
}

func TestAWitnessSignsBackToTheFirstHourOfItsRetentionAndNoFurther(t *testing.T) {
	w := newWorld(t)
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Policy{Policy: &ledger.Policy{RetentionS: 2 * dayS}}}).Err)
	for range 60 {
		w.wait(w.now + hourS)
	}
	for back, want := range map[int64]bool{48: true, 49: false} {
		d := w.spanning(0, 1, 1)
		if d.Hour = w.now/hourS - back; w.signs(d) != want {
			t.Errorf("it signs for %d hours back: %t", back, !want)
		}
	}
}

// The record of an hour is past the shortest retention, and then the time is set back as far as it may be.
func TestAWitnessSignsNothingForAnHourWhoseRecordItHasForgotten(t *testing.T) {
	w := newWorld(t)
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Policy{Policy: &ledger.Policy{RetentionS: dayS}}}).Err)
	first := w.spanning(0, 1, 1)
	w.signs(first)
	w.wait((first.Hour + 26) * hourS)
	w.now = (first.Hour + 4) * hourS
	w.must(w.setTime(0))
	if w.signs(w.spanning(0, 1, 2)) {
		t.Error("it signs a rival of a deed that it has forgotten")
	}
}

func TestARestoredOrUntimedWitnessSignsNothing(t *testing.T) {
	w := newWorld(t)
	pleaded, _, err := witness.OpenPlea(w.charter, w.nations[0].Mandates(), w.pleaFor(w.spanning(0, 1, 1)))
	w.must(err)
	if w.commit(0, &ledger.Batch{Commands: []*ledger.Command{{Does: &ledger.Command_Witness{Witness: pleaded}}}})[0].Witnessed[0] {
		t.Error("it signs without the time")
	}
	w.signs(w.spanning(0, 1, 1))
	w.must(ledger.MarkRestored(w.nations[0].store))
	w.restore(0, w.nations[0].store)
	if w.signs(w.spanning(0, 1, 1)) || w.signs(w.spanning(1, 2, 1)) {
		t.Error("it signs after a restore")
	}
}

func TestAVoteThatNeverCarriesStopsDeedsForADayAndNoLonger(t *testing.T) {
	w := newWorld(t)
	earlier := w.spanning(0, 1, 1)
	w.signs(earlier)
	w.voteFor(0, w.motion(msg.Motion_REVOKE, 2))
	w.wait(w.now + dayS)
	if w.signs(w.spanning(1, 2, 1)) || !w.signs(earlier) {
		t.Error("within a day of its vote, it signs a new deed, or not one that it had signed")
	}
	if w.wait(w.now + hourS); !w.signs(w.spanning(1, 2, 1)) {
		t.Error("after a day it still refuses")
	}
	w.compareTwins()
}

func TestANationMakesNoLoanWhileVotesLeaveItNoQuorum(t *testing.T) {
	w := newWorldOfTwoSatellites(t)
	lend := func(satellite int32) error {
		return w.give(2, &ledger.Give{Satellite: satellite, Hour: w.now/hourS + 2, EnergyJ: 1}).Err
	}
	motion := w.motion(msg.Motion_REVOKE, 2)
	motion.Satellites = []int32{0}
	w.voteFor(0, motion)
	w.must(w.hear(2, 0, false))
	if err := lend(0); !errors.Is(err, ledger.ErrStalled) {
		t.Errorf("a loan that one of its two witnesses won't sign: %v", err)
	}
	if err := w.give(2, &ledger.Give{Id: "gift", Hour: w.now/hourS + 2, EnergyJ: 1}).Err; !errors.Is(err, ledger.ErrStalled) {
		t.Errorf("a gift that one of its two witnesses won't sign: %v", err)
	}
	w.must(lend(1))
	w.wait(w.now + dayS + hourS)
	w.must(lend(0))
	w.compareTwins()
}

// Among three nations a deed needs both witnesses, and one in a new life signs nothing for four days.
func TestANationMakesNoLoanWhileANewLifeLeavesItNoQuorum(t *testing.T) {
	w := newWorld(t)
	lend := func(hour int64) error { return w.give(2, &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: 1}).Err }
	farthest := (w.now+w.charter.HorizonS)/hourS + witness.SlackHours
	w.restoreMarked(0, w.nations[0].store)
	w.newLife(0)
	if err := lend(w.now/hourS + 2); !errors.Is(err, ledger.ErrStalled) {
		t.Fatalf("a loan that one of its two witnesses won't sign: %v", err)
	}
	w.wait(w.now + 2*dayS)
	if err := lend(farthest); !errors.Is(err, ledger.ErrStalled) {
		t.Errorf("a loan for the last hour that the witness can't sign: %v", err)
	}
	w.must(lend(farthest + 1))
	w.compareTwins()
}

// The vote lapses at once, since its key is replaced. Replicas that differed on it would keep different records.
func TestReplicasWitnessAlikeOnceTheirVoteHasLapsed(t *testing.T) {
	w := newWorld(t)
	w.voteFor(0, w.motion(msg.Motion_REVOKE, 2))
	w.carry(w.motion(msg.Motion_GRANT, 0))
	pleaded, _, err := witness.OpenPlea(w.charter, w.nations[0].Mandates(), w.pleaFor(w.spanning(0, 1, 1)))
	w.must(err)
	w.do(0, &ledger.Command{Does: &ledger.Command_Witness{Witness: pleaded}})
	w.compareTwins()
}

// Nation 2 gives back what nation 0's next deed will give it, or a pending one has. Its witnesses look at no book.
func TestADeedThatRestsOnTheReceiversUnpublishedOneIsRefused(t *testing.T) {
	for _, written := range []bool{false, true} {
		w := newWorld(t)
		hour, shareJ := w.start/hourS+2, w.charter.Share(0, 0).EnergyJ
		give := func() {
			w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Id: "all", Receiver: 2, Hour: hour, EnergyJ: shareJ}}}).Err)
		}
		if written {
			give()
		}
		back := w.bestOf(&msg.Deed{
			Id: &msg.DeedID{Giver: 2, Mandate: 1, Number: 1}, Hour: hour, EnergyJ: shareJ, FundedBy: []*msg.DeedID{{Mandate: 1, Number: 1}},
		})
		w.forge(2, msg.Encode(&msg.Notice{About: &msg.Notice_Deed{Deed: back}}))
		w.must(w.hear(0, 2, false))
		give()
		if freeJ := w.nations[0].FreeBudget(0, hour).EnergyJ; freeJ != 0 || len(back.Countersignatures) == 0 {
			t.Errorf("its deed was written first: %t; nation 0 would grant %d J that it can't prove on board", written, freeJ)
		}
		w.compareTwins()
	}
}

// A thief has taken the place of nation 2's first deed in the witnesses' records.
func TestARefusedDeedHoldsUpOnlyItsOwnSlot(t *testing.T) {
	w := newWorldOfTwoSatellites(t)
	thiefs := w.spanning(0, 1, 99)
	w.bestOf(thiefs)
	give := func(id string, satellite int32, hour int64) error {
		return w.give(2, &ledger.Give{Id: id, Satellite: satellite, Hour: hour, EnergyJ: 1}).Err
	}
	gainedJ := func(satellite int, hour int64) int64 {
		w.must(w.hear(0, 2, false))
		return w.nations[0].Book().Balance(satellite, hour, 0).EnergyJ - w.charter.Share(satellite, 0).EnergyJ
	}
	w.must(errors.Join(give("", 0, thiefs.Hour), give("", 0, thiefs.Hour), give("", 1, thiefs.Hour)))
	if gainedJ(1, thiefs.Hour) != 1 || gainedJ(0, thiefs.Hour) != 0 {
		t.Error("it should hold up the later deed of its slot, and no other")
	}
	w.do(2, &ledger.Command{Does: &ledger.Command_Publish{Publish: &ledger.Publish{Stalled: []uint64{1}}}})
	if gainedJ(1, thiefs.Hour) != 1 || gainedJ(0, thiefs.Hour) != 0 || len(w.nations[2].Pending()) != 2 {
		t.Error("once it is stalled, it should hold up the later deed of its slot, and no other")
	}
	if err := give("", 0, thiefs.Hour); !errors.Is(err, ledger.ErrStalled) {
		t.Errorf("a loan in that slot: %v", err)
	}
	if w.must(give("", 0, thiefs.Hour+2)); gainedJ(0, thiefs.Hour+2) != 1 {
		t.Error("a loan of another hour did not arrive")
	}
	if w.must(give("by hand", 0, thiefs.Hour+1)); gainedJ(0, thiefs.Hour+1) != 1 {
		t.Error("an administrator's gift of another hour did not arrive")
	}
	w.compareTwins()
	w.wait((thiefs.Hour + 1) * hourS)
	w.must(give("", 0, thiefs.Hour+1))
	w.compareTwins()
}

// Nation 0's own vote, if it cast one, is over a day old each time.
func TestAWitnessSignsOnlyOnAPleaUnderTheLiveMandate(t *testing.T) {
	w := newWorld(t)
	number, charterKey, newKey := uint64(0), w.charter.Nations[2].Key, w.motion(msg.Motion_GRANT, 2).Key
	expect := func(when string, key []byte, pleaMandate, deedMandate uint32, want bool) {
		number++
		deed := &witness.Pleaded{Hour: w.now / hourS, Mandate: deedMandate, After: number - 1, Number: number, Digest: make([]byte, 32)}
		pleaded := &witness.Witness{Giver: 2, Mandate: pleaMandate, Key: key, Deeds: []*witness.Pleaded{deed}}
		if got := w.do(0, &ledger.Command{Does: &ledger.Command_Witness{Witness: pleaded}}).Witnessed[0]; got != want {
			t.Errorf("%s, it signs a deed of mandate %d on a plea under mandate %d: %t", when, deedMandate, pleaMandate, got)
		}
	}
	expect("at first", charterKey, 1, 1, true)
	expect("at first", charterKey, 1, 2, false)
	w.carry(w.motion(msg.Motion_REVOKE, 2))
	w.wait(w.now + 2*dayS)
	expect("after the revocation", charterKey, 1, 1, false)
	w.carry(w.motion(msg.Motion_GRANT, 2))
	expect("with the old key", charterKey, 1, 1, false)
	expect("with the old key", charterKey, 2, 1, false)
	expect("with the new key", newKey, 1, 1, false)
	expect("with the new key", newKey, 2, 1, true)
	expect("with the new key", newKey, 2, 2, true)
}

func TestAWitnessRecordsOnlySoMuchInADayAndNoDeedOfItsOwn(t *testing.T) {
	w := newWorld(t)
	own := w.spanning(0, 1, 1)
	if own.Id.Giver, own.Receiver = 0, 1; w.signs(own) {
		t.Error("it signs as its own witness")
	}
	ledger.TakeWitnessRoom(w.nations[0].Ledger, 2)
	if !w.signs(w.spanning(0, 1, 1)) || w.signs(w.spanning(1, 2, 1)) {
		t.Error("it should sign the deed that fills the room, and not the next")
	}
	if w.wait(w.now + dayS); !w.signs(w.spanning(1, 2, 1)) {
		t.Error("the next day it still refuses")
	}
}

// The witnesses lie. A thief's deed in nation 0's name would change the chain that its own deeds follow.
func TestABookTakesNoForkAndNoFetchedDeedInItsOwnName(t *testing.T) {
	w := newWorld(t)
	own, fetched := w.spanning(0, 1, 1), new(ledger.Fetched)
	own.Id.Giver, own.Receiver = 0, 1
	for _, d := range []*msg.Deed{w.spanning(0, 1, 1), w.spanning(0, 2, 1), own} {
		fetched.Deeds = append(fetched.Deeds, w.collude(int(d.Id.Giver), msg.Encode(d)))
	}
	if applied := w.do(0, &ledger.Command{Does: &ledger.Command_Fetched{Fetched: fetched}}).Applied; applied != 1 {
		t.Errorf("it applied %d deeds, and not just the first", applied)
	}
}
