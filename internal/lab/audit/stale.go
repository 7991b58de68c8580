package audit

import (
	"fmt"
	"slices"
	"time"

	"accord.example/boreal/internal/rules/onboard"
)

type mandate struct {
	nation int
	number uint32
}

// staleNeverRuns follows each satellite's log. What it runs must bear the last
// epoch of its seconds, and rest on no mandate that the log has called revoked, or had called replaced before it was loaded.
// A lost disk is no excuse, since safe mode is there to make up for it, unless a
// nation has lost its ledger too, and so the memory of how it voted.
func staleNeverRuns(e *evidence, f *Finding) {
	for satellite, log := range e.logs {
		revoked, newest := map[mandate]bool{}, map[int]uint32{}
		knownAtLoad := map[int64]uint32{} // by start: the owner's newest mandate as that command was loaded
		for _, entry := range log {
			switch at := e.logged(entry); {
			case entry.Event == onboard.MandateRevoked:
				revoked[mandate{entry.Nation, entry.Mandate}] = true
			case entry.Event == onboard.MandateGranted:
				newest[entry.Nation] = max(newest[entry.Nation], entry.Mandate)
			case entry.Event == onboard.Loaded && entry.Command != nil:
				knownAtLoad[entry.Command.Start] = newest[entry.Nation]
			case entry.Event == onboard.Booted && e.diskLost[satellite].touch(at, at) && e.anyLostLedger():
				clear(newest)
				for m := range revoked {
					revoked[m] = e.commonKnowledge(m, at)
				}
			case entry.Event == onboard.Executed && entry.Command != nil:
				f.Judged++
				if why := e.stale(entry, revoked, knownAtLoad[entry.Command.Start]); why != "" && !e.lostLedger[entry.Nation] {
					f.violate("order %d of nation %d (mandate %d, %s) ran at %s, %s",
						entry.Command.Order, entry.Nation, entry.Mandate, e.window(commandOf(entry)), moment(at), why)
				}
			}
		}
	}
}

func (e *evidence) anyLostLedger() bool {
	for nation := range e.Charter.Nations {
		if e.lostLedger[nation] {
			return true
		}
	}
	return false
}

func (e *evidence) commonKnowledge(m mandate, at time.Duration) bool {
	holders := map[int]bool{}
	for _, c := range e.Certificates {
		if c.Revokes && c.Nation == m.nation && c.Mandate == m.number && c.Seen < at && !e.lostLedger[c.Holder] {
			holders[c.Holder] = true
		}
	}
	return len(holders) >= e.Charter.Majority()
}

func (e *evidence) stale(entry *onboard.Entry, revoked map[mandate]bool, knownAtLoad uint32) string {
	signedUnder := max(entry.Mandate, entry.Command.AdoptedBy)
	if revoked[mandate{entry.Nation, entry.Mandate}] || revoked[mandate{entry.Nation, signedUnder}] {
		return "after the satellite had learned that this mandate was revoked"
	}
	if signedUnder < knownAtLoad {
		return fmt.Sprintf("though mandate %d loaded it after the satellite had learned of mandate %d", signedUnder, knownAtLoad)
	}
	epochs := entry.Command.Epochs
	for t := range e.seconds(commandOf(entry)) {
		var epoch uint32
		if i := slices.IndexFunc(epochs, func(run onboard.LoggedSeconds) bool { return run.Start <= t.at && t.at < run.Start+run.LengthS }); i >= 0 {
			epoch = epochs[i].Epoch
		}
		if t.holder != entry.Nation || t.epoch != epoch {
			return fmt.Sprintf("with epoch %d for second t=%d, which is nation %d's at epoch %d", epoch, t.at-e.Run.Began, t.holder, t.epoch)
		}
	}
	return ""
}
