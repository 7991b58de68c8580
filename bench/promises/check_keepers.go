package main

import (
	"fmt"
	"slices"
)

// The checks of a nation that loses its replicas' disks or its keepers, and goes on with its orders.

// checkGoesOn: within 30 s of the operator's command the nation grants again, during a cut too. Each order that it had granted
// then runs, if it was on board or a contact was left for it.
func checkGoesOn(f *Facts, v *Finding) {
	for _, x := range f.Faults {
		if x.Do != "remedy" {
			continue
		}
		n, granted := x.Nations[0], float64(forever)
		for _, l := range f.Lives {
			if l.Nation == n && l.Grants != nil && l.sent() > x.To {
				granted = min(granted, l.Grants[0].From)
			}
		}
		if slices.ContainsFunc(f.Faults, func(y *Fault) bool { return about(n, "remedy")(y) && y.From > x.From && y.From < x.To+1 }) {
			continue // the operator gave the command again, and started no replica in between
		}
		v.expect(granted-x.From <= 30, "nation %d granted nothing for %.1f s after the command at %.2f s", n, granted-x.From, x.From)
		for _, y := range f.Faults {
			if about(n, "cut")(y) && y.From < x.From && y.To > x.To+5 {
				v.expect(granted < y.To, "nation %d granted nothing between the command at %.2f s and the end of its cut", n, x.From)
			}
		}
		ran := 0
		for _, l := range f.Lives {
			if l.Nation == n && l.Grants != nil && l.Grants[0].From < x.From && f.stands(l) && f.couldRun(l, granted) &&
				v.expect(l.Final.State == "executed", "%v had been granted before the command at %.2f s, and had a way up", l, x.From) {
				ran++
			}
		}
		v.Figure += fmt.Sprintf("a grant came %.1f s after the command, and %d earlier grants ran. ", granted-x.From, ran)
	}
}

// stands says whether an order's ending is known, and neither its desk nor a new life had the right to end it.
func (f *Facts) stands(l *Life) bool {
	g := l.Grants[0]
	return l.Final != nil && l.Final.ended() && l.Cancel == forever &&
		(g.Mandate > 1 || f.fault(0, f.wall(g.Window.End), about(l.Nation, "old_ledger")) == nil)
}

// couldRun says whether an order's satellite had no fault, and either had the order or had an undisturbed contact for it after some time.
func (f *Facts) couldRun(l *Life, after float64) bool {
	g := l.Grants[0]
	opens := f.wall(g.Window.Start)
	if opens < after-30 || f.stopped(satellite(*g.Satellite), 0, opens) || f.overloaded(opens, opens) {
		return false
	}
	return slices.ContainsFunc(l.Seen, func(s Sight) bool { return s.State == "on_board" }) || slices.ContainsFunc(f.Passes[*g.Satellite], func(p Pass) bool {
		from, to := f.wall(p.Cutoff)-2, f.wall(p.End)
		return from > after && p.End <= g.Window.Start && f.linked(l.Nation, p.Nation, from-grace, to) && f.shaken(l.Nation, from, to) == 0 &&
			!f.stopped(station(p.Station), from, to) && !f.overloaded(from, to)
	})
}

// checkFenced: replicas that may no longer go on, or not yet, confirm no write that is first sent to them.
func checkFenced(f *Facts, v *Finding) {
	writes := []string{"gift", "set_policy", "make_token"}
	for _, x := range f.Faults {
		if x.Do != "fenced" {
			continue
		}
		n, tried := x.Nations[0], 0
		for _, l := range f.Lives {
			if l.Nation == n && l.Tries != nil && l.sent() > x.From && l.sent() < x.To {
				tried++
				v.expect(l.Saved > x.To, "%v was confirmed at %.2f s, by replicas that had been fenced since %.2f s", l, l.Saved, x.From)
			}
		}
		for _, c := range f.Calls {
			if c.Nation == n && slices.Contains(writes, c.Op) && c.Sent > x.From && c.Got < x.To {
				repeat := c.Op == "gift" && slices.ContainsFunc(f.ByOp["gift"], func(e *Call) bool { return e.Gift.ID == c.Gift.ID && e.Sent < x.From })
				v.expect(!c.ok() || repeat, "%v was confirmed by replicas that had been fenced since %.2f s", c, x.From)
			}
		}
		v.expect(tried > 0, "no order was sent to the replicas that were fenced at %.2f s", x.From)
	}
}

// doubtedByOldDisks says whether fenced replicas showed an order with no window as no_record. They can't know that no higher
// attempt at a retryable refusal was granted.
func (f *Facts) doubtedByOldDisks(l *Life, s Sight) bool {
	return s.Reason == "no_record" && s.Window == nil && slices.ContainsFunc(l.Seen, func(e Sight) bool { return e.Retryable && e.Serial == s.Serial }) &&
		slices.ContainsFunc(f.Faults, func(x *Fault) bool { return about(l.Nation, "fenced")(x) && x.From <= s.Got && s.Call.Sent <= x.To })
}

const steady = "steady"

