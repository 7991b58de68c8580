package ledger

import "accord.example/boreal/internal/world/msg"

// A satellite counts on from each time that the ledger has signed, and the ledger counts on too. So it
// knows how far a boot can have got, and lets no later boot run an order from before there.
//
// A gap is a step of the ledger's time that no monotonic clock has measured, as when all its machines
// and most of its stations restart. More time may have passed than their clocks show, and then the satellites have a lead. No
// clock on the ground can tell, so each boot reports its own. If it dies before it has, it may have run
// any order that was sealed, and no later boot runs those.

// noteGap follows a new gap, before the ledger's time moves.
func (l *Ledger) noteGap() {
	l.touchAll()
	for i := range l.lanes {
		// Its boot will be dated again, by a time that may be behind the one that earlier boots had.
		if ln := &l.lanes[i]; ln.BootedBy != 0 {
			ln.GapTo = max(ln.GapTo, min(l.earlierBootsTo(ln), l.sentTo(ln)))
			l.saveLane(ln)
		}
	}
}

// noteLead takes the lead in a report of the lane's boot. Each is an upper bound until the next gap,
// since a segment that arrives later vouches for no more than the ledger's time.
func (l *Ledger) noteLead(ln *lane, report *msg.Report) {
	if report.Gap == l.totals.Gap && (ln.Gap != report.Gap || report.LeadS < ln.LeadS) {
		ln.Gap, ln.LeadS = report.Gap, min(max(report.LeadS, 0), maxTime)
	}
}

// allowForGaps notes how far the lane's boot can have got, now that the next has been up for so long.
func (l *Ledger) allowForGaps(ln *lane, uptimeS int64) {
	if ln.Gap != l.totals.Gap {
		ln.GapTo = max(ln.GapTo, l.sentTo(ln))
	} else if ln.LeadS > 0 {
		ln.GapTo = max(ln.GapTo, min(l.sentTo(ln), l.latest()-uptimeS+ln.LeadS+l.earlyByS(ln)))
	}
}

// sentTo returns a time after which no order starts that the satellite may have been sent. It leaves out
// those that were sealed when the time was set back, which have a rule of their own; see untraceable.
// Nor does it count a former life's, or a halted ledger's, which no boot runs again. New orders would be kept from running for nothing.
func (l *Ledger) sentTo(ln *lane) int64 {
	for b := range ln.before(ln.sealedTo) {
		if !b.unsealed() && !b.setBack && b.mandate >= l.life.Mandate && !l.halted() {
			return max(b.Start, l.Now())
		}
	}
	return l.Now() // orders that were given up have no booking
}

// doubtLaunches migrates a ledger of version 40. A satellite's first boot then counted on from its own
// clock, so it may have a lead over a nation whose time no majority has borne out, as after a gap.
func doubtLaunches(l *Ledger) {
	if t := l.totals; t.FoundedAlone {
		t.FoundedAlone, t.Gap = false, max(t.Gap, 1)
	}
}
