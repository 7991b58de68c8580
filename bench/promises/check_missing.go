package main

import (
	"fmt"
	"slices"
)

// The checks of refusals for want of an answer, and of the attempts that follow them.

type Missing struct{ Stations, Partners, Unwitnessed, Timetables, Witnesses, Satellites []int }

// checkNamesMissing: a reason, whom it names and retryable agree, and some fault explains each silence.
func checkNamesMissing(f *Facts, v *Finding) {
	owners := map[int]int{}
	for _, p := range slices.Concat(f.Passes...) {
		owners[p.Station] = p.Nation
	}
	for _, l := range f.whole() {
		t := l.answer()
		if t == nil || t.Order.State != "refused" && t.Order.State != "queued" {
			continue
		}
		o, m, from, to := t.Order, t.Order.Missing, l.sent()-10+grace, t.Call.Got
		named, mustName := map[string][]int{"station_unreachable": m.Stations, "partner_unreachable": m.Partners,
			"witnesses_unreachable": m.Unwitnessed, "timetable_pending": m.Timetables, "safe_mode": m.Satellites}[o.Reason]
		waits := mustName || slices.Contains([]string{"search_incomplete", "cutoff_too_close", "no_key"}, o.Reason) || o.Reason == "uncleared" && (m.Witnesses != nil || m.Satellites != nil) ||
			o.Reason == "blackout" && m.Satellites != nil || slices.Contains([]string{"blackout", "station_outage", "revoked"}, o.Reason) && m.Partners != nil
		v.expect(mustName == (named != nil) && o.Retryable == (waits && o.State == "refused"), "%v has retryable %v, and names %+v", l, o.Retryable, m)
		v.expect(o.Reason != "cutoff_too_close" || f.apart(l.Nation, l.Nation, from, to) || f.keeperless(l.Nation, l.sent()-4, to) > 0, "%v blames slow commits, with no fault or load", l)
		v.expect(o.Reason != "safe_mode" || slices.ContainsFunc(m.Satellites, func(s int) bool { return f.lastSeenInSafeMode(l.Nation, s, l.sent(), to) }),
			"%v blames a safe mode that had not begun, or whose end its nation must have heard of", l)
		for _, s := range m.Stations {
			v.expect(f.fault(from, to, func(x *Fault) bool { return x.Proc == station(s) }) != nil || f.apart(l.Nation, owners[s], from, to),
				"%v names station %d, which could answer", l, s)
		}
		mute := func(n int) bool { return f.keeperless(n, l.sent()-1, to) > 0 }
		for _, n := range m.Partners {
			v.expect(f.apart(l.Nation, n, from, to) && !f.joinedByThird(l.Nation, n, from, to) || mute(n), "%v names nation %d, which could answer", l, n)
		}
		for _, n := range m.Unwitnessed {
			wouldSign := func(w int) bool {
				return !f.apart(n, w, from, to) && !mute(n) && !mute(w) && !f.opposes(w, n, to) && !f.opposes(w, n, l.sent())
			}
			v.expect(!f.hasQuorum(n, wouldSign) || f.uncleared(n, l.Request, from, to), "%v names the witnesses of nation %d, which could answer", l, n)
		}
		for _, n := range m.Timetables { // they reach two days ahead, from 15 s after the founding
			near := l.Request.NotAfter != 0 && l.Request.NotAfter < f.mission(from)+47*hour
			v.expect(!near || from < 15 || f.awaitsReplans(l, t) || f.apart(l.Nation, n, from-15, to), "%v names the timetable of nation %d, which had time to come", l, n)
		}
	}
}

// lastSeenInSafeMode says whether a satellite had started by the end of a span, and the nation had had no contact between
// the end of that safe mode and the span.
func (f *Facts) lastSeenInSafeMode(nation, sat int, from, to float64) bool {
	booted, resumed := -forever, forever
	for _, e := range f.Board {
		if e.Satellite == sat && e.Event == "booted" && e.At <= to {
			booted, resumed = e.At, forever
		} else if e.Satellite == sat && e.Event == "owner_resumed" && e.Nation == nation {
			resumed = min(resumed, e.At)
		}
	}
	return booted > -forever && resumed > 0 && !slices.ContainsFunc(f.Passes[sat], func(p Pass) bool {
		begins, ends := f.wall(p.Cutoff)-5, f.wall(p.End)+grace
		return p.Nation == nation && begins > resumed && ends < from && f.shaken(nation, begins, ends) == 0 &&
			f.fault(begins, ends, func(x *Fault) bool { return x.Proc == station(p.Station) || x.Proc == satellite(sat) }) == nil
	})
}

