package audit

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/station"
)

// notice is how long before a cutoff an order must be granted to count on it.
const notice = 5 * time.Second

// cutoffs counts the contacts whose cutoff came while the workload played, and
// those whose plan lacked an order that had no other chance. It tells of the first few.
func (e *evidence) cutoffs() (all, missed int, examples []string) {
	var listedTo int64 // a later window may have chances that the record doesn't show
	for _, c := range e.Contacts {
		listedTo = max(listedTo, c.Start)
		all += count(0 <= e.cutoff(c) && e.cutoff(c) <= e.Run.Ended)
	}
	if len(e.StationLog) == 0 {
		return all, 0, nil
	}
	plans := map[record.Contact][]station.LoggedSegment{}
	for _, entry := range e.StationLog {
		c := record.Contact{Station: entry.Station, Satellite: entry.Satellite, Start: entry.Start, End: entry.End}
		plans[c] = append(plans[c], entry.Plan...)
	}
	lacking := map[record.Contact]bool{}
	for _, grants := range e.grants {
		for _, s := range grants {
			c, ok := e.lastChance(s)
			if !ok || s.last.Start > listedTo || e.cutoff(c) > e.Run.Ended || s.grantedBy > e.cutoff(c)-notice || e.withdrawn(s) {
				continue
			}
			if !slices.ContainsFunc(plans[c], func(segment station.LoggedSegment) bool {
				return segment.Nation == s.nation && slices.Contains(segment.Orders, s.last.Serial)
			}) {
				if !lacking[c] && len(examples) < mostExamples {
					examples = append(examples, fmt.Sprintf("station %d's plan at %s lacked %v", c.Station, moment(e.cutoff(c)), e.tell(s)))
				}
				lacking[c] = true
			}
		}
	}
	return all, len(lacking), examples
}

// lastChance returns the last contact before an order's window at a station that its owner
// could reach. It returns false if the order got on board in time, or if at that contact's
// cutoff the owner could still count on a later station.
func (e *evidence) lastChance(s *story) (record.Contact, bool) {
	if s.ran != nil || slices.ContainsFunc(s.onBoard, func(entry *onboard.Entry) bool { return entry.At < s.last.Start }) {
		return record.Contact{}, false
	}
	contacts := e.contacts[s.last.Satellite]
	contacts = contacts[:sort.Search(len(contacts), func(i int) bool { return contacts[i].End > e.claimed(s.last.Grant).start })]
	for i, c := range slices.Backward(contacts) {
		if cutoff := e.cutoff(c); e.reaches(s.nation, c.Station, cutoff-notice, cutoff) {
			hoped := slices.ContainsFunc(contacts[i+1:], func(later record.Contact) bool {
				return e.reaches(s.nation, later.Station, cutoff-notice, cutoff-notice)
			})
			return c, !hoped
		}
	}
	return record.Contact{}, false
}
