package main

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// The checks of deeds, lending and mandates.

func sameDeed(a, b *Deed) bool {
	return a.slot() == b.slot() && a.Receiver == b.Receiver && a.Amounts == b.Amounts && slices.Equal(a.Runs, b.Runs)
}

func index(deeds []*Deed) (map[DeedID]*Deed, map[Slot][]*Deed) {
	byID, bySlot := map[DeedID]*Deed{}, map[Slot][]*Deed{}
	for _, d := range deeds {
		byID[d.DeedID], bySlot[d.slot()] = d, append(bySlot[d.slot()], d)
	}
	return byID, bySlot
}

func checkWholeTransfers(f *Facts, v *Finding) {
	settled := map[DeedID]*Deed{} // those that existed some seconds before the final lists
	before := map[int][]*Deed{}
	for _, c := range f.tagged("deeds", "before") {
		for _, d := range c.Deeds {
			if before[c.Nation] = c.Deeds; !f.oldLedger(c.Nation) {
				settled[d.DeedID] = d
			}
		}
	}
	stranded := map[DeedID]bool{} // still pending, where too many witnesses have lost their ledgers or oppose its giver
	for _, c := range f.tagged("deeds", "final") {
		for _, d := range c.Deeds {
			wouldSign := func(witness int) bool { return !f.oldLedger(witness) && !f.opposes(witness, d.Giver, c.Sent) }
			if d.Pending && d.Giver == c.Nation && !f.hasQuorum(d.Giver, wouldSign) {
				stranded[d.DeedID] = true
			}
		}
	}
	for _, c := range f.tagged("deeds", "final") {
		if f.oldLedger(c.Nation) {
			continue
		}
		listed, after := index(c.Deeds)
		v.expect(len(listed) == len(c.Deeds), "nation %d lists a deed twice", c.Nation)
		for id, d := range settled {
			l := listed[id]
			if stranded[id] {
				v.expect(c.Nation == d.Giver && l.InTransit || c.Nation != d.Giver && l == nil, "%v is pending, but nation %d shows it as given", d, c.Nation)
			} else if v.expect(l != nil, "nation %d does not list %v", c.Nation, d) {
				v.expect(sameDeed(l, d), "nation %d lists %v as %v", c.Nation, d, l)
				v.expect(!l.InTransit || f.oldLedger(d.Receiver) || f.oldLedger(d.Giver), "nation %d shows %v as still in transit", c.Nation, d)
			}
		}
		_, earlier := index(before[c.Nation])
		for _, q := range f.tagged("quota", "final") {
			for _, h := range q.Quota.Hours {
				slot := Slot{q.Quota.Satellite, h.Hour}
				for _, n := range h.Nations {
					if q.Nation == c.Nation && len(earlier[slot]) == len(after[slot]) {
						want := f.held(slot, n.Nation, after[slot])
						v.expect(n.Held == want, "%v: nation %d shows that nation %d holds %+v, but the deeds come to %+v", slot, c.Nation, n.Nation, n.Held, want)
					}
				}
			}
		}
	}
	for _, d := range settled {
		var seconds int64
		for _, r := range d.Runs {
			seconds += int64(r.Length)
			for _, s := range []Stamp{r.Start, r.Start + r.Length/2, r.Start + r.Length - 1} {
				holder, _ := f.holder(d.Satellite, s, r.Epoch-1)
				v.expect(holder == d.Giver && len(f.moves(d.Satellite, s, r.Epoch)) == 1, "%v gives a second that was not its giver's to give", d)
			}
		}
		held := f.held(d.slot(), d.Giver, f.Slots[d.slot()])
		v.expect(seconds == d.Seconds && Amounts{}.within(held), "%v doesn't add up, or leaves its giver with %+v", d, held)
	}
	for _, e := range f.Board {
		if e.Event == "deed_applied" && e.At < f.Ended && !f.oldLedger(e.Nation) {
			d := f.Deeds[DeedID{e.Nation, e.Mandate, e.Deed.Number}]
			v.expect(d != nil && d.Satellite == e.Satellite && d.Receiver == e.Deed.Receiver && d.Energy == e.Deed.Energy && d.Storage == e.Deed.Storage,
				"satellite %d has deed %d of nation %d, which the ground lists as %v", e.Satellite, e.Deed.Number, e.Nation, d)
		}
	}
	f.checkGifts(v)
	f.checkUnwitnessed(v)
}

// opposes says whether a nation's vote to revoke another was taken in the day before some time, and nobody has voted to reinstate that.
// Votes are dated by the hour, so the day may have 25.
func (f *Facts) opposes(voter, nation int, at float64) (opposes bool) {
	for _, c := range f.ByOp["vote"] {
		if m := c.Motions[0]; m.Nation == nation && m.Kind == "grant" {
			return false
		} else if m.Nation == nation && m.Kind == "revoke" && c.Nation == voter && f.taken(c) && c.Sent < at && (at-c.Got)*f.Speed <= 25*hour {
			opposes = true
		}
	}
	return opposes
}

