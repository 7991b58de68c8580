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
// nation 1. The last deed of each case never arrives.
func TestAnOverdueDeedIsBlamedWhateverItRestsOn(t *testing.T) {
	kept, lost := record.DeedID{Giver: 0, Number: 1}, record.DeedID{Giver: 0, Number: 2}
	type loan struct {
		giver, receiver int
		fundedBy        []record.DeedID
	}
	for name, loans := range map[string][]loan{
		"it gives the giver's own share":        {{1, 2, nil}},
		"it rests on what the backup has":       {{1, 2, []record.DeedID{kept}}},
		"it rests on a sound nation's deed":     {{2, 1, nil}, {1, 2, []record.DeedID{{Giver: 2, Number: 1}}}},
		"only another giver rests on the fork":  {{1, 2, []record.DeedID{lost}}, {2, 1, nil}},
		"it rests on the fork":                  {{1, 2, []record.DeedID{lost}}},
		"it comes after one that rests on it":   {{1, 2, []record.DeedID{lost}}, {1, 2, nil}},
		"it rests on the fork at second remove": {{1, 2, []record.DeedID{lost}}, {2, 1, []record.DeedID{{Giver: 1, Number: 1}}}},
	} {
		t.Run(name, func(t *testing.T) {
			sc := newScene(t)
			lostLedger(sc)
			for i, p := range sc.Pulses {
				if p.Nation == 0 {
					sc.Pulses[i].LastDeed = min(uint64((p.Sent+6*sec)/(8*sec)), 2) // at 2 s and 10 s
				}
			}
			for _, l := range append([]loan{{0, 1, nil}, {0, 1, nil}}, loans...) {
				sc.lendLate(l.giver, l.receiver, sc.dealt(0, 0, 9000), 1, 100, l.fundedBy...)
			}
			for i := range sc.Deeds {
				sc.Deeds[i].Time = nil
			}
			sc.Deeds, sc.Run.DeedsRead, sc.Run.CreditsRead = sc.Deeds[:len(sc.Deeds)-1], 105*sec, 116*sec
			if !sc.blames(t, "transfers_are_whole", "had not arrived") {
				t.Error("it is not blamed")
			}
		})
	}
}

// Nation 1's first mandate is revoked, and an order on a loan under its second is refused on board.
func TestNoRevocationExcusesARefusalOnALaterMandatesDeed(t *testing.T) {
	for _, continues := range [][]uint32{nil, {2}, {1}} {
		sc := newScene(t)
		sc.borrow(sec).logs(onboard.Refused, "not_holder", 20*sec).becomes(record.Expired, "not_holder")
		for i := range sc.Deeds {
			sc.Deeds[i].Mandate = 2
		}
		for _, voter := range []int{0, 2} {
			sc.Votes = append(sc.Votes, record.Vote{Motion: record.Motion{Revokes: true, Nation: 1, Mandate: 1}, Voter: voter, Sent: 10 * sec})
		}
		sc.Certificates = append(sc.Certificates, record.Certificate{Motion: record.Motion{Nation: 1, Mandate: 2, Continues: continues}})
		if blamed := sc.blames(t, "no_overlap", "had no room for it"); !blamed {
			t.Errorf("with a grant that continues %v, blamed: %v", continues, blamed)
		}
	}
}

// Nation 1's first mandate is revoked on one satellite, and its second is granted on all.
func TestNoRevocationOnOneSatelliteExcusesARefusalOnALaterMandatesDeed(t *testing.T) {
	for _, c := range []struct {
		revokedOn int
		continues uint32 // on satellite 0, where the loan is
	}{{0, 1}, {0, 2}, {1, 1}} {
		sc := newScene(t)
		sc.borrow(sec).logs(onboard.Refused, "not_holder", 20*sec).becomes(record.Expired, "not_holder")
		for i := range sc.Deeds {
			sc.Deeds[i].Mandate = 2
		}
		for _, voter := range []int{0, 2} {
			revocation := record.Motion{Revokes: true, Nation: 1, Mandate: 1, Satellites: []int{c.revokedOn}}
			sc.Votes = append(sc.Votes, record.Vote{Motion: revocation, Voter: voter, Sent: 10 * sec})
		}
		continues := slices.Repeat([]uint32{1}, len(sc.Charter.Satellites))
		continues[0] = c.continues
		sc.Certificates = append(sc.Certificates, record.Certificate{Motion: record.Motion{Nation: 1, Mandate: 2, Continues: continues}})
		if blamed := sc.blames(t, "no_overlap", "had no room for it"); !blamed {
			t.Errorf("%+v: blamed: %v", c, blamed)
		}
	}
}

