package ledger

// No window is granted that the satellite may be closed for, or that it would miss in safe mode. Both end with a report,
// so an order that lacks nothing else may be tried again.
//
// A satellite's blackouts can differ from those in its pilot's log. A lift reaches partners at once, and the satellite only
// at the pilot's next contact. An old disk can bring a lifted blackout back, until an owner hands it the memo of the lift. And a nation that is cut off from the
// pilot hears of a new one only from the satellite.

import (
	"bytes"
	"cmp"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/msg"
)

// unliftedAboard returns the spans that a partner's next list of blackouts opens, with those that its earlier lists opened and
// the satellite may still heed. A list of wire 12 has no version, so no report could confirm its lifts.
func (l *Ledger) unliftedAboard(had, next *msg.Closures) []*msg.Closure {
	if next.Kind != msg.Closures_BLACKOUTS || next.Version == 0 {
		return nil
	}
	lifted := pilot.Seconds(slices.Concat(had.GetLifted(), had.GetClosures())).Minus(pilot.Seconds(next.Closures))
	lifted = slices.DeleteFunc(lifted, func(run escrow.Run) bool { return run.End <= l.Settled()-escrow.HourS })
	// A pilot could make the list grow without end, so the last spans are joined. Too many come before those for a horizon to hold them all.
	if most := int(l.charter.HorizonS/pilot.MinClosureS) + 2*pilot.MaxClosures; len(lifted) > most {
		lifted[most-1].End = lifted[len(lifted)-1].End
		lifted = lifted[:most]
	}
	return pilot.Spans(lifted)
}

// noteBlackoutsAboard takes in the newest report of a lane's boot.
func (l *Ledger) noteBlackoutsAboard(ln *lane, lists []*msg.BlackoutsAboard) {
	if len(lists) > 0 && slices.EqualFunc(lists, ln.BlackoutsAboard, func(a, b *msg.BlackoutsAboard) bool { return bytes.Equal(msg.Encode(a), msg.Encode(b)) }) {
		return
	}
	ln.BlackoutsAboard = lists
	for _, aboard := range lists {
		had := pilot.ListOf(int(aboard.Nation), ln.NewestAboard)
		if order := compareLists(aboard, had); order > 0 || order == 0 && len(aboard.Memo) > len(had.GetMemo()) {
			ln.NewestAboard = append(slices.DeleteFunc(ln.NewestAboard, func(list *msg.BlackoutsAboard) bool { return list == had }), aboard)
		}
	}
	for _, nation := range l.closers(ln.satellite) {
		if list := l.closures.List(flight.BlackoutsKey(ln.satellite, nation)); list.GetLifted() != nil && !ln.mayLack(nation, list) {
			l.setClosures(nation, flight.Bare(list))
		}
	}
	l.heedBlackouts(ln)
}

// compareLists orders two of one nation's by age. Either may be nil.
func compareLists(a, b *msg.BlackoutsAboard) int {
	return cmp.Or(cmp.Compare(a.GetMandate(), b.GetMandate()), cmp.Compare(a.GetVersion(), b.GetVersion()))
}

// lostBlackouts returns the memos of the partners' lists that a lane's boot has lost, if that matters to any second to come.
// It leaves out one with a blackout that the partner's log has lifted since.
func lostBlackouts(l *Ledger, ln *lane) (memos [][]byte) {
	matters := false
	for _, newest := range ln.NewestAboard {
		nation, aboard := int(newest.Nation), pilot.ListOf(int(newest.Nation), ln.BlackoutsAboard)
		if compareLists(newest, aboard) <= 0 || newest.Memo == nil || nation == l.self ||
			!slices.Contains(l.closers(ln.satellite), nation) || pilot.Disowned(l.mandates, ln.satellite, nation, newest.Mandate) {
			continue
		}
		toCome := func(closures []*msg.Closure) escrow.Runs {
			return pilot.Seconds(closures).Within(escrow.Run{Start: l.Now(), End: maxTime})
		}
		closed, logged := toCome(newest.Closures), l.closures.List(flight.BlackoutsKey(ln.satellite, nation))
		if logged.GetVersion() <= newest.Version || len(closed.Minus(toCome(logged.Closures))) == 0 {
			memos, matters = append(memos, newest.Memo), matters || !slices.Equal(closed, toCome(aboard.GetClosures()))
		}
	}
	if !matters {
		return nil
	}
	return memos
}

