package reference

import (
	"testing"

	"accord.example/boreal/internal/lab/workload"
)

func TestNothingIsPlacedInAClosure(t *testing.T) {
	const closedS = 2 * 3600
	var blackouts, outages []workload.Event
	for i := range 6 {
		blackouts = append(blackouts, workload.Event{Fault: &workload.Fault{Do: workload.Blackout, Satellite: &i, For: closedS}})
		outages = append(outages, workload.Event{Fault: &workload.Fault{Do: workload.Outage, Station: &i, For: closedS}})
	}
	for _, closures := range [][]workload.Event{blackouts, outages} {
		w := generate(t, "smoke", 1)
		w.Events = append(closures, w.Events...)
		first := int64(never)
		for _, outcome := range schedule(t, w, Pooled).Outcomes {
			if outcome.Served {
				first = min(first, outcome.Start)
			}
		}
		if at := first - draft(t, w.Header).Start.Unix(); at < closedS || first == never {
			t.Errorf("%s: the first order starts at t=%d", closures[0].Fault.Do, at)
		}
	}
}
