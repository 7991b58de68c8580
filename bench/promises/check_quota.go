package main

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
)

// The checks of escrow: overlaps, budgets, epochs and refusals.

func checkNoOverlap(f *Facts, v *Finding) {
	for _, grants := range f.Grants {
		grants = slices.SortedFunc(slices.Values(grants), func(a, b *Grant) int { return int(a.Window.Start - b.Window.Start) })
		for i, a := range grants {
			v.Examined++
			for _, b := range grants[i+1:] {
				if b.Window.Start >= a.Window.End {
					break
				}
				if a.Life == b.Life || a.From > b.Until || b.From > a.Until {
					continue
				}
				if a.Nation == b.Nation {
					v.expect(false, "%v and %v, of one nation, were in force together (granted by %.2f and %.2f s)", a.Life, b.Life, a.From, b.From)
				} else {
					v.expect(false, "%v and %v, of two nations, were in force together (granted by %.2f and %.2f s)", a.Life, b.Life, a.From, b.From)
				}
			}
		}
	}
}

// peak gives the most energy and storage that some grants certainly claimed at one time.
func peak(grants []*Grant) (most Amounts) {
	type change struct {
		at   float64
		sign int64
		*Grant
	}
	var changes []change
	for _, g := range grants {
		if g.From < g.Until {
			changes = append(changes, change{g.From, 1, g}, change{g.Until, -1, g})
		}
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Or(cmp.Compare(a.at, b.at), int(a.sign-b.sign)) })
	var sum Amounts
	for _, c := range changes {
		sum = sum.plus(Amounts{0, c.Energy, c.Storage}, c.sign)
		most = Amounts{0, max(most.Energy, sum.Energy), max(most.Storage, sum.Storage)}
	}
	return most
}

func (a Amounts) within(b Amounts) bool { return a.Energy <= b.Energy && a.Storage <= b.Storage }

func (f *Facts) bySlot() map[Slot][]*Grant {
	slots := map[Slot][]*Grant{}
	for _, g := range slices.Concat(f.Grants...) {
		slots[g.slot()] = append(slots[g.slot()], g)
	}
	return slots
}

func checkBudgets(f *Facts, v *Finding) {
	for slot, grants := range f.bySlot() {
		most, budget := peak(grants), f.Fleet[slot.Satellite].Amounts
		v.expect(most.within(budget), "%v: orders in force together need %+v of %+v", slot, most, budget)
	}
}

// checkStaleEpoch holds each run against what that satellite had been told before, in any of its lives.
func checkStaleEpoch(f *Facts, v *Finding) {
	epochs, revoked, refused := map[[2]int64]int{}, map[[3]int]bool{}, map[string]int{}
	for _, e := range f.Board {
		switch sat := int64(e.Satellite); e.Event {
		case "deed_applied":
			for _, r := range e.Deed.Time {
				for s := r.Start; s < r.Start+r.Length; s++ {
					epochs[[2]int64{sat, s}] = max(epochs[[2]int64{sat, s}], r.Epoch)
				}
			}
		case "mandate_revoked":
			revoked[[3]int{e.Satellite, e.Nation, e.Mandate}] = true
		case "refused", "expired":
			refused[e.Reason]++
		case "executed":
			c, stale := e.Command, false
			for s := c.Start - int64(f.Fleet[sat].Slew); s < c.Start+c.Duration; s++ {
				claimed := 0
				if i := slices.IndexFunc(c.Epochs, func(r BoardRun) bool { return r.Start <= s && s < r.Start+r.Length }); i >= 0 {
					claimed = c.Epochs[i].Epoch
				}
				stale = stale || claimed < epochs[[2]int64{sat, s}]
			}
			v.expect(!stale, "satellite %d ran serial %d of nation %d at an old epoch", sat, c.Order, e.Nation)
			v.expect(!revoked[[3]int{e.Satellite, e.Nation, e.Mandate}], "satellite %d ran serial %d of nation %d, whose mandate it knew to be revoked", sat, c.Order, e.Nation)
		}
	}
	if len(refused) > 0 {
		v.Figure = "turned down on board: " + tally(refused)
	}
}

