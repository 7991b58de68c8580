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
		knew := never
		for partner := range e.Charter.Nations {
			if partner != loss.nation && e.witnessed(loss, partner) {
				broken := union(cutBetween(e.Faults, loss.nation, partner), e.nationOut[partner], e.nationUpset[loss.nation])
				knew = min(knew, broken.deadline(loss.to, promised))
			}
		}
		for _, s := range e.stories {
			if s.nation == loss.nation && s.grantedBy != never && s.sent != never && s.sent > knew {
				f.violate("%v was granted, though its nation could know from %s on that it had lost orders", e.tell(s), moment(knew))
			}
		}
	}
}

// witnessed reports whether a partner was seen to have something that was lost.
func (e *evidence) witnessed(l loss, partner int) bool {
	// The pulses just after the disks were copied show at least what is on them.
	kept := e.published(l.nation).lengthAt(l.keptTo + time.Second)
	return slices.ContainsFunc(e.pulses[partner], func(p *record.Pulse) bool { return p.Answered <= l.backAt && p.Claims[l.nation] > kept })
}
