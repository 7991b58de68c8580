package audit

import (
	"cmp"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"strings"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

// A story is everything that the record says of one order.
type story struct {
	nation    int
	id        string
	exchanges []*record.Exchange // by when they were answered
	final     *record.Order      // nil if the final list lacks it
	onBoard   []*onboard.Entry   // what its satellite wrote of it

	last *record.Order // the latest word on it; nil if there never was any
	ran  *onboard.Entry
	done *onboard.Entry // its satellite's word that it ran to its end

	replaced []*story // those that its request names; nil for one that nobody sent
	batch    []*story // all of its all-or-nothing batch, if it is in one

	request      *record.Request // the first that was sent
	due, sent    time.Duration   // of that request; never for an order that nobody sent
	late         time.Duration   // how far behind the load generator was with it
	heldBack     time.Duration   // the longest that it or its cancellation waited in the drill
	cancelSent   time.Duration
	grantedAfter time.Duration // it had no window yet
	grantedBy    time.Duration // it had one
	freedAfter   time.Duration // it still claimed its quota, if it had been granted
}

// A look is one word on an order, true at some moment from sent to answered.
type look struct {
	*record.Order
	sent, answered time.Duration
}

// looks yields every word on an order, the final one last.
func (e *evidence) looks(s *story) iter.Seq[look] {
	return func(yield func(look) bool) {
		for _, x := range s.exchanges {
			if x.Order != nil && !yield(look{x.Order, x.Sent, x.Answered}) {
				return
			}
		}
		if s.final != nil {
			yield(look{s.final, e.Run.Read, never - 1})
		}
	}
}

func (e *evidence) gatherStories() {
	type key struct {
		nation int
		id     string
	}
	byID := make(map[key]*story, len(e.Orders))
	find := func(nation int, id string) *story {
		s := byID[key{nation, id}]
		if s == nil {
			s = &story{nation: nation, id: id, due: never, sent: never, cancelSent: never, grantedBy: never}
			byID[key{nation, id}] = s
			e.stories = append(e.stories, s)
		}
		return s
	}
	for i := range e.Exchanges {
		x := &e.Exchanges[i]
		s := find(x.Nation, x.ID)
		s.exchanges = append(s.exchanges, x)
	}
	for i := range e.Orders {
		find(e.Orders[i].Nation, e.Orders[i].ID).final = &e.Orders[i]
	}

	e.bySerial = make(map[serial]*story, len(e.stories))
	for _, s := range e.stories {
		e.readExchanges(s)
		if s.last != nil {
			e.bySerial[serial{s.nation, s.last.Serial}] = s
		}
	}
	e.gatherTies(func(nation int, id string) *story { return byID[key{nation, id}] })
	for i := range e.SatelliteLog {
		entry := &e.SatelliteLog[i]
		if s := e.commanded(entry); s != nil {
			s.onBoard = append(s.onBoard, entry)
			if entry.Event == onboard.Executed {
				s.ran = entry
			} else if entry.Event == onboard.Finished && entry.Reason == "" {
				s.done = entry
			}
		}
	}
	sortByDue(e.stories)
	for _, s := range e.stories {
		if s.granted() && !e.lostLedger[s.nation] {
			s.freedAfter = e.earliestRelease(s)
			e.grants[s.last.Satellite] = append(e.grants[s.last.Satellite], s)
		}
	}
	inParallel(len(e.grants), func(satellite int) {
		slices.SortStableFunc(e.grants[satellite], func(a, b *story) int { return cmp.Compare(a.last.Start, b.last.Start) })
	})
}

// sortByDue is stable. It sorts copies of the keys, since following millions of pointers again and again is slow.
func sortByDue(stories []*story) {
	type keyed struct {
		due   time.Duration
		place int
		story *story
	}
	all := make([]keyed, len(stories))
	for i, s := range stories {
		all[i] = keyed{s.due, i, s}
	}
	slices.SortFunc(all, func(a, b keyed) int { return cmp.Or(cmp.Compare(a.due, b.due), a.place-b.place) })
	for i := range all {
		stories[i] = all[i].story
	}
}

// commanded is the order that a line of a satellite's log is about, if any.
func (e *evidence) commanded(entry *onboard.Entry) *story {
	if entry.Command == nil {
		return nil
	}
	return e.bySerial[serial{entry.Nation, entry.Command.Order}]
}

func (e *evidence) readExchanges(s *story) {
	slices.SortFunc(s.exchanges, func(a, b *record.Exchange) int { return cmp.Compare(a.Answered, b.Answered) })
	for _, x := range s.exchanges {
		s.heldBack = max(s.heldBack, x.HeldBack)
		switch x.Verb {
		case record.Submit:
			s.sent = min(s.sent, x.Sent)
			if x.Due < s.due {
				s.due, s.late, s.request = x.Due, max(0, x.Ready-x.Due), x.Request
			}
		case record.Cancel:
			s.cancelSent = min(s.cancelSent, x.Sent)
		}
	}
	if s.sent != never {
		s.grantedAfter = s.sent
	}
	latest := -never
	for l := range e.looks(s) {
		if l.sent >= latest {
			s.last, latest = l.Order, l.sent
		}
		if l.Granted() {
			s.grantedBy = min(s.grantedBy, l.answered)
		} else {
			s.grantedAfter = max(s.grantedAfter, l.sent)
		}
	}
}

// earliestRelease is the first moment at which an order's owner could rightly
// have given its quota to another.
func (e *evidence) earliestRelease(s *story) time.Duration {
	if !s.freed() {
		return never
	}
	after := s.grantedAfter
	for l := range e.looks(s) {
		if !l.State.Ended() {
			after = max(after, l.sent)
		}
	}
	switch {
	case s.last.State == record.Cancelled && s.cancelSent != never:
		after = max(after, s.cancelSent)
	case s.last.Reason == "revoked" && e.revocationBegan(s.nation) != never:
		after = max(after, e.revocationBegan(s.nation))
	case s.last.Reason == "superseded" && e.supersedingBegan(s) != never:
		after = max(after, e.supersedingBegan(s))
	}
	if ending := s.endingOnBoard(); ending != nil {
		after = max(after, e.logged(ending)-e.Run.ClockSlack)
	}
	return after
}

func (s *story) granted() bool { return s.last != nil && s.last.Granted() }

// freed reports whether the order ended, and certainly without running.
func (s *story) freed() bool {
	return s.last.State == record.Cancelled || s.last.State == record.Expired && s.last.Reason != "no_record" && s.last.Reason != "cut_short"
}

// endingOnBoard is the satellite's first word that the order will not run.
func (s *story) endingOnBoard() *onboard.Entry {
	for _, entry := range s.onBoard {
		if entry.Event == onboard.Refused || entry.Event == onboard.Cancelled || entry.Event == onboard.Expired {
			return entry
		}
	}
	return nil
}

// doomed reports whether a revocation or a retirement ended the order, or is bound to.
func (e *evidence) doomed(s *story) bool {
	if s.last == nil || s.ran != nil || s.last.State == record.Executed {
		return false
	}
	return s.last.Reason == "revoked" || s.last.Reason == "superseded" || s.last.Reason == "retired" || s.last.Spoiled == "retired" ||
		s.granted() && e.votedAgainst(s.nation, s.last.Mandate, s.last.Satellite)
}

// told is an order's story in one line. It is put together only if it is printed.
type told struct {
	e *evidence
	s *story
}

// tell gives an order's story to a violation's message.
func (e *evidence) tell(s *story) told { return told{e, s} }

func (t told) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "order %q of nation %d", t.s.id, t.s.nation)
	if o := t.s.last; o != nil {
		fmt.Fprintf(&b, " (serial %d, mandate %d, %s)", o.Serial, o.Mandate, t.e.window(o.Grant))
	}
	var steps []string
	const mostSteps = 8
	for _, x := range t.s.exchanges[max(0, len(t.s.exchanges)-mostSteps):] {
		steps = append(steps, fmt.Sprintf("%s at replica %d %s..%s: %s", x.Verb, x.Replica, moment(x.Sent), moment(x.Answered), answerOf(x)))
	}
	for _, entry := range t.s.onBoard[max(0, len(t.s.onBoard)-mostSteps):] {
		steps = append(steps, strings.TrimSpace(fmt.Sprintf("satellite at %s: %s %s", moment(t.e.logged(entry)), entry.Event, entry.Reason)))
	}
	if t.s.final != nil {
		steps = append(steps, "in the end: "+standing(t.s.final))
	}
	fmt.Fprintf(&b, " [%s]", strings.Join(steps, "; "))
	return b.String()
}

func answerOf(x *record.Exchange) string {
	switch {
	case x.Order != nil:
		return standing(x.Order)
	case x.Status == 0:
		return "no answer"
	}
	return strings.ToLower(http.StatusText(x.Status))
}

func standing(o *record.Order) string {
	text := strings.TrimSpace(string(o.State) + " " + o.Reason)
	if o.LaneNumber > 0 {
		text += fmt.Sprintf(" #%d", o.LaneNumber)
	}
	return text
}
