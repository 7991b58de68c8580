package audit

import (
	"testing"

	"accord.example/boreal/internal/knownbug"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/onboard"
)

// Each of these has what an open bug does, which open.go must let pass until that is fixed.

func TestTheAuditorBlamesADeedThatAForkKeepsFromArriving(t *testing.T) {
	if knownbug.Open(t, 45, `the auditor passes`) {
		return
	}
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
	if knownbug.Open(t, 49, `the auditor passes`) {
		return
	}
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
	if knownbug.Open(t, 105, `the auditor passes`) {
		return
	}
	sc := newScene(t)
	sc.lend(2, 1, sc.dealt(0, 2, 3000), 1, 100)
	sc.revoke(2, 10*sec)
	sc.borrow(sec).logs(onboard.Refused, "not_holder", 20*sec).becomes(record.Expired, "not_holder")
	if !sc.blames(t, "no_overlap", "had no room") {
		t.Error("the auditor passes a grant that was refused on board, though it rests on no fallen deed")
	}
}
