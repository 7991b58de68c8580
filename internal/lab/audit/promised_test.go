package audit

import (
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/record"
)

// Nation 0 grants on a deed of nation 1's that is still pending at the end.
func TestOnlyAnOrderThatAwaitsItsLoanToTheEndMayRestOnAPendingDeed(t *testing.T) {
	for name, c := range map[string]struct {
		awaits      []int
		cut, sealed bool
		check, says string
	}{
		"it names the lender":     {awaits: []int{1}, cut: true},
		"it names nobody":         {nil, true, false, "within_quota", "claims second"},
		"it names another":        {[]int{2}, true, false, "within_quota", "claims second"},
		"nothing was wrong":       {[]int{1}, false, false, "endings_are_true", "nothing kept its loans"},
		"it was sealed meanwhile": {[]int{1}, true, true, "endings_are_true", "sealed"},
	} {
		sc := newScene(t)
		a := sc.borrow(sec).with(func(a *actor) { a.AwaitsLoansFrom = c.awaits })
		if c.sealed {
			a.becomes(record.Sealed, "").exchange(record.Read, 2*sec)
		}
		a.becomes(record.Expired, "loan_unconfirmed")
		sc.Deeds = sc.Deeds[:1]
		sc.Deeds[0].Pending = true
		sc.pulses(1, func(_ time.Duration, p *record.Pulse) { p.LastDeed = 1 })
		if c.cut {
			sc.cut(1, sec, 95*sec)
		}
		if c.check == "" && (sc.blames(t, "within_quota", "") || sc.blames(t, "endings_are_true", "")) || c.check != "" && !sc.blames(t, c.check, c.says) {
			t.Errorf("the auditor misjudges the order when %s", name)
		}
	}
}

// Nation 1's deed to nation 2 is for an hour of satellite 0. Nation 0 orders at 5 s, and is cut off.
func TestOnlyANationThatIsCutOffAsItOrdersThatHourMayHoldUpADeed(t *testing.T) {
	for name, c := range map[string]struct {
		satellite int
		cutAt     time.Duration
		bars      bool
	}{"it is": {0, 5 * sec, true}, "the cut comes later": {0, 9 * sec, false}, "it orders another satellite": {1, 5 * sec, false}} {
		sc := newScene(t)
		sc.lend(1, 2, sc.dealt(0, 1, 9000), 1, 100)
		sc.order(0, c.satellite, sc.dealt(c.satellite, 0, 9000), 5*sec)
		sc.cut(0, c.cutAt, 95*sec)
		e := gather(sc.Record)
		if barred := e.earmarked(e.sortedDeeds()[0]); barred.touch(50*sec, 50*sec) != c.bars {
			t.Errorf("when %s, the deed may be barred during %v", name, barred)
		}
	}
}

// Nation 0 awaits a loan of nation 1's to the end, among seven nations.
func TestOneAbsentWitnessIsNoReasonForAnUnconfirmedLoan(t *testing.T) {
	for _, c := range []struct {
		away   []int
		blamed bool
	}{{nil, true}, {[]int{2}, true}, {[]int{2, 3}, false}, {[]int{0}, false}, {[]int{1}, false}} {
		sc := newScene(t)
		s := &story{grantedAfter: 2 * sec, last: &record.Order{Reason: "loan_unconfirmed", Grant: record.Grant{Start: sc.Run.Began + 3000}}}
		s.last.AwaitsLoansFrom = []int{1}
		sc.Charter.Nations = slices.Repeat(sc.Charter.Nations[:1], 7)
		for _, nation := range c.away {
			sc.Faults = append(sc.Faults, record.Fault{Do: record.Cut, Nations: []int{nation}, From: sec, To: 95 * sec})
		}
		e := &evidence{Record: sc.Record, outages: newOutages(sc.Record)}
		if said := e.untrueAwaiting(s, look{Order: s.last}); (said != "") != c.blamed {
			t.Errorf("with %v away, the auditor says %q", c.away, said)
		}
	}
}

// Nation 0 orders the hour of nation 1's deed to nation 2. At 50 s its disks go back to those of 25 s.
func TestALostLedgerHoldsUpADeedOnlyIfItWasBorrowingAndOnlyUntilItsNewLife(t *testing.T) {
	for name, c := range map[string]struct {
		orderAt       time.Duration
		newLife, bars bool
	}{
		"long before the copy":     {5 * sec, false, false},
		"as its disks are copied":  {24 * sec, false, true},
		"well between the two":     {30 * sec, false, false},
		"as it loses them":         {49 * sec, false, true},
		"then, and has a new life": {49 * sec, true, false},
	} {
		sc := newScene(t)
		sc.lend(1, 2, sc.dealt(0, 1, 9000), 1, 100)
		sc.order(0, 0, sc.dealt(0, 0, 9000), c.orderAt)
		sc.fault(record.Fault{Do: record.Rollback, Nations: []int{0}, Replicas: []int{0, 1, 2}, DiskFrom: 25 * sec, From: 50 * sec, To: 52 * sec})
		if c.newLife {
			sc.Certificates = append(sc.Certificates, record.Certificate{Motion: record.Motion{Mandate: 2, NewLife: true}, Seen: 60 * sec})
		}
		e := gather(sc.Record)
		if barred := e.earmarked(e.sortedDeeds()[0]); barred.touch(80*sec, 80*sec) != c.bars {
			t.Errorf("when it orders %s, the deed may be barred during %v", name, barred)
		}
	}
}