// taken says whether a vote was. One that got no answer was if the final list of motions has its voter.
func (f *Facts) taken(vote *Call) bool {
	cast := func(m Motion) bool {
		return m.Kind == vote.Motions[0].Kind && m.Nation == vote.Motions[0].Nation && slices.Contains(m.Voters, vote.Nation)
	}
	return vote.ok() || !vote.denied() && slices.ContainsFunc(f.tagged("motions", "final"), func(c *Call) bool { return slices.ContainsFunc(c.Motions, cast) })
}

// checkUnwitnessed: while its giver is revoked, a gift that no quorum had countersigned is in its giver's list alone, and in transit.
func (f *Facts) checkUnwitnessed(v *Finding) {
	for _, c := range f.tagged("deeds", "while revoked") {
		listed, _ := index(c.Deeds)
		for _, gift := range f.tagged("gift", "unwitnessed") {
			d := gift.Deeds[0]
			if l := listed[d.DeedID]; c.Nation == d.Giver {
				v.expect(l != nil && l.Pending && l.InTransit, "nation %d does not show %v as pending and in transit", c.Nation, d)
			} else {
				v.expect(l == nil, "nation %d has %v, which no quorum can have countersigned", c.Nation, d)
			}
		}
	}
}

func (f *Facts) checkGifts(v *Finding) {
	tries := map[string][]*Call{}
	for _, c := range f.ByOp["gift"] {
		if !f.oldLedger(c.Nation) {
			tries[c.Gift.ID] = append(tries[c.Gift.ID], c)
		}
	}
	for id, calls := range tries {
		g := calls[0].Gift
		made := slices.DeleteFunc(slices.Clone(f.Slots[Slot{g.Satellite, g.Hour.Hour()}]), func(d *Deed) bool {
			return d.Giver != calls[0].Nation || d.Receiver != g.Receiver || d.Amounts != g.Amounts
		})
		denied := !slices.ContainsFunc(calls, func(c *Call) bool { return !c.denied() })
		v.expect(len(made) <= 1 && (!denied || len(made) == 0), "gift %s (all tries denied: %v) made %d deeds", id, denied, len(made))
		for i, c := range calls {
			if c.ok() {
				v.expect(len(made) > 0 && made[0].DeedID == c.Deeds[0].DeedID && sameDeed(made[0], c.Deeds[0]), "gift %s was answered with %v, which is not listed as asked", id, c.Deeds[0])
			} else if i > 0 && calls[i-1].ok() {
				v.expect(!c.firm(), "gift %s was made, and then %v said %q", id, c, c.Problem.Detail)
			}
		}
	}
}

// fitsSatellite says whether some holdings of one slot are apart, and add up to no more than there is.
func (f *Facts) fitsSatellite(slot Slot, holdings []Holding) bool {
	var sum Amounts
	var runs []Run
	for _, h := range holdings {
		sum, runs = sum.plus(h.Held, 1), append(runs, h.Runs...)
	}
	slices.SortFunc(runs, func(a, b Run) int { return int(a.Start - b.Start) })
	for i := 1; i < len(runs); i++ {
		if runs[i-1].Start+runs[i-1].Length > runs[i].Start {
			return false
		}
	}
	return sum.Seconds <= hour && sum.within(f.Fleet[slot.Satellite].Amounts)
}

func checkQuotaSum(f *Facts, v *Finding) {
	rounds := map[string][]Holding{} // what each nation said that it holds itself, twice over
	slots := map[string]Slot{}
	for _, c := range f.ByOp["quota"] {
		for _, h := range c.Quota.Hours {
			slot := Slot{c.Quota.Satellite, h.Hour}
			v.expect(f.fitsSatellite(slot, h.Nations), "%v: %v shows more than the satellite has", slot, c)
			for _, n := range h.Nations {
				if c.Tag == "deal" && f.Terms.Shares == nil { // small_shares judges the others
					fair := f.held(slot, n.Nation, nil)
					v.expect(n.Held == fair && max(fair.Seconds-hour/int64(f.Nations), hour/int64(f.Nations)-fair.Seconds) <= 60, "%v: nation %d is dealt %+v", slot, n.Nation, n.Held)
				}
				if strings.HasPrefix(c.Tag, "round") && n.Nation == c.Nation {
					n.Claimed = Amounts{}
					rounds[c.Tag], slots[c.Tag] = append(rounds[c.Tag], n), slot
				}
			}
		}
	}
	for tag, said := range rounds {
		if first := said[:len(said)/2]; reflect.DeepEqual(first, said[len(said)/2:]) { // so all of it was true at one instant
			v.expect(f.fitsSatellite(slots[tag], first), "%v: what the nations say that they hold, at one instant, is more than the satellite has", slots[tag])
		}
	}
}

