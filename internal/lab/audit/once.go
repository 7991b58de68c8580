package audit

import (
	"cmp"
	"math"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

// runsOnce reads the satellites' logs, and excuses no second run.
func runsOnce(e *evidence, f *Finding) {
	// A satellite that wakes this late still runs what was due.
	const jitter = 2 * time.Second
	// One whose clock is wrong is held to this by what the owner has vouched for.
	leewayS := 22 + max(5, int64(math.Ceil(e.Run.Speed)))
	type command struct {
		serial
		start int64 // only for a nation that lost its ledger, and may use a serial again
	}
	first := map[command]*onboard.Entry{}
	for _, log := range e.logs {
		var ran []*onboard.Entry
		for _, entry := range log {
			if entry.Event != onboard.Executed || entry.Command == nil {
				continue
			}
			f.Judged++
			ran = append(ran, entry)
			c := entry.Command
			key := command{serial: serial{entry.Nation, c.Order}}
			if e.lostLedger[entry.Nation] {
				key.start = c.Start
			}
			switch earlier := first[key]; {
			case earlier != nil:
				f.violate("order %d of nation %d ran at %s (%s) and again at %s (%s)", c.Order, entry.Nation,
					moment(e.logged(earlier)), e.window(commandOf(earlier)), moment(e.logged(entry)), e.window(commandOf(entry)))
			case entry.At < c.Start || e.Run.Wall(entry.At-1) > e.Run.Wall(c.Start)+jitter:
				f.violate("order %d of nation %d (%s) ran at t=%d", c.Order, entry.Nation, e.window(commandOf(entry)), entry.At-e.Run.Began)
			case e.logged(entry) < e.Run.Wall(c.Start-leewayS):
				f.violate("order %d of nation %d (%s) ran early, at %s", c.Order, entry.Nation, e.window(commandOf(entry)), moment(e.logged(entry)))
			case e.logged(entry) > e.Run.Wall(c.Start+leewayS*5/4)+e.frozenFor(entry) && !e.ownerWasWrong(entry): // replicas read each other's clocks with some lag
				f.violate("order %d of nation %d (%s) ran late, at %s", c.Order, entry.Nation, e.window(commandOf(entry)), moment(e.logged(entry)))
			}
			first[key] = entry
		}
		slices.SortStableFunc(ran, func(a, b *onboard.Entry) int { return cmp.Compare(a.Command.Start, b.Command.Start) })
		for i := 1; i < len(ran); i++ {
			if a, b := ran[i-1], ran[i]; commandOf(a).End() > b.Command.Start {
				f.violate("order %d of nation %d (%s) and order %d of nation %d (%s) ran at once",
					a.Command.Order, a.Nation, e.window(commandOf(a)), b.Command.Order, b.Nation, e.window(commandOf(b)))
			}
		}
	}
}

// ownerWasWrong reports whether one fault had set most of an owner's clocks wrong, and another its
// satellite's, during the boot in which an order ran. Lateness is bounded by the owner's word to that
// boot, and nothing on board could then know better.
func (e *evidence) ownerWasWrong(ran *onboard.Entry) bool {
	var owner, satellite bool
	var booted time.Duration
	for _, entry := range e.logs[ran.Satellite] {
		if entry.Event == onboard.Booted && entry.Boot == ran.Boot {
			booted = e.logged(entry)
		}
	}
	for _, f := range e.Faults {
		if f.Do == record.Skew && f.From <= e.logged(ran) && f.To >= booted {
			owner = owner || slices.Contains(f.Nations, ran.Nation) && 2*len(f.Replicas) > len(e.Charter.Nations[ran.Nation].Replicas)
			satellite = satellite || slices.Contains(f.Satellites, ran.Satellite)
		}
	}
	return owner && satellite
}
