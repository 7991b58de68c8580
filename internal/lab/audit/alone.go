package audit

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/world/charter"
)

// cutOffKeepsGranting looks at the orders that a healthy nation was sent while it was cut off.
// Each must be answered in time, and none may be turned down that plainly fits the nation's own quota.
func cutOffKeepsGranting(e *evidence, f *Finding) {
	lanes := laneUses{}
	for _, s := range e.histories {
		if s.request == nil || !e.cutOff[s.nation].touch(s.due, s.due) || e.unrecovered(s.nation) || e.nationUpset[s.nation].touch(s.due, s.sent+promised) {
			continue
		}
		f.Judged++
		if answer := s.firstAnswer(); answer == nil || answer.Answered > s.due+s.late+promised {
			f.violate("%v had no answer within %v", e.tell(s), promised)
		} else {
			e.judgeRefusal(s, answer, lanes, f)
		}
	}
}

// workingNationsGrant looks at all other orders, from 10 s after a nation's last fault on. So it
// catches a nation that never recovers. An overloaded nation may keep an order waiting for any
// time, but only if it is answering others.
func workingNationsGrant(e *evidence, f *Finding) {
	answers := make([][]time.Duration, len(e.Charter.Nations))
	for _, s := range e.histories {
		if answer := s.firstAnswer(); answer != nil {
			answers[s.nation] = append(answers[s.nation], answer.Answered)
		}
	}
	for _, times := range answers {
		slices.Sort(times)
	}
	lanes := laneUses{}
	for _, s := range e.histories {
		workedTo := func(t time.Duration) bool { return !e.nationUpset[s.nation].touch(s.due-promised, t) }
		if s.request == nil || e.unrecovered(s.nation) || e.cutOff[s.nation].touch(s.due, s.due) || !workedTo(s.sent) {
			continue
		}
		f.Judged++
		times, deadline := answers[s.nation], s.arrived()+promised
		next, _ := slices.BinarySearch(times, s.sent)
		if silent := next == len(times) || times[next] > deadline; silent && deadline < e.Run.Read && workedTo(deadline) {
			f.violate("%v was sent to a nation that answered no order in the next %v", e.tell(s), promised)
		} else if answer := s.firstAnswer(); answer != nil && workedTo(answer.Answered) {
			e.judgeRefusal(s, answer, lanes, f)
		}
	}
}

// arrived is when an order is taken to have been sent to its nation. One attempt that got no
// answer at all may have been lost on its way, so then it is the second.
func (s *orderHistory) arrived() time.Duration {
	attempts := slices.DeleteFunc(slices.Clone(s.exchanges), func(x *record.Exchange) bool { return x.Verb != record.Submit || x.Due != s.due })
	if len(attempts) > 1 && attempts[0].Status == 0 {
		return attempts[1].Sent
	}
	return s.sent
}

// firstAnswer is the first submission that got an order or a final error, or nil.
func (s *orderHistory) firstAnswer() *record.Exchange {
	for _, x := range s.exchanges {
		if x.Verb == record.Submit && (x.Order != nil || x.Rejected()) {
			return x
		}
	}
	return nil
}

// judgeRefusal blames an answer that refuses, queues or rejects an order that plainly fits its
// nation's own quota. An order plainly fits if it has a window that no choice of the ledger's
// could have ruled out:
//
//   - after all that the lane ever held,
//   - on seconds that were never lent or closed,
//   - after a contact over one of the nation's own stations, which earlier grants and their deeds can't have filled,
//   - and within the budget that is left if everything that the nation ever granted or gave
//     away in that hour is charged to it.
func (e *evidence) judgeRefusal(s *orderHistory, answer *record.Exchange, lanes laneUses, f *Finding) {
	r := answer.Request
	if r.Satellite == nil || r.Target != nil || *r.Satellite < 0 || *r.Satellite >= len(e.grants) || r.EnergyJ < 0 || r.StorageMB < 0 ||
		e.barred(s.nation, *r.Satellite, s.sent, answer.Answered) || !e.inService(s.nation, *r.Satellite, span{s.sent, answer.Answered}) {
		return
	}
	switch o := answer.Order; {
	case o == nil && s.last != nil: // its id may have been taken
		return
	case o != nil && (o.Granted() || o.State == record.Cancelled):
		return
	case o != nil && o.Reason == "no_key" && e.revocationBegan(s.nation) < answer.Answered: // an operator has yet to bring it
		return
	}
	if e.lostLedger[s.nation] || e.boundInVain(s.nation, span{s.sent, answer.Answered}) { // a new life's share may be frozen
		return
	}
	if _, able := e.cost(r, *r.Satellite); !able || e.astray(s.nation, *r.Satellite, span{s.sent, never}) {
		return // in the second case its contacts may have been planned again
	}
	key := [2]int{s.nation, *r.Satellite}
	if lanes[key] == nil {
		lanes[key] = e.newLaneUse(key[0], key[1])
	}
	if start, ok := e.plainRoom(lanes[key], s.sent, answer); ok {
		f.violate("%v fitted its nation's own quota on satellite %d at t=%d", e.tell(s), key[1], start-e.Run.Began)
	}
}