func checkPolicyKept(f *Facts, v *Finding) {
	for _, c := range f.tagged("set_policy", "strict") {
		n, p := c.Nation, c.Policy
		for slot, deeds := range f.Slots {
			share, held := f.held(slot, n, nil), f.held(slot, n, deeds)
			reserve := Amounts{share.Seconds * p.Reserve / 100, share.Energy * p.Reserve / 100, share.Storage * p.Reserve / 100}
			v.expect(reserve.within(held) && held.Seconds >= reserve.Seconds, "%v: nation %d is left with %+v, below its reserve of %+v", slot, n, held, reserve)
			for _, d := range deeds {
				if d.Giver == n && (slices.Contains(p.Partners, d.Receiver) || slices.Contains(p.Satellites, d.Satellite)) {
					// Giving a loan back is no lending.
					borrowed := slices.ContainsFunc(deeds, func(e *Deed) bool { return e.Receiver == n })
					v.expect(borrowed && !slices.ContainsFunc(d.Runs, func(r Run) bool { return r.Epoch == 1 }), "%v is against its giver's policy", d)
				}
			}
		}
	}
}

func checkNoStorm(f *Facts, v *Finding) {
	const span, most = 5, 50.0 // asks a wall second for each lender: a storm would be about one for each order that is short
	last, rates := map[Proc]*Call{}, map[int]float64{}
	for _, c := range f.ByOp["status"] {
		if p := replica(c.Nation, c.Replica); c.ok() {
			if b := last[p]; b != nil {
				for i := range 10 { // spread them over the time between the two readings
					at := b.Sent + (c.Got-b.Sent)*float64(i)/10
					rates[int(at/span)] += float64(max(0, c.State.Asks-b.State.Asks)) / 10 / span / float64(f.Nations)
				}
			}
			last[p] = c
		}
	}
	for i, rate := range rates {
		v.expect(rate <= most, "from %d s on, each lender heard %.0f asks a second", i*span, rate)
	}
	if top := slices.Max(append(slices.Collect(maps.Values(rates)), 0)); top > 5 {
		v.Figure = fmt.Sprintf("at most %.1f asks a wall second for each lender", top)
	}
}

func checkRevokedStays(f *Facts, v *Finding) {
	voters := func(kind string, m Mandate, by float64) map[int]bool {
		nations := map[int]bool{}
		for _, c := range f.ByOp["vote"] {
			if x := c.Motions[0]; x.Kind == kind && x.Nation == m.Nation && x.Mandate == m.Mandate && c.Sent <= by {
				nations[c.Nation] = true
			}
		}
		return nations
	}
	revoked := func(nation int) bool { return 2*len(voters("revoke", Mandate{nation, 1, true}, forever)) > f.Nations }
	knew := map[[2]int]float64{} // by viewer and nation: when the viewer first showed that nation's first mandate as over
	for _, c := range f.ByOp["mandates"] {
		for _, m := range c.Mandates {
			key, over := [2]int{c.Nation, m.Nation}, m.Revoked || m.Mandate > 1
			v.expect(!m.Revoked || 2*len(voters("revoke", m, c.Got)) > f.Nations, "%v shows nation %d as revoked, without a majority", c, m.Nation)
			v.expect(m.Mandate == 1 || 2*len(voters("grant", m, c.Got)) > f.Nations, "%v shows a new mandate of nation %d, without a majority", c, m.Nation)
			if at, known := knew[key]; known {
				v.expect(over || c.Sent < at, "%v shows nation %d's first mandate in force again", c, m.Nation)
			} else if over {
				knew[key] = c.Got
			}
			if c.Tag == "final" && !f.oldLedger(c.Nation) {
				carried := revoked(m.Nation) || 2*len(voters("grant", Mandate{m.Nation, 2, false}, forever)) > f.Nations
				v.expect(over == carried, "at the end %v shows nation %d's first mandate as over: %v", c, m.Nation, over)
			}
		}
	}
	for key, at := range knew {
		viewer, nation := key[0], key[1]
		heard := make([]float64, f.Satellites) // when the viewer's own stations had told each satellite
		for _, e := range f.Stations {
			if e.complete() && e.Station%f.Nations == viewer && viewer != nation && f.wall(Stamp(e.Start)) > at+5 &&
				(heard[e.Satellite] == 0 || e.At < heard[e.Satellite]) {
				heard[e.Satellite] = e.At
			}
		}
		for _, e := range f.Board { // a mere change of key keeps the orders, but the old key loads no more
			if e.Event == "loaded" && e.Nation == nation && max(e.Mandate, e.Command.AdoptedBy) == 1 && !revoked(nation) {
				v.expect(heard[e.Satellite] == 0 || e.At < heard[e.Satellite], "satellite %d loaded serial %d under nation %d's old key", e.Satellite, e.Command.Order, nation)
			}
		}
		for _, g := range slices.Concat(f.Grants...) {
			if sent := g.Life.sent(); g.Nation == nation && g.Mandate == 1 {
				knows := viewer == nation && sent > at || sent > at+10 && f.connected(viewer, nation, sent-10, sent)
				v.expect(!knows, "%v was sent at %.2f s and granted, though nation %d knew of the revocation at %.2f s", g.Life, sent, viewer, at)
				for _, e := range g.Life.Runs {
					v.expect(!revoked(nation) || heard[e.Satellite] == 0 || e.At < heard[e.Satellite], "%v ran after a contact that could have brought the revocation", g.Life)
				}
			}
		}
	}
}
