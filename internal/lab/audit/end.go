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
	for _, s := range e.stories {
		o := s.final
		if o == nil || o.State == record.Refused || e.lostLedger[s.nation] {
			continue
		}
		f.Judged++
		var due time.Duration
		upset := e.forDelay(o.MovedOn).nationUpset[s.nation]
		switch {
		case o.State.Ended(), s.request == nil && !o.Granted():
			continue
		case o.State == record.Sealed || o.State == record.OnBoard:
			due = e.heardFrom(s.nation, o.Satellite, e.heardFrom(s.nation, o.Satellite, e.Run.Wall(o.End())))
		case o.Granted():
			due = upset.deadline(e.Run.Wall(o.End()), promised)
		default:
			due = upset.deadline(max(e.Run.Wall(s.request.NotAfter), s.exchanges[0].Answered), promised)
		}
		if due < e.Run.Read {
			f.violate("%v could have been ended by %s, but had not at %s", e.tell(s), moment(due), moment(e.Run.Read))
		}
	}
}

// toSave is how long a nation may take to save what a contact brought.
const toSave = time.Second

// heardFrom is when a nation has had a whole, undisturbed contact with a
// satellite, for which it had time to prepare after the given moment.
func (e *evidence) heardFrom(nation, satellite int, after time.Duration) time.Duration {
	contacts := e.contacts[satellite]
	first := sort.Search(len(contacts), func(i int) bool { return e.Run.Wall(contacts[i].End) > after })
	for _, c := range contacts[first:] {
		from, to := e.cutoff(c)-notice, e.Run.Wall(c.End)+toSave
		if from >= after && e.reaches(nation, c.Station, from, to) && !e.stationUpset[c.Station].touch(from, to) &&
			!e.nationUpset[nation].touch(from, to) && !e.satelliteOut[satellite].touch(from, to) && e.agreeOn(nation, c, span{from, to}) {
			return to
		}
	}
	return never
}
