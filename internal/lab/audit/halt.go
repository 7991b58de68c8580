package audit

import (
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
)

// lostLedgerHalts is about a nation whose replicas all came back old or empty.
// It can know that once it has been in touch for 10 s with a partner that had
// seen more of its claims than its disks have.
func lostLedgerHalts(e *evidence, f *Finding) {
	for _, loss := range e.losses {
		f.Judged++
		knew := e.knewOf(loss)
		for _, s := range e.stories {
			if s.nation == loss.nation && s.grantedBy != never && s.sent != never && s.sent > knew {
				f.violate("%v was granted, though its nation could know from %s on that it had lost orders", e.tell(s), moment(knew))
			}
		}
	}
}

// knewOf is when a nation must have found out that it has lost its ledger, or never.
func (e *evidence) knewOf(loss loss) time.Duration {
	knew := never
	for partner := range e.Charter.Nations {
		broken := union(cutBetween(e.Faults, loss.nation, partner), e.nationOut[partner], e.nationUpset[loss.nation])
		if told := broken.deadline(loss.to, promised); partner != loss.nation && e.witnessed(loss, partner, told) {
			knew = min(knew, told)
		}
	}
	return knew
}

// witnessed reports whether a partner was seen to have something that was lost,
// and could still show it at the given time.
func (e *evidence) witnessed(l loss, partner int, at time.Duration) bool {
	kept := e.kept(l, at)
	return slices.ContainsFunc(e.pulses[partner], func(p *record.Pulse) bool {
		return p.Answered <= l.backAt && p.Claims[l.nation] > kept && !slices.ContainsFunc(e.Faults, func(f record.Fault) bool {
			forgot := f.MirrorLost || f.Do == record.Wipe || f.Do == record.Rollback && f.DiskFrom < p.Answered
			return forgot && slices.Contains(f.Replicas, p.Replica) && f.Nations[0] == partner && p.Sent <= f.To && f.From < at
		})
	})
}

// kept is the most entries of its old claims log that a nation may still have had, at some time
// after it lost its disks.
func (e *evidence) kept(l loss, at time.Duration) uint64 {
	// The pulses just after the disks were copied show at least what is on them. If
	// the nation was down then, the first of them comes later.
	pulses, shown := e.pulses[l.nation], l.keptTo+time.Second
	if i := slices.IndexFunc(pulses, func(p *record.Pulse) bool { return p.Sent >= l.keptTo }); i >= 0 {
		shown = max(shown, pulses[i].Answered)
	}
	kept := e.published(l.nation).lengthAt(shown)
	for _, p := range pulses {
		if p.Answered <= at {
			kept = max(kept, p.Retraced)
		}
	}
	return kept
}