// mayLack reports whether a satellite has yet to confirm the lifts in a nation's list of blackouts. One of wire 12 never would, and is not awaited.
func (ln *lane) mayLack(nation int, list *msg.Closures) bool {
	if len(ln.BlackoutsAboard) == 0 {
		return ln.ReportedBy == 0
	}
	return pilot.ListOf(nation, ln.BlackoutsAboard).GetVersion() < cmp.Or(list.LiftedIn, list.Version)
}

// newerAboard returns a partner's blackouts as its satellite has reported them, if that list is later than the one in the partner's log.
func (l *Ledger) newerAboard(k flight.ListKey) *msg.BlackoutsAboard {
	list, newest := l.closures.List(k), pilot.ListOf(k.Nation, l.lanes[k.Subject].NewestAboard)
	dated := list == nil || list.Version > 0 // ledger 42 neither published nor kept the version
	disowned := pilot.Disowned(l.mandates, k.Subject, k.Nation, newest.GetMandate())
	if k.Nation == l.self || !dated || disowned || newest.GetVersion() <= list.GetVersion() {
		return nil
	}
	return newest
}

// inForce returns as much of a list in a log as counts, and is not known from its satellite to have been lifted.
func (l *Ledger) inForce(k flight.ListKey) []*msg.Closure {
	if !l.counts(k) {
		return nil
	}
	listed := l.closures.List(k).GetClosures()
	if k.Kind == msg.Closures_OUTAGES {
		return listed
	}
	if newer := l.newerAboard(k); newer != nil {
		listed = pilot.Clip(listed, pilot.Seconds(newer.Closures))
	}
	return withinHandover(l, k, listed)
}

// blackoutsOf returns those of a lane in three sets, each of which includes the one before: what is in the logs, what is known
// to be closed, and what the satellite may heed. The nation's own list goes up with its commands, so that one needs no report.
func (l *Ledger) blackoutsOf(ln *lane) (announced, known, heeded []*msg.Closure) {
	for _, nation := range l.closers(ln.satellite) {
		k := flight.BlackoutsKey(ln.satellite, nation)
		if announced = append(announced, l.inForce(k)...); nation == l.self {
			continue
		}
		known = append(known, withinHandover(l, k, l.newerAboard(k).GetClosures())...)
		list := l.closures.List(k)
		if heeded = append(heeded, pilot.ListOf(nation, ln.BlackoutsAboard).GetClosures()...); list != nil && l.counts(k) && ln.mayLack(nation, list) {
			heeded = append(heeded, withinHandover(l, k, list.Lifted)...)
		}
	}
	return announced, slices.Concat(announced, known), slices.Concat(announced, known, heeded)
}

// closedOnlyAboard reports whether a satellite may heed a blackout within a run, where its pilot's log has none.
func (ln *lane) closedOnlyAboard(within escrow.Run) bool {
	return len(ln.closed) > 0 && len(ln.closed.Minus(ln.announced).Within(within)) > 0
}

// closedFor returns the seconds that a search must leave out.
func (l *Ledger) closedFor(ln *lane) escrow.Runs {
	switch {
	case l.hopes.has(hopeNews) && l.unheardClosers(ln) != nil:
		return nil
	case l.hopes.has(hopeSatellite):
		return ln.announced
	}
	return ln.closed
}

// noteSafeMode takes in the newest report of a lane's boot. Partners that this nation can't reach may still end safe mode
// through their own stations, so at first only the windows before the next such contact are barred. If it outlasts a
// contact of as many partners as it needs, nobody can say when it will end, and all are barred.
//
// A boot doesn't speak of safe mode until the contact in which it first hears the nation is over. So if the last boot
// was in safe mode, only a report from a later contact than that one ends it.
func (l *Ledger) noteSafeMode(ln *lane, d *Downlink) {
	if !d.Report.SafeMode && ln.SafeModeUnsureTo != 0 {
		if d.Report.Heard {
			ln.SafeModeUnsureTo = min(ln.SafeModeUnsureTo, max(l.Now(), d.Pass.GetStart()))
		}
		if d.Pass.GetStart() <= ln.SafeModeUnsureTo {
			return
		}
	}
	if ln.SafeModeUnsureTo = 0; !d.Report.SafeMode {
		if ln.SafeModeTo != 0 {
			l.stir(ln.satellite)
		}
		ln.SafeModeTo, ln.SafeModeDue = 0, 0
		return
	}
	next, due := int64(maxTime), l.Now()
	var partners []int32
	for _, c := range ln.contacts {
		if c.End > l.Now() && !l.owns(c) && !l.closures.CallOff(c) && len(partners) < l.charter.Majority() {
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