// awaitsReplans says whether an order came within an hour of fresh elements for a satellite that it could go on.
func (f *Facts) awaitsReplans(l *Life, t *Try) bool {
	return slices.ContainsFunc(f.Announced, func(a Announcement) bool {
		return a.Kind == "elements" && (l.Request.Satellite == nil || *l.Request.Satellite == a.Subject) &&
			a.Sent <= t.Call.Got && l.sent() <= f.heard(l.Nation, &a)+hour/f.Speed
	})
}

// apart says whether anything in the span could have kept one nation from hearing and believing another.
func (f *Facts) apart(a, b int, from, to float64) bool {
	return f.overloaded(from, to) || f.shaken(a, from, to)+f.shaken(b, from, to) > 0 || f.oldLedger(b) ||
		f.fault(0, to, about(a, "revoke")) != nil || f.fault(0, to, about(b, "revoke")) != nil ||
		f.fault(from, to, func(x *Fault) bool { return x.severs(a, b) || x.severs(b, a) }) != nil
}

// joinedByThird says whether a third nation could carry an ask throughout the span, and had had the time to take it over.
func (f *Facts) joinedByThird(a, b int, from, to float64) bool {
	if f.fault(from, to, func(x *Fault) bool { return x.From > from && (x.severs(a, b) || x.severs(b, a)) }) != nil {
		return false
	}
	for via := range f.Nations {
		if !f.apart(a, via, from, to) && !f.apart(via, b, from, to) {
			return true
		}
	}
	return false
}

// checkFinalRefusals: a silence gives no final refusal. So no_pass is false if any station had a contact in time, and so is
// no_time if nobody ever used those seconds. The second is judged only on a nearly empty fleet, where no lender is at its floor.
func checkFinalRefusals(f *Facts, v *Finding) {
	f.turnedDown(func(l *Life, t *Try, _ bool) {
		o, req := t.Order, l.Request
		if o.State != "refused" || o.Retryable || req.Satellite == nil || f.fault(0, t.Call.Got, does("revoke", "old_ledger", "flood")) != nil {
			return
		}
		inTime := func(p Pass) bool { return p.Cutoff >= f.mission(t.Call.Got+5) && p.End <= req.NotBefore }
		v.expect(o.Reason != "no_pass" || !slices.ContainsFunc(f.Passes[*req.Satellite], inTime), "%v was refused for good by %v, though a station had a contact in time", l, t.Call)
		if f.Scenario == "silences" || f.Scenario == "mid-loan" {
			idle := f.room(l, t).Anyones
			v.expect(idle == 0, "%v was refused for good by %v, though nobody had t=%d", l, t.Call, idle-missionStart)
		}
	})
}

// checkPromptNo: while no replica has a fault, an order that is refused for a silent lender or its witnesses is told so within
// 2 s of its sending, or of the silence's beginning if that is later. The time in which its own nation could confirm nothing doesn't count.
// A lender that has lost its keepers is heard and doesn't decide, and gets 5 s of the 10 that the documents allow it.
func checkPromptNo(f *Facts, v *Finding) {
	longest := 0.0
	for _, l := range f.whole() {
		t := l.answer()
		if t == nil || t.Call.Op != "order" || t.Order.Reason != "partner_unreachable" && t.Order.Reason != "witnesses_unreachable" ||
			f.overloaded(l.sent(), t.Call.Got) || f.fault(l.sent()-5, t.Call.Got, func(x *Fault) bool { return x.Proc.Kind == "replica" || does("cut_link", "one_way")(x) }) != nil {
			continue
		}
		since := l.sent()
		for _, x := range f.Faults {
			if x.Do == "cut" && x.From < t.Call.Got {
				since = max(since, x.From)
			}
		}
		wait, limit := t.Call.Got-since-f.keeperless(l.Nation, since, t.Call.Got), 2.0
		if slices.ContainsFunc(t.Order.Missing.Partners, func(n int) bool { return f.keeperless(n, since, t.Call.Got) > 0 }) {
			limit = 5
		}
		longest = max(longest, wait)
		v.expect(wait <= limit, "%v waited %.2f s for %v", l, wait, t.Call)
	}
	if longest > 0 {
		v.Figure = fmt.Sprintf("an order that needed a silent lender waited at most %.2f s", longest)
	}
}

