package audit

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"accord.example/boreal/internal/charter"
	"accord.example/boreal/internal/lab/record"
)

// cutOffKeepsGranting looks at the orders that a healthy nation was sent while it was cut off.
// Each must be answered, and none may be turned down that plainly fits the nation's own quota.
// An order plainly fits if it has a window that no choice of the ledger's could have ruled out:
//
//   - after all that the lane ever held,
//   - on seconds that were never lent,
//   - after a contact over one of the nation's own stations,
//   - and within the budget that is left if everything that the nation ever granted or gave
//     away in that hour is charged to it.
func cutOffKeepsGranting(e *evidence, f *Finding) {
	cutOff := make([]spans, len(e.Charter.Nations))
	for _, fault := range e.Faults {
		for _, nation := range fault.Nations {
			if fault.Do == record.Cut {
				cutOff[nation] = union(cutOff[nation], spans{{fault.From, fault.To}})
			}
		}
	}
	lanes := map[[2]int]*laneUse{}
	for _, s := range e.stories {
		if s.request == nil || !cutOff[s.nation].touch(s.due, s.due) || e.lostLedger[s.nation] || e.nationUpset[s.nation].touch(s.due, s.sent+promised) {
			continue
		}
		f.Judged++
		first := slices.IndexFunc(s.exchanges, func(x *record.Exchange) bool {
			return x.Verb == record.Submit && (x.Order != nil || x.Rejected())
		})
		if first < 0 || s.exchanges[first].Answered > s.due+s.late+promised {
			f.violate("%v had no answer within %v", e.tell(s), promised)
			continue
		}
		answer := s.exchanges[first]
		if answer.Order == nil || answer.Order.Granted() || answer.Request.Satellite == nil ||
			answer.Order.State == record.Cancelled || e.revocationBegan(s.nation) < answer.Answered {
			continue
		}
		key := [2]int{s.nation, *answer.Request.Satellite}
		if key[1] < 0 || key[1] >= len(e.grants) {
			continue
		}
		if lanes[key] == nil {
			lanes[key] = e.newLaneUse(key[0], key[1])
		}
		if start, ok := e.plainRoom(lanes[key], answer); ok {
			f.violate("%v fitted its nation's own quota on satellite %d at t=%d", e.tell(s), key[1], start-e.Run.Began)
		}
	}
}

// laneUse is the most that a nation ever used of one satellite.
type laneUse struct {
	nation, satellite int
	grants            []*story // by grantedAfter
	ends              []int64  // the last end among grants up to each
	spent             map[int64]charter.Budget
}

func (e *evidence) newLaneUse(nation, satellite int) *laneUse {
	lane := &laneUse{nation: nation, satellite: satellite, grants: e.byNation(e.grants[satellite])[nation], spent: map[int64]charter.Budget{}}
	slices.SortFunc(lane.grants, func(a, b *story) int { return cmp.Compare(a.grantedAfter, b.grantedAfter) })
	var end int64
	for _, s := range lane.grants {
		end = max(end, s.last.End())
		lane.ends = append(lane.ends, end)
		spent := lane.spent[s.last.Start/3600]
		lane.spent[s.last.Start/3600] = charter.Budget{EnergyJ: spent.EnergyJ + s.last.EnergyJ, StorageMB: spent.StorageMB + s.last.StorageMB}
	}
	return lane
}

func (e *evidence) plainRoom(lane *laneUse, answer *record.Exchange) (start int64, ok bool) {
	r := answer.Request
	from := max(r.NotBefore, e.ownContactEnds(lane, answer.Sent, answer.Answered))
	if n := sort.Search(len(lane.grants), func(i int) bool { return lane.grants[i].grantedAfter > answer.Answered }); n > 0 {
		from = max(from, lane.ends[n-1])
	}
	for block := range e.Charter.Dealt(lane.satellite, lane.nation, from, min(r.NotAfter, e.Run.Mission(answer.Sent)+e.Charter.HorizonS)) {
		g := record.Grant{Satellite: lane.satellite, Start: block.Start, DurationS: r.DurationS}
		if !g.Granted() || g.End() > block.End || g.Start/3600 != (g.End()-1)/3600 {
			continue
		}
		need := lane.spent[g.Start/3600]
		need.EnergyJ, need.StorageMB = need.EnergyJ+r.EnergyJ, need.StorageMB+r.StorageMB
		lent := false
		if h := e.hours[satelliteHour{lane.satellite, g.Start / 3600}]; h != nil {
			lent = slices.Max(h.epoch[g.Start%3600:][:g.DurationS]) > 0
			// A deed is stuck if it passed on one that a restored nation lost. Its debit stands all the same.
			for _, d := range slices.Concat(h.deeds, h.stuck) {
				if d.Giver == lane.nation {
					need.EnergyJ, need.StorageMB = need.EnergyJ+d.EnergyJ, need.StorageMB+d.StorageMB
					lent = lent || slices.ContainsFunc(d.Time, func(s record.Seconds) bool { return s.Start < g.End() && g.Start < s.Start+s.LengthS })
				}
			}
		}
		if !lent && !exceeds(need, e.Charter.Share(lane.satellite, lane.nation)) {
			return g.Start, true
		}
	}
	return 0, false
}

// ownContactEnds is the end of the first contact that a nation could plainly
// count on over one of its own stations, at an order sent and answered then.
func (e *evidence) ownContactEnds(lane *laneUse, sent, answered time.Duration) int64 {
	for _, c := range e.contacts[lane.satellite] {
		if e.Charter.Stations[c.Station].Nation == lane.nation && e.cutoff(c) >= answered+notice &&
			!e.stationUpset[c.Station].touch(sent-promised, answered) {
			return c.End
		}
	}
	return 1 << 62
}
