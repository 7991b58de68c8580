package main

import (
	"slices"
)

// The check that no order is granted on a loan that is only promised.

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

// ranOnALoan gives an order that did, and that loan.
func (f *Facts) ranOnALoan() (*Order, *Deed) {
	o := first(f.Lives, func(l *Life) bool { return l.Runs != nil && l.Final.epochAt(l.Final.Window.Start) > 0 }).Final
	_, by := f.holder(*o.Satellite, o.Window.Start, o.epochAt(o.Window.Start))
	return o, by
}

var loanPlants = []Plant{
	{"promised_loans", "an order is granted while it awaits a loan", func(f *Facts) { f.plain().Tries[0].Order.Awaits = []int{1} }},
	{"promised_loans", "a loan is never confirmed", func(f *Facts) { end(f.unrun(f.plain()), "expired", "loan_unconfirmed") }},
	{"promised_loans", "an order is granted, though its deed never came", func(f *Facts) {
		o, by := f.ranOnALoan()
		for _, c := range f.ByOp["deeds"] {
			drop(&c.Deeds, func(d *Deed) bool { return c.Nation == o.Nation && d.DeedID == by.DeedID })
		}
	}},
	{"within_quota", "an order runs on a deed that a lost ledger forgot", func(f *Facts) {
		_, by := f.ranOnALoan()
		f.blame(Fault{Do: "old_ledger", Nations: []int{by.Giver}})
		for _, c := range f.ByOp["deeds"] {
			drop(&c.Deeds, func(d *Deed) bool { return d.DeedID == by.DeedID })
		}
	}},
}