// checkAttempts: only a retryable refusal is replaced, a higher attempt does replace it, and an older one never comes back.
func checkAttempts(f *Facts, v *Finding) {
	for _, l := range f.whole() {
		for _, s := range l.Seen {
			if l.Replaced {
				v.expect(s.Retryable || f.doubtedByOldDisks(l, s), "%v was replaced by a higher attempt, though %v showed it as %s", l, s.Call, s.State)
				v.expect(s.Sent <= f.ByID[idKey{l.Nation, s.ID}].Saved, "%v was shown by %v, after its next attempt", l, s.Call)
			}
		}
		for _, t := range l.Tries {
			if t.Order != nil && t.Call.Tag == "next attempt" {
				v.expect(t.Order.Attempt > 0 || !t.Order.Retryable, "%v was not tried again for %v", l, t.Call)
			}
		}
	}
}

// lastAttempts gives the highest attempt that any answer showed, of each order that had more than one.
func lastAttempts(calls []*Call) map[idKey]int {
	last := map[idKey]int{}
	for _, c := range calls {
		orders := slices.Clone(c.Orders)
		for _, res := range c.Results {
			orders = append(orders, res.Order)
		}
		for _, o := range orders {
			if o != nil && o.Attempt > last[idKey{c.Nation, o.ID}] {
				last[idKey{c.Nation, o.ID}] = o.Attempt
			}
		}
	}
	return last
}

var missingPlants = []Plant{
	{"names_missing", "a refusal blames a partner that was there", func(f *Facts) {
		l := first(f.Lives, func(l *Life) bool { return plain(l) && !f.apart(l.Nation, 1, l.sent()-10, l.Saved) })
		f.refuse(l, "partner_unreachable")
		rewrite(l, func(o *Order) { o.Retryable, o.Missing.Partners = true, []int{1} })
	}},
	{"names_missing", "a refusal blames witnesses that would sign", func(f *Facts) {
		l := f.plain()
		f.refuse(l, "witnesses_unreachable")
		rewrite(l, func(o *Order) { o.Retryable, o.Missing.Unwitnessed = true, []int{5} })
	}},
	{"names_missing", "a refusal blames the safe mode of a satellite that never started", func(f *Facts) {
		l := f.plain()
		f.refuse(l, "safe_mode")
		f.Board = slices.DeleteFunc(f.Board, func(e *BoardEvent) bool { return e.Event == "booted" })
		rewrite(l, func(o *Order) { o.Retryable, o.Missing.Satellites = true, []int{0} })
	}},
	{"names_missing", "a silence is final", func(f *Facts) { f.refuse(f.plain(), "station_unreachable") }},
	{"final_refusals", "no_pass, though a station had a contact", func(f *Facts) {
		f.refuse(first(f.Lives, func(l *Life) bool { return l.Runs != nil && !l.Unknown && f.room(l, l.answer()).Contact }), "no_pass")
	}},
	{"final_refusals", "no_time for idle seconds", func(f *Facts) { f.refuse(f.easy(), "no_time"); f.Scenario = "silences" }},
	{"prompt_no", "a silent lender keeps a desk waiting", func(f *Facts) {
		l := first(f.Lives, func(l *Life) bool { return plain(l) && l.Tries[0].Call.Op == "order" })
		f.refuse(l, "partner_unreachable")
		l.Tries[0].Call.Got += 3
	}},
	{"prompt_no", "a lender without keepers keeps a desk waiting for long", func(f *Facts) {
		l := first(f.Lives, func(l *Life) bool { return plain(l) && l.Tries[0].Call.Op == "order" && l.Nation != 1 })
		f.refuse(l, "partner_unreachable")
		rewrite(l, func(o *Order) { o.Missing.Partners = []int{1} })
		f.blame(Fault{Do: "kill", Proc: station(1), From: l.sent(), To: l.sent() + 9})
		l.Tries[0].Call.Got += 6
	}},
	{"names_missing", "a refusal blames a partner whose keeper had long been back", func(f *Facts) {
		l := first(f.Lives, func(l *Life) bool { return plain(l) && l.Nation != 1 })
		f.refuse(l, "partner_unreachable")
		rewrite(l, func(o *Order) { o.Retryable, o.Missing.Partners = true, []int{1} })
		f.blame(Fault{Do: "kill", Proc: station(1), From: l.sent() - 9, To: l.sent() - 2.5})
	}},
	{"attempts", "a higher attempt replaces a grant", func(f *Facts) { f.plain().Final.Attempt++ }},
}
