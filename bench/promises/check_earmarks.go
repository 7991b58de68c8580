package main

import (
	"fmt"
	"slices"
)

// The checks of orders that are granted on a promised loan, and of the earmarks that make that safe (docs/limits.md, Earmarks).

// Earmark is one that a witness keeps.
type Earmark struct {
	Holder, Lender, Satellite int
	Hour, Since               Stamp
}

// With no fault the documents give a loan under a second. A follower's status may lag, so it gets two.
const loanSeconds = 2

// halted says whether a nation was without its true ledger at some time in the span.
func (f *Facts) halted(nation int, from, to float64) bool {
	mended := func(x *Fault) bool { return about(nation, "new_life")(x) || about(nation, "newer_disks")(x) }
	return f.fault(0, to, about(nation, "old_ledger")) != nil && f.fault(0, from-grace, mended) == nil
}

// away says whether a nation was halted, down, or cut off from some partner, at some time in the span.
func (f *Facts) away(nation int, from, to float64) bool {
	for other := range f.Nations {
		if !f.linked(nation, other, from, to) {
			return true
		}
	}
	return f.halted(nation, from, to) || f.down(nation, from, to)
}

// loanUpset says whether anything in the span could have kept a lender's deed from counting at its borrower.
func (f *Facts) loanUpset(borrower, lender int, from, to float64) bool {
	wouldSign := func(w int) bool {
		return !f.apart(lender, w, from, to) && !f.opposes(w, lender, from) && !f.opposes(w, lender, to)
	}
	return f.apart(borrower, lender, from, to) || f.halted(borrower, from, to) || !f.hasQuorum(lender, wouldSign)
}

// showedEarmark says whether some witness's status had such an earmark in the span.
func (f *Facts) showedEarmark(from, to float64, is func(Earmark) bool) bool {
	return slices.ContainsFunc(f.ByOp["status"], func(c *Call) bool {
		return c.Got >= from && c.Sent <= to && slices.ContainsFunc(c.State.Earmarks, is)
	})
}

// heldUp says whether the earmark of a nation that was away in the span barred a deed, or an earlier one of its giver's in that slot.
func (f *Facts) heldUp(d *Deed, from, to float64) bool {
	return f.showedEarmark(from, to, func(e Earmark) bool {
		barred := func(b *Deed) bool {
			return b.Giver == d.Giver && b.Number <= d.Number && b.Receiver != e.Holder
		}
		return e.Lender == d.Giver && d.slot() == Slot{e.Satellite, e.Hour} && f.away(e.Holder, from, to) && slices.ContainsFunc(f.Slots[d.slot()], barred)
	})
}

// onForgottenLoan says whether an order still awaits the deed of a lender that has lost its ledger, and so may rest on one that nobody lists.
func (f *Facts) onForgottenLoan(l *Life) bool {
	return l.Runs == nil && l.Final != nil && slices.ContainsFunc(l.Final.Awaits, f.oldLedger)
}

// checkPromisedLoans: an order that awaits a loan is not sent up. It waits for long, or expires for that, only if a fault upset the loan.
func checkPromisedLoans(f *Facts, v *Finding) {
	sentUp := map[*Life]float64{}
	for _, e := range f.Board {
		if e.Command == nil {
			continue
		}
		if l := f.BySerial[[2]int{e.Nation, e.Command.Order}]; sentUp[l] == 0 {
			sentUp[l] = e.At
		}
	}
	promised, late, expired := 0, map[*Life]bool{}, 0
	for _, l := range f.whole() {
		upset := func(o *Order, from, to float64) bool {
			return slices.ContainsFunc(o.Awaits, func(lender int) bool { return f.loanUpset(l.Nation, lender, from, to) })
		}
		awaiting := slices.DeleteFunc(slices.Clone(l.Seen), func(s Sight) bool { return s.Awaits == nil })
		promised += min(len(awaiting), 1)
		for _, s := range awaiting {
			if !v.expect(s.Window != nil && !slices.Contains([]string{"sealed", "on_board", "executed"}, s.State), "%v awaits a loan, and is %s in %v", l, s.State, s.Call) {
				continue
			}
			v.expect(sentUp[l] == 0 || sentUp[l] > s.Sent && !s.ended(), "%v reached its satellite at %.2f s, and still awaits a loan in %v", l, sentUp[l], s.Call)
			if granted := l.Grants[0].From; !s.ended() && s.Sent > granted+loanSeconds {
				late[l] = true
				v.expect(upset(s.Order, max(l.sent(), s.Sent-10+grace), s.Got), "%v was granted by %.2f s, and with no fault still awaits its loan in %v", l, granted, s.Call)
			}
		}
		if o := l.Final; o != nil && o.Reason == "loan_unconfirmed" && v.expect(o.Window != nil && o.Awaits != nil, "%v names no lender", l) {
			expired++
			opens := f.wall(o.Window.Start)
			v.expect(upset(o, l.sent(), l.Grants[0].From+loanSeconds) && upset(o, opens-10+grace, opens), "%v lost its loan, though no fault lasted from its grant to its window", l)
		}
	}
	f.checkLoansCame(v)
	v.expect(f.Scenario != "mid-loan" || len(late) > 0, "no fault caught an order between its grant and its deed")
	if promised > 0 {
		v.Figure = fmt.Sprintf("%d orders were seen to await a loan, %d of them for long, and %d expired for it", promised, len(late), expired)
	}
}

// checkLoansCame: once an order in force awaits no loan, its nation lists the deeds that brought its seconds.
func (f *Facts) checkLoansCame(v *Finding) {
	lists := f.deedLists()
	for _, l := range f.whole() {
		i := slices.IndexFunc(l.Seen, func(s Sight) bool { return s.live() && s.Awaits == nil && s.Epochs != nil })
		if i < 0 {
			continue
		}
		s := l.Seen[i]
		next := slices.IndexFunc(lists[l.Nation], func(list DeedList) bool { return list.Sent > s.Got })
		for second := s.Window.Start - s.Slew; second < s.Window.End && next >= 0; second++ {
			list := lists[l.Nation][next]
			if _, by := f.holder(*s.Satellite, second, s.epochAt(second)); by != nil &&
				!v.expect(list.ByID[by.DeedID] != nil, "%v awaits no loan in %v, but %v lacks %v", l, s.Call, list.Call, by) {
				break
			}
		}
	}
}

// checkEarmarks: one stands for long only if a fault keeps its holder from the witness or upsets its loan, and ends within 10 s of that.
func checkEarmarks(f *Facts, v *Finding) {
	standing := map[Earmark]bool{}
	for _, c := range f.ByOp["status"] {
		for _, e := range c.State.Earmarks {
			began := f.wall(e.Since)
			if v.Examined++; c.Sent < began+loanSeconds || f.halted(c.Nation, c.Sent-10+grace, c.Got) {
				continue
			}
			from := max(began, c.Sent-10+grace)
			v.expect(f.apart(e.Holder, c.Nation, from, c.Got) || f.loanUpset(e.Holder, e.Lender, from, c.Got),
				"%v has had the earmark %+v for %.1f s, with no fault", c, e, c.Sent-began)
			e.Since = 0
			standing[e] = true
		}
	}
	v.expect(f.Scenario != "mid-loan" || len(standing) > 0, "no fault left an earmark standing")
	named := 0
	for _, l := range f.Lives {
		if t := l.answer(); t != nil && t.Order.Missing.Holders != nil {
			named++
		}
	}
	if len(standing)+named > 0 {
		v.Figure = fmt.Sprintf("%d stood for long, and %d orders were turned down for their holders", len(standing), named)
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
