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
// Each must be answered, and none may be turned down that plainly fits the nation's own quota.
// An order plainly fits if it has a window that no choice of the ledger's could have ruled out:
//
//   - after all that the lane ever held,
//   - on seconds that were never lent,
//   - after a contact over one of the nation's own stations,
//   - where the last contact before it has room on the uplink,
//   - and within the budget that is left if everything that the nation ever granted or gave
//     away in that hour is charged to it.
func cutOffKeepsGranting(e *evidence, f *Finding) {
	lanes := laneUses{}
	for _, s := range e.stories {
		if s.request == nil || !e.cutOff[s.nation].touch(s.due, s.due) || e.lostLedger[s.nation] || e.nationUpset[s.nation].touch(s.due, s.sent+promised) {
			continue
		}
		f.Judged++
		if answer := s.firstAnswer(); answer == nil || answer.Answered > s.due+s.late+promised {
			if !e.paused.touch(s.due, s.due+s.late+promised) || !e.mayComeYet(s) {
				f.violate("%v had no answer within %v", e.tell(s), promised)
			}
		} else if start, fits := e.plainlyFits(s, answer, lanes); fits && answer.Order != nil {
			f.violate(fitted, e.tell(s), *answer.Request.Satellite, start-e.Run.Began)
		}
	}
}

const fitted = "%v fitted its nation's own quota on satellite %d at t=%d"

// workingNationsGrant looks at all other orders, from 10 s after a nation's last fault on. So it catches a nation
// that never recovers, or does so only once a stopped replica is back.
// An overloaded nation may keep an order waiting for any time, but only if it answers others.
// A busy host can make a leader take its own stations for lost, or slow its commits, so those reasons are blamed only if no grant follows.
func workingNationsGrant(e *evidence, f *Finding) {
	lastAnswer, lastGrant := make([]time.Duration, len(e.Charter.Nations)), make([]time.Duration, len(e.Charter.Nations))
	for _, s := range e.stories {
		if answer := s.firstAnswer(); answer != nil {
			lastAnswer[s.nation] = max(lastAnswer[s.nation], answer.Answered)
			if answer.Order != nil && answer.Order.Granted() {
				lastGrant[s.nation] = max(lastGrant[s.nation], answer.Answered)
			}
		}
	}
	lanes := laneUses{}
	for _, s := range e.stories {
		workedTo := func(t time.Duration) bool { return !e.nationShaken[s.nation].touch(s.due-promised, t) }
		if s.request == nil || e.lostLedger[s.nation] || e.cutOff[s.nation].touch(s.due, s.due) || !workedTo(s.sent) {
			continue
		}
		f.Judged++
		switch answer := s.firstAnswer(); {
		case answer == nil:
			if deadline := s.sent + promised; lastAnswer[s.nation] < s.sent && deadline < e.Run.Read && workedTo(deadline) &&
				(e.paused.deadline(s.sent, promised) < e.Run.Read || !e.mayComeYet(s)) {
				f.violate("%v was sent to a nation that answered no order from then on", e.tell(s))
			}
		case !workedTo(answer.Answered):
		case answer.Order != nil && (answer.Order.Reason == "station_unreachable" || answer.Order.Reason == "cutoff_too_close") &&
			(lastGrant[s.nation] > s.sent || s.sent+promised > lastAnswer[s.nation]):
		default:
			if start, fits := e.plainlyFits(s, answer, lanes); fits {
				f.violate(fitted, e.tell(s), *answer.Request.Satellite, start-e.Run.Began)
			}
		}
	}
}

// firstAnswer is the first submission that got an order or a final error, or nil.
func (s *story) firstAnswer() *record.Exchange {
	for _, x := range s.exchanges {
		if x.Verb == record.Submit && (x.Order != nil || x.Rejected()) {
			return x
		}
	}
	return nil
}

// fitsAlone finds such a window for an order that an answer refuses, queues or rejects.
func (e *evidence) fitsAlone(s *story, answer *record.Exchange, lanes laneUses) (start int64, fits bool) {
	r, o := answer.Request, answer.Order
	switch {
	case r.Satellite == nil || r.Target != nil || *r.Satellite < 0 || *r.Satellite >= len(e.grants) || r.EnergyJ < 0 || r.StorageMB < 0:
		return 0, false
	case o == nil && s.last != nil: // its id may have been taken
		return 0, false
	case o != nil && (o.Granted() || o.State == record.Cancelled || o.Reason == "not_replaceable"), e.putOffInAStall(s, answer): // changesAreWhole judges not_replaceable
		return 0, false
	case o != nil && o.Reason == "no_key": // so the nation knew that its mandate was live
		if e.keyAway(s.nation, s.sent, answer.Answered) {
			return 0, false
		}
	case e.barred(s.nation, *r.Satellite, s.sent, answer.Answered):
		return 0, false
	case o != nil && o.Reason == "timetable_pending" && *r.Satellite >= e.Charter.Founders() && s.sent < e.AdditionHeard[s.nation]+noticed:
		return 0, false // the nation was still fitting the satellite into its timetables
	case o != nil && o.Reason == "safe_mode" && e.lastSeenInSafeMode(s.nation, *r.Satellite, s.sent, answer.Answered):
		return 0, false
	case o != nil && o.Reason == "uncleared" && e.awaitsTestimony(s.nation, *r.Satellite, s.sent, answer.Answered):
		return 0, false
	}
	start, fits = e.plainRoom(lanes.of(e, s.nation, *r.Satellite), s.sent, answer)
	return start, fits && !e.mayBeRetired(*r.Satellite, start+r.DurationS, answer.Answered)
}

