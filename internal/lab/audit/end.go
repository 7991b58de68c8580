package audit

import (
	"sort"
	"time"

	"accord.example/boreal/internal/lab/record"
)

// ordersEnd wants an ending for every order that could have had one by the
// final reading. A ledger can end an unsealed order by itself. A sealed one
// needs its satellite's word, which needs a contact: the audit allows two.
func ordersEnd(e *evidence, f *Finding) {
	for _, s := range e.histories {
		o := s.final
		if o == nil || o.State == record.Refused || e.lost(s) {
			continue
		}
		f.Judged++
		var due time.Duration
		switch {
		case o.State.Ended(), s.request == nil && !o.Granted():
			continue
		case o.State == record.Sealed || o.State == record.OnBoard:
			due = e.heardFrom(s.nation, o.Satellite, e.heardFrom(s.nation, o.Satellite, e.Run.Wall(o.End())))
			if c := e.retirements[o.Satellite]; c != nil {
				due = min(due, e.nationUpset[s.nation].deadline(max(e.knew(s.nation, c), e.writtenOff(o.Grant)), toChange))
			}
		case o.Granted():
			due = e.nationUpset[s.nation].deadline(e.Run.Wall(o.End()), promised)
		default:
			due = e.nationUpset[s.nation].deadline(max(e.Run.Wall(s.request.NotAfter), s.exchanges[0].Answered), promised)
		}
		if due < e.Run.Read {
			f.violate("%v could have been ended by %s, but had not at %s", e.tell(s), moment(due), moment(e.Run.Read))
		}
	}
}

// heardFrom is when a nation has had a whole, undisturbed contact with a
// satellite, for which it had time to prepare after the given moment.
func (e *evidence) heardFrom(nation, satellite int, after time.Duration) time.Duration {
	contacts := e.contacts[satellite]
	first := sort.Search(len(contacts), func(i int) bool { return e.Run.Wall(contacts[i].End) > after })
	for _, c := range contacts[first:] {
		if needed := e.around(c); needed.from >= after && e.undisturbed(nation, c) {
			return needed.to
		}
	}
	return never
}

// around is from when an owner prepares for a contact until it has saved what came down.
func (e *evidence) around(c record.Contact) span {
	const toSave = time.Second
	return span{e.cutoff(c) - notice, e.Run.Wall(c.End) + toSave}
}

// undisturbed reports whether no fault stood between a nation and a contact's satellite.
func (e *evidence) undisturbed(nation int, c record.Contact) bool {
	t := e.around(c)
	return e.reaches(nation, c.Station, t.from, t.to) && !e.stationUpset[c.Station].touch(t.from, t.to) &&
		!e.nationUpset[nation].touch(t.from, t.to) && !e.satelliteOut[c.Satellite].touch(t.from, t.to) && e.audible(c) && e.chartered(nation, c)
}
