package breakdown

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/audit"
	"accord.example/boreal/internal/lab/record"
)

// The phases that the drill sees for itself. The others are the API's.
const (
	late       = "drill_late"  // until the drill got round to the order
	heldBack   = "drill_queue" // behind unanswered calls, in the drill or its client
	turnedAway = "turned_away" // attempts that got 429, and the pauses after them
	struck     = "fault"       // other earlier attempts, while a fault was on the order's nation
	retries    = "retries"     // and while none was
	network    = "network"     // the rest of the attempt that was answered, with both ends' sockets and wake-ups
	untimed    = "untimed"     // all of that attempt, if the replica gave no account of it
	noAnswer   = "no_answer"   // the last attempt of an order that never had one, until the drill gave up
)

// phaseOrder is that in which an order meets them.
var phaseOrder = func() []string {
	names := []string{late, heldBack, turnedAway, struck, retries, network}
	for _, phase := range client.Phases {
		names = append(names, string(phase))
	}
	return append(names, untimed, noAnswer)
}()

// A path is one order's wait, phase by phase.
type path struct {
	spans []record.Span
	timed bool
}

// follow parts the time from when an order was due until its answer, or until the drill gave up.
func follow(r *record.Record, o *order) (p path) {
	answer, end := o.answer()
	at := o.Due
	until := func(t time.Duration, span record.Span) {
		if t = min(t, end); t > at {
			span.Took, at = t-at, t
			p.spans = append(p.spans, span)
		}
	}
	// The replica's account is laid against the end of the wait. If the request was a repeat, it covers earlier attempts too.
	sent, inReplica, ownPart := end, time.Duration(0), time.Duration(0)
	if answer != nil {
		sent = answer.Sent
		if p.timed = answer.Timing != nil; p.timed {
			for _, s := range answer.Timing.Spans {
				inReplica += s.Took
			}
			ownPart = inReplica - answer.Timing.Joined
		}
	}
	rest := max(0, end-sent-ownPart)
	accountBegins := end - inReplica
	lastBegins := accountBegins - rest
	for i, x := range o.attempts {
		if i == 0 {
			until(min(x.Ready, lastBegins), record.Span{Phase: late})
			until(min(x.Sent, lastBegins), record.Span{Phase: heldBack})
		}
		next, phase := end, noAnswer
		if i+1 < len(o.attempts) {
			next, phase = o.attempts[i+1].Sent, retries
		}
		if x.Status == http.StatusTooManyRequests {
			phase = turnedAway
		} else if phase == retries && touched(r, x.Sent, next, o.Nation) {
			phase = struck
		}
		until(min(next, lastBegins), record.Span{Phase: phase})
	}
	if !p.timed {
		until(end, record.Span{Phase: untimed})
		return p
	}
	until(accountBegins, record.Span{Phase: network})
	for _, s := range answer.Timing.Spans {
		accountBegins += s.Took
		until(accountBegins, s)
	}
	return p
}

// answer returns the attempt that ended the wait, if any did, and when the wait ended.
func (o *order) answer() (answer *record.Exchange, end time.Duration) {
	if o.Wait == audit.Forever {
		end = o.Due
		for _, x := range o.attempts {
			end = max(end, x.Answered)
		}
		return nil, end
	}
	end = o.Due + o.Wait
	for _, x := range o.attempts {
		if x.Answered == end && (x.Order != nil || x.Rejected()) {
			return x, end
		}
	}
	return nil, end
}

// touched reports whether a fault was on a nation, its links or its stations, at some time between two moments.
func touched(r *record.Record, from, to time.Duration, nation int) bool {
	return slices.ContainsFunc(r.Faults, func(f record.Fault) bool {
		return f.From <= to && from <= f.To && (slices.Contains(f.Nations, nation) ||
			slices.ContainsFunc(f.Stations, func(station int) bool { return r.Charter.Stations[station].Nation == nation }))
	})
}

// The bands of a class's orders, by their waits.
const (
	typical = "typical"
	slowest = "slowest 1%"
)

