package audit

import (
	"fmt"
	"math"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

// ranWord is what `ran` must say beside an ending.
func ranWord(state record.State, reason string) string {
	switch {
	case !state.Ended():
		return ""
	case state == record.Executed:
		return "yes"
	case reason == "cut_short":
		return "partly"
	case reason == "no_record":
		return "unknown"
	}
	return "no"
}

// untrueRan holds that word against the satellite's log, and against the ending that it comes with.
func untrueRan(s *story, state record.State, reason, ran string) string {
	if ran == "no" && s.ran != nil {
		return `says "ran: no", but ran`
	} else if ran != ranWord(state, reason) {
		return fmt.Sprintf(`is %s %s, but says "ran: %s"`, state, reason, ran)
	}
	return ""
}

// mistimed holds what is said of an executed order's start against the true time of its satellite's line.
// Its owner judges by its own time, so nothing is asked of one whose time has been wrong.
func (e *evidence) mistimed(s *story, l look) string {
	if l.State != record.Executed || e.ownTimeWasWrong(s.nation, l.answered) {
		return ""
	}
	// No uptime spans a restart, and the guarantee stops short of a freeze that one hides.
	if e.frozenFor(s.ran) > 0 && slices.ContainsFunc(e.logs[s.ran.Satellite], func(entry *onboard.Entry) bool {
		return entry.Event == onboard.Booted && e.logged(s.ran) <= e.logged(entry) && e.logged(entry) <= l.answered
	}) {
		return ""
	}
	opened, started := e.Run.Wall(l.Start), e.logged(s.ran)
	seconds := func(n float64) time.Duration { return time.Duration(n / e.Run.Speed * float64(time.Second)) }
	tolerance := seconds(1.5 * max(5, math.Ceil(e.Run.Speed)))
	slack := seconds(2) + tolerance/6 + e.Run.ClockSlack // whole seconds, and the lag with which replicas read each other's clocks
	off := (started - opened).Abs()
	truth := fmt.Sprintf("its window opened at %s and it started at %s", moment(opened), moment(started))
	// A time that was held up on its way to the satellite loosens the early bound, and a report that was held up the late one.
	stalled := e.Run.Wall(l.Started[0]) < opened-tolerance && e.stalled.touch(s.sent, started) ||
		e.Run.Wall(l.Started[1]) > opened+tolerance && e.stalled.touch(e.Run.Wall(l.Dates.Ended)-promised, e.Run.Wall(l.Dates.Ended))
	switch {
	case l.Reason == "" && off > tolerance+slack:
		return "was reported on time, but " + truth
	case l.Reason == "":
	case l.Reason != "off_time" && l.Reason != "time_unsure":
		return "was executed for the reason " + l.Reason
	case l.Reason == "off_time" && off < tolerance-slack:
		return "was reported off time, but " + truth
	case started < e.Run.Wall(l.Started[0])-slack || started > e.Run.Wall(l.Started[1])+slack:
		return fmt.Sprintf("is said to have started from %s to %s, but %s", moment(e.Run.Wall(l.Started[0])), moment(e.Run.Wall(l.Started[1])), truth)
	case off < tolerance/3 && !e.Run.Shared && e.Run.RoundTrip < tolerance/2 && !stalled &&
		!slices.ContainsFunc(e.Faults, func(f record.Fault) bool { return f.From <= l.answered }):
		return "has its time doubted with no fault to explain that: " + truth
	}
	return ""
}

// frozenFor is how long all of a satellite's clocks had stood still when it wrote a line. Nothing on board shows that.
func (e *evidence) frozenFor(entry *onboard.Entry) (total time.Duration) {
	for _, f := range e.Faults {
		if slices.Contains(f.Satellites, entry.Satellite) && f.From <= e.logged(entry) && e.logged(entry) <= f.To {
			total += f.Frozen
		}
	}
	return total
}
