package ledger_test

import (
	"crypto/ed25519"
	"errors"
	"strings"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/amend"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// In these tests nation 0 loses its disks.

// loseDisks makes its ledger afresh from a backup, to await a new life under a key.
func (w *world) loseDisks(backup *store.Memory, key ed25519.PrivateKey) {
	ledger.Restore(backup, key.Public().(ed25519.PublicKey))
	w.restore(0, backup)
	w.nations[0].keys = [][]byte{key.Public().(ed25519.PublicKey)}
	w.tick(0)
}

func (w *world) newLife(key ed25519.PrivateKey) *msg.Amendment {
	replace := w.nations[1].KeyChange(0, key.Public().(ed25519.PublicKey), w.nations[1].lastDeedOf(0))
	replace.NewLife = true
	return &msg.Amendment{Lapses: w.now + amend.LifeS, Subject: &msg.Amendment_ReplaceKey{ReplaceKey: replace}}
}

// recover takes nation 0 from a backup to a new life, of which its satellite has yet to hear.
func (w *world) recover(backup *store.Memory) {
	w.loseDisks(backup, laterKey)
	w.rule(w.newLife(laterKey), 1, 2, 0)
	w.carry(w.nations[1].OwedMotions()[0])
	w.must(w.hear(0, 2, false))
}

// lendAnHour has nation 0 give a partner energy, and returns the deed.
func (w *world) lendAnHour(receiver int32, hour int64) *escrow.Deed {
	w.must(w.give(0, &ledger.Give{Receiver: receiver, Hour: hour, EnergyJ: 100}).Err)
	deeds := w.nations[0].Book().Deeds(0, hour)
	return deeds[len(deeds)-1]
}

// Its vote has told the new life that it has no such deed, and it may be long cut off from the certificate that voids it.
func TestAPartnerThatKnowsOfANewLifeTakesNoMoreFromTheOldSite(t *testing.T) {
	for way, bring := range map[string]func(*world, *escrow.Deed){
		"in an answer": func(w *world, d *escrow.Deed) { w.bringEarly(1, 0, d.Hour) },
		"in a delivery": func(w *world, d *escrow.Deed) {
			delivery := &ledger.Delivery{Through: d.ID.Number, Deeds: []*msg.Signed{d.Signed}}
			w.do(1, &ledger.Command{Does: &ledger.Command_Collect{Collect: &ledger.Collect{Deliveries: []*ledger.Delivery{delivery}}}})
		},
	} {
		w := newWorld(t)
		hour := w.now/hourS + 9
		w.rule(w.newLife(laterKey), 1, 2)
		w.voteFor(1, w.nations[1].OwedMotions()[0])
		bring(w, w.lendAnHour(1, hour))
		if got, want := w.nations[1].FreeBudget(0, hour), w.charter.Share(0, 1, hour); got != want {
			t.Errorf("with a deed %s, it would spend %v, though its share is %v", way, got, want)
		}
	}
}

func TestADeedThatWasSeenBeforeTheVoteCountsAfterIt(t *testing.T) {
	w := newWorld(t)
	hour := w.now/hourS + 9
	d := w.lendAnHour(1, hour)
	w.must(w.hear(2, 0, false))
	w.recover(store.NewMemory())
	w.pass(0)
	w.do(1, &ledger.Command{Does: &ledger.Command_Settle{Settle: &ledger.Settle{Deeds: []*msg.Signed{d.Signed}}}})
	if got := w.nations[1].FreeBudget(0, hour).EnergyJ - w.charter.Share(0, 1, hour).EnergyJ; got != 100 {
		t.Errorf("its receiver has gained %d J", got)
	}
	if l := w.nations[0]; !l.Frozen(d.Slot()) || l.Frozen(escrow.Slot{Hour: hour + 1}) {
		t.Error("the new life should leave alone that hour, and no other")
	}
	w.compareTwins()
}

// Until the inventories reach it, the receiver of the first deed would take that to be honoured.
func TestNoHourThawsWhileADeedThatNobodyNamedMayBeBelowTheCut(t *testing.T) {
	w := newWorld(t)
	hour := w.now/hourS + 9
	unnamed := w.lendAnHour(1, hour)
	w.bringEarly(2, 0, w.lendAnHour(2, hour+1).Hour)
	w.recover(store.NewMemory())
	if w.pass(0); !w.nations[0].Frozen(unnamed.Slot()) {
		t.Error("the hour has thawed")
	}
}

func TestAVoteThatWasSignedTwiceThawsNothing(t *testing.T) {
	w := newWorld(t)
	w.recover(store.NewMemory())
	w.pass(0)
	l, slot := w.nations[0], escrow.Slot{Hour: w.now/hourS + 9}
	if l.Frozen(slot) {
		t.Fatal("clean votes thawed nothing")
	}
	grant := l.Mandates().LifeGrant(0)
	thiefs := w.accord.Sign(w.keys.Nations[2], &msg.Vote{Motion: grant.Motion, Voter: 2, LastHour: grant.LastHour, LastDeedSeen: 7})
	doubled := &msg.Certificate{Votes: []*msg.Signed{grant.Certificate.Votes[0], thiefs}}
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Certificate{Certificate: doubled}}).Err)
	if !l.Frozen(slot) {
		t.Error("nobody knows what that voter holds, yet the hour has thawed")
	}
}

