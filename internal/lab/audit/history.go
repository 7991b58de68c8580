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

// An orderHistory is everything that the record says of one order.
type orderHistory struct {
	nation    int
	id        string
	exchanges []*record.Exchange // by when they were answered
	final     *record.Order      // nil if the final list lacks it
	onBoard   []*onboard.Entry   // what its satellite wrote of it

	last *record.Order // the latest word on it; nil if there never was any
	ran  *onboard.Entry

	request      *record.Request // the first that was sent
	due, sent    time.Duration   // of that request; never for an order that nobody sent
	late         time.Duration   // how far behind the load generator was with it
	heldBack     time.Duration   // the longest that it or its cancellation waited in the drill
	cancelSent   time.Duration
	grantedAfter time.Duration // it had no window yet
	grantedBy    time.Duration // it had one
	freedAfter   time.Duration // it still claimed its quota, if it had been granted
}

// An observation is one answer about an order, true at some moment from sent to answered.
type observation struct {
	*record.Order
	sent, answered time.Duration
}

// observations yields every answer about an order, the final one last.
func (e *evidence) observations(s *orderHistory) iter.Seq[observation] {
	return func(yield func(observation) bool) {
		for _, x := range s.exchanges {
			if x.Order != nil && !yield(observation{x.Order, x.Sent, x.Answered}) {
				return
			}
		}
		if s.final != nil {
			yield(observation{s.final, e.Run.Read, never - 1})
		}
	}
}

func (e *evidence) gatherHistories() {
	e.byID = make(map[orderID]*orderHistory, len(e.Orders))
	find := func(nation int, id string) *orderHistory {
		s := e.byID[orderID{nation, id}]
		if s == nil {
			s = &orderHistory{nation: nation, id: id, due: never, sent: never, cancelSent: never, grantedBy: never}
			e.byID[orderID{nation, id}] = s
			e.histories = append(e.histories, s)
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

	e.bySerial = make(map[serial]*orderHistory, len(e.histories))
	for _, s := range e.histories {
		e.readExchanges(s)
		if s.last != nil {
			e.bySerial[serial{s.nation, s.last.Serial}] = s
		}
	}
	for i := range e.SatelliteLog {
		entry := &e.SatelliteLog[i]
		if s := e.commanded(entry); s != nil {
			s.onBoard = append(s.onBoard, entry)
			if entry.Event == onboard.Executed {
				s.ran = entry
			}
		}
	}
	slices.SortStableFunc(e.histories, func(a, b *orderHistory) int { return cmp.Compare(a.due, b.due) })
	for _, s := range e.histories {
		if s.granted() && !e.lost(s) {
			s.freedAfter = e.earliestRelease(s)
			e.grants[s.last.Satellite] = append(e.grants[s.last.Satellite], s)
		}
	}
	for _, grants := range e.grants {
		slices.SortStableFunc(grants, func(a, b *orderHistory) int { return cmp.Compare(a.last.Start, b.last.Start) })
	}
}

// commanded is the order that a line of a satellite's log is about, if any.
func (e *evidence) commanded(entry *onboard.Entry) *orderHistory {
	if entry.Command == nil {
		return nil
	}
	return e.bySerial[serial{entry.Nation, entry.Command.Order}]
}

func (e *evidence) readExchanges(s *orderHistory) {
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
	for l := range e.observations(s) {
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
func (e *evidence) earliestRelease(s *orderHistory) time.Duration {
	if !s.freed() && !e.cancelledUnheard(s) {
		return never
	}
	after := s.grantedAfter
	for l := range e.observations(s) {
		if !l.State.Ended() {
			after = max(after, l.sent)
		}
	}
	switch {
	case s.last.State == record.Cancelled && s.cancelSent != never:
		after = max(after, s.cancelSent)
	case s.last.Reason == "revoked" && e.revocationBegan(s.nation) != never:
		after = max(after, e.revocationBegan(s.nation))
	}
	if ending := s.endingOnBoard(); ending != nil {
		after = max(after, e.logged(ending)-e.Run.ClockSlack)
	}
	return after
}

// cancelledUnheard reports whether an order ended as no_record, though its owner had cancelled it and its satellite
// had obeyed. Such an order used no quota. Its ledger may reuse the seconds only if its time was set back so far that
// the window lay beyond the horizon, so the nation must have had a wrong clock. Any other ledger has to keep the
// seconds of an order that may have run.
func (e *evidence) cancelledUnheard(s *orderHistory) bool {
	ending := s.endingOnBoard()
	return s.last.Reason == "no_record" && s.ran == nil && s.cancelSent != never && ending != nil && ending.Event == onboard.Cancelled &&
		e.nationSkewed[s.nation].touch(-never, e.logged(ending))
}

func (s *orderHistory) granted() bool { return s.last != nil && s.last.Granted() }

// freed reports whether the order ended, and certainly without running.
func (s *orderHistory) freed() bool {
	return s.last.State == record.Cancelled || s.last.State == record.Expired && s.last.Reason != "no_record"
}

// expiry is why an order expired, if it did. Where the run ended before the receipt could come
// down, it is the satellite's last word.
func (s *orderHistory) expiry() (reason string, expired bool) {
	if s.last == nil {
		return "", false
	}
	if n := len(s.onBoard); n > 0 && !s.last.State.Ended() {
		word := s.onBoard[n-1]
		return word.Reason, word.Event == onboard.Refused || word.Event == onboard.Expired
	}
	return s.last.Reason, s.last.State == record.Expired
}

// endingOnBoard is the satellite's first word that the order will not run.
func (s *orderHistory) endingOnBoard() *onboard.Entry {
	for _, entry := range s.onBoard {
		if entry.Event == onboard.Refused || entry.Event == onboard.Cancelled || entry.Event == onboard.Expired {
			return entry
		}
	}
	return nil
}

// doomed reports whether a revocation ended the order, or is bound to.
func (e *evidence) doomed(s *orderHistory) bool {
	if s.last == nil || s.ran != nil || s.last.State == record.Executed {
		return false
	}
	return s.last.Reason == "revoked" || s.granted() && e.votedAgainst(s.nation, s.last.Mandate)
}

// A historyText is an order's history in one line. It is put together only if it is printed.
type historyText struct {
	e *evidence
	s *orderHistory
}

// tell returns an order's history, for a violation's message.
func (e *evidence) tell(s *orderHistory) historyText { return historyText{e, s} }

func (t historyText) String() string {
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
