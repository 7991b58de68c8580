package audit

import (
	"fmt"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

// refusalsNameTheMissing looks at each first answer that refuses or queues. Its reason, whom it names and whether
// it is retryable must agree, and something in the record must have kept each one that it names from answering.
// Nor may a refusal be final while a partner that could not be asked plainly held what it lacked.
func refusalsNameTheMissing(e *evidence, f *Finding) {
	stalls, lanes := union(e.hostStalls(), e.paused), laneUses{}
	for _, s := range e.stories {
		x := s.firstAnswer()
		if x == nil || x.Order == nil || x.Order.State != record.Refused && x.Order.State != record.Queued || e.lostLedger[s.nation] {
			continue
		}
		f.Judged++
		if wrong := misnamed(x.Order); wrong != "" {
			f.violate("%v %s", e.tell(s), wrong)
		} else if x.Order.Reason == "safe_mode" && !slices.ContainsFunc(x.Order.Missing.Satellites, func(satellite int) bool {
			return e.lastSeenInSafeMode(s.nation, satellite, s.sent, x.Answered) || e.putOffInAStall(s, x) && e.lastSeenInSafeMode(s.nation, satellite, 0, x.Answered)
		}) {
			f.violate("%v blames a safe mode that had not begun, or whose end its nation must have heard of", e.tell(s))
		} else if partner, held := e.heldByTheSilent(s, x, lanes); held && !s.tied() {
			f.violate("%v is final, though nation %d held its seconds and could not be asked", e.tell(s), partner)
		} else if from := s.sent - promised; from > 0 && !e.Run.Shared && !stalls.touch(from, x.Answered) {
			if wrong := e.blamesTheBlameless(s, x, from); wrong != "" {
				f.violate("%v %s", e.tell(s), wrong)
			}
		}
	}
}

// lastSeenInSafeMode reports whether a satellite had been in safe mode for a nation by one time, and the nation had had no contact
// between the end of that and another time.
func (e *evidence) lastSeenInSafeMode(nation, satellite int, from, to time.Duration) bool {
	seenTo, resumed := -never, true
	for _, entry := range e.logs[satellite] {
		switch at := e.logged(entry); {
		case entry.Event == onboard.Booted && at <= to && !e.resumedBy(entry, nation, 0):
			seenTo, resumed = e.heardFrom(nation, satellite, e.safeModeEndsBy(satellite, at)), false
		case entry.Event == onboard.OwnerResumed && entry.Nation == nation && !resumed:
			seenTo, resumed = min(seenTo, e.heardFrom(nation, satellite, at)), true
		}
	}
	return from <= seenTo
}

// safeModeEndsBy is when every nation has had two undisturbed contacts since a boot: one to learn of it, and one to answer.
// Votes may rightly hold safe mode for longer, and so does a nation that has lost its ledger (bug 710).
func (e *evidence) safeModeEndsBy(satellite int, booted time.Duration) (by time.Duration) {
	for nation := range e.Charter.Nations {
		by = max(by, e.heardFrom(nation, satellite, e.heardFrom(nation, satellite, booted)))
	}
	if e.Run.Shared || slices.ContainsFunc(e.losses, func(l loss) bool { return l.from <= by }) ||
		slices.ContainsFunc(e.Faults, func(f record.Fault) bool { return f.Do == record.Revoke && f.From <= by }) ||
		slices.ContainsFunc(e.Votes, func(v record.Vote) bool { return v.Sent <= by }) {
		return never
	}
	return by
}

// namedFor returns those whom an order names for its reason, if that is one that must name somebody.
func namedFor(o *record.Order) (named []int, mustName bool) {
	m := o.Missing
	named, mustName = map[string][]int{
		"station_unreachable": m.Stations, "partner_unreachable": m.Partners, "witnesses_unreachable": m.Unwitnessed, "timetable_pending": m.Timetables,
		"safe_mode": m.Satellites,
	}[o.Reason]
	return named, mustName
}

// awaitsSomeone reports whether an order's reason is not a final one.
func awaitsSomeone(o *record.Order) bool {
	m := o.Missing
	_, mustName := namedFor(o)
	return mustName || slices.Contains([]string{"search_incomplete", "cutoff_too_close", "no_key"}, o.Reason) || o.Reason == "uncleared" && len(m.Witnesses)+len(m.Satellites) > 0 ||
		o.Reason == "blackout" && len(m.Satellites) > 0 || slices.Contains([]string{"blackout", "station_outage", "revoked"}, o.Reason) && len(m.Partners) > 0
}

func misnamed(o *record.Order) string {
	m, waits := o.Missing, awaitsSomeone(o)
	named, mustName := namedFor(o)
	switch {
	case mustName && len(named) == 0:
		return "names nobody for its reason, " + o.Reason
	case !waits && len(slices.Concat(m.Stations, m.Partners, m.Unwitnessed, m.Timetables, m.Witnesses, m.Holders)) > 0:
		return "names someone for a final reason, " + o.Reason
	case o.Retryable != (waits && o.State == record.Refused):
		return fmt.Sprintf("has retryable %v for its reason, %s", o.Retryable, o.Reason)
	}
	return ""
}

func (e *evidence) blamesTheBlameless(s *story, x *record.Exchange, from time.Duration) string {
	m, to := x.Order.Missing, x.Answered
	for _, station := range m.Stations {
		if !e.stationUpset[station].touch(from, to) && e.inTouch(s.nation, e.Charter.Stations[station].Nation, from, to) {
			return fmt.Sprintf("names station %d, which nothing kept from answering", station)
		}
	}
	for _, partner := range m.Partners {
		if e.inTouch(s.nation, partner, from, to) {
			return fmt.Sprintf("names nation %d, which nothing kept from answering", partner)
		}
	}
	for _, lender := range m.Unwitnessed {
		heard := slices.DeleteFunc(slices.Clone(e.Charter.Witnesses(lender)), func(witness int) bool { return !e.inTouch(lender, witness, from, to) })
		if len(heard) >= e.Charter.Quorum() {
			return fmt.Sprintf("names the witnesses of nation %d, of which %v could answer", lender, heard)
		}
	}
	// A nation publishes two days ahead, and takes some seconds to catch up on that after its founding or an outage.
	const publishedS = 47 * 3600
	if end := x.Request.NotAfter; end != 0 && end < e.Run.Mission(from)+publishedS && from > promised && !e.Run.Simulated {
		for _, nation := range m.Timetables {
			if e.inTouch(s.nation, nation, from-promised, to) && !e.anyAstray(s.nation, nation, span{from, to}) && !e.awaitsReplans(s.nation, x) {
				return fmt.Sprintf("names the timetable of nation %d, which nothing kept from coming", nation)
			}
		}
	}
	return ""
}

// heldByTheSilent finds a partner that was out of reach throughout, and had a window for an order that was refused no_time.
// That is in an hour in which the partner never granted or lent anything, and the order's nation had the energy and storage.
func (e *evidence) heldByTheSilent(s *story, x *record.Exchange, lanes laneUses) (partner int, held bool) {
	r := x.Request
	if x.Order.State != record.Refused || x.Order.Reason != "no_time" || r.Satellite == nil || r.Target != nil || e.Run.Shared || e.Run.Simulated || len(e.Votes) > 0 ||
		*r.Satellite < 0 || *r.Satellite >= len(e.grants) {
		return 0, false // a simulated or shared Accord may have terms that rule a loan out, as may a ruling
	}
	lane := lanes.of(e, s.nation, *r.Satellite)
	for partner, apart := range e.apart[s.nation] {
		if rest := apart.after(x.Answered + restart); len(rest) == 0 || rest[0].from > s.sent || e.nationOut[partner].touch(s.sent, x.Answered) || e.nationOut[s.nation].touch(s.sent, x.Answered) {
			continue
		}
		for block := range e.Charter.Dealt(lane.satellite, partner, e.plainlyOpenFrom(lane, s.sent, x), min(r.NotAfter, e.Run.Mission(s.sent)+e.Charter.HorizonS)) {
			hour := block.Start / 3600
			need := lane.spent[hour]
			need.EnergyJ, need.StorageMB = need.EnergyJ+r.EnergyJ, need.StorageMB+r.StorageMB
			_, used := lanes.of(e, partner, lane.satellite).spent[hour]
			_, usedBefore := lanes.of(e, partner, lane.satellite).spent[hour-1]
			if block.Start+e.slewS(lane.satellite)+r.DurationS <= min(block.End, (hour+1)*3600) && !used && !usedBefore && e.hours[satelliteHour{lane.satellite, hour}] == nil &&
				!e.closed(record.Grant{Satellite: lane.satellite, Start: block.Start, DurationS: block.End - block.Start}, x.Answered) &&
				!exceeds(need, e.Charter.DealtBudget(lane.satellite, s.nation, hour)) && e.uplinkHasRoom(lane, block.Start, s.sent, x.Answered) {
				return partner, true
			}
		}
	}
	return 0, false
}

// inTouch reports whether the record shows nothing that could have kept one nation from hearing and believing another.
func (e *evidence) inTouch(a, b int, from, to time.Duration) bool {
	either := func(nation int) bool { return nation == a || nation == b }
	return !e.unlinked[a][b].touch(from, to) && !e.nationShaken[a].touch(from, to) && !e.nationShaken[b].touch(from, to) &&
		!slices.ContainsFunc(e.Votes, func(v record.Vote) bool { return either(v.Nation) && v.Sent < to }) &&
		!slices.ContainsFunc(e.Faults, func(f record.Fault) bool {
			return f.Do == record.Slow && f.From <= to && from <= f.To && slices.ContainsFunc(f.Nations, either)
		})
}

// hostStalls is when a replica with no fault took over half a second to say how it was. The host was then starved, and anyone may have fallen silent.
func (e *evidence) hostStalls() (stalls spans) {
	for _, p := range e.Pulses {
		if p.Answered-p.Sent > time.Second/2 && !e.nationUpset[p.Nation].touch(p.Sent, p.Answered) {
			stalls = append(stalls, span{p.Sent - time.Second, p.Answered})
		}
	}
	return union(stalls)
}

// awaitsReplans reports whether an order came within an hour of fresh elements for a satellite that it could go on.
func (e *evidence) awaitsReplans(nation int, x *record.Exchange) bool {
	return slices.ContainsFunc(e.Notices, func(n record.Notice) bool {
		if n.Kind != record.Elements || x.Request.Satellite != nil && *x.Request.Satellite != n.Subject || n.Sent > x.Answered {
			return false
		}
		hourAgo := e.Run.Wall(e.Run.Mission(x.Sent) - 3600)
		if e.heardOf(nation, n) < hourAgo {
			return false
		}
		recent := func(from int, at time.Duration) bool {
			return at <= x.Answered && hourAgo <= union(e.apart[from][nation], e.nationUpset[from], e.nationUpset[nation]).deadline(at, promised)
		}
		// A ruling on their sender may have held up its log, or let it go on.
		return recent(n.Nation, min(max(n.Sent, n.Answered), x.Answered)) || slices.ContainsFunc(e.Certificates, func(c record.Certificate) bool {
			return c.Nation == n.Nation && recent(c.Holder, c.Seen)
		})
	})
}
