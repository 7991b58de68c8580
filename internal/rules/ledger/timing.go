package ledger

import (
	"cmp"

	"accord.example/boreal/internal/world/msg"
)

// A satellite's clock may be wrong, or may have stood still, so the ledger dates a run by the nation's own time.
// A run began no earlier than a time that the nation had signed before it, plus the uptime since; the satellite
// works that out. It began no later than the arrival of its report, less the uptime in between. Neither bound
// fails if the satellite was frozen, or if a message was slow. They only move apart.

// A runTimer judges the starts of the runs in one report.
type runTimer struct {
	report      *msg.Report
	arrived     int64 // when the report had come, by the nation's time
	clockErrorS int64 // how much later that may really have been
	toleranceS  int64 // how far from its window's opening a run may start, and be on time
}

// runTimer allows 7 s at real speed, and a wall second and a half in a fast trial. That covers
// whole seconds' rounding and the way of a prompt message, which no clock can be told from.
func (l *Ledger) runTimer(ln *lane, d *Downlink) runTimer {
	return runTimer{d.Report, min(cmp.Or(d.Arrived, l.Now()), l.Now()), l.clockErrorS, l.leewayS(ln) * 3 / 2}
}

// A timing is a reason to distrust the time of a run, and the bounds on its start. The zero value means on time.
type timing struct {
	reason  msg.Reason
	started *Bounds
}

func (t runTimer) judge(r *msg.Receipt) timing {
	if r.State != msg.State_EXECUTED || r.Run == nil {
		return timing{}
	}
	earliest, latest := r.Start+r.Run.EarliestS, t.arrived-(t.report.WatchS-r.Run.WatchS)
	if r.EndedBy != nil { // only the machine's clock spans a restart, and that proves no run early
		latest = max(latest, earliest)
	}
	// They cross if the nation's own time has gone back.
	earliest, latest = max(min(earliest, latest), 0), min(max(earliest, latest), r.Start+maxOffS)
	switch started := (&Bounds{Earliest: min(earliest, latest), Latest: latest}); {
	case earliest > r.Start+t.toleranceS || latest+t.clockErrorS < r.Start-t.toleranceS:
		return timing{msg.Reason_OFF_TIME, started}
	case earliest < r.Start-t.toleranceS || latest > r.Start+t.toleranceS:
		return timing{msg.Reason_TIME_UNSURE, started}
	}
	return timing{}
}

// maxOffS keeps a bound to a year that the API can write.
const maxOffS = 100 * 365 * dayS

// wantsRetry reports whether a run may seem late only because this report was held up. Its receipt
// then counts as lost, and the reply makes the satellite send it again. The second one is judged as it is.
func (t runTimer) wantsRetry(r *msg.Receipt) bool {
	if verdict := t.judge(r); verdict.reason != msg.Reason_TIME_UNSURE || verdict.started.Latest <= r.Start+t.toleranceS {
		return false
	}
	firstSentS := int64(1) // an earlier boot's receipts are in every report
	if r.EndedBy == nil {
		firstSentS = r.Run.WatchS + r.Run.LastedS
	}
	return t.report.AnsweredWatchS < firstSentS
}