// A Band has the mean phases of some orders. Means add up to the wait, which percentiles of each phase would not.
type Band struct {
	Class string `json:"class"`
	Band  string `json:"band"`
	// N counts the orders. If a replica gave an account of some in the band, it leaves out those that were answered without one.
	N      int     `json:"n"`
	Timed  int     `json:"timed"`
	WaitMs float64 `json:"wait_ms"` // without an answer, until the drill gave up
	// PhasesMs lacks a phase that took no time. If none was timed, it lacks all that only a replica can tell.
	PhasesMs map[string]float64 `json:"phases_ms"`
	Causes   []Cause            `json:"causes"` // the commonest first
}

// A Cause counts the orders that spent more of their waits in one phase than in any other.
type Cause struct {
	Phase  string `json:"phase"`
	Orders int    `json:"orders"`
	// InFault counts those that waited while a fault was on their nation, or on a lender that they waited for.
	InFault int `json:"in_fault"`
	// Step and Lender took the most of that phase, if it has any.
	Step   string `json:"step,omitempty"`
	Lender *int   `json:"lender,omitempty"`
}

// middleTenth and slowestHundredth take orders that are sorted by their waits, and return at least one.
func middleTenth(orders []*order) []*order {
	return orders[(len(orders)-1)*45/100 : (len(orders)-1)*55/100+1]
}

func slowestHundredth(orders []*order) []*order { return orders[len(orders)*99/100:] }

func sumUpBand(r *record.Record, class, name string, orders []*order) Band {
	b := Band{Class: class, Band: name, PhasesMs: map[string]float64{}}
	paths := make([]path, len(orders))
	for i, o := range orders {
		if paths[i] = follow(r, o); paths[i].timed {
			b.Timed++
		}
	}
	sums, causes := map[string]time.Duration{}, map[string]*causeTally{}
	for i, o := range orders {
		if b.Timed > 0 && !paths[i].timed && o.Wait != audit.Forever {
			continue
		}
		b.N++
		own := map[string]time.Duration{}
		for _, s := range paths[i].spans {
			own[s.Phase] += s.Took
			sums[s.Phase] += s.Took
		}
		if phase, found := largest(own); found {
			if causes[phase] == nil {
				causes[phase] = &causeTally{Cause{Phase: phase}, map[string]time.Duration{}, map[int]time.Duration{}}
			}
			causes[phase].add(r, o, paths[i])
		}
	}
	var wait time.Duration
	for phase, sum := range sums {
		b.PhasesMs[phase], wait = ms(sum/time.Duration(b.N)), wait+sum
	}
	b.WaitMs = ms(wait / time.Duration(b.N))
	for _, tally := range causes {
		b.Causes = append(b.Causes, tally.cause())
	}
	slices.SortFunc(b.Causes, func(a, b Cause) int { return cmp.Or(b.Orders-a.Orders, cmp.Compare(a.Phase, b.Phase)) })
	return b
}

type causeTally struct {
	Cause
	steps   map[string]time.Duration
	lenders map[int]time.Duration
}

func (c *causeTally) add(r *record.Record, o *order, p path) {
	_, end := o.answer()
	inFault := touched(r, o.Due, end, o.Nation)
	for _, s := range p.spans {
		if s.Phase != c.Phase {
			continue
		}
		if c.steps[s.Step] += s.Took; s.Lender != nil {
			c.lenders[*s.Lender] += s.Took
			inFault = inFault || touched(r, o.Due, end, *s.Lender)
		}
	}
	if c.Orders++; inFault {
		c.InFault++
	}
}

func (c *causeTally) cause() Cause {
	c.Step, _ = largest(c.steps)
	if lender, found := largest(c.lenders); found {
		c.Lender = &lender
	}
	return c.Cause
}

// largest breaks a tie by the key, so that a record always gives the same table.
func largest[K, V cmp.Ordered](times map[K]V) (key K, found bool) {
	for _, k := range slices.Sorted(maps.Keys(times)) {
		if !found || times[k] > times[key] {
			key, found = k, true
		}
	}
	return key, found
}
