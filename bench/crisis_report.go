package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/reference"
	"accord.example/boreal/internal/lab/workload"
)

// patience is how long a desk can be kept waiting before an answer is of little use.
const patience = 10 * time.Second

// report reads the grants back, checks them against the answers, and prints the
// figures that a drill would. The nations that were cut off are also shown
// apart, since their waits hide everything else.
func (c *centre) report(ctx context.Context, out io.Writer) error {
	var everCut []int
	var unplayed int
	for _, event := range c.workload.Events {
		switch f := event.Fault; {
		case f == nil || event.At >= c.workload.Header.Ends:
		case f.Do == workload.Cut:
			everCut = append(everCut, f.Nations...)
		case faults[f.Do] == nil:
			unplayed++
		}
	}
	var told []grant
	var all, granted, refused, queued, connected, cutOff waits
	var unanswered, late int
	outcomes := map[workload.Key]reference.Outcome{}
	for key, a := range c.answers {
		outcomes[key] = reference.Outcome{Withdrawn: a.cancelled}
		if a.grant != nil && !a.cancelled {
			told = append(told, *a.grant)
			outcomes[key] = reference.Outcome{Served: true, Satellite: a.grant.Satellite, Start: a.grant.Start}
		}
		if !c.workload.Header.Scored(a.at) {
			continue
		}
		all = append(all, a.wait)
		switch {
		case a.wait == forever:
			unanswered++
		case a.grant != nil:
			granted = append(granted, a.wait)
		case a.queued:
			queued = append(queued, a.wait)
		default:
			refused = append(refused, a.wait)
		}
		if a.wait > patience {
			late++
		}
		if slices.Contains(everCut, key.Nation) {
			cutOff = append(cutOff, a.wait)
		} else {
			connected = append(connected, a.wait)
		}
	}

	saved, err := c.server.Grants(ctx)
	if err != nil {
		return err
	}
	if err := verify(told, saved); err != nil {
		return err
	}
	for _, g := range saved {
		if key := (workload.Key{Nation: g.Nation, ID: g.ID}); c.answers[key].queued && !c.answers[key].cancelled {
			outcomes[key] = reference.Outcome{Served: true, Satellite: g.Satellite, Start: g.Start}
		}
	}
	plan, err := reference.Schedule(c.charter, c.workload, reference.Pooled)
	if err != nil {
		return err
	}
	fill := plan.Score(outcomes).Fill
	fmt.Fprintf(out, "orders %d, granted %d, refused %d, queued %d, unanswered at the end %d, not answered within %v %d\n",
		len(all), len(granted), len(refused), len(queued), unanswered, patience, late)
	fmt.Fprintf(out, "waits\n  all                %v\n  grants             %v\n  refusals           %v\n", all, granted, refused)
	fmt.Fprintf(out, "  nations never cut  %v\n  nations cut off    %v\n", connected, cutOff)
	fmt.Fprintf(out, "fill, if every grant ran: overall %.3f, hot %.3f, worst nation %.3f\n", fill.Overall, fill.Hot, fill.WorstNation)
	if unplayed > 0 {
		fmt.Fprintf(out, "%d faults mean nothing to one server, and were not played\n", unplayed)
	}
	return nil
}
