package audit

import (
	"slices"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

func (sc *scene) blames(t *testing.T, check, words string) bool {
	t.Helper()
	for _, f := range sc.audit(t).Findings {
		if f.Check == check {
			return slices.ContainsFunc(f.Examples, func(example string) bool { return strings.Contains(example, words) })
		}
	}
	return false
}

// Nation 0 is restored from a backup that has its deed 1 but not its deed 2. Both went to
// nation 1, so the hour is tainted. The last deed of each case never arrives.
func TestAnOverdueDeedIsExcusedOnlyIfItMayRestOnAFork(t *testing.T) {
	kept, lost := record.DeedID{Giver: 0, Number: 1}, record.DeedID{Giver: 0, Number: 2}
	type loan struct {
		giver, receiver int
		fundedBy        []record.DeedID
	}
	for name, c := range map[string]struct {
		loans   []loan
		excused bool
	}{
		"it gives the giver's own share":        {[]loan{{1, 2, nil}}, false},
		"it rests on what the backup has":       {[]loan{{1, 2, []record.DeedID{kept}}}, false},
		"it rests on a sound nation's deed":     {[]loan{{2, 1, nil}, {1, 2, []record.DeedID{{Giver: 2, Number: 1}}}}, false},
		"only another giver rests on the fork":  {[]loan{{1, 2, []record.DeedID{lost}}, {2, 1, nil}}, false},
		"it rests on the fork":                  {[]loan{{1, 2, []record.DeedID{lost}}}, true},
		"it comes after one that rests on it":   {[]loan{{1, 2, []record.DeedID{lost}}, {1, 2, nil}}, true},
		"it rests on the fork at second remove": {[]loan{{1, 2, []record.DeedID{lost}}, {2, 1, []record.DeedID{{Giver: 1, Number: 1}}}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			sc := newScene(t)
			lostLedger(sc)
			for i, p := range sc.Pulses {
				if p.Nation == 0 {
					sc.Pulses[i].LastDeed = min(uint64((p.Sent+6*sec)/(8*sec)), 2) // at 2 s and 10 s
				}
			}
			for _, l := range append([]loan{{0, 1, nil}, {0, 1, nil}}, c.loans...) {
				sc.lendLate(l.giver, l.receiver, sc.dealt(0, 0, 9000), 1, 100, l.fundedBy...)
			}
			for i := range sc.Deeds {
				sc.Deeds[i].Time = nil
			}
			sc.Deeds, sc.Run.DeedsRead, sc.Run.CreditsRead = sc.Deeds[:len(sc.Deeds)-1], 105*sec, 116*sec
			if blamed := sc.blames(t, "transfers_are_whole", "had not arrived"); blamed == c.excused {
				t.Errorf("blamed: %v", blamed)
			}
		})
	}
}

func TestAFaultExcusesAWindowOnlyAsItOpens(t *testing.T) {
	for after, excused := range map[time.Duration]bool{400 * time.Millisecond: true, 600 * time.Millisecond: false} {
		sc := newScene(t)
		for satellite := range 4 {
			a := sc.order(0, satellite, sc.dealt(satellite, 0, 2000), sec).becomes(record.Expired, "no_record")
			from := sc.Run.Wall(a.Start) + after
			sc.fault(record.Fault{Do: record.Wipe, Satellites: []int{satellite}, From: from, To: from + sec})
		}
		if blamed := sc.blames(t, "grants_run", "did not run"); blamed == excused {
			t.Errorf("with faults %v into their windows, blamed: %v", after, blamed)
		}
	}
}

// The satellite restarts at 2 s, long before the window. The order is granted at 40 s.
func TestAnEarlierRestartExcusesNoRecordOnlyIfItWasNotHeardOfAndTheClockWasWrong(t *testing.T) {
	for _, c := range []struct{ unheard, skewed bool }{{true, true}, {true, false}, {false, true}} {
		sc := newScene(t)
		sc.restart(record.Kill, sec, 2*sec)
		if c.unheard {
			sc.fault(record.Fault{Do: record.Kill, Stations: []int{0, 1, 2}, From: 0, To: 40 * sec})
		}
		if c.skewed {
			sc.fault(record.Fault{Do: record.Skew, Nations: []int{0}, Replicas: []int{0}, From: 42 * sec, To: 44 * sec})
		}
		sc.own(9000, 40*sec).logs(onboard.Cancelled, "", 50*sec).becomes(record.Expired, "no_record")
		if blamed := sc.blames(t, "endings_are_true", "no restart"); blamed == (c.unheard && c.skewed) {
			t.Errorf("%+v: blamed: %v", c, blamed)
		}
	}
}

func TestOnlyAWrongClockFreesTheSecondsOfAnOrderWithNoRecord(t *testing.T) {
	for _, c := range []struct{ skewed, obeyed bool }{{true, true}, {true, false}, {false, true}} {
		sc := newScene(t)
		a := sc.own(9000, sec).logs(onboard.Loaded, "", 10*sec)
		a.cancel(15 * sec)
		if c.obeyed {
			a.logs(onboard.Cancelled, "", 20*sec)
		}
		a.becomes(record.Expired, "no_record")
		if c.skewed {
			sc.fault(record.Fault{Do: record.Skew, Nations: []int{0}, Replicas: []int{0}, From: 0, To: 12 * sec})
		}
		sc.own(9000, 30*sec)
		if blamed := sc.blames(t, "no_overlap", "overlaps"); blamed == (c.skewed && c.obeyed) {
			t.Errorf("%+v: blamed: %v", c, blamed)
		}
	}
}

// Nation 0 lends to nation 1, which passes the loan on. Nation 0 is revoked, and later loses its ledger.
func TestAGrantFallsWithADeedOfANationThatLaterLostItsLedger(t *testing.T) {
	for _, honoured := range []uint64{0, 1} {
		sc := newScene(t)
		start := sc.dealt(0, 0, 3000)
		sc.lend(0, 1, start, 1, 0)
		sc.lend(1, 2, start, 2, 0)
		for i := 2; i < len(sc.Deeds); i++ {
			sc.Deeds[i].FundedBy = []record.DeedID{{Giver: 0, Number: 1}}
		}
		sc.order(2, 0, start, sec).logs(onboard.Refused, "not_holder", 20*sec).becomes(record.Expired, "not_holder")
		sc.revoke(0, 10*sec)
		sc.honour(honoured)
		sc.fault(record.Fault{Do: record.Rollback, Nations: []int{0}, Replicas: []int{0, 1, 2}, From: 80 * sec, To: 81 * sec})
		if blamed := sc.blames(t, "grants_run", "did not run"); blamed != (honoured == 1) {
			t.Errorf("with %d deeds honoured, blamed is %v", honoured, blamed)
		}
	}
}

func TestAnyDeedMayBeVoidIfItsGiverLostItsLedgerBeforeTheVote(t *testing.T) {
	sc := newScene(t)
	sc.borrow(sec).logs(onboard.Refused, "not_holder", 20*sec).becomes(record.Expired, "not_holder")
	sc.fault(record.Fault{Do: record.Rollback, Nations: []int{1}, Replicas: []int{0, 1, 2}, From: 5 * sec, To: 6 * sec})
	sc.revoke(1, 10*sec)
	if sc.honour(1); sc.blames(t, "grants_run", "did not run") {
		t.Error("the borrower is blamed")
	}
}

func TestARefusalIsNotBlamedOnAContactThatWasAddedLater(t *testing.T) {
	for added, isBlamed := range map[time.Duration]bool{0: true, 19 * sec: true, 21 * sec: false} {
		sc := newScene(t)
		for i := range sc.Contacts {
			sc.Contacts[i].Added = added
		}
		sc.draft(0, 0, sc.dealt(0, 0, 9000)).refuse(20 * sec)
		if blamed := sc.blames(t, "working_nations_grant", "fitted"); blamed != isBlamed {
			t.Errorf("with contacts added at %v, blamed is %v", added, blamed)
		}
	}
}

func TestAThirdNationsRetiredStationExcusesNoMissedOrder(t *testing.T) {
	for retirer, isBlamed := range map[int]bool{0: false, 1: true} {
		sc := newScene(t)
		sc.Contacts = slices.DeleteFunc(sc.Contacts, func(c record.Contact) bool { return sc.Charter.Stations[c.Station].Nation != 0 })
		start := sc.dealt(0, 0, 4000)
		sc.change(record.Change{Do: record.RetireStation, Nation: &retirer, Station: &retirer}, sc.Run.Wall(start)-sec, retirer)
		sc.order(0, 0, start, sec).becomes(record.Expired, "missed")
		if blamed := sc.blames(t, "grants_run", "did not run"); blamed != isBlamed {
			t.Errorf("with a station of nation %d retired, blamed is %v", retirer, blamed)
		}
	}
}
