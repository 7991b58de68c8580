package audit

import (
	"slices"
	"sort"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

// On an uplink below ampleBitS, one lost contact leaves the others too little room.
const ampleBitS = 32_000

// grantsRun counts the grants that did not run though no fault stood in their way, since an Accord could
// keep every other promise by expiring them all. It counts by nation, so that a small one can't hide among the rest.
// Each may lose a tenth, or two: the record doesn't show when a busy host kept a station or a satellite from its work.
func grantsRun(e *evidence, f *Finding) {
	if e.Charter.UplinkBitS < ampleBitS {
		return
	}
	due, lost := make([]int, len(e.Charter.Nations)), make([][]*story, len(e.Charter.Nations))
	for _, s := range e.stories {
		if s.request != nil && e.wasDue(s) && e.deliverable(s) && e.lastContactWasQuiet(s) {
			f.Judged++
			if due[s.nation]++; s.ran == nil {
				lost[s.nation] = append(lost[s.nation], s)
			}
		}
	}
	for nation, lost := range lost {
		const notRun = "%v did not run, with no fault in its way; that befell %d of its nation's %d such grants"
		for _, s := range lost {
			if len(lost) > max(2, due[nation]/10) {
				f.violate(notRun, e.tell(s), len(lost), due[nation])
			} else if !e.tainted(s) { // another check reports those
				f.excuse(bugBusyHost, notRun, e.tell(s), len(lost), due[nation])
			}
		}
	}
}

// lastContactWasQuiet reports whether no fault met the last contact before a grant's window, since its owner
// need not send it up any sooner. Nor may the owner's clock have been wrong since it was sent.
func (e *evidence) lastContactWasQuiet(s *story) bool {
	contacts, start := e.contacts[s.last.Satellite], e.Run.Wall(s.last.Start)
	before := sort.Search(len(contacts), func(i int) bool { return e.Run.Wall(contacts[i].End)+toSave >= start })
	if before == 0 || slices.ContainsFunc(e.Faults, func(f record.Fault) bool {
		return f.Do == record.Skew && slices.Contains(f.Nations, s.nation) && f.From <= start+restart && f.To+restart >= s.sent
	}) {
		return false
	}
	return e.heardFrom(s.nation, s.last.Satellite, max(s.grantedBy, e.cutoff(contacts[before-1])-notice)) < start
}

// wasDue reports whether a grant should have run by the end.
func (e *evidence) wasDue(s *story) bool {
	if !s.granted() || e.lostLedger[s.nation] || e.Run.Wall(s.last.Start) >= e.Run.Ended {
		return false
	}
	return s.ran != nil || !e.withdrawn(s)
}

// withdrawn reports whether an order was cancelled or revoked, or will be as
// soon as its satellite says so. The satellite may have cancelled it, and lost its disk before saying so.
func (e *evidence) withdrawn(s *story) bool {
	if s.last == nil || s.ran != nil {
		return false
	}
	ending := s.endingOnBoard()
	obeyed := ending != nil && ending.Event == onboard.Cancelled
	return s.last.State == record.Cancelled || s.cancelSent != never && (obeyed || !s.last.State.Ended()) || e.doomed(s)
}

// deliverable reports whether a grant had an undisturbed contact, and a satellite that was left
// alone from the grant until it had had a moment to begin. One that was struck before must since
// have had a contact with every nation.
func (e *evidence) deliverable(s *story) bool {
	const toBegin = 500 * time.Millisecond
	start, satellite := e.Run.Wall(s.last.Start), s.last.Satellite
	outs := e.satelliteOut[satellite]
	if log := e.logs[satellite]; len(log) > 0 && log[0].Event == onboard.Booted && !e.Run.Shared && !e.resumedBy(log[0], s.nation, s.sent) {
		outs = union(outs, spans{{0, 0}}) // its first start is in safe mode too
	}
	for _, out := range outs {
		if out.from > start+toBegin {
			break
		}
		for nation := range e.Charter.Nations {
			if e.heardFrom(nation, satellite, out.to) >= s.sent {
				return false
			}
		}
	}
	return s.grantedBy < start && e.heardFrom(s.nation, satellite, s.grantedBy) < start && !e.spoiled(s) && !e.stalled.touch(start, start+toBegin)
}
