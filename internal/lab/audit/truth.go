package audit

import (
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

// endingsAreTrue compares what owners said with what satellites did.
func endingsAreTrue(e *evidence, f *Finding) {
	for _, s := range e.histories {
		if s.last == nil || e.lost(s) {
			continue
		}
		f.Judged++
		for l := range e.observations(s) {
			if lie := e.untruth(s, l); lie != "" {
				f.violate("%v %s", e.tell(s), lie)
				break
			}
		}
		if ending := s.endingOnBoard(); ending != nil && ending.Reason != s.last.Reason { // its receipt has yet to come down
			if lie := e.untrueSpoilage(s, ending.Reason, e.logged(ending)+e.Run.ClockSlack); lie != "" {
				f.violate("%v %s", e.tell(s), lie)
			}
		}
	}
	for i := range e.SatelliteLog {
		entry := &e.SatelliteLog[i]
		if entry.Event != onboard.Executed || entry.Command == nil || e.lostSerial(entry.Nation, entry.Command.Order) {
			continue
		}
		switch s := e.commanded(entry); {
		case s == nil && !e.unread(entry.Nation):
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

func (e *evidence) untruth(s *orderHistory, l observation) string {
	switch {
	case l.State == record.OnBoard && len(s.onBoard) == 0:
		return "was reported on board, but its satellite never had it"
	case !l.State.Ended():
		return ""
	case l.State == record.Executed:
		if s.ran == nil {
			return "was reported executed, but is not in its satellite's log"
		}
		return ""
	case l.Reason == "no_record" && l.Granted() && (e.writtenOff(l.Grant) <= l.answered || e.retiring(l.Satellite, l.answered) && e.nationSkewed[s.nation].touch(s.sent, l.answered)):
		return ""
	case s.ran != nil && l.Reason == "no_record" && e.diskLost[s.ran.Satellite].touch(e.logged(s.ran), l.answered):
		return ""
	case s.ran != nil:
		return "was reported " + string(l.State) + ", but ran"
	case l.Reason == "no_record" && !e.mayHaveForgotten(s, l.answered):
		return "was reported no_record, but no restart of its satellite can explain that"
	case l.State == record.Cancelled && s.cancelSent > l.answered && s.request != nil:
		return "was reported cancelled, but nobody had cancelled it"
	case l.State == record.Expired && l.Reason == "":
		return "expired for no reason"
	case l.Reason == "revoked" && e.revocationBegan(s.nation) > l.answered && !e.Run.Shared:
		return "was reported revoked, but nobody had voted for that"
	case l.Reason == "retired" && l.Granted() && !e.retiring(l.Satellite, l.answered) && !e.Run.Shared:
		return "was lost to a retirement that nobody had proposed"
	case e.wasSealed(s) && s.endingOnBoard() == nil:
		return "was sealed, and ended without its satellite's word"
	}
	return e.untrueSpoilage(s, l.Reason, l.answered)
}

// mayHaveForgotten reports whether a satellite's restarts, up to some time, can leave an order's
// fate unknown. One restart does so only for a window that opened before it, or that a clock which
// is ahead could have reached by then.
func (e *evidence) mayHaveForgotten(s *orderHistory, by time.Duration) bool {
	satellite, start := s.last.Satellite, e.Run.Wall(s.last.Start)
	if e.nationSkewed[s.nation].touch(s.grantedAfter, by) && (e.restarted[satellite].touch(s.grantedAfter, by) || e.grantedBeforeNewsOfBoot(s)) {
		return true // an owner whose time was ahead may have let an earlier boot run any window
	}
	since := 0 // restarts after the order was sent
	for _, boot := range e.boots[satellite] {
		if boot-e.Run.ClockSlack > by {
			break
		}
		// The owner dates a boot by the first report of it, which a fault may hold up.
		dated := boot + notice
		heard := e.heardFrom(s.nation, satellite, boot)
		if slices.ContainsFunc(e.Faults, func(f record.Fault) bool {
			return (len(f.Satellites) == 0 || slices.Contains(f.Satellites, satellite) && f.From > boot) && f.From <= heard && f.To+restart >= boot
		}) {
			dated = heard
		}
		since += count(boot+e.Run.ClockSlack > s.grantedAfter)
		// A boot with a wrong clock skips windows up to a time that the record may not have.
		if since > 1 || start-e.lasting(e.leewayS()*5/4) <= dated || e.clockInDoubt[satellite].touch(-never, boot+restart) {
			return true
		}
	}
	return false
}

// grantedBeforeNewsOfBoot reports whether an order's satellite had restarted, and the ledger that granted it had had no
// sure way to hear of that. Once its time has been set back, it can't tell which of the two came first.
func (e *evidence) grantedBeforeNewsOfBoot(s *orderHistory) bool {
	var began time.Duration
	for _, life := range e.Lives {
		if life.Nation == s.nation && life.LostAt <= s.grantedAfter {
			began = max(began, life.BegunBy)
		}
	}
	return slices.ContainsFunc(e.boots[s.last.Satellite], func(boot time.Duration) bool {
		return boot <= s.grantedAfter && e.heardFrom(s.nation, s.last.Satellite, max(boot, began)) > s.grantedAfter
	})
}

func (e *evidence) wasSealed(s *orderHistory) bool {
	for l := range e.observations(s) {
		if l.State == record.Sealed || l.State == record.OnBoard {
			return true
		}
	}
	return len(s.onBoard) > 0
}
