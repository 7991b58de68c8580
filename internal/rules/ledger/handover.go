package ledger

// A reinstated pilot bounds the blackouts of those who stood in for it, as package pilot explains. This file says when, and to what.

import (
	"bytes"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/msg"
)

// A reinstated pilot gives a stand-in so long to hear of the ruling: if its news is current, and if it is cut off.
const handoverS, cutOffHandoverS = 60, 24 * escrow.HourS

// withinHandover returns as much of some blackouts as the nation of their list is free to keep closed.
func withinHandover(l *Ledger, k flight.ListKey, blackouts []*msg.Closure) []*msg.Closure {
	if len(blackouts) == 0 {
		return nil
	}
	present := l.speaker(k.Kind, k.Subject)
	if k == present {
		return blackouts
	}
	return pilot.Clip(blackouts, pilot.Allowed(l.closures.List(present).GetHandover(), l.mandates.RevokedThrough(present.Nation, k.Subject), k.Nation))
}

// tendHandover makes or narrows the nation's handover, if it pilots a lane's satellite after a revocation of its own.
func tendHandover(l *Ledger, ln *lane) {
	revokedThrough := l.mandates.RevokedThrough(l.self, ln.satellite)
	if revokedThrough == 0 || l.Pilot(ln.satellite) != l.self || l.mayPublishFlight() != nil {
		return
	}
	k := flight.BlackoutsKey(ln.satellite, l.self)
	had := l.closures.List(k).GetHandover()
	if had.GetRevokedThrough() < revokedThrough && !handoverIsDue(l, ln, revokedThrough) {
		return
	}
	if next := nextHandover(l, ln, had, revokedThrough); !bytes.Equal(msg.Encode(next), msg.Encode(had)) {
		l.changeClosures(k, l.closures.After(k, l.Settled()), next)
	}
}

// handoverIsDue starts the wait for a lane's stand-ins, and reports whether that is over. For one that is cut off,
// the satellite must have spoken meanwhile.
func handoverIsDue(l *Ledger, ln *lane, revokedThrough uint32) bool {
	if ln.HandoverAfter != revokedThrough || ln.HandoverFrom > l.Now() {
		ln.HandoverAfter, ln.HandoverFrom = revokedThrough, l.Now()
		l.saveLane(ln)
	}
	waitedS := l.Now() - ln.HandoverFrom
	if slices.ContainsFunc(l.closers(ln.satellite), l.behind) {
		return waitedS >= cutOffHandoverS && ln.ReportedBy >= ln.HandoverFrom+cutOffHandoverS
	}
	return waitedS >= max(handoverS, backlogNotices*l.totals.NoticeS)
}

// nextHandover names all that the stand-ins are known to have closed. Later it only narrows, as they lift those.
// No earlier version of a list narrows it, since a log that is read anew, or a new life, may pass through one.
func nextHandover(l *Ledger, ln *lane, had *msg.Handover, revokedThrough uint32) *msg.Handover {
	next := &msg.Handover{RevokedThrough: max(revokedThrough, had.GetRevokedThrough())}
	first := had.GetRevokedThrough() < revokedThrough
	for _, nation := range pilot.StandIns(l.charter, l.mandates, ln.satellite, l.self) {
		left := pilot.ListOf(nation, had.GetLeft())
		if left == nil && !first {
			continue
		}
		k := flight.BlackoutsKey(ln.satellite, nation)
		list, newer := l.closures.List(k), l.newerAboard(k)
		closed := pilot.Seconds(slices.Concat(list.GetClosures(), list.GetLifted(), newer.GetClosures(), pilot.ListOf(nation, ln.BlackoutsAboard).GetClosures()))
		switch {
		case first:
			left = &msg.BlackoutsAboard{Nation: int32(nation), Version: max(list.GetVersion(), newer.GetVersion()), Closures: pilot.Spans(closed)}
		case list.GetVersion() >= max(left.Version, 1):
			left = &msg.BlackoutsAboard{Nation: left.Nation, Version: left.Version, Closures: pilot.Clip(left.Closures, closed)}
		}
		next.Left = append(next.Left, left)
	}
	return pilot.BareHandover(next, len(l.charter.Nations))
}
