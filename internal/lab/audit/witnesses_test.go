package audit

import (
	"testing"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

func TestTheAuditorBlamesADeedThatAForkKeepsFromArriving(t *testing.T) {
	sc := newScene(t)
	lostLedger(sc)
	sc.lend(0, 1, sc.dealt(0, 0, 9000), 1, 0)
	sc.lendLate(1, 2, sc.dealt(0, 0, 9000), 2, 0, record.DeedID{Giver: 0, Number: 1})
	sc.Deeds, sc.Run.DeedsRead, sc.Run.CreditsRead = sc.Deeds[:3], 105*sec, 116*sec
	if !sc.blames(t, "transfers_are_whole", "had not arrived") {
		t.Error("the auditor passes a deed between sound nations that never arrives")
	}
}

func TestTheAuditorBlamesAnOverlapOnSecondsThatWereLentTwice(t *testing.T) {
	sc := newScene(t)
	lostLedger(sc)
	for _, receiver := range []int{1, 2} {
		sc.deeds[0] = 0
		sc.lend(0, receiver, sc.dealt(0, 0, 9000), 1, 0)
		sc.order(receiver, 0, sc.dealt(0, 0, 9000), 30*sec)
	}
	if !sc.blames(t, "no_overlap", "overlaps") {
		t.Error("the auditor passes two sound nations' grants on one second")
	}
}

func TestTheAuditorBlamesARefusedGiftWhoseGiverHadALoanThatFell(t *testing.T) {
	sc := newScene(t)
	sc.lend(2, 1, sc.dealt(0, 2, 3000), 1, 100)
	sc.revoke(2, 10*sec)
	sc.borrow(sec).logs(onboard.Refused, "not_holder", 20*sec).becomes(record.Expired, "not_holder")
	if !sc.blames(t, "no_overlap", "had no room") {
		t.Error("the auditor passes a grant that was refused on board, though it rests on no fallen deed")
	}
}

// Nation 0's deed to nation 1 is made at once, and is still pending at the end. Among three nations it needs both witnesses.
func TestADeedMayStayPendingOnlyForWantOfWitnesses(t *testing.T) {
	vote := func(sc *scene, against int, satellites ...int) {
		sc.Votes = append(sc.Votes, record.Vote{Motion: record.Motion{Revokes: true, Nation: against, Satellites: satellites}, Voter: 2, Sent: sec})
	}
	reinstate := func(sc *scene, continues uint32) {
		sc.revoke(0, sec)
		sc.Certificates = append(sc.Certificates, record.Certificate{Motion: record.Motion{Mandate: 1, Continues: []uint32{continues}}, Holder: 1, Seen: 30 * sec})
	}
	for name, c := range map[string]struct {
		plant  func(*scene)
		blamed bool
	}{
		"nothing is wrong":                  {func(*scene) {}, true},
		"a witness is away":                 {func(sc *scene) { sc.cut(2, sec, 95*sec) }, false},
		"a witness has long been back":      {func(sc *scene) { sc.cut(2, sec, 85*sec) }, true},
		"a witness voted against the giver": {func(sc *scene) { vote(sc, 0) }, false},
		"it did so on another satellite":    {func(sc *scene) { vote(sc, 0, 1) }, true},
		"it voted against the receiver":     {func(sc *scene) { vote(sc, 1) }, true},
		"a witness lacks its new key":       {func(sc *scene) { sc.LateKeys = []record.LateKey{{Nation: 2, From: sec, To: 95 * sec}} }, false},
		"it has long had that":              {func(sc *scene) { sc.LateKeys = []record.LateKey{{Nation: 2, From: sec, To: 85 * sec}} }, true},
		"the giver is revoked":              {func(sc *scene) { sc.revoke(0, sec) }, false},
		"the giver has been reinstated":     {func(sc *scene) { reinstate(sc, 1) }, true},
		"its new key is revoked too":        {func(sc *scene) { reinstate(sc, 0) }, false},
	} {
		sc := newScene(t)
		sc.lend(0, 1, sc.dealt(0, 0, 9000), 1, 100)
		sc.Deeds = sc.Deeds[:1]
		sc.Deeds[0].Pending = true
		sc.pulses(0, func(_ time.Duration, p *record.Pulse) { p.LastDeed = 1 })
		if c.plant(sc); sc.blames(t, "transfers_are_whole", "had not arrived") != c.blamed {
			t.Errorf("%s: blamed is %v", name, !c.blamed)
		}
	}
}

// Nation 0 refuses an order at 60 s that fits its own quota.
func TestAnHourMayStayUnclearedOnlyForWantOfWitnessesAfterARevocation(t *testing.T) {
	for _, c := range []struct{ reinstated, witnessAway, blamed bool }{{true, true, false}, {true, false, true}, {false, true, true}} {
		sc := newScene(t)
		if c.reinstated {
			sc.revoke(0, 10*sec)
			sc.Certificates = append(sc.Certificates, record.Certificate{Motion: record.Motion{Mandate: 1}, Holder: 1, Seen: 30 * sec})
		}
		if c.witnessAway {
			sc.cut(2, 5*sec, 70*sec)
		}
		a := sc.draft(0, 0, sc.dealt(0, 0, 9000)).refuse(60*sec).becomes(record.Refused, "uncleared")
		*a.answer().Order = a.Order
		if sc.blames(t, "working_nations_grant", "fitted its nation's own quota") != c.blamed {
			t.Errorf("%+v: blamed is %v", c, !c.blamed)
		}
	}
}

// Nation 1 has no quorum left once nation 0 has lost its ledger. But it can fetch the countersignatures from its receiver.
func TestALostWitnessExcusesNoDeedThatIsCreditedAndPending(t *testing.T) {
	sc := newScene(t)
	lostLedger(sc)
	sc.lend(1, 2, sc.dealt(0, 1, 9000), 1, 100)
	if sc.Deeds[0].Pending = true; !sc.blames(t, "transfers_are_whole", "lists it as pending") {
		t.Error("it is not blamed")
	}
}
