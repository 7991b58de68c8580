package main

import (
	"slices"
)

// The checks that no order is granted on a loan that is only promised, and that no earmark holds up a deed.

// Earmark is one that a witness keeps.
type Earmark struct {
	Holder, Lender, Satellite int
	Hour, Since               Stamp
}

// checkPromisedLoans: no order awaits a loan, or expires for want of one.
func checkPromisedLoans(f *Facts, v *Finding) {
	for _, l := range f.Lives {
		for _, s := range l.Seen {
			v.expect(s.Awaits == nil && s.Reason != "loan_unconfirmed", "%v was granted before its loan counted, by %v", l, s.Call)
		}
	}
	f.checkLoansCame(v)
	pending := func(c *Call) bool { return slices.ContainsFunc(c.Deeds, func(d *Deed) bool { return d.Pending }) }
	v.expect(f.Scenario != "mid-loan" || slices.ContainsFunc(f.ByOp["deeds"], pending), "no fault caught a loan between its debit and its countersignatures")
}

// checkLoansCame: once an order is in force, its nation lists the deeds that brought its seconds.
func (f *Facts) checkLoansCame(v *Finding) {
	lists := f.deedLists()
	for _, l := range f.whole() {
		i := slices.IndexFunc(l.Seen, func(s Sight) bool { return s.live() && s.Epochs != nil })
		if i < 0 {
			continue
		}
		s := l.Seen[i]
		next := slices.IndexFunc(lists[l.Nation], func(list DeedList) bool { return list.Sent > s.Got })
		for second := s.Window.Start - s.Slew; second < s.Window.End && next >= 0; second++ {
			list := lists[l.Nation][next]
			if _, by := f.holder(*s.Satellite, second, s.epochAt(second)); by != nil &&
				!v.expect(list.ByID[by.DeedID] != nil, "%v is granted in %v, but %v lacks %v", l, s.Call, list.Call, by) {
				break
			}
		}
	}
}

// checkEarmarks: no witness keeps one.
func checkEarmarks(f *Facts, v *Finding) {
	for _, c := range f.ByOp["status"] {
		v.expect(len(c.State.Earmarks) == 0, "%v has the earmarks %+v", c, c.State.Earmarks)
	}
}

// earmark plants one in a witness's last status.
func (f *Facts) earmark(e Earmark) {
	c := f.final("status")
	c.State.Earmarks = append(c.State.Earmarks, e)
}

// unconfirmed plants an order that expired for want of its loan, and gives that loan's lender.
func (f *Facts) unconfirmed() (l *Life, lender int) {
	l = first(f.Lives, func(l *Life) bool { return plain(l) && l.Nation != 1 && l.Runs[0].At > l.sent()+15 })
	end(f.unrun(l), "expired", "loan_unconfirmed")
	drop(&f.Board, func(e *BoardEvent) bool {
		return e.Command != nil && e.Nation == l.Nation && e.Command.Order == l.Final.Serial
	})
	l.Final.Awaits = []int{1}
	return l, 1
}

// ranOnALoan gives an order that did, and that loan.
func (f *Facts) ranOnALoan() (*Order, *Deed) {
	o := first(f.Lives, func(l *Life) bool { return l.Runs != nil && l.Final.epochAt(l.Final.Window.Start) > 0 }).Final
	_, by := f.holder(*o.Satellite, o.Window.Start, o.epochAt(o.Window.Start))
	return o, by
}

var earmarkPlants = []Plant{
	{"promised_loans", "an order is sealed while it awaits a loan", func(f *Facts) {
		o := f.plain().Tries[0].Order
		o.State, o.Awaits = "sealed", []int{1}
	}},
	{"promised_loans", "an order went up, and ends still awaiting its loan", func(f *Facts) {
		l := f.unrun(f.plain())
		end(l, "cancelled", "")
		l.Final.Awaits = []int{1}
	}},
	{"promised_loans", "an order awaits a loan for long, with no fault", func(f *Facts) { l, _ := f.unconfirmed(); end(l, "accepted", "") }},
	{"promised_loans", "a loan is never confirmed, with no fault", func(f *Facts) { f.unconfirmed() }},
	{"promised_loans", "a loan is never confirmed, long after a short cut", func(f *Facts) {
		l, lender := f.unconfirmed()
		f.blame(Fault{Do: "cut", Nations: []int{lender}, From: l.sent(), To: l.sent() + 1})
	}},
	{"promised_loans", "an order stops waiting, though its deed never came", func(f *Facts) {
		o, by := f.ranOnALoan()
		for _, c := range f.ByOp["deeds"] {
			drop(&c.Deeds, func(d *Deed) bool { return c.Nation == o.Nation && d.DeedID == by.DeedID })
		}
	}},
	{"earmarks", "an earmark outlasts its holder's cut", func(f *Facts) {
		f.blame(Fault{Do: "cut", Nations: []int{2}, From: -20, To: -10}) // so early that it excuses nothing else
		f.earmark(Earmark{Holder: 2, Lender: 1, Hour: missionStart + 9*hour, Since: f.mission(-20)})
	}},
	{"witnesses", "a deed waits for the earmark of a holder that is in touch", func(f *Facts) {
		shown := f.ownDeed()
		d := shown[len(shown)-1]
		d.Pending = true
		first(f.tagged("deeds", "before"), func(c *Call) bool { return c.Nation == 0 }).Got -= 20
		f.earmark(Earmark{Holder: 1 + d.Receiver%6, Satellite: d.Satellite, Hour: d.Hour})
	}},
	{"names_missing", "a refusal blames a holder that has no earmark", func(f *Facts) {
		l := first(f.Lives, func(l *Life) bool { return plain(l) && l.Nation != 1 })
		f.blame(Fault{Do: "cut", Nations: []int{1}, From: l.sent() - 1, To: l.Saved + 1})
		for _, c := range f.ByOp["status"] {
			c.State.Earmarks = nil
		}
		f.refuse(l, "partner_unreachable")
		rewrite(l, func(o *Order) { o.Retryable, o.Missing = true, Missing{Partners: []int{1}, Holders: []int{1}} })
	}},
	{"within_quota", "an order runs on a deed that a lost ledger forgot", func(f *Facts) {
		o, by := f.ranOnALoan()
		f.blame(Fault{Do: "old_ledger", Nations: []int{by.Giver}})
		o.Awaits = []int{by.Giver}
		for _, c := range f.ByOp["deeds"] {
			drop(&c.Deeds, func(d *Deed) bool { return d.DeedID == by.DeedID })
		}
	}},
}