// It has forgotten what it prepared, and which deeds it has seen.
func TestALedgerThatAwaitsANewLifeHasNoSayUnlessAllAreNeeded(t *testing.T) {
	for _, nationCount := range []int{3, 4} {
		w := newWorld(t)
		if nationCount > nations {
			w.rule(w.admission(0), 0, 1, 2)
		}
		w.loseDisks(w.nations[0].store.Clone(), laterKey)
		l, text := w.nations[0], w.newLife(laterKey)
		id, minutes := amend.ID(text), &msg.Minutes{Amendments: []*msg.Amendment{text}}
		signature := &msg.Assent{Step: msg.Assent_SIGN, Amendment: id[:]}
		minutes.Assents = []*msg.Signed{w.accord.Sign(w.keys.Nations[0], signature)}
		if err := w.do(0, &ledger.Command{Does: &ledger.Command_Assent{Assent: minutes}}).Err; (err == nil) != (nationCount == nations) {
			t.Errorf("of %d nations, its assent got: %v", nationCount, err)
		}
		revocation := &msg.Motion{Nation: 1, Mandate: escrow.FirstMandate, Electorate: l.Charter().ElectorateNumber()}
		if _, _, err := l.Ballot(revocation, ledger.Heard{}); err == nil {
			t.Errorf("of %d nations, it would vote on a partner's deeds", nationCount)
		}
	}
}

// An order of the former life's that began just before may last into the next hour.
func TestASatelliteThatHearsLateKeepsTheNextHourFrozen(t *testing.T) {
	w := newWorld(t)
	w.recover(store.NewMemory())
	w.wait(w.now + 5*hourS)
	w.pass(0)
	for ahead, want := range []bool{true, true, false} {
		if frozen := w.nations[0].Frozen(escrow.Slot{Hour: w.now/hourS + int64(ahead)}); frozen != want {
			t.Errorf("%d hours after the satellite's report, frozen is %v", ahead, frozen)
		}
	}
}

func TestASecondNewLifeDatesItsOwnFence(t *testing.T) {
	w := newWorld(t)
	w.recover(store.NewMemory())
	w.pass(0)
	w.wait(w.now + 5*hourS)
	_, key := charter.NewKey()
	w.loseDisks(w.nations[0].store.Clone(), key)
	// Its satellite hears late, and the restored ledger has that report before it has the ruling.
	text := &msg.Minutes{Rulings: [][]byte{amend.Enact(w.nations[1].Charter(), w.newLife(key), []ed25519.PrivateKey{laterKey, w.keys.Nations[1], w.keys.Nations[2]})}}
	for n := 1; n < nations; n++ {
		w.must(w.do(n, &ledger.Command{Does: &ledger.Command_Minutes{Minutes: text}}).Err)
	}
	grant := w.nations[1].OwedMotions()[0]
	w.voteFor(1, grant)
	w.voteFor(2, grant)
	w.wait(w.now + 5*hourS)
	w.downlink(0, &msg.Report{Mandate: grant.Mandate})
	w.must(w.hear(0, 1, false))
	w.must(w.hear(0, 2, false))
	if l := w.nations[0]; l.Dormant() || !l.Frozen(escrow.Slot{Hour: w.now/hourS + 1}) {
		t.Errorf("dormant: %v; it should wait for what the former life may have begun", l.Dormant())
	}
}

