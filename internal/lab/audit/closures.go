package audit

import (
	"cmp"
	"slices"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/station"
)

// blackoutsHold wants no grant in a blackout that its nation must have heard of. Nor may an order run in one, once
// its owner or the pilot has had a contact to tell the satellite. It must then end with that reason.
func blackoutsHold(e *evidence, f *Finding) {
	for satellite := range e.flights {
		for _, n := range e.flights[satellite].blackouts {
			f.Judged++
			for _, s := range e.grants[satellite] {
				if e.claimed(s.last.Grant).meets(n.Closed) {
					e.holdBlackout(n, s, f)
				}
			}
		}
	}
}

func (e *evidence) holdBlackout(n record.Notice, s *story, f *Finding) {
	heard, lifted, opens := e.heardOf(s.nation, n), cmp.Or(n.Lifted, never), e.Run.Wall(s.last.Start)
	if s.grantedAfter > heard && s.grantedBy < lifted {
		f.violate("%v was granted in a blackout that its nation must have heard of by %s", e.tell(s), moment(heard))
	}
	// A satellite that restarts may forget the blackout, but not an owner's withdrawal, since it then has no command at all.
	stopped := e.heardFrom(s.nation, n.Subject, heard)
	if e.Charter.UplinkBitS < ampleBitS || slices.ContainsFunc(e.Votes, func(v record.Vote) bool { return v.Nation == s.nation }) {
		stopped = never
	}
	if !e.diskLost[n.Subject].touch(n.Sent, opens) {
		stopped = min(stopped, e.heardFrom(n.Nation, n.Subject, e.heardOf(n.Nation, n)))
	}
	switch {
	case n.Lifted != 0:
	case s.ran != nil && e.logged(s.ran) > stopped:
		f.violate("%v ran in a blackout, of which its satellite should have been told by %s", e.tell(s), moment(stopped))
	case s.last.Reason == "missed" && s.cancelSent == never && e.nationUpset[s.nation].deadline(heard, restart) < opens && !e.satelliteOut[n.Subject].touch(s.sent, opens):
		f.violate("%v lay in a blackout, but did not end with that reason", e.tell(s))
	}
}

// stoppedByBlackout reports whether an order's satellite ended it once an announced blackout had begun within its window.
func (e *evidence) stoppedByBlackout(s *story) bool {
	log := e.logs[s.ran.Satellite]
	log = log[slices.Index(log, s.ran):]
	end := slices.IndexFunc(log, func(entry *onboard.Entry) bool { return entry.Event == onboard.Finished })
	return end >= 0 && log[end].Boot == s.ran.Boot && slices.ContainsFunc(e.flights[s.ran.Satellite].blackouts, func(n record.Notice) bool {
		return n.Sent <= e.logged(log[end]) && run{s.last.Start, min(s.last.End(), log[end].At+1)}.meets(n.Closed)
	})
}

// outagesHold wants a station to fly no contact in its outage, and no grant to rest only on such contacts, once they have had time to hear.
func outagesHold(e *evidence, f *Finding) {
	if len(e.stationClosures) == 0 {
		return
	}
	callsOff := func(n record.Notice, c record.Contact) bool {
		return n.Subject == c.Station && n.Lifted == 0 && run{c.Start, c.End}.meets(n.Closed) && e.cutoff(c) > e.heardOf(n.Nation, n)+restart &&
			!e.nationUpset[n.Nation].touch(n.Sent, n.Answered+restart)
	}
	for _, entry := range e.StationLog {
		c := record.Contact{Station: entry.Station, Satellite: entry.Satellite, Start: entry.Start, End: entry.End}
		if entry.Event == station.Passed && slices.ContainsFunc(e.stationClosures, func(n record.Notice) bool {
			return callsOff(n, c) && !e.stationUpset[c.Station].touch(n.Sent, e.cutoff(c))
		}) {
			f.violate("station %d flew its contact with satellite %d at t=%d, in an outage", c.Station, c.Satellite, c.Start-e.Run.Began)
		}
	}
	listed := make([][]record.Contact, len(e.grants))
	for _, c := range e.Contacts {
		listed[c.Satellite] = append(listed[c.Satellite], c)
	}
	for satellite, grants := range e.grants {
		for _, s := range grants {
			if s.request == nil || e.Run.Wall(s.last.Start) > e.Run.Ended || e.astray(s.nation, satellite, span{-never, never}) ||
				slices.ContainsFunc(e.stationClosures, func(n record.Notice) bool {
					return n.Closed[0] < s.last.Start && e.Run.Wall(n.Closed[1]) > s.sent && e.heardOf(s.nation, n) >= s.grantedAfter
				}) ||
				slices.Contains(e.lostLedger, true) {
				continue
			}
			f.Judged++
			if !slices.ContainsFunc(listed[satellite], func(c record.Contact) bool {
				return e.Run.Wall(c.End) > s.sent && c.End <= s.last.Start && !slices.ContainsFunc(e.stationClosures, func(n record.Notice) bool { return callsOff(n, c) })
			}) && !e.nationUpset[s.nation].touch(s.sent, s.grantedBy) {
				f.violate("%v was granted with no contact before its window, but for those that outages had called off", e.tell(s))
			}
		}
	}
}
