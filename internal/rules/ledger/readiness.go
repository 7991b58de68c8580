package ledger

// No window is granted that the satellite may be closed for, or that it would miss in safe mode. Both end with a report,
// so an order that lacks nothing else may be tried again.
//
// A satellite's blackouts can differ from those in its pilot's log. A lift reaches partners at once, and the satellite only
// at the pilot's next contact. An old disk can bring a lifted blackout back. And a nation that is cut off from the
// pilot hears of a new one only from the satellite.

import (
	"bytes"
	"cmp"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/msg"
)

// unliftedAboard returns the spans that a partner's next list of blackouts opens, with those that its earlier lists opened and
// the satellite may still heed. A list of wire 12 has no version, so no report could confirm its lifts.
func unliftedAboard(had, next *msg.Closures) []*msg.Closure {
	if next.Kind != msg.Closures_BLACKOUTS || next.Version == 0 {
		return nil
	}
	lifted := pilot.Seconds(slices.Concat(had.GetLifted(), had.GetClosures())).Minus(pilot.Seconds(next.Closures))
	if len(lifted) > pilot.MaxClosures { // or a pilot could make it grow without end
		lifted = escrow.Runs{{Start: lifted[0].Start, End: lifted[len(lifted)-1].End}}
	}
	return pilot.Spans(lifted)
}

// noteBlackoutsAboard takes in the newest report of a lane's boot.
func (l *Ledger) noteBlackoutsAboard(ln *lane, aboard *msg.BlackoutsAboard) {
	if aboard != nil && ln.BlackoutsAboard != nil && bytes.Equal(msg.Encode(aboard), msg.Encode(ln.BlackoutsAboard)) {
		return
	}
	ln.BlackoutsAboard = aboard
	if had := ln.NewestAboard; aboard.GetMandate() != 0 &&
		(aboard.Pilot != had.GetPilot() || cmp.Or(cmp.Compare(aboard.Mandate, had.GetMandate()), cmp.Compare(aboard.Version, had.GetVersion())) > 0) {
		ln.NewestAboard = aboard
	}
	k := l.speaker(msg.Closures_BLACKOUTS, ln.satellite)
	if list := l.closures.lists[k]; list.GetLifted() != nil && !ln.mayLack(k.nation, list) {
		l.setClosures(k.nation, bareClosures(list))
	}
	l.heedBlackouts(ln)
}

// mayLack reports whether a satellite has yet to confirm a nation's list of blackouts. One of wire 12 never would, and is not awaited.
func (ln *lane) mayLack(nation int, list *msg.Closures) bool {
	if ln.BlackoutsAboard == nil {
		return ln.ReportedBy == 0
	}
	return int(ln.BlackoutsAboard.Pilot) != nation || ln.BlackoutsAboard.Version < list.Version
}

// blackoutsOf returns those of a lane in three sets, each of which includes the one before: what is in the pilot's log, what the
// pilot is known to have closed, and what the satellite may heed. A pilot's own commands go up with its list, so for it all are the same.
func (l *Ledger) blackoutsOf(ln *lane) (announced, known, heeded []*msg.Closure) {
	k := l.speaker(msg.Closures_BLACKOUTS, ln.satellite)
	list := l.closures.lists[k]
	if announced, known = list.GetClosures(), list.GetClosures(); k.nation == l.self {
		return announced, announced, announced
	}
	mandate, _ := l.mandates.Current(k.nation, ln.satellite)
	if newest := ln.NewestAboard; int(newest.GetPilot()) == k.nation && newest.GetMandate() == mandate && newest.Version > list.GetVersion() {
		known = slices.Concat(announced, newest.Closures)
	}
	if heeded = slices.Concat(known, list.GetLifted()); int(ln.BlackoutsAboard.GetPilot()) == k.nation {
		heeded = append(heeded, ln.BlackoutsAboard.GetClosures()...)
	}
	return announced, known, heeded
}

// closedOnlyAboard reports whether a satellite may heed a blackout within a run, where its pilot's log has none.
func (ln *lane) closedOnlyAboard(within escrow.Run) bool {
	return len(ln.closed) > 0 && len(ln.closed.Minus(ln.announced).Within(within)) > 0
}

// closedFor returns the seconds that a search must leave out.
func (l *Ledger) closedFor(ln *lane) escrow.Runs {
	if l.hopes.has(hopeSatellite) {
		return ln.announced
	}
	return ln.closed
}

// noteSafeMode takes in the newest report of a lane's boot. Partners that this nation can't reach may still end safe mode
// through their own stations, so at first only the windows before the next such contact are barred. If it outlasts a
// contact of as many partners as it needs, nobody can say when it will end, and all are barred.
func (l *Ledger) noteSafeMode(ln *lane, safeMode bool) {
	if !safeMode {
		if ln.SafeModeTo != 0 {
			l.stir(ln.satellite)
		}
		ln.SafeModeTo, ln.SafeModeDue = 0, 0
		return
	}
	next, due := int64(maxTime), l.Now()
	var partners []int32
	for _, c := range ln.contacts {
		if c.End > l.Now() && !l.owns(c) && !l.closures.callOff(c) && len(partners) < l.charter.Majority() {
			had := len(partners)
			if partners = including(partners, l.charter.Stations[c.Station].Nation); len(partners) > had {
				next, due = min(next, c.Start), c.End
			}
		}
	}
	if partners == nil { // their timetables have not come, so any may have a contact within the hour
		next, due = l.Now(), l.Now()+escrow.HourS
	}
	if ln.SafeModeTo, ln.SafeModeDue = next, min(cmp.Or(ln.SafeModeDue, due), due); ln.SafeModeDue <= l.Now() {
		ln.SafeModeTo = maxTime
	}
}
