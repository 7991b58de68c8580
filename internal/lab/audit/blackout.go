package audit

import (
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

// blackoutsHold wants a satellite to run nothing in a blackout that it knows of, or that a contact
// should have brought it, and a nation to grant nothing in one that it must have heard of. No
// drill lifts a blackout early.
func blackoutsHold(e *evidence, f *Finding) {
	for satellite, log := range e.logs {
		var known [][2]int64
		for _, entry := range log {
			switch {
			case entry.Event == onboard.Booted: // it logs again what it still has
				known = nil
			case entry.Notice != nil:
				known = entry.Notice.Closed
			case entry.Event == onboard.Executed && entry.Command != nil && slices.ContainsFunc(known, e.claimed(commandOf(entry)).touches):
				f.violate("order %d of nation %d (%s) ran in a blackout that its satellite knew of", entry.Command.Order, entry.Nation, e.window(commandOf(entry)))
			}
		}
		for _, n := range e.flights[satellite].blackouts {
			e.holdBlackout(n, f)
		}
	}
}

func (e *evidence) holdBlackout(n record.Notice, f *Finding) {
	f.Judged++
	if e.flights[n.Satellite].lied {
		return
	}
	// Any nation with a mandate carries a notice up, and any learns of it from the satellite.
	contact := func(nation int, since time.Duration) time.Duration {
		at := e.heardFrom(nation, n.Satellite, since)
		if at == never || e.barred(nation, n.Satellite, since, at) || e.restarted[n.Satellite].touch(since, never) ||
			e.clockInDoubt[n.Satellite].touch(since, at) || e.lostLedger[nation] {
			return never
		}
		return at
	}
	aboard := never
	for nation := range e.Charter.Nations {
		aboard = min(aboard, contact(nation, e.heardOf(nation, n)))
	}
	for _, s := range e.grants[n.Satellite] {
		switch {
		case !e.claimed(s.last.Grant).touches(*n.Closed):
		case s.ran != nil && e.logged(s.ran) > aboard:
			f.violate("%v ran in a blackout that should have been on board by %s", e.tell(s), moment(aboard))
		case s.grantedAfter > min(e.heardOf(s.nation, n), contact(s.nation, aboard)):
			f.violate("%v was granted in a blackout that its nation must have heard of; it was announced at %s", e.tell(s), moment(n.Sent))
		}
	}
}