func TestANewLifeGivesNoShareThatItsFormerLifeMayHaveUsed(t *testing.T) {
	w := newWorld(t)
	w.recover(store.NewMemory())
	l := w.nations[0]
	gift := &msg.GiveShare{Receiver: 1, Percent: 50, FromHour: l.Mandates().LifeGrant(0).LastHour + 1}
	if err := l.CheckGift(gift); !errors.Is(err, ledger.ErrCannotGive) || !strings.Contains(err.Error(), "former life") {
		t.Errorf("before its satellite has heard: %v", err)
	}
	w.pass(0)
	w.must(l.CheckGift(gift))
	if gift.FromHour--; !errors.Is(l.CheckGift(gift), ledger.ErrCannotGive) {
		t.Error("it would give an hour within the former life's horizon")
	}
}

func TestARestoredLedgerKnowsItsBackupsDateFromTheStart(t *testing.T) {
	w := newWorld(t)
	backup, takenAt := w.nations[0].store.Clone(), w.now
	for _, of := range []string{"a live ledger", "a dormant one"} {
		ledger.Restore(backup, laterKey.Public().(ed25519.PublicKey))
		if w.restore(0, backup); w.nations[0].Life().BackupAt != takenAt {
			t.Errorf("from a backup of %s, it says %+v", of, w.nations[0].Life())
		}
		w.wait(w.now + hourS)
	}
}

// The new life has never heard of the deed, and no log has it for the third nation to read.
func TestALaterVoteLeavesAFormerLifesDeedAsItWasJudged(t *testing.T) {
	w := newWorld(t)
	hour := w.now/hourS + 9
	w.bringEarly(1, 0, w.lendAnHour(1, hour).Hour)
	w.recover(store.NewMemory())
	l := w.nations[1]
	revocation := &msg.Motion{Nation: 0, Mandate: 2, Electorate: l.Charter().ElectorateNumber()}
	unseen := &msg.Vote{Motion: revocation, LastHour: (w.now + w.charter.HorizonS) / hourS}
	certificate := &msg.Certificate{Votes: []*msg.Signed{w.accord.Sign(laterKey, unseen)}}
	unseen.Voter = 2
	certificate.Votes = append(certificate.Votes, w.accord.Sign(w.keys.Nations[2], unseen))
	w.must(w.do(1, &ledger.Command{Does: &ledger.Command_Certificate{Certificate: certificate}}).Err)
	if d := l.Book().Deeds(0, hour)[0]; d.Standing != escrow.Honoured {
		t.Errorf("it is %v", d.Standing)
	}
	w.compareTwins()
}

func TestADormantLedgerSignsForItsNewLifeThoughOnlyItHasACertificate(t *testing.T) {
	w := newWorld(t)
	revocation := w.motion(msg.Motion_REVOKE, 0, 1)
	unusedKey, _ := charter.NewKey()
	w.voteFor(0, revocation)
	w.voteFor(2, revocation)
	w.must(w.hear(0, 2, false))
	w.rule(&msg.Amendment{Subject: &msg.Amendment_ReplaceKey{ReplaceKey: w.nations[1].KeyChange(2, unusedKey, 0)}}, 1, 0)
	w.loseDisks(w.nations[0].store.Clone(), laterKey)
	text := w.newLife(laterKey)
	w.must(w.nations[0].CheckAmendment(text))
	if text.GetReplaceKey().Mandate = 1<<31 - 1; w.nations[0].CheckAmendment(text) == nil {
		t.Error("it would sign for the last mandate that there can be")
	}
}

// The former life had a later deed ahead of the log, which lifts the cut. So only the inventories void the earlier one.
func TestANewLifeIsGivenTheInventoryOfItsFormerVote(t *testing.T) {
	w := newWorld(t)
	hour, backup := w.now/hourS+9, w.nations[0].store.Clone()
	w.must(w.give(1, &ledger.Give{Receiver: 2, Hour: hour, EnergyJ: 100}).Err)
	unnamed := w.nations[1].Book().Deeds(0, hour)[0]
	w.must(w.give(1, &ledger.Give{Receiver: 0, Hour: hour + 1, EnergyJ: 100}).Err)
	w.bringEarly(0, 1, hour+1)
	motion := w.motion(msg.Motion_REVOKE, 0, 1)
	w.voteFor(0, motion)
	w.voteFor(2, motion)
	w.must(w.hear(2, 0, false))
	w.must(w.hear(1, 0, false))
	w.must(w.hear(1, 2, false))

	w.recover(backup)
	for n, l := range w.nations {
		if !l.Book().Struck(unnamed) {
			t.Errorf("nation %d honours the deed", n)
		}
	}
	w.compareTwins()
}
