package audit

import (
	"fmt"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

// This file has what the audit lets pass only because a known bug is still open. A check that fails for
// such a reason calls excuse, so the report still tells of it. Whoever fixes a bug deletes its part.

// A rollback that nothing within reach shows lets a nation spend what it has given, which is a stated limit.
// A record doesn't say what was within reach, so the audit excuses that whenever such a giver had a command of that hour on board.
const bugRolledBack = 60

// Nor does a record show a busy host, for which grantsRun allows.
const bugBusyHost = 60

// An Excused is the violations of one check that are put down to one of the known issues.
type Excused struct {
	Bug     int    `json:"bug"`
	Count   int    `json:"count"`
	Example string `json:"example"`
}

func (f *Finding) excuse(bug int, format string, args ...any) {
	i := slices.IndexFunc(f.Excused, func(x Excused) bool { return x.Bug == bug })
	if i < 0 {
		i, f.Excused = len(f.Excused), append(f.Excused, Excused{Bug: bug, Example: fmt.Sprintf(format, args...)})
	}
	f.Excused[i].Count++
}

// markTainted finds the nations that were given quota in an hour by one that had lost track of it, at first hand or not.
// Such a giver may have spent the same quota on board, where its deed is then refused.
func (e *evidence) markTainted(h *hour, deeds []*deed) {
	for more := true; more; {
		more = false
		for _, d := range deeds {
			if !h.tainted[d.Receiver] && (h.tainted[d.Giver] || e.afterBackup(d) && e.giverSpentOnBoard(d)) {
				h.tainted[d.Receiver], more = true, true
			}
		}
	}
}

// tainted reports whether a grant may rest on quota that its giver also spent.
func (e *evidence) tainted(s *story) bool {
	for h := range e.hoursOf(s.last.Grant) {
		if h.tainted[s.nation] {
			return true
		}
	}
	return false
}

// giverSpentOnBoard reports whether a deed's satellite took a command of its giver's that claims some of its hour.
func (e *evidence) giverSpentOnBoard(d *deed) bool {
	return slices.ContainsFunc(e.logs[d.Satellite], func(entry *onboard.Entry) bool {
		if entry.Nation != d.Giver || entry.Command == nil || entry.Event != onboard.Loaded && entry.Event != onboard.Executed {
			return false
		}
		window := record.Grant{Satellite: d.Satellite, Start: entry.Command.Start, DurationS: entry.Command.DurationS}
		return e.claimed(window).meets([2]int64{d.Hour * 3600, (d.Hour + 1) * 3600})
	})
}

// afterBackup reports whether a deed's giver came back with disks that may not have known of it.
func (e *evidence) afterBackup(d *deed) bool {
	const toSave = time.Second // a follower's disk may be behind its leader's pulse
	return slices.ContainsFunc(e.losses, func(l loss) bool {
		kept := func(p *record.Pulse) bool { return p.LastDeed >= d.Number && p.Answered+toSave <= l.keptTo }
		return l.nation == d.Giver && !slices.ContainsFunc(e.pulses[l.nation], kept)
	})
}
