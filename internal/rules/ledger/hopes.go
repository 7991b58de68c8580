package ledger

import (
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/witness"
	"accord.example/boreal/internal/world/msg"
)

// hopes is a set of things that a search may assume to go well. A grant rests on none.
type hopes uint

// They are in the order in which a refusal would rather not name them.
const (
	hopeTimetables hopes = 1 << iota // an hour that a nation has yet to publish has a contact with room
	hopeNews                         // partners whose news is not current have lifted their blackouts and outages
	hopeCommits                      // the log is as fast as usual
	hopeUnknown                      // the stations that are not known to be lost answer
	hopeStations                     // every station answers
	hopeSatellite                    // the satellite reports that it is out of safe mode, and heeds only the announced blackouts
	hopeWitnesses                    // witnesses and satellites that have yet to clear an hour do so
	hopeKey                          // the leader gets the key of its mandate
	hopeOutages                      // every outage is lifted. No refusal waits for that
)

func (h hopes) has(hope hopes) bool { return h&hope != 0 }

// hoping returns a view of the ledger that is good only for searches, with some hopes. It is a copy, since readers share the ledger.
func (l *Ledger) hoping(h hopes) *Ledger {
	view := *l
	if view.hopes = h; h.has(hopeCommits) {
		view.delayS = 0
	}
	return &view
}

// hopesFor returns the hopes that could change a search for a window that starts within a run.
func (l *Ledger) hopesFor(ln *lane, starts escrow.Run) (h hopes) {
	m := l.missingFor(ln, l.toNextContact(ln, starts), ^hopes(0))
	for i, missing := range [...]bool{m.Timetables != nil, m.Unheard != nil, m.SlowCommits, false, m.Stations != nil, m.InSafeMode != nil || m.ClosedAboard != nil, m.Witnesses != nil || m.Satellites != nil, m.Key} {
		if missing {
			h |= 1 << i
		}
	}
	return h
}

// toNextContact extends some starts to the end of the next usable contact. Any contact in between would take orders off their last one.
func (l *Ledger) toNextContact(ln *lane, starts escrow.Run) escrow.Run {
	_, until := l.lastContact(ln, starts.End-1)
	starts.End = max(starts.End, until)
	return starts
}

// missingFor names those on whom some hopes rest, for a window that starts within a run.
func (l *Ledger) missingFor(ln *lane, starts escrow.Run, h hopes) *Missing {
	m := &Missing{Key: h.has(hopeKey) && l.LacksKey(ln.satellite), SlowCommits: h.has(hopeCommits) && l.delayS > 0}
	for _, c := range ln.contacts {
		if c.Start >= starts.End {
			break
		}
		nation := l.charter.Stations[c.Station].Nation
		if c.Start < l.soonest() || ln.opens(c) >= starts.End || !l.carries(nation, ln) || l.calledOff(c, h) {
			continue
		}
		if l.closures.CallOff(c) {
			m.Unheard, m.BarredFor = including(m.Unheard, nation), msg.Reason_STATION_OUTAGE
		}
		if h.has(hopeStations) && !l.reaches(c) {
			m.Stations = including(m.Stations, c.Station)
		}
		if h.has(hopeTimetables) && !l.stationKnows(ln, c) {
			m.Timetables = including(m.Timetables, nation)
		}
	}
	for nation := range l.charter.Nations {
		if h.has(hopeTimetables) && l.unpublishedEnd(ln, nation) < starts.End {
			m.Timetables = including(m.Timetables, nation)
		}
	}
	if closers := l.unheardClosers(ln); h.has(hopeNews) && closers != nil {
		m.Unheard, m.BarredFor = closers, msg.Reason_BLACKOUT
	}
	if h.has(hopeSatellite) && starts.Start < ln.SafeModeTo {
		m.InSafeMode = []int32{int32(ln.satellite)}
	}
	if h.has(hopeSatellite) && ln.closedOnlyAboard(escrow.Run{Start: starts.Start - ln.slewS, End: maxTime}) {
		m.ClosedAboard = []int32{int32(ln.satellite)}
	}
	if h.has(hopeWitnesses) && l.life.unaware(ln.satellite) {
		m.Satellites = []int32{int32(ln.satellite)}
	}
	for hour := starts.Start / escrow.HourS; h.has(hopeWitnesses) && hour*escrow.HourS < starts.End; hour++ {
		for _, witness := range l.awaitedWitnesses(ln, hour) {
			m.Witnesses = including(m.Witnesses, witness)
		}
	}
	return m
}

func including(sorted []int32, n int) []int32 {
	if at, has := slices.BinarySearch(sorted, int32(n)); !has {
		return slices.Insert(sorted, at, int32(n))
	}
	return sorted
}

// unpublishedEnd is the soonest that a new command could start, through a contact that a nation has yet to publish.
func (l *Ledger) unpublishedEnd(ln *lane, nation int) int64 {
	if l.publishedTo[nation] == noStations || !l.carries(nation, ln) {
		return maxTime
	}
	from := l.soonest() + l.delayS
	if !l.fitting(ln, nation) && !l.replanning(ln, nation) {
		from = max(from, l.publishedTo[nation]*escrow.HourS)
	}
	return from + 1 + ln.slewS
}

// hopedEnd is the soonest end of a contact that is only hoped for, or maxTime.
func (l *Ledger) hopedEnd(ln *lane) int64 {
	end := int64(maxTime)
	for nation := 0; l.hopes.has(hopeTimetables) && nation < len(l.charter.Nations); nation++ {
		end = min(end, l.unpublishedEnd(ln, nation))
	}
	return end
}

// barred reports whether a search must pass over an hour, because it is uncleared.
func (l *Ledger) barred(ln *lane, hour int64) bool {
	if !l.hopes.has(hopeWitnesses) {
		return l.Uncleared(ln.satellite, hour)
	}
	mayBeFenced := l.life.unaware(ln.satellite) && hour >= firstFencedHour(l.Now())
	return l.life.shares(ln.satellite, hour) && !mayBeFenced || l.mayBeGivenAway(ln, hour) && l.awaitedWitnesses(ln, hour) == nil
}

// AwaitsClearing reports whether a slot is uncleared, but may yet be cleared.
func (l *Ledger) AwaitsClearing(slot escrow.Slot) bool {
	return l.Uncleared(slot.Satellite, slot.Hour) && !l.hoping(hopeWitnesses).barred(&l.lanes[slot.Satellite], slot.Hour)
}

// awaitedWitnesses returns those that may yet clear an uncleared hour. They have not testified, or may have named a deed
// of the nation's own that is still pending. It returns nil if they are too few, so that the hour is lost for good.
func (l *Ledger) awaitedWitnesses(ln *lane, hour int64) (awaited []int) {
	if !l.mayBeGivenAway(ln, hour) {
		return nil
	}
	pending := slices.ContainsFunc(l.book.Deeds(ln.satellite, hour), func(d *escrow.Deed) bool { return d.ID.Giver == l.self && d.Pending() })
	clearing := 0
	for _, nation := range l.charter.Witnesses(l.self) {
		t := l.testimonies.Heard(ln.satellite, nation)
		if t.GetFloor() < ln.ReinstatedAs {
			awaited = append(awaited, nation)
		} else if hour < t.FromHour {
			continue
		} else if _, named := witness.Names(t, hour); !named {
			clearing++
		} else if pending {
			awaited = append(awaited, nation)
		}
	}
	if clearing+len(awaited) < l.charter.Quorum() {
		return nil
	}
	return awaited
}
