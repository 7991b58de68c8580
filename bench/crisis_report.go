package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/reference"
	"accord.example/boreal/internal/lab/workload"
)

// patience is how long a desk can be kept waiting before an answer is of little use.
const patience = 10 * time.Second

// A centralReport has the figures that a drill would give, under the same names. The orders
// of a nation that is cut off wait for its link, which hides everything else, so the waits
// are also given without them.
type centralReport struct {
	Orders     int            `json:"orders"`
	Granted    int            `json:"granted"`
	Unanswered int            `json:"unanswered"`
	Late       int            `json:"late"` // not answered within patience
	Waits      answerWaits    `json:"wait_ms"`
	Connected  answerWaits    `json:"connected_wait_ms"` // of orders that met no cut while they waited
	NeverCut   answerWaits    `json:"never_cut_wait_ms"` // of nations that no cut struck
	Fill       reference.Fill `json:"fill"`              // if every grant ran
}

// answerWaits sorts waits by their answers. An unanswered order is in neither class.
type answerWaits struct{ all, granted, refused waits }

func (w *answerWaits) add(a *answer) {
	w.all = append(w.all, a.wait)
	switch {
	case a.grant != nil:
		w.granted = append(w.granted, a.wait)
	case a.wait != forever:
		w.refused = append(w.refused, a.wait)
	}
}

// MarshalJSON adds the median of all, and the worst p99 of any class.
func (w answerWaits) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{
		"all": w.all, "granted": w.granted, "refused": w.refused, "p50": w.all.ms(0.5),
		"worst_p99": max(w.all.ms(0.99), w.granted.ms(0.99), w.refused.ms(0.99)),
	})
}

func (r *centralReport) print(out io.Writer) {
	fmt.Fprintf(out, "orders %d, granted %d, refused %d, unanswered at the end %d, not answered within %v %d\n",
		r.Orders, r.Granted, len(r.Waits.refused), r.Unanswered, patience, r.Late)
	fmt.Fprintf(out, "waits\n  all                %v\n  grants             %v\n  refusals           %v\n", r.Waits.all, r.Waits.granted, r.Waits.refused)
	fmt.Fprintf(out, "  while connected    %v\n  nations never cut  %v\n", r.Connected.all, r.NeverCut.all)
	fmt.Fprintf(out, "fill, if every grant ran: overall %.3f, hot %.3f, worst nation %.3f\n", r.Fill.Overall, r.Fill.Hot, r.Fill.WorstNation)
}

// report reads the grants back, checks them against the answers, and works out the figures.
func (c *centre) report(ctx context.Context) (*centralReport, error) {
	h := c.workload.Header
	cuts := make([][]workload.Event, h.Nations)
	for _, event := range c.workload.Events {
		if f := event.Fault; f != nil && f.Do == workload.Cut && event.At < h.Ends {
			for _, nation := range f.Nations {
				cuts[nation] = append(cuts[nation], event)
			}
		}
	}
	r := new(centralReport)
	var told []grant
	outcomes := map[workload.Key]reference.Outcome{}
	for key, a := range c.answers {
		outcomes[key] = reference.Outcome{Withdrawn: a.cancelled}
		if a.grant != nil && !a.cancelled {
			told = append(told, *a.grant)
			outcomes[key] = reference.Outcome{Served: true, Satellite: a.grant.Satellite, Start: a.grant.Start}
		}
		if !h.Scored(a.at) {
			continue
		}
		r.Waits.add(a)
		if a.wait > patience {
			r.Late++
		}
		if len(cuts[key.Nation]) == 0 {
			r.NeverCut.add(a)
		}
		if !slices.ContainsFunc(cuts[key.Nation], func(cut workload.Event) bool {
			return a.at < cut.At+cut.Fault.For && cut.At < a.at+a.wait.Seconds()*h.Speed
		}) {
			r.Connected.add(a)
		}
	}
	r.Orders, r.Granted = len(r.Waits.all), len(r.Waits.granted)
	r.Unanswered = r.Orders - r.Granted - len(r.Waits.refused)

	saved, err := c.server.Grants(ctx)
	if err != nil {
		return nil, err
	}
	if err := verify(told, saved); err != nil {
		return nil, err
	}
	plan, err := reference.Schedule(c.charter, c.workload, reference.Pooled)
	if err != nil {
		return nil, err
	}
	r.Fill = plan.Score(outcomes).Fill
	return r, nil
}