func TestAGrantIsNotDueOnlyIfItsSatelliteCancelledItAsItsOwnerAsked(t *testing.T) {
	for _, c := range []struct{ asked, obeyed bool }{{true, true}, {true, false}, {false, true}} {
		sc := newScene(t)
		for satellite := range 4 {
			a := sc.order(0, satellite, sc.dealt(satellite, 0, 2000), sec)
			if c.asked {
				a.exchange(record.Cancel, 5*sec)
			}
			if c.obeyed {
				a.logs(onboard.Cancelled, "", 20*sec)
			}
			a.becomes(record.Expired, "no_record")
			sc.fault(record.Fault{Do: record.Wipe, Satellites: []int{satellite}, From: 60 * sec, To: 61 * sec})
		}
		if blamed := sc.blames(t, "enough_happened", "only 3 ran"); blamed == (c.asked && c.obeyed) {
			t.Errorf("%+v: blamed: %v", c, blamed)
		}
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
		if blamed := sc.blames(t, "enough_happened", "only 3 ran"); blamed == excused {
			t.Errorf("with faults %v into their windows, blamed: %v", after, blamed)
		}
	}
}

// The windows open at about 70 s.
func TestAnOwnersWrongClockExcusesAMissOnlyUntilALaterContact(t *testing.T) {
	for _, c := range []struct {
		nation   int
		replicas []int
		from, to time.Duration
		excused  bool
	}{
		{0, []int{0, 1, 2}, 50 * sec, 80 * sec, true},
		{0, []int{0, 1, 2}, 20 * sec, 40 * sec, false},
		{0, []int{0, 1, 2}, 80 * sec, 90 * sec, false},
		{0, []int{0}, 50 * sec, 80 * sec, false},
		{1, []int{0, 1, 2}, 50 * sec, 80 * sec, false},
	} {
		sc := newScene(t)
		for satellite := range 4 {
			sc.order(0, satellite, sc.dealt(satellite, 0, 4200), sec).logs(onboard.Expired, "missed", 75*sec).becomes(record.Expired, "missed")
		}
		sc.fault(record.Fault{Do: record.Skew, Nations: []int{c.nation}, Replicas: c.replicas, From: c.from, To: c.to})
		if blamed := sc.blames(t, "enough_happened", "only 3 ran"); blamed == c.excused {
			t.Errorf("%+v: blamed: %v", c, blamed)
		}
	}
}

// Nation 0 is back from a cut at 50 s, and lacks its new key from a time until 70 s.
func TestALateKeyExcusesNewsOnlyIfThatWasNotYetOverdue(t *testing.T) {
	for _, c := range []struct {
		from, looked time.Duration
		blamed       bool
	}{{51 * sec, 79 * sec, false}, {51 * sec, 81 * sec, true}, {61 * sec, 65 * sec, true}} {
		sc := newScene(t)
		sc.cut(0, 5*sec, 50*sec)
		sc.LateKeys = []record.LateKey{{From: c.from, To: 70 * sec}}
		sc.sight(sc.own(9000, 6*sec), 1, c.looked, false)
		if blamed := sc.blames(t, "partners_within_10s", "did not show"); blamed != c.blamed {
			t.Errorf("%+v: blamed: %v", c, blamed)
		}
	}
}

// Nation 0 is revoked, is granted its next mandate at 30 s, and refuses an order for want of the key at 33 s.
func TestOnlyAKeyThatWasAwayExcusesARefusalForIt(t *testing.T) {
	for broughtAt, want := range map[time.Duration]bool{28 * sec: true, 35 * sec: false} {
		sc := newScene(t)
		sc.revoke(0, 10*sec)
		sc.Certificates = append(sc.Certificates, record.Certificate{Motion: record.Motion{Mandate: 1}, Holder: 1, Seen: 30 * sec})
		sc.KeysAway = []record.LateKey{{From: 20 * sec, To: broughtAt}}
		a := sc.draft(0, 0, sc.dealt(0, 0, 9000)).refuse(33*sec).becomes(record.Refused, "no_key")
		*a.answer().Order = a.Order
		if blamed := sc.blames(t, "working_nations_grant", "fitted its nation's own quota"); blamed != want {
			t.Errorf("with the key brought at %v, blamed: %v", broughtAt, blamed)
		}
	}
}

