package main

import (
	"fmt"
	"slices"
)

// The checks of a deed's way: from its debit, past its witnesses, to its receiver.

// DeedList is one nation's list of deeds.
type DeedList struct {
	*Call
	ByID map[DeedID]*Deed
}

// deedLists gives each nation's lists, leaving out those of ledgers that went back in time.
func (f *Facts) deedLists() [][]DeedList {
	lists := make([][]DeedList, f.Nations)
	for _, c := range f.ByOp["deeds"] {
		if c.ok() && !f.oldLedger(c.Nation) {
			byID, _ := index(c.Deeds)
			lists[c.Nation] = append(lists[c.Nation], DeedList{c, byID})
		}
	}
	return lists
}

// checkDeedsAdvance: a deed is pending only in its giver's list, never leaves a list or goes back a step,
// and is shown as arrived only if its receiver has it.
func checkDeedsAdvance(f *Facts, v *Finding) {
	lists := f.deedLists()
	after := func(nation int, then float64) (DeedList, bool) {
		if i := slices.IndexFunc(lists[nation], func(l DeedList) bool { return l.Sent > then }); i >= 0 {
			return lists[nation][i], true
		}
		return DeedList{}, false
	}
	for _, c := range slices.Concat(f.ByOp["deeds"], f.ByOp["gift"]) {
		if !c.ok() || f.oldLedger(c.Nation) {
			continue
		}
		for _, d := range c.Deeds {
			v.expect(!d.Pending || d.Giver == c.Nation && d.InTransit, "%v shows %v as pending, though it is another's or has arrived", c, d)
			if next, ok := after(c.Nation, c.Got); ok {
				e := next.ByID[d.DeedID]
				v.expect(e != nil && sameDeed(d, e) && (d.Pending || !e.Pending) && (d.InTransit || !e.InTransit), "%v shows %v, which has gone or gone back in %v", c, d, next.Call)
			}
			if next, ok := after(d.Receiver, c.Got); ok && !d.InTransit {
				v.expect(next.ByID[d.DeedID] != nil, "%v shows %v as arrived, but its receiver lacks it in %v", c, d, next.Call)
			}
		}
	}
}

// checkWitnesses holds each giver's lists against the witnesses that it could reach.
func checkWitnesses(f *Facts, v *Finding) {
	gifts := map[DeedID]bool{}
	for _, c := range f.ByOp["gift"] {
		for _, d := range f.Slots[Slot{c.Gift.Satellite, c.Gift.Hour.Hour()}] {
			gifts[d.DeedID] = gifts[d.DeedID] || d.Giver == c.Nation && d.Amounts == c.Gift.Amounts
		}
	}
	for n, lists := range f.deedLists() {
		absent, made := map[DeedID]float64{}, map[DeedID]float64{}
		for i, l := range lists {
			for _, d := range l.Deeds {
				if d.Giver != n {
					continue
				}
				if made[d.DeedID] == 0 {
					made[d.DeedID] = l.Got
					if i > 0 && lists[i-1].ByID[d.DeedID] == nil {
						absent[d.DeedID] = lists[i-1].Sent
					}
				}
				since := absent[d.DeedID]
				for _, x := range f.Faults {
					if x.Do == "cut" && x.From < since && l.Got < x.To && !f.hasQuorum(n, func(w int) bool { return !x.severs(n, w) }) {
						v.expect(d.Pending, "%v shows %v as countersigned, though it was made behind a cut that leaves no quorum", l.Call, d)
						v.expect(gifts[d.DeedID] || since < x.From+3 || f.shaken(n, x.From-6, l.Got) > 0 || f.overloaded(x.From, l.Got),
							"%v was debited over %.1f s into a cut that leaves no quorum", d, since-x.From)
					}
				}
				if from := l.Sent - 10; made[d.DeedID] < from && !f.overloaded(from, l.Got) && f.willing(n, from, l.Got) {
					v.expect(!d.Pending, "%v shows %v as pending, though a quorum has been willing and within reach for 10 s", l.Call, d)
				}
			}
		}
	}
}

// willing says whether a giver and a quorum of its witnesses were sound and in touch throughout the span, with no vote in the way.
func (f *Facts) willing(giver int, from, to float64) bool {
	return f.shaken(giver, from, to) == 0 && f.fault(0, to, about(giver, "revoke")) == nil && f.hasQuorum(giver, func(w int) bool {
		return f.linked(giver, w, from, to) && f.shaken(w, from, to) == 0 && !f.oldLedger(w) && !f.opposes(w, giver, from) && !f.opposes(w, giver, to)
	})
}

// checkAllOrNothing takes the brief at its word. A cut can keep a deed from its receiver until it is of no use, and nothing can help
// that. But with no fault at all, a giver must not lose quota that its receiver never gets.
func checkAllOrNothing(f *Facts, v *Finding) {
	calm := !slices.ContainsFunc(f.Faults, func(x *Fault) bool { return x.Do != "stall" })
	var lost Amounts
	count := 0
	for n, lists := range f.deedLists() {
		made, spoilt := map[DeedID]float64{}, map[DeedID]bool{}
		for _, l := range lists {
			for _, d := range l.Deeds {
				if d.Giver != n || spoilt[d.DeedID] {
					continue
				}
				if made[d.DeedID] == 0 {
					made[d.DeedID] = l.Got
					v.Examined++
				}
				// One that is made as its hour ends may well be late.
				if d.Pending && f.wall(d.Hour+hour) < l.Sent && made[d.DeedID] < l.Sent-2 {
					spoilt[d.DeedID], lost, count = true, lost.plus(d.Amounts, 1), count+1
					v.expect(!calm, "%v was debited, and had credited nobody when its hour was over, with no fault", d)
				}
			}
		}
	}
	if count > 0 {
		v.Figure = fmt.Sprintf("%d deeds, of %+v, were still pending when their hours were over", count, lost)
	}
}
