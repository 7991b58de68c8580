package audit

import (
	"net/http"
	"slices"

	"accord.example/boreal/internal/lab/record"
)

// ownOrdersAtOnce wants no answer to be older than one that a client already
// had when it asked, whichever replicas gave them.
func ownOrdersAtOnce(e *evidence, f *Finding) {
	for _, s := range e.histories {
		if e.lost(s) {
			continue
		}
		for i, x := range s.exchanges {
			if i == 0 || x.Order == nil && x.Status != http.StatusNotFound {
				continue
			}
			f.Judged++
			if j := slices.IndexFunc(s.exchanges[:i], func(known *record.Exchange) bool { return lags(x, known) }); j >= 0 {
				known := s.exchanges[j]
				f.violate("%v: replica %d said %q after replica %d had said %q", e.tell(s), x.Replica, answerOf(x), known.Replica, answerOf(known))
				break
			}
		}
	}
}

func lags(x, known *record.Exchange) bool {
	if known.Order == nil || known.Answered >= x.Sent {
		return false
	}
	return x.Order == nil || progress(x.Order.State) < progress(known.Order.State) || x.Order.LaneNumber < known.Order.LaneNumber
}
