package audit

import (
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

// endingsAreTrue holds what owners said against what satellites did.
func endingsAreTrue(e *evidence, f *Finding) {
	for _, s := range e.stories {
		if s.last == nil || e.lostLedger[s.nation] {
			continue
		}
		f.Judged++
		for l := range e.looks(s) {
			lie := e.untruth(s, l)
			if lie == "" {
				lie = untrueRan(s, l.State, l.Reason, l.Ran) + e.mistimed(s, l) + e.untrueSpoilage(s, l) + e.untrueAwaiting(s, l)
			}
			if lie != "" {
				f.violate("%v %s", e.tell(s), lie)
				break
			}
		}
	}
	late := e.lateGrants()
	for i := range e.SatelliteLog {
		entry := &e.SatelliteLog[i]
		if entry.Event != onboard.Executed || entry.Command == nil || e.lostLedger[entry.Nation] {
			continue
		}
		switch s := e.commanded(entry); {
		case s == nil && !e.unread(entry.Nation) && !late.explains(entry):
			f.violate("nation %d has no order with serial %d, yet it ran: %s", entry.Nation, entry.Command.Order, e.window(commandOf(entry)))
		case s != nil && s.last.State != record.Queued && (s.last.Grant != commandOf(entry) || s.last.Mandate != entry.Mandate):
			f.violate("%v ran as something else: mandate %d, %s", e.tell(s), entry.Mandate, e.window(commandOf(entry)))
		}
	}
}

func commandOf(entry *onboard.Entry) record.Grant {
	c := entry.Command
	return record.Grant{Satellite: entry.Satellite, Start: c.Start, DurationS: c.DurationS, EnergyJ: c.EnergyJ, StorageMB: c.StorageMB}
}

func (e *evidence) untruth(s *story, l look) string {
	switch {
	case l.State == record.OnBoard && len(s.onBoard) == 0:
		return "was reported on board, but its satellite never had it"
	case !l.State.Ended():
		return ""
	case l.State == record.Executed:
		return e.notExecuted(s)
	case l.State == record.Expired && l.Reason == "cut_short":
		return e.notCutShort(s, l)
	case s.ran != nil && l.Reason == "no_record" && e.diskLost[s.ran.Satellite].touch(e.logged(s.ran), l.answered):
		return ""
	case s.ran != nil:
		return "was reported " + string(l.State) + ", but ran"
	case l.Reason == "no_record" && !e.mayHaveForgotten(s, l.answered):
		return "was reported no_record, but no restart of its satellite can explain that"
	case l.Reason == "no_record" && e.diskHadOutcome(s, l.answered):
		return "was reported no_record, but its satellite's disk had the outcome"
	case l.State == record.Cancelled && s.cancelSent > l.answered && s.request != nil:
		return "was reported cancelled, but nobody had cancelled it"
	case l.State == record.Expired && l.Reason == "":
		return "expired for no reason"
	case l.Reason == "revoked" && e.revocationBegan(s.nation) > l.answered && !e.Run.Shared:
		return "was reported revoked, but nobody had voted for that"
	case l.Reason == "revoked" && l.Granted() && !e.votedAgainst(s.nation, l.Mandate, l.Satellite) && !e.Run.Shared:
		return "was reported revoked, but no majority had voted against its mandate"
	case l.Reason == "superseded" && e.supersedingBegan(s) > l.answered && !e.Run.Shared:
		return "was reported superseded, but nobody had voted for a later mandate"
	case l.Reason == "no_key" && !e.Run.Shared && !slices.ContainsFunc(e.Votes, func(v record.Vote) bool {
		return !v.Revokes && v.Nation == s.nation && v.Sent <= l.answered
	}):
		return "was reported no_key, but nobody had voted for a new key"
	case e.wasSealed(s) && s.endingOnBoard() == nil:
		return "was sealed, and ended without its satellite's word"
	}
	return ""
}

func (e *evidence) notExecuted(s *story) string {
	const roundingS = 3
	switch {
	case s.ran == nil:
		return "was reported executed, but is not in its satellite's log"
	case s.done == nil || s.done.Boot != s.ran.Boot:
		return "was reported executed, but its satellite never finished it"
	case e.logged(s.done)-e.logged(s.ran) < e.Run.Wall(commandOf(s.ran).End())-e.Run.Wall(s.ran.At+roundingS):
		return "was reported executed, but its satellite finished it before its time"
	}
	return ""
}

func (e *evidence) notCutShort(s *story, l look) string {
	switch {
	case s.ran == nil:
		return "was reported cut short, but never started"
	case s.done != nil && !e.diskLost[s.ran.Satellite].touch(e.logged(s.done), l.answered):
		return "was reported cut short, but its satellite finished it"
	case !e.satelliteOut[s.ran.Satellite].touch(e.logged(s.ran), l.answered) && !e.stoppedByBlackout(s):
		return "was reported cut short, but nothing had stopped its satellite"
	}
	return ""
}

// diskHadOutcome reports whether a satellite had saved that an order will never run, and had never lost a disk by some time.
func (e *evidence) diskHadOutcome(s *story, by time.Duration) bool {
	ending := s.endingOnBoard()
	return ending != nil && ending.Reason != "no_record" && !e.diskLost[ending.Satellite].touch(-never, by)
}

// mayHaveForgotten reports whether a satellite's restarts, up to some time, can leave an order's fate unknown.
// One can't if the owner had heard of it before the order was sent, unless a wrong clock hides which came first.
func (e *evidence) mayHaveForgotten(s *story, by time.Duration) bool {
	satellite := s.last.Satellite
	skewed := slices.ContainsFunc(e.Faults, func(f record.Fault) bool {
		return f.Do == record.Skew && f.From <= by && (slices.Contains(f.Satellites, satellite) || slices.Contains(f.Nations, s.nation))
	})
	return slices.ContainsFunc(e.logs[satellite], func(entry *onboard.Entry) bool {
		at := e.logged(entry)
		return entry.Event == onboard.Booted && (e.Run.Shared || !e.resumedBy(entry, s.nation, 0)) && at-e.Run.ClockSlack <= by &&
			(skewed || e.heardFrom(s.nation, satellite, at) >= s.grantedAfter)
	}) || e.ownTimeWasWrong(s.nation, by)
}

// resumedBy reports whether a boot had left safe mode for a nation by some time.
func (e *evidence) resumedBy(booted *onboard.Entry, nation int, by time.Duration) bool {
	return slices.ContainsFunc(e.logs[booted.Satellite], func(entry *onboard.Entry) bool {
		return entry.Event == onboard.OwnerResumed && entry.Boot == booted.Boot && entry.Nation == nation && e.logged(entry) <= by
	})
}

// ownTimeWasWrong reports whether most of a nation's clocks had been wrong by some time. Once its time has
// been set back, its ledger can't tell how far it let a satellite go.
func (e *evidence) ownTimeWasWrong(nation int, by time.Duration) bool {
	wrong := map[int]bool{}
	for _, f := range e.Faults {
		for _, replica := range f.Replicas {
			if f.Do == record.Skew && f.Nations[0] == nation && f.From <= by {
				wrong[replica] = true
			}
		}
	}
	return 2*len(wrong) > len(e.Charter.Nations[nation].Replicas)
}

func (e *evidence) wasSealed(s *story) bool {
	for l := range e.looks(s) {
		if l.State == record.Sealed || l.State == record.OnBoard {
			return true
		}
	}
	return len(s.onBoard) > 0
}