func checkWithinQuota(f *Facts, v *Finding) {
	for slot, grants := range f.bySlot() {
		lasting := make([][]*Grant, f.Nations)
		for _, g := range grants {
			if g.Until == forever && (!f.oldLedger(g.Nation) || g.Life.Runs != nil) {
				lasting[g.Nation] = append(lasting[g.Nation], g)
			}
			for s := g.Window.Start - f.Fleet[slot.Satellite].Slew; s < g.Window.End; s++ {
				epoch := g.epochAt(s)
				holder, by := f.holder(slot.Satellite, s, epoch)
				next := f.moves(slot.Satellite, s, epoch+1)
				if holder != g.Nation {
					v.expect(false, "%v is on a second that was nation %d's at epoch %d", g.Life, holder, epoch)
				} else if by != nil && !f.couldArrive(by, g.From) {
					v.expect(false, "%v was granted by %.2f s, before %v could have arrived", g.Life, g.From, by)
				} else if next != nil && g.Until == forever && !f.oldLedger(g.Nation) {
					v.expect(false, "%v is on a second that its nation lent, by %v", g.Life, next[0])
				} else {
					continue
				}
				break
			}
			v.Examined++
		}
		for n, grants := range lasting {
			// What a nation had when its last grant was made counts too, in case it has borrowed since.
			deeds, last := f.Slots[slot], 0.0
			for _, g := range grants {
				last = max(last, g.From)
			}
			most := f.share(slot, n)
			for _, d := range deeds {
				if d.Receiver == n && f.couldArrive(d, last) {
					most = most.plus(d.Amounts, 1)
				}
			}
			if used := peak(grants); grants != nil {
				held := f.held(slot, n, deeds)
				v.expect(used.within(held) && used.within(most), "%v: nation %d has granted %+v; it holds %+v, and had at most %+v then", slot, n, used, held, most)
			}
		}
	}
}

// couldArrive is false if a deed was not yet made by then, or was made behind a cut that still stood, and kept its giver
// from its receiver or from a quorum of witnesses.
func (f *Facts) couldArrive(d *Deed, then float64) bool {
	made := f.notBefore(d)
	return made <= then && !slices.ContainsFunc(f.Faults, func(x *Fault) bool {
		reached := func(nation int) bool { return !x.severs(d.Giver, nation) }
		return x.Do == "cut" && x.From < made && then < x.To && !(reached(d.Receiver) && f.hasQuorum(d.Giver, reached))
	})
}

// turnedDown calls do for up to 4,000 orders, evenly chosen, whose first answer was refused or queued.
// It leaves out those decided while two of a nation's replicas had faults, when it must take the safe side.
func (f *Facts) turnedDown(do func(l *Life, t *Try, cutOff bool)) {
	all := slices.DeleteFunc(f.whole(), func(l *Life) bool {
		t := l.answer()
		return t == nil || t.Order.State != "refused" && t.Order.State != "queued" || t.dueToOthers()
	})
	for i := 0; i < len(all); i += 1 + len(all)/4000 {
		l, t := all[i], all[i].answer()
		if f.shaken(l.Nation, l.sent(), t.Call.Got) < 2 {
			do(l, t, f.fault(l.sent(), t.Call.Got, func(x *Fault) bool { return x.Do == "cut" && slices.Contains(x.Nations, l.Nation) }) != nil)
		}
	}
}

// wasRevoked allows ten seconds for news of a new mandate.
func (f *Facts) wasRevoked(l *Life, t *Try) bool {
	return f.fault(l.sent()-10, t.Call.Got, about(l.Nation, "revoke")) != nil
}

