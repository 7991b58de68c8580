package main

import (
	"cmp"
	"math"
	"slices"
)

// ranWord is what `ran` must say beside an ending.
func ranWord(state, reason string) string {
	if !(&Order{State: state}).ended() {
		return ""
	} else if state == "executed" {
		return "yes"
	}
	return cmp.Or(map[string]string{"cut_short": "partly", "no_record": "unknown"}[reason], "no")
}

// checkRan: owners and partners say of every ended order whether it ran, and never deny a run.
func checkRan(f *Facts, v *Finding) {
	judge := func(l *Life, c *Call, state, reason, ran string) {
		v.expect(ran == ranWord(state, reason), "%v shows %v as %s %s, with ran: %q", c, l, state, reason, ran)
		v.expect(ran != "no" || len(l.Runs) == 0 || len(l.Grants) > 1, "%v says that %v did not run, but it did", c, l)
	}
	for _, l := range f.Lives {
		for _, s := range l.Seen {
			judge(l, s.Call, s.State, s.Reason, s.Ran)
		}
	}
	for _, c := range slices.Concat(f.ByOp["claim"], f.ByOp["claims"]) {
		for _, claim := range c.Claims.Items {
			if l := f.BySerial[[2]int{claim.Nation, claim.Serial}]; l != nil && !f.oldLedger(claim.Nation) {
				judge(l, c, claim.State, claim.Reason, claim.Ran)
			}
		}
	}
}

// lostUnreported says whether a satellite lost its disk after a run, with no whole and undisturbed contact in between.
func (f *Facts) lostUnreported(run *BoardEvent) bool {
	lost := f.fault(run.At, forever, func(x *Fault) bool {
		return x.Proc == satellite(run.Satellite) && does("wipe", "rollback", "corrupt")(x)
	})
	if lost == nil {
		return false
	}
	for _, e := range f.Stations {
		from := f.wall(Stamp(e.Start))
		if e.complete() && e.Satellite == run.Satellite && from > run.At+float64(run.Command.Duration)/f.Speed && e.At < lost.From &&
			f.fault(from, e.At, func(*Fault) bool { return true }) == nil {
			return false
		}
	}
	return true
}

func (f *Facts) mostClocksWentWrong(nation int) bool {
	wrong := map[Proc]bool{}
	for _, x := range f.Faults {
		if x.Do == "skew" && x.Proc.Kind == "replica" && x.Proc.Nation == nation {
			wrong[x.Proc] = true
		}
	}
	return 2*len(wrong) > replicas
}

// checkTrueTimes: an executed order with no reason started on time, and one with a reason started within its bounds.
func checkTrueTimes(f *Facts, v *Finding) {
	tolerance := 1.5 * max(5, f.Speed) / f.Speed
	slack := 2/f.Speed + tolerance/6
	for _, l := range f.whole() {
		o := l.Final
		if o == nil || o.State != "executed" || len(l.Runs) != 1 || f.mostClocksWentWrong(l.Nation) {
			continue // the owner judges by its own time
		}
		started := l.Runs[0].At
		off := math.Abs(started - f.wall(o.Window.Start))
		if o.Reason == "" {
			v.expect(off <= tolerance+slack, "%v is shown as on time, but started %.0f mission s off", l, off*f.Speed)
			continue
		}
		v.expect(o.Reason == "time_unsure" || o.Reason == "off_time" && off >= tolerance-slack, "%v started only %.0f mission s off", l, off*f.Speed)
		v.expect(o.Started != nil && f.wall(o.Started.Earliest)-slack <= started && started <= f.wall(o.Started.Latest)+slack,
			"%v started at %.2f s, outside its bounds %v", l, started, o.Started)
		v.expect(off >= tolerance/3 || len(f.Faults) > 0, "%v started on time, and no fault explains the doubt", l)
	}
}

var timingPlants = []Plant{
	{"ran", "an order that ran says that it did not", func(f *Facts) { f.plain().Final.Ran = "no" }},
	{"true_times", "a late run is plainly executed", func(f *Facts) { f.plain().Runs[0].At += 5 }},
	{"true_times", "a punctual run is called off time", func(f *Facts) { end(f.plain(), "executed", "off_time") }},
}