// Nation 0 lends at 19.5 s, after its last pulse. It is restored at 20 s, and at 50 s its count of deeds is
// back at 1. Nation 1 grants the lent seconds at 30 s, which is too soon only if the restored ledger made the deed.
func TestARestoredLedgersPulsesDateOnlyItsOwnDeeds(t *testing.T) {
	for name, c := range map[string]struct {
		otherJ    int64 // in the giver's list
		grantedAt time.Duration
		blamed    bool
	}{
		"the lost ledger made it":                   {1, 30 * sec, false},
		"the restored ledger made it":               {0, 30 * sec, true},
		"the lost ledger had not made it that soon": {1, 10 * sec, true},
	} {
		sc := newScene(t)
		sc.fault(record.Fault{Do: record.Rollback, Nations: []int{0}, Replicas: []int{0, 1, 2}, DiskFrom: 5 * sec, From: 20 * sec, To: 22 * sec})
		sc.pulses(0, func(at time.Duration, p *record.Pulse) { p.LastDeed = uint64(min(at/(50*sec), 1)) })
		start := sc.dealt(0, 0, 9000)
		sc.lend(0, 1, start, 1, 0)
		sc.Deeds[0].EnergyJ = c.otherJ
		slices.Reverse(sc.Deeds)
		sc.order(1, 0, start, c.grantedAt)
		if blamed := sc.blames(t, "within_quota", "claims second"); blamed != c.blamed {
			t.Errorf("%s, blamed: %v", name, blamed)
		}
	}
}

// Nation 0 has an order in an hour with some deeds, and is cut off. It refuses one for its own seconds just after that.
func TestOnlyAContactThatMayBeFullExcusesARefusal(t *testing.T) {
	for name, c := range map[string]struct {
		bitS            int64
		deeds, receiver int
		orderAt         int64
		blamed          bool
	}{
		"its deeds fill a slow uplink":           {300, 10, 0, 9300, false},
		"the uplink is fast":                     {32_000, 10, 0, 9300, true},
		"the deeds are few":                      {300, 3, 0, 9300, true},
		"the deeds are to another nation":        {300, 10, 2, 9300, true},
		"their order goes in an earlier contact": {300, 10, 0, 7200, true},
	} {
		sc := newScene(t)
		sc.Charter.UplinkBitS = c.bitS
		sc.Contacts = append(sc.Contacts, record.Contact{Start: sc.Run.Began + 8900, End: sc.Run.Began + 9200})
		first := sc.own(c.orderAt, sec)
		for i := range int64(c.deeds) {
			sc.lend(1, c.receiver, sc.dealt(0, 1, first.Start-sc.Run.Began)+i, 1, 0)
			sc.Deeds[2*i].Time, sc.Deeds[2*i+1].Time = nil, nil
		}
		sc.cut(0, 5*sec, 30*sec)
		a := sc.draft(0, 0, sc.dealt(0, 0, 9800)).refuse(10*sec).becomes(record.Refused, "no_pass")
		*a.answer().Order = a.Order
		if blamed := sc.blames(t, "cut_off_keeps_granting", "fitted its nation's own quota"); blamed != c.blamed {
			t.Errorf("%s, blamed: %v", name, blamed)
		}
	}
}

// The order is sent at 40 s. Bug 1060 blamed a nation for contacts that it planned only later.
func TestAReplanExcusesOnlyTheRefusalsBeforeIt(t *testing.T) {
	for _, c := range []struct {
		at     time.Duration
		lacked func(record.Contact) bool
		blamed bool
	}{
		{41 * sec, func(c record.Contact) bool { return c.Satellite == 0 }, false},
		{39 * sec, func(c record.Contact) bool { return c.Satellite == 0 }, true},
		{41 * sec, func(c record.Contact) bool { return c.Satellite != 0 || c.Station != 0 }, true},
	} {
		sc := newScene(t)
		for _, contact := range sc.Contacts {
			if c.lacked(contact) {
				sc.Replanned = append(sc.Replanned, record.Replanned{Contact: contact, At: c.at})
			}
		}
		sc.draft(0, 0, sc.dealt(0, 0, 9000)).refuse(40 * sec)
		if blamed := sc.blames(t, "working_nations_grant", "fitted its nation's own quota"); blamed != c.blamed {
			t.Errorf("with %d contacts planned at %v, blamed: %v", len(sc.Replanned), c.at, blamed)
		}
	}
}