// keyAway reports whether the record shows a nation without a new key, at some time between two others.
func (e *evidence) keyAway(nation int, from, to time.Duration) bool {
	const foundWithin = 2 * time.Second // a replica reads its folder once a second
	return slices.ContainsFunc(e.KeysAway, func(k record.LateKey) bool {
		return k.Nation == nation && k.From < to && from < k.To+foundWithin
	})
}

// barred reports whether a nation may have gone without a mandate on a satellite, as far as it
// knew, at some time between two others.
func (e *evidence) barred(nation, satellite int, from, to time.Duration) bool {
	return slices.ContainsFunc(e.Votes, func(v record.Vote) bool {
		reinstates := func(c record.Certificate) bool {
			return !c.Revokes && c.Nation == nation && c.Mandate > v.Mandate && covers(c.Motion, satellite) &&
				continues(c.Motion, satellite) > v.Mandate && e.apart[c.Holder][nation].deadline(c.Seen, promised) < from
		}
		return v.Revokes && v.Nation == nation && v.Sent < to && covers(v.Motion, satellite) && !slices.ContainsFunc(e.Certificates, reinstates)
	})
}

// laneUses is by nation and satellite.
type laneUses map[[2]int]*laneUse

func (lanes laneUses) of(e *evidence, nation, satellite int) *laneUse {
	key := [2]int{nation, satellite}
	if lanes[key] == nil {
		lanes[key] = e.newLaneUse(nation, satellite)
	}
	return lanes[key]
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

// plainlyOpenFrom is the first second of an order's range that comes after a contact of its nation's own, and after all that its lane held.
func (e *evidence) plainlyOpenFrom(lane *laneUse, sent time.Duration, answer *record.Exchange) int64 {
	from := max(answer.Request.NotBefore, e.ownContactEnds(lane, sent, answer.Answered))
	if n := sort.Search(len(lane.grants), func(i int) bool { return lane.grants[i].grantedAfter > answer.Answered }); n > 0 {
		from = max(from, lane.ends[n-1])
	}
	return from
}

func (e *evidence) plainRoom(lane *laneUse, sent time.Duration, answer *record.Exchange) (start int64, ok bool) {
	r, from := answer.Request, e.plainlyOpenFrom(lane, sent, answer)
	for block := range e.Charter.Dealt(lane.satellite, lane.nation, from, min(r.NotAfter, e.Run.Mission(sent)+e.Charter.HorizonS)) {
		g := record.Grant{Satellite: lane.satellite, Start: block.Start, DurationS: e.slewS(lane.satellite) + r.DurationS} // with its slew
		if r.DurationS <= 0 || !e.suits(r, lane.satellite) || g.End() > block.End || g.Start/3600 != (g.End()-1)/3600 {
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
		if !lent && !e.closed(g, answer.Answered) && !exceeds(need, e.Charter.DealtBudget(lane.satellite, lane.nation, g.Start/3600)) && e.uplinkHasRoom(lane, g.Start, sent, answer.Answered) {
			return g.Start, true
		}
	}
	return 0, false
}

// ownContactEnds is the end of the first contact that a nation could plainly
// count on over one of its own stations, at an order sent and answered then.
func (e *evidence) ownContactEnds(lane *laneUse, sent, answered time.Duration) int64 {
	for _, c := range e.contacts[lane.satellite] {
		if e.countsOn(lane.nation, c, sent, answered) {
			return c.End
		}
	}
	return 1 << 62
}

func (e *evidence) countsOn(nation int, c record.Contact, sent, answered time.Duration) bool {
	return e.Charter.Stations[c.Station].Nation == nation && e.cutoff(c) >= answered+notice &&
		!e.stationUpset[c.Station].touch(sent-promised, answered) && e.agreeOn(nation, c, span{sent, e.Run.Wall(c.End)}) &&
		!slices.ContainsFunc(e.Replanned, func(r record.Replanned) bool { return r.Contact == c && r.At > sent })
}