func checkCutOffGrants(f *Facts, v *Finding) {
	f.turnedDown(func(l *Life, t *Try, cutOff bool) {
		if cutOff && !f.wasRevoked(l, t) {
			own := f.room(l, t).Own
			v.expect(own == 0, "%v was turned down (%s) by %v, though its own quota had t=%d", l, t.Order.Reason, t.Call, own-missionStart)
		}
	})
	for _, g := range slices.Concat(f.Grants...) {
		if f.fault(g.From, g.From, func(x *Fault) bool { return x.Do == "cut" && slices.Contains(x.Nations, g.Nation) }) != nil {
			v.Examined++
		}
	}
}

// lacksQuota says whether an order was turned down for want of quota, with nobody named as silent.
func (o *Order) lacksQuota() bool {
	return slices.Contains([]string{"no_time", "no_energy", "no_storage", "lender_blocked", "search_incomplete"}, o.Reason)
}

// checkShareKept: a cut-off nation that has granted under a quarter of its share of an hour must find room on some imager.
func checkShareKept(f *Facts, v *Finding) {
	tried, refused := map[[2]int64]map[int]bool{}, map[[2]int64]map[int]bool{}
	for _, l := range f.whole() {
		req, t := l.Request, l.answer()
		if t == nil || req.Satellite == nil || req.NotBefore%hour != 0 || req.NotAfter != req.NotBefore+hour || req.Energy > 1600 ||
			f.fault(l.sent(), l.sent(), func(x *Fault) bool { return x.Do == "cut" && slices.Equal(x.Nations, []int{l.Nation}) }) == nil {
			continue
		}
		key := [2]int64{int64(l.Nation), int64(req.NotBefore)}
		if tried[key] == nil {
			tried[key], refused[key] = map[int]bool{}, map[int]bool{}
		}
		if tried[key][*req.Satellite] = true; t.Order.lacksQuota() || t.Order.Missing.Partners != nil || t.Order.Missing.Unwitnessed != nil {
			refused[key][*req.Satellite] = true
		}
	}
	slots := f.bySlot()
	for key := range tried {
		if len(tried[key]) < f.imagers() {
			continue
		}
		var share, used int64
		for s := range f.imagers() {
			share += f.share(Slot{s, Stamp(key[1])}, int(key[0])).Energy
			for _, g := range slots[Slot{s, Stamp(key[1])}] {
				if g.Nation == int(key[0]) {
					used += g.Energy
				}
			}
		}
		v.expect(len(refused[key]) < f.imagers() || used >= share/4, "nation %d, cut off, could place no typical order on any imager in hour %d, having granted %d J of a share of %d",
			key[0], (Stamp(key[1])-missionStart)/hour, used, share)
	}
}

func checkTrueRefusals(f *Facts, v *Finding) {
	sky := orbits(f.Charter)
	f.turnedDown(func(l *Life, t *Try, cutOff bool) {
		reason, room := t.Order.Reason, f.room(l, t)
		if f.wasRevoked(l, t) {
			return
		}
		if room.Own != 0 && !cutOff {
			v.expect(false, "%v was turned down (%s) by %v, though its own quota had t=%d", l, reason, t.Call, room.Own-missionStart)
			return
		}
		untrue := map[string]bool{"revoked": true, "lane_full": l.Request.Satellite != nil && len(f.OnSat[[2]int{l.Nation, *l.Request.Satellite}]) < 90_000,
			"no_energy": room.Energy, "no_storage": room.Storage,
			"no_pass": room.Contact && !f.overloaded(l.sent(), t.Call.Got), "behind_lane": room.NoLane}[reason]
		untrue = untrue || (reason == "not_visible" || reason == "no_light") && f.inSight(sky, l.Request, t.Call.Got)
		v.expect(!untrue, "%v was turned down by %v for a reason that is not so: "+reason, l, t.Call)
	})
	for _, l := range f.whole() {
		for _, t := range l.Tries {
			if t.Problem != nil && t.Problem.Code == "invalid" && !f.underCost(l.Request) && f.wall(l.Request.NotAfter) > t.Call.Got+2 && f.shaken(l.Nation, t.Call.Sent, t.Call.Got) < 2 {
				v.expect(false, "%v is valid at %v, but %v said %q", l, f.mission(t.Call.Got), t.Call, t.Problem.Detail)
			}
		}
	}
}

