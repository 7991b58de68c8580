package ledger

import (
	"iter"
	"math"
	"slices"
	"sort"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// commandBytes is what a command is allowed on the uplink, with its epochs, its target, and for a sensor the target's limits.
func commandBytes(model *charter.Satellite) int {
	if model.Sensor == charter.NoSensor {
		return 80
	}
	return 90
}

// A Contact is a satellite's pass over a station that has an antenna for it.
type Contact = flight.Contact

// noteUnreachable notes which stations the leader can't reach.
func (l *Ledger) noteUnreachable(unreachable []int32) {
	l.contactsChanged()
	l.totals.Unreachable, l.unreachable = unreachable, make([]bool, l.charter.StationNumbers())
	for _, station := range unreachable {
		l.unreachable[station] = true
	}
}

// expireStationNews follows a time without a leader. A station that was lost, or lacked contacts, may be well by now.
// So neither a grant nor a refusal counts on it until the next probe.
func (l *Ledger) expireStationNews() {
	var doubted []int32
	for station, unreachable := range l.unreachable {
		if unreachable || l.LastStart(station) != 0 {
			doubted = append(doubted, int32(station))
		}
	}
	l.noteUnreachable(doubted)
	l.totals.UnknownStations, l.totals.LastStarts = doubted, nil
	l.fallBehind()
}

// Reachable reports whether the nation's leader could reach a station at its last probe.
func (l *Ledger) Reachable(station int) bool { return !l.unreachable[station] }

// Lost reports whether a station is unreachable, and no longer in doubt.
func (l *Ledger) Lost(station int) bool {
	return l.unreachable[station] && !slices.Contains(l.totals.UnknownStations, int32(station))
}

// LastStart is the start of the last contact that a station will fly, or 0 if it has named none.
func (l *Ledger) LastStart(station int) int64 {
	if station < len(l.totals.LastStarts) {
		return l.totals.LastStarts[station]
	}
	return 0
}

// HasUnknownStations reports whether any unreachable station may not be lost after all.
func (l *Ledger) HasUnknownStations() bool { return len(l.totals.UnknownStations) > 0 }

// ScheduledTo is the first hour for which the nation has no timetable of its own.
func (l *Ledger) ScheduledTo() int64 { return l.totals.ScheduledTo }

// NextToSchedule is the hour to plan next. Each plan follows from those before it, so the hours that went by in an outage or
// a leap are planned too, unless they are too many. A restored ledger plans them all. Only so does it come to the
// contacts that the lost one published, on which partners have granted.
func (l *Ledger) NextToSchedule() int64 {
	if next := l.totals.ScheduledTo; l.replans() || next != 0 && l.hour()-next <= catchUpHours {
		return next
	}
	return l.hour()
}

// replans reports whether a lost ledger may have planned the next hour.
func (l *Ledger) replans() bool {
	t := l.totals
	return t.ScheduledTo != 0 && (t.Restored || l.life.Began != 0 && t.ScheduledTo <= l.life.Began/escrow.HourS+ScheduleHours)
}

// Contacts returns every nation's contacts with a satellite, by start, from the
// last hour on. The slice is the ledger's own.
func (l *Ledger) Contacts(satellite int) []Contact { return l.lanes[satellite].contacts }

// soonest is the earliest start of a contact that a new command could make.
func (l *Ledger) soonest() int64 { return l.Now() + l.totals.NoticeS + l.charter.CutoffS }

// usable yields, by start, the contacts that a new command could still be sent through. Their
// stations can be counted on, and their cutoffs are at least a notice away.
func (l *Ledger) usable(ln *lane) iter.Seq[Contact] { return l.usableFrom(ln, 0) }

func (l *Ledger) usableFrom(ln *lane, start int64) iter.Seq[Contact] {
	return func(yield func(Contact) bool) {
		for _, c := range ln.contactsFrom(max(start, l.soonest())) {
			if l.countsOn(ln, c) && !yield(c) {
				return
			}
		}
	}
}

// contactsFrom returns those that start at a time or later.
func (ln *lane) contactsFrom(start int64) []Contact {
	return ln.contacts[sort.Search(len(ln.contacts), func(i int) bool { return ln.contacts[i].Start >= start }):]
}

// countsOn reports whether a grant may rest on a contact.
func (l *Ledger) countsOn(ln *lane, c Contact) bool {
	return l.reaches(c) && l.stationKnows(ln, c) && !l.calledOff(c, l.hopes) && l.carries(l.charter.Stations[c.Station].Nation, ln)
}

// reaches reports whether the nation can expect to get a segment to a contact's station in time.
func (l *Ledger) reaches(c Contact) bool {
	return !l.unreachable[c.Station] || l.hopes.has(hopeStations) || l.hopes.has(hopeUnknown) && !l.Lost(c.Station)
}

// stationKnows reports whether a contact's station has been told of it by its own nation, and needs no replan for it.
func (l *Ledger) stationKnows(ln *lane, c Contact) bool {
	last := l.LastStart(c.Station)
	return (last == 0 || c.Start <= last) && (ln.unseen == nil || ln.sees(c)) || l.hopes.has(hopeTimetables)
}

// carries reports whether a nation's stations count for a satellite. A partner that has been revoked there has no reason left to keep its timetable.
func (l *Ledger) carries(nation int, ln *lane) bool {
	_, live := l.mandates.Current(nation, ln.satellite)
	return live || nation == l.self
}

// Earliest is the first second at which a new order could run on a satellite:
// the end of a contact that it can still make. Allowing the whole contact, not
// just its first seconds, leaves time to try again if the link drops.
func (l *Ledger) Earliest(satellite int) int64 { return l.firstEnd(&l.lanes[satellite], 0) }

// firstEnd is the soonest end of a usable contact that starts at a time or later, and of a slew after it.
func (l *Ledger) firstEnd(ln *lane, from int64) int64 {
	end := l.hopedEnd(ln)
	for c := range l.usable(ln) {
		if c.Start >= end {
			break
		}
		if c.Start >= from {
			end = min(end, ln.opens(c))
		}
	}
	return end
}

// exposed reports whether no contact of the nation's own can take up an order. A cut leaves only those.
func (l *Ledger) exposed(ln *lane, start int64) bool {
	for c := range l.usable(ln) {
		if c.Start >= start {
			break
		}
		if ln.opens(c) <= start && l.owns(c) {
			return false
		}
	}
	return true
}

// noteSealed must follow touch.
func (l *Ledger) noteSealed(ln *lane, start int64) {
	if l.exposed(ln, start) {
		ln.exposedIn, ln.exposedTo = ln.revision, max(ln.exposedTo, start)
	}
}

// assuredFrom is the soonest time by which a new command has had a contact over the nation's own stations, or over those of two partners.
func (l *Ledger) assuredFrom(ln *lane) int64 {
	from, firstEnd, firstNation := int64(maxTime), int64(maxTime), -1
	for c := range l.usable(ln) {
		nation := l.charter.Stations[c.Station].Nation
		switch {
		case c.Start >= from:
			return from
		case c.Start < l.soonest()+l.delayS:
			continue
		case nation == l.self:
			from = min(from, ln.opens(c))
		case nation != firstNation:
			from = min(from, max(ln.opens(c), firstEnd))
		}
		if ln.opens(c) < firstEnd {
			firstEnd, firstNation = ln.opens(c), nation
		}
	}
	return from
}

// near returns the latest start of a contact that counts as close. Its cutoff is within three
// notices, so its segment must be on its way.
func (l *Ledger) near() int64 { return l.Now() + l.charter.CutoffS + 3*l.totals.NoticeS }

func (l *Ledger) owns(c Contact) bool { return l.charter.Stations[c.Station].Nation == l.self }

// roomBytes is the nation's share of what a contact can carry.
func (l *Ledger) roomBytes(c Contact) int {
	return int(min(l.charter.Part(l.self, l.charter.UplinkBytes(c.End-c.Start)), msg.MaxSegmentBytes))
}

// lastContact returns the last usable contact that ends by a window's slew. It is the last chance
// of every window that starts before until, when the next contact ends. A grant counts on that
// contact alone, and leaves earlier ones as slack.
//
// A window beyond the timetables has a last contact that is not planned yet. The longest that is known stands in for it, once an hour.
func (l *Ledger) lastContact(ln *lane, start int64) (last Contact, until int64) {
	// No contact lasts over an hour. So one that ends in the last two hours beats all that start before the last three.
	last, until, longest := l.lastContactFrom(ln, start-3*escrow.HourS, start)
	if last.End < start-2*escrow.HourS || until == maxTime {
		last, until, longest = l.lastContactFrom(ln, 0, start)
	}
	if until < maxTime {
		return last, until
	}
	if plannedTo := l.totals.ScheduledTo * escrow.HourS; start < plannedTo {
		return last, plannedTo
	}
	hour := escrow.Hour(start / escrow.HourS)
	end := max(last.End, hour.Start-ln.slewS)
	return Contact{Station: longest.Station, Start: end - (longest.End - longest.Start), End: end}, hour.End
}

// lastContactFrom is lastContact among the known contacts that start from a time on. If until is maxTime, it also returns their longest.
func (l *Ledger) lastContactFrom(ln *lane, from, start int64) (last Contact, until int64, longest Contact) {
	until = l.hopedEnd(ln)
	for c := range l.usableFrom(ln, from) {
		switch {
		case c.Start >= until:
			return last, until, longest
		case ln.opens(c) > start:
			until = min(until, ln.opens(c))
		case c.End > last.End:
			last = c
		}
		if c.End-c.Start > longest.End-longest.Start {
			longest = c
		}
	}
	return last, until, longest
}

// crowded reports whether a contact is already the last chance of as many commands as the nation's
// share of it can carry.
func (l *Ledger) crowded(ln *lane, c Contact, until int64) bool {
	room := l.grantableBytes(ln, c) / ln.commandBytes
	if ln.unconfirmed < room || until-ln.opens(c) < int64(room) {
		return false
	}
	return len(ln.serials(escrow.Run{Start: ln.opens(c), End: until}, math.MaxInt, booking.unconfirmed)) >= room
}
