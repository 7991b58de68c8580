// Package timing says where an order's wait went. It promises that the spans of a wait add up to it exactly, with what is
// not known shown as unexplained, and that timing adds no commit, flush or message to an order's path.
//
//   - stopwatch.go times one request, at the replica that has it.
//   - leader.go times what the leader does for an order that waits in the ledger. That rides on the commit which decides the order.
//   - recorder.go takes in each finished wait, for the histograms, for store.go to keep, and for export.go to send as a trace.
//   - siblings.go finds a kept timing at whichever replica has it.
package timing

import (
	"math"
	"slices"
	"time"
)

// A Step is what an order waits for. The numbers pass between a nation's replicas, so new ones go at the end.
type Step uint8

const (
	Unexplained   Step = iota
	EarlierLeader      // what that one did is lost with it
	Admission
	Sightings   // the first few, which the replica that has the request finds
	Controller  // its queue, and its own computing
	Search      // the leader's, of the order's whole range
	OtherOrders // whose bookings or places in the lane are in the way
	Pace        // an ask has yet to leave
	Ask
	Silent // it is in doubt whether a lender can be reached
	Witnesses
	Commit
	Decision // the commit of the outcome of an order that has waited
	Stations
	News // whether a station is up, or what its timetable is
)

// Phases group the steps.
const (
	inAdmission = iota
	inSearch
	inLender
	inWitnesses
	inCommit
	inStations
	inUnexplained
)

// The names of phases and steps are the API's words.
var phases = [...]string{"admission", "search", "lender", "witnesses", "commit", "stations", "unexplained"}

var steps = [...]struct {
	phase int
	name  string
}{
	Unexplained: {inUnexplained, ""}, EarlierLeader: {inUnexplained, "earlier_leader"},
	Admission: {inAdmission, ""},
	Sightings: {inSearch, "sightings"}, Controller: {inSearch, "controller"}, Search: {inSearch, "leader"}, OtherOrders: {inSearch, "other_orders"},
	Pace: {inLender, "pace"}, Ask: {inLender, "ask"}, Silent: {inLender, "silent"},
	Witnesses: {inWitnesses, ""},
	Commit:    {inCommit, "request"}, Decision: {inCommit, "decision"},
	Stations: {inStations, ""}, News: {inStations, "news"},
}

// Phase returns the group that a step belongs to.
func (s Step) Phase() string { return phases[steps[s].phase] }

// Name tells the steps of one phase apart. It may be empty.
func (s Step) Name() string { return steps[s].name }

// HasLender reports whether a span of this step names a nation.
func (s Step) HasLender() bool { return s >= Pace && s <= Witnesses }

// A Span is a part of a wait.
type Span struct {
	Step   Step
	Lender uint16 // if the step has one
	Asks   uint16
	Took   time.Duration
}

// A Timing is one request's whole wait. Its durations are whole microseconds.
type Timing struct {
	Replica    int
	Began      time.Time
	Spans      []Span
	Joined     time.Duration // the request came so long after Began, and found its order waiting
	Batch      int           // how many orders shared the request, if it was a batch
	TraceID    [16]byte      // if it was exported
	Unanswered bool          // the request ran out of time
}

// Wait adds up the spans.
func (t *Timing) Wait() time.Duration { return sum(t.Spans) }

func sum(spans []Span) (all time.Duration) {
	for _, s := range spans {
		all += s.Took
	}
	return all
}

// Cause returns the phase that took longest, counting each lender by itself. It has the step that was the most of that phase.
func (t *Timing) Cause() (cause Span) {
	var longestStep time.Duration
	for _, candidate := range t.Spans {
		phase, step := Span{Step: candidate.Step, Lender: candidate.Lender}, time.Duration(0)
		for _, s := range t.Spans {
			if s.Step.Phase() == phase.Step.Phase() && s.Lender == phase.Lender {
				if phase.Took, phase.Asks = phase.Took+s.Took, phase.Asks+s.Asks; s.Step == phase.Step {
					step += s.Took
				}
			}
		}
		if phase.Took > cause.Took || phase.Took == cause.Took && step > longestStep {
			cause, longestStep = phase, step
		}
	}
	return cause
}

// Beyond mostSpans, time is added to the last span of its kind. The sums stay right, though the order doesn't.
const mostSpans = 48

// extend adds a span to a path, as part of the last one if they are alike.
func extend(path []Span, s Span) []Span {
	if s.Took <= 0 {
		return path
	}
	for i, last := range slices.Backward(path) {
		if last.Step == s.Step && last.Lender == s.Lender {
			path[i].Took, path[i].Asks = last.Took+s.Took, last.Asks+s.Asks
			return path
		}
		if len(path) < mostSpans {
			break
		}
	}
	return append(path, s)
}

// Between replicas a span is its step, lender, asks and microseconds.
const numbersPerSpan = 4

func (s Span) appendTo(numbers []uint32) []uint32 {
	return append(numbers, uint32(s.Step), uint32(s.Lender), uint32(s.Asks), uint32(min(s.Took.Microseconds(), math.MaxUint32)))
}

// decodeSpans takes a later release's step for unexplained.
func decodeSpans(numbers []uint32) (path []Span) {
	for ; len(numbers) >= numbersPerSpan; numbers = numbers[numbersPerSpan:] {
		s := Span{Took: time.Duration(numbers[3]) * time.Microsecond}
		if int(numbers[0]) < len(steps) {
			s.Step, s.Lender, s.Asks = Step(numbers[0]), uint16(numbers[1]), uint16(numbers[2])
		}
		path = append(path, s)
	}
	return path
}