// checkUnnoticed: while only a minority of the keepers has a fault, each easy order is granted, and each read answered, within half a second.
func checkUnnoticed(f *Facts, v *Finding) {
	longest := 0.0
	for _, c := range f.Calls {
		if c.Tag == steady && !f.overloaded(c.Sent, c.Got) {
			longest = max(longest, c.Got-c.Sent)
			v.expect(c.ok() && c.Got-c.Sent < 0.5, "%v noticed the faults of a minority of the keepers: %s%s", c, c.Error, c.Problem.Detail)
		}
	}
	if longest > 0 {
		v.Figure = fmt.Sprintf("%d requests waited at most %.0f ms", v.Examined, 1000*longest)
	}
}

// keeperless gives the seconds of a span in which so many of a nation's stations were stopped that its keepers may have had no majority.
// It then confirms and lends nothing. A station that never returns doesn't count, since its scenario says for how long the nation is down.
func (f *Facts) keeperless(nation int, from, to float64) (seconds float64) {
	stations := (f.Size.Stations - nation + f.Nations - 1) / f.Nations
	fatal := (min(stations, 5) + 1) / 2 // of five keepers three, of three two, and of fewer one
	faults := slices.DeleteFunc(slices.Clone(f.Faults), func(x *Fault) bool {
		return x.Proc.Kind != "station" || x.Proc.Index%f.Nations != nation || x.Do == "skew" || x.To == forever || x.To+restart < from || x.From > to
	})
	const step = 0.01
	for t := from; t < min(to, f.Ended) && len(faults) >= fatal; t += step {
		stopped := map[Proc]bool{}
		for _, x := range faults {
			if x.From <= t+step && t <= x.To+restart {
				stopped[x.Proc] = true
			}
		}
		if len(stopped) >= fatal {
			seconds += step
		}
	}
	return seconds
}

// restart is how soon a nation goes on once a keeper is back (docs/recovery.md).
const restart = 1

var keeperPlants = []Plant{
	{"goes_on", "a recovered nation grants nothing for long", func(f *Facts) { f.blame(Fault{Do: "remedy", Nations: []int{0}, From: -25, To: 10}) }},
	{"goes_on", "a recovered nation waits for its partners", func(f *Facts) {
		f.blame(Fault{Do: "cut", Nations: []int{0}, From: -20, To: -1})
		f.blame(Fault{Do: "remedy", Nations: []int{0}, From: -15, To: -8})
	}},
	{"goes_on", "an order that had a contact left expires after a recovery", func(f *Facts) {
		l := first(f.Lives, func(l *Life) bool { return plain(l) && f.wall(l.Final.Window.Start) > l.Saved+25 })
		end(f.unrun(l), "expired", "missed")
		rewrite(l, func(o *Order) {
			if o.State == "on_board" {
				o.State = "sealed"
			}
		})
		f.blame(Fault{Do: "remedy", Nations: []int{l.Nation}, From: l.Saved + 0.1, To: l.Saved + 0.1})
	}},
	{"saved", "old disks doubt a refusal that was final", func(f *Facts) {
		l := first(f.Lives, func(l *Life) bool {
			return len(l.Seen) > 2 && l.Final != nil && l.Final.State == "refused" && !l.Final.Retryable
		})
		l.Seen[1].State, l.Seen[1].Reason = "expired", "no_record"
		f.blame(Fault{Do: "fenced", Nations: []int{l.Nation}, From: 0, To: forever})
	}},
	{"saved", "sound disks doubt a retryable refusal", func(f *Facts) {
		l := first(f.Lives, func(l *Life) bool { return len(l.Seen) > 2 && l.Final != nil && l.Final.State == "refused" })
		rewrite(l, func(o *Order) { o.Retryable = true })
		l.Seen[1].State, l.Seen[1].Reason = "expired", "no_record"
	}},
	{"old_ledger_halts", "a nation that was never recovered is founded anew, and calls an order unknown", func(f *Facts) {
		l := f.plain()
		l.Final.State = "unknown"
		f.blame(Fault{Do: "old_ledger", Nations: []int{l.Nation}, From: f.Ended, To: f.Ended})
	}},
	{"no_record", "a new life that was there at the first contact doubts a later window", func(f *Facts) {
		l := f.unrun(f.plain())
		end(l, "expired", "no_record")
		f.blame(Fault{Do: "new_life", Nations: []int{l.Nation}})
		f.Board = append(f.Board, &BoardEvent{Event: "mandate_granted", Satellite: *l.Final.Satellite, Nation: l.Nation, Mandate: 2, At: l.Saved},
			&BoardEvent{Event: "owner_resumed", Satellite: *l.Final.Satellite, Nation: l.Nation, Mandate: 2, At: f.Ended})
	}},
	{"fenced", "an old site confirms orders", func(f *Facts) { f.blame(Fault{Do: "fenced", Nations: []int{0}, From: 10, To: 12}) }},
	{"unnoticed", "a desk waits for a slow keeper", func(f *Facts) { c := f.plain().Tries[0].Call; c.Tag, c.Got = steady, c.Got+1 }},
	{"unnoticed", "a desk is turned away for a dead keeper", func(f *Facts) { c := f.plain().Tries[0].Call; c.Tag, c.Status = steady, 503 }},
}