// inSight says whether some imager sees a request's place well, in what is left of its range five seconds after it was decided.
func (f *Facts) inSight(sky []Orbit, req Request, decided float64) bool {
	for at := max(req.NotBefore, f.mission(decided+5)); at+60 < req.NotAfter; at += 20 {
		for s, o := range sky[:f.imagers()] {
			if f.retirement(s, decided) == nil && req.seenWell(f.Fleet[s], o, at, at+Stamp(req.Duration)) {
				return true
			}
		}
	}
	return false
}

// checkPlaces: an order for a place is not turned down while some imager sees it well, on seconds of the nation's own.
func checkPlaces(f *Facts, v *Finding) {
	sky := orbits(f.Charter)
	f.turnedDown(func(l *Life, t *Try, _ bool) {
		if l.Request.Target == nil || f.wasRevoked(l, t) {
			return
		}
		s, own := f.ownSighting(sky, l, t)
		v.expect(own == 0, "%v was turned down (%s) by %v, though its own quota on satellite %d saw the place at t=%d", l, t.Order.Reason, t.Call, s, own-missionStart)
	})
}

// ownSighting finds a window on the nation's own untouched share that has the order's place within 40 degrees of nadir.
func (f *Facts) ownSighting(sky []Orbit, l *Life, t *Try) (satellite int, start Stamp) {
	req := l.Request
	for s, o := range sky[:f.imagers()] {
		for from := max(req.NotBefore, f.mission(t.Call.Got)); from < req.NotAfter; from += 10 {
			to := from
			for to+10 <= req.NotAfter && req.seenWell(f.Fleet[s], o, to, to+10) {
				to += 10
			}
			if to == from {
				continue
			}
			there := *l
			there.Request.Satellite, there.Request.NotBefore, there.Request.NotAfter = &s, from, to
			if own := f.room(&there, t).Own; own != 0 {
				return s, own
			}
			from = to
		}
	}
	return 0, 0
}

var (
	admitsPartners = regexp.MustCompile(`partner|lend|loan|borrow|own quota|nation's quota|nation holds`)
	admitsBudgets  = regexp.MustCompile(`energy|storage`)
)

// checkTrueAdvice holds the words of a refusal for no_time against the seconds that were free.
func checkTrueAdvice(f *Facts, v *Finding) {
	calm := !slices.ContainsFunc(f.Faults, func(x *Fault) bool { return x.Do != "stall" }) && f.ByOp["set_policy"] == nil
	for _, l := range f.Lives { // "it would fit with not_after at ...", unless those seconds were taken or lent meanwhile
		if t := l.answer(); calm && t != nil && t.Call.Tag == "advised" {
			sat, end := *l.Request.Satellite, l.Request.NotAfter
			start := end - Stamp(l.Request.Duration)
			taken := slices.ContainsFunc(f.Grants[sat], func(g *Grant) bool { return g.Window.Start < end && g.Window.End > start })
			lent := slices.ContainsFunc(slices.Concat(f.Slots[Slot{sat, start.Hour()}], f.Slots[Slot{sat, end.Hour()}]), func(d *Deed) bool { return d.Giver == l.Nation })
			v.expect(t.Order.State != "refused" || taken || lent, "%v followed a refusal's advice, and was refused again", l)
		}
	}
	f.turnedDown(func(l *Life, t *Try, _ bool) {
		o, room := t.Order, f.room(l, t)
		if o.State != "refused" || o.Reason != "no_time" || room.Own != 0 {
			return
		}
		said := strings.SplitAfter(o.Advice, ".")[0]
		if room.Seconds != 0 {
			v.expect(admitsBudgets.MatchString(o.Advice), "%v was told %q, but its nation had the seconds, and lacked only energy or storage", l, said)
		} else if calm { // nothing else could have kept a partner from lending
			v.expect(room.Anyones == 0 || admitsPartners.MatchString(o.Advice), "%v was told %q, but no order of any nation ever had those seconds", l, said)
		}
	})
}
