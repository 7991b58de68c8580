package audit

import (
	"slices"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/world/charter"
)

// grantsMatchRequests wants each order to come from a request that may have
// taken effect, and each answer to fit the request that it answers.
func grantsMatchRequests(e *evidence, f *Finding) {
	changesAreWhole(e, f)
	for _, s := range e.stories {
		if s.last == nil || e.lostLedger[s.nation] || s.request == nil && e.Run.Shared {
			continue
		}
		f.Judged++
		explains := func(x *record.Exchange) bool {
			return x.Verb == record.Submit && !x.Rejected() && e.fits(s.last, x.Request)
		}
		misanswered := func(x *record.Exchange) bool {
			return x.Order != nil && (x.Order.ID != x.ID || x.Order.Nation != x.Nation || x.Verb == record.Submit && !e.fits(x.Order, x.Request))
		}
		if !slices.ContainsFunc(s.exchanges, explains) || slices.ContainsFunc(s.exchanges, misanswered) {
			f.violate("%v is not what its client asked for, which was %+v", e.tell(s), s.request)
		}
	}
}

func (e *evidence) fits(o *record.Order, r *record.Request) bool {
	switch {
	case o.State == record.Queued:
		return !o.Granted() && r.IfShort == "queue"
	case o.State == record.Refused:
		return !o.Granted() && o.Reason != ""
	case !o.Granted():
		return o.State == record.Expired || o.State == record.Cancelled
	case o.State == record.Held && r.Acknowledge != "in_turn", o.State == record.Accepted && o.LaneNumber == 0:
		return false
	case !e.suits(r, o.Satellite):
		return false
	case r.Satellite == nil && e.Charter.Satellites[o.Satellite].Kind != charter.Imaging:
		return false
	}
	return r.NotBefore <= o.Start && o.End() <= r.NotAfter &&
		o.DurationS == r.DurationS && o.EnergyJ == r.EnergyJ && o.StorageMB == r.StorageMB
}