// laneUses is by nation and satellite.
type laneUses map[[2]int]*laneUse

// laneUse is the most that a nation ever used of one satellite.
type laneUse struct {
	nation, satellite int
	grants            []*orderHistory // by grantedAfter
	ends              []int64         // the last end among grants up to each
	spent             map[int64]charter.Budget
}

func (e *evidence) newLaneUse(nation, satellite int) *laneUse {
	lane := &laneUse{nation: nation, satellite: satellite, grants: e.byNation(e.grants[satellite])[nation], spent: map[int64]charter.Budget{}}
	slices.SortFunc(lane.grants, func(a, b *orderHistory) int { return cmp.Compare(a.grantedAfter, b.grantedAfter) })
	var end int64
	for _, s := range lane.grants {
		end = max(end, s.last.End())
		lane.ends = append(lane.ends, end)
		spent := lane.spent[s.last.Start/3600]
		lane.spent[s.last.Start/3600] = charter.Budget{EnergyJ: spent.EnergyJ + s.last.EnergyJ, StorageMB: spent.StorageMB + s.last.StorageMB}
	}
	return lane
}

func (e *evidence) plainRoom(lane *laneUse, sent time.Duration, answer *record.Exchange) (start int64, ok bool) {
	r := answer.Request
	from := max(r.NotBefore, e.ownContactEnds(lane, sent, answer.Answered))
	if n := sort.Search(len(lane.grants), func(i int) bool { return lane.grants[i].grantedAfter > answer.Answered }); n > 0 {
		from = max(from, lane.ends[n-1])
	}
	deals := e.dealsFrom(lane.nation, sent)
	for block := range deals[len(deals)-1].Dealt(lane.satellite, lane.nation, from, min(r.NotAfter, e.Run.Mission(sent)+e.Charter.HorizonS)) {
		g := record.Grant{Satellite: lane.satellite, Start: block.Start + e.slewS(lane.satellite), DurationS: r.DurationS}
		if !g.Granted() || g.End() > block.End || block.Start/3600 != (g.End()-1)/3600 || e.closed(lane.satellite, e.claimed(g), answer.Answered) {
			continue
		}
		cost, _ := e.cost(r, lane.satellite)
		need := plus(lane.spent[g.Start/3600], cost, 1)
		lent := false
		if h := e.hours[satelliteHour{lane.satellite, g.Start / 3600}]; h != nil {
			lent = slices.Max(h.epoch[block.Start%3600:][:g.End()-block.Start]) > 0
			// A deed that rests on a lost ledger's may be stuck, but its debit stands.
			for _, d := range slices.Concat(h.deeds, h.stuck) {
				if d.Giver == lane.nation {
					lent = lent || slices.ContainsFunc(d.Time, func(run record.Seconds) bool { return run.Start < g.End() && block.Start < run.Start+run.LengthS })
					need.EnergyJ, need.StorageMB = need.EnergyJ+d.EnergyJ, need.StorageMB+d.StorageMB
				}
			}
		}
		if !lent && dealtByAll(deals, lane.nation, lane.satellite, e.claimed(g), need) && !e.mayBeFull(lane, answer.Answered, g.Start) {
			return g.Start, true
		}
	}
	return 0, false
}

// mayBeFull reports whether the grants that a nation had made by some time can have filled its last own
// contact before a window, with their deeds. It takes an uplink of a few hundred bit/s.
func (e *evidence) mayBeFull(lane *laneUse, by time.Duration, start int64) bool {
	const commandBytes = 80
	for _, c := range slices.Backward(e.contacts[lane.satellite]) {
		if c.End > start || e.Charter.Stations[c.Station].Nation != lane.nation {
			continue
		}
		var orders int64
		for _, s := range lane.grants {
			orders += int64(count(s.grantedAfter <= by && s.last.Start >= c.End))
		}
		return orders > 0 && orders*commandBytes+e.proofBytes(lane.nation, c, start) > e.room(lane.nation, c)
	}
	return false
}

// ownContactEnds is the end of the first contact that a nation could plainly
// count on over one of its own stations, at an order sent and answered then.
func (e *evidence) ownContactEnds(lane *laneUse, sent, answered time.Duration) int64 {
	for _, c := range e.contacts[lane.satellite] {
		if e.Charter.Stations[c.Station].Nation == lane.nation && c.Added < sent && e.cutoff(c) >= answered+notice &&
			!e.stationUpset[c.Station].touch(sent-promised, answered) {
			return c.End
		}
	}
	return 1 << 62
}
