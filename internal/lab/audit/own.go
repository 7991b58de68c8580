package audit

import (
	"net/http"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
)

// ownOrdersAtOnce wants no answer to be older than one that a client already
// had when it asked, whichever replicas gave them.
func ownOrdersAtOnce(e *evidence, f *Finding) {
	for _, s := range e.stories {
		if e.lostLedger[s.nation] {
			continue
		}
		for i, x := range s.exchanges {
			if i == 0 || x.Order == nil && x.Status != http.StatusNotFound {
				continue
			}
			f.Judged++
			if j := slices.IndexFunc(s.exchanges[:i], func(known *record.Exchange) bool { return lags(x, s.askedAt(x), known) }); j >= 0 {
				known := s.exchanges[j]
				f.violate("%v: replica %d said %q after replica %d had said %q", e.tell(s), x.Replica, answerOf(x), known.Replica, answerOf(known))
				break
			}
		}
	}
}

// askedAt is when the question that an exchange answers was first sent. Every copy of a cancellation gets the
// refusal of the first, so one that was sent while that was unanswered may tell of that moment.
// A final answer ends a cancellation, and what is sent after it is another.
func (s *story) askedAt(x *record.Exchange) time.Duration {
	if x.Verb != record.Cancel || x.Order != nil {
		return x.Sent
	}
	first, ended := x.Sent, -never
	for _, other := range s.exchanges { // by when they were answered
		switch {
		case other.Verb != x.Verb || other.Due != x.Due:
		case (other.Order != nil || other.Rejected()) && other.Answered < x.Sent:
			first, ended = x.Sent, other.Answered
		case other.Sent >= ended:
			first = min(first, other.Sent)
		}
	}
	return first
}

func lags(x *record.Exchange, asked time.Duration, known *record.Exchange) bool {
	if known.Order == nil || known.Answered >= asked {
		return false
	}
	return x.Order == nil || progress(x.Order.State) < progress(known.Order.State) || x.Order.LaneNumber < known.Order.LaneNumber
}
