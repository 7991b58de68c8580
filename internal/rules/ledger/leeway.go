package ledger

import (
	"cmp"
	"slices"

	"accord.example/boreal/internal/world/msg"
)

// A segment can be a whole notice old when it arrives, so satellites need that much leeway. The notice
// changes only with the speed of a trial's clock.
//
// A boot keeps the widest leeway that any segment has allowed it, and uses that for later commands too. So a
// lane's leeway can't fall with the notice. It falls when the next boot is taken up, since the ledger then
// knows all that the wide one can have been sent.

// NoticeS is how long a segment may need to reach a station, by the last tick.
func (l *Ledger) NoticeS() int64 { return l.totals.NoticeS }

// leewayS is the most that any segment has allowed the lane's boot.
func (l *Ledger) leewayS(ln *lane) int64 { return cmp.Or(ln.LeewayS, l.totals.LeewayS) }

// earlyByS is the leeway, and a quarter more for rounding and for the lag with which replicas read each other's clocks.
func (l *Ledger) earlyByS(ln *lane) int64 { return (msg.LeastLeewayS + l.leewayS(ln)) * 5 / 4 }

// widenLeeways makes every leeway at least a notice.
func (l *Ledger) widenLeeways(noticeS int64) {
	l.totals.LeewayS = max(l.totals.LeewayS, noticeS)
	for i := range l.lanes {
		if ln := &l.lanes[i]; l.leewayS(ln) < noticeS {
			ln.LeewayS = noticeS
			l.saveLane(ln)
		}
	}
}

// narrowLeeway gives the present notice to a boot that is about to be taken up, and notes how far the last
// one can have got with more.
//
// The widest that there has been goes to any boot of a ledger that may be an old copy, which can't know what it has sent.
func (l *Ledger) narrowLeeway(ln *lane, report *msg.Report) {
	switch t := l.totals; {
	case l.halted() || l.life.Mandate != 0:
		ln.LeewayS = 0
	case t.NoticeS < l.leewayS(ln):
		ln.GapTo = max(ln.GapTo, l.ranTo(ln, l.latest()-report.UptimeS))
		ln.LeewayS = t.NoticeS
	}
}

// ranTo returns a time after which no open order starts that the lane's boot may have run, if that had ended by some time.
// Such an order was sealed by then, give or take the quarter in earlyByS. Gaps and times that were set back have their own rules.
func (l *Ledger) ranTo(ln *lane, endedBy int64) int64 {
	earlyByS := l.earlyByS(ln)
	sealedInTime := func(e *Event) bool { return e.State == msg.State_SEALED && e.At <= endedBy+earlyByS/5 }
	for b := range ln.before(endedBy + earlyByS + 1) {
		if b.Start <= l.Now() {
			break
		}
		if !b.state.Ended() && (b.setBack || slices.ContainsFunc(l.order(b.serial).History, sealedInTime)) {
			return b.Start
		}
	}
	return min(l.Now(), endedBy+earlyByS)
}
