// Package audit holds the record of a drill against each of Boreal's promises,
// and works out the figures of the drill's report.
//
// It shares no decision with the system that it judges. It takes the charter's
// deal, shares and orbits as given, and replays deeds second by second on plain arrays.
//
// A violation is never a guess. A request without an answer may have taken
// effect or not, and an event is known only to lie between two moments; where
// that leaves any innocent reading of the record, the audit takes it. The one
// exception is catching up, which a replica has to show in time.
//
// A nation that lost the disks of all its replicas at once is judged only on
// keeping its orders, on nothing running twice or at once, and on whether it stops granting.
package audit

import (
	"fmt"
	"sync"

	"accord.example/boreal/internal/lab/record"
)

// A check is one promise, and the search for its violations.
type check struct {
	name, promise string
	needsLogs     bool
	run           func(*evidence, *Finding)
}

var checks = []check{
	{"saved_orders_survive", "An answer is never taken back, and a saved order is never lost.", false, savedOrdersSurvive},
	{"grants_match_requests", "An order gets what a client asked for, and nothing else.", false, grantsMatchRequests},
	{"targets_in_view", "An order for a point gets a window in which its satellite sees it, within its angle.", false, targetsInView},
	{"targets_are_lit", "An optical image gets a window in which the sun is as high as its order asks.", false, targetsAreLit},
	{"darkness_is_true", "Darkness is blamed only where there is no light.", false, darknessIsTrue},
	{"time_to_slew", "A satellite has time to turn before each order.", false, timeToSlew},
	{"blackouts_hold", "Nothing is granted or run in a blackout that has been heard of.", false, blackoutsHold},
	{"outages_hold", "A closed station flies nothing, and no grant counts on it.", false, outagesHold},
	{"orders_end", "A saved order is executed or reported ended, never silently dropped.", true, ordersEnd},
	{"endings_are_true", "An order reported executed ran; one reported otherwise did not.", true, endingsAreTrue},
	{"data_is_true", "An order says when and where its data came down, and no more than is known.", true, dataIsTrue},
	{"no_overlap", "No two grants overlap in time, energy or storage.", false, noOverlap},
	{"within_quota", "Nothing is granted beyond its owner's quota.", false, withinQuota},
	{"cut_off_keeps_granting", "A nation that is cut off goes on granting its own quota.", false, cutOffKeepsGranting},
	{"working_nations_grant", "A nation whose faults have ended answers, and grants its own quota.", false, workingNationsGrant},
	{"refusals_name_the_missing", "A refusal for want of an answer is retryable, and names only those who were silent.", false, refusalsNameTheMissing},
	{"transfers_are_whole", "A deed moves all or nothing, once, and quotas never sum above capacity.", false, transfersAreWhole},
	{"stale_never_runs", "A satellite runs no stale epoch, and no mandate that it knows is revoked.", true, staleNeverRuns},
	{"revocations_hold", "Only a majority revokes, and a nation that knows stops granting.", false, revocationsHold},
	{"retirements_hold", "A nation that knows of a satellite's retirement grants nothing beyond it.", false, retirementsHold},
	{"runs_once", "A satellite runs an order once, in its window, and one at a time.", true, runsOnce},
	{"acknowledgment_order", "An owner's orders run in the order that its clients saw them acknowledged.", false, acknowledgmentOrder},
	{"own_orders_at_once", "Every replica shows an owner its latest word on an order.", false, ownOrdersAtOnce},
	{"partners_within_10s", "Partners see an order within 10 s of being connected.", false, partnersWithin10s},
	{"lost_ledger_halts", "A nation that has lost its ledger stops granting once it can know.", false, lostLedgerHalts},
	{"grants_run", "Grants run if no fault stands in their way.", true, grantsRun},
	{"enough_happened", "The drill went as planned, and tried enough to mean something.", false, enoughHappened},
}

// A Finding is the outcome of one check.
type Finding struct {
	Check      string    `json:"check"`
	Promise    string    `json:"promise"`
	Judged     int       `json:"judged"` // how many things it looked at
	Violations int       `json:"violations"`
	Examples   []string  `json:"examples,omitempty"` // the first few violations
	Excused    []Excused `json:"excused,omitempty"`  // these are not among them
	Stalled    int       `json:"stalled,omitempty"`  // nor are these delays, which a stall of the host explains
}

const mostExamples = 10

func (f *Finding) violate(format string, args ...any) {
	if f.Violations++; len(f.Examples) < mostExamples {
		f.Examples = append(f.Examples, fmt.Sprintf(format, args...))
	}
}

// A Verdict is all that the audit makes of a record.
type Verdict struct {
	Findings   []Finding
	Violations int
	Figures    Figures
	Fates      []Fate // of each order that was sent during the run, by when it was due
}

// Audit judges a record, and leaves it as it is. It returns an error only for
// a record that names what its charter lacks.
func Audit(r *record.Record) (*Verdict, error) {
	if err := r.Validate(); err != nil {
		return nil, fmt.Errorf("the record makes no sense: %w", err)
	}
	e := gather(r)
	v := &Verdict{Findings: make([]Finding, len(checks))}
	var work sync.WaitGroup
	for i, c := range checks {
		v.Findings[i] = Finding{Check: c.name, Promise: c.promise}
		if !c.needsLogs || len(r.SatelliteLog) > 0 { // enough_happened misses the logs
			work.Go(func() { c.run(e, &v.Findings[i]) })
		}
	}
	v.Fates = e.fates()
	v.Figures = e.measure(v.Fates)
	work.Wait()
	e.weighStalls(r, v.Findings)
	for _, f := range v.Findings {
		v.Violations += f.Violations
	}
	return v, nil
}
