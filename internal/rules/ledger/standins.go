package ledger

// A stand-in's blackouts outlast the pilot's reinstatement, and it may lift them, but add none. Nothing in a list shows when it
// was made, and each nation and the satellite hear the list and the ruling in their own order. So the pilot draws the line for
// all of them: its handover names the seconds that each stand-in had closed, and a former stand-in's list counts only within those.

import (
	"bytes"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/msg"
)

// A reinstated pilot gives a stand-in so long to hear of the ruling: if its news is current, and if it is cut off.
const handoverS, cutOffHandoverS = 60, 24 * escrow.HourS

// allowed returns as much of some blackouts as their nation is free to keep closed.
func (l *Ledger) allowed(k closureKey, blackouts []*msg.Closure) []*msg.Closure {
	if len(blackouts) == 0 {
		return nil
	}
	present := l.speaker(k.kind, k.subject)
	if k == present {
		return blackouts
	}
	return pilot.Clip(blackouts, pilot.Allowed(l.closures.lists[present].GetHandover(), pilot.Term(l.mandates, present.nation, k.subject), k.nation))
}

// repeatAsStandIn follows a ruling. A partner that heard the nation's blackouts under ledger 42 doesn't know that they last.
func (l *Ledger) repeatAsStandIn(satellite int) {
	if k := blackoutsKey(satellite, l.self); len(l.closures.after(k, l.Settled())) > 0 && !l.halted() && l.Pilot(satellite) != l.self && l.counts(k) {
		l.announceClosures(l.closures.lists[k])
	}
}

// tendHandovers does the nation's part on the satellites that it pilots after a revocation, its own or another's.
func (l *Ledger) tendHandovers() {
	if l.halted() || !l.timed || !l.totals.AllReadFlight {
		return
	}
	for i := range l.lanes {
		if l.mandates.RevokedThrough(l.charter.Pilot(i), i) == 0 {
			continue
		}
		ln, k, closers := &l.lanes[i], blackoutsKey(i, l.self), l.closers(i)
		if closers[0] != l.self {
			continue
		}
		own := l.closures.lists[k]
		handover := own.GetHandover()
		if term := pilot.Term(l.mandates, l.self, i); term > 1 && (handover.GetTerm() >= term || l.handoverIsDue(ln, closers[1:])) {
			handover = l.nextHandover(ln, handover, term)
		}
		ofLedger42 := len(own.GetClosures()) > 0 && !own.Lasting
		if ofLedger42 || handover != nil && (own.GetHandover() == nil || !bytes.Equal(msg.Encode(handover), msg.Encode(own.Handover))) {
			l.changeList(k, own.GetClosures(), handover)
		}
	}
}

// handoverIsDue starts the wait for a lane's stand-ins, and reports whether that is over. For one that is cut off, the satellite must have spoken.
func (l *Ledger) handoverIsDue(ln *lane, standIns []int) bool {
	if ln.HandoverFrom == 0 || ln.HandoverFrom > l.Now() {
		ln.HandoverFrom = l.Now()
		l.saveLane(ln)
	}
	waitedS := l.Now() - ln.HandoverFrom
	if slices.ContainsFunc(standIns, l.behind) {
		return waitedS >= cutOffHandoverS && ln.ReportedBy >= ln.HandoverFrom && !slices.ContainsFunc(standIns, l.catchingUp)
	}
	return waitedS >= max(handoverS, backlogNotices*l.totals.NoticeS)
}

// nextHandover names all that the other nations are known to have closed. Later in the term it only narrows, as they lift those.
// No earlier version narrows it, since a log that is read anew, or a new life, may pass through one.
func (l *Ledger) nextHandover(ln *lane, had *msg.Handover, term uint32) *msg.Handover {
	next := &msg.Handover{Term: max(term, had.GetTerm())}
	for nation := range l.charter.Nations {
		k := blackoutsKey(ln.satellite, nation)
		list, newer := l.closures.lists[k], l.newerAboard(k)
		closed := slices.Concat(list.GetClosures(), newer.GetClosures(), pilot.ListOf(nation, ln.BlackoutsAboard).GetClosures())
		if list.GetLasting() {
			closed = append(closed, list.Lifted...)
		}
		switch left := pilot.ListOf(nation, had.GetLeft()); {
		case had.GetTerm() < term && nation != l.self:
			next.Left = append(next.Left, &msg.BlackoutsAboard{Nation: int32(nation), Version: max(list.GetVersion(), newer.GetVersion()), Closures: closed})
		case left != nil && list.GetVersion() >= max(left.Version, 1):
			next.Left = append(next.Left, &msg.BlackoutsAboard{Nation: left.Nation, Version: left.Version, Closures: pilot.Clip(closed, pilot.Seconds(left.Closures))})
		case left != nil:
			next.Left = append(next.Left, left)
		}
	}
	return pilot.BareHandover(next, len(l.charter.Nations))
}
