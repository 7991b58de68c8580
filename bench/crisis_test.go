package main

import (
	"os"
	"strings"
	"testing"

	"accord.example/boreal/internal/lab/workload"
)

// everyKind has a history, each wording of an order, uneven links, and faults that the server plays or ignores. It has no end.
const everyKind = `{"accord": {"nations": 3, "satellites": 12, "stations": 9, "speed": 60, "rtt_ms": 2, "mbit_s": 100, "fleet": "physical", "slow_nations": [{"nation": 2, "rtt_ms": 20}]}}
{"at": -900, "order": {"id": "booked", "nation": 0, "satellite": 1, "not_before": 40000, "not_after": 40005, "duration_s": 5, "energy_j": 1000, "storage_mb": 500}}
{"at": -10, "fault": {"do": "cut", "nations": [2], "for": 20}}
{"at": 1, "order": {"id": "waits", "nation": 1, "satellite": 1, "not_before": 40000, "not_after": 40005, "duration_s": 5, "energy_j": 1000, "storage_mb": 500, "if_short": "queue"}}
{"at": 1, "order": {"id": "place", "nation": 2, "target": [20, 60], "sensor": "radar", "not_before": 0, "not_after": 900000, "duration_s": 5, "energy_j": 1000, "storage_mb": 500, "acknowledge": "in_turn"}}
{"at": 2, "order": {"id": "urgent", "nation": 0, "satellite": 1, "not_before": 30000, "not_after": 30100, "duration_s": 5, "energy_j": 1000, "storage_mb": 500, "priority": "urgent"}}
{"at": 2, "order": {"id": "too cheap", "nation": 0, "satellite": 1, "not_before": 0, "not_after": 90000, "duration_s": 5, "energy_j": 1, "storage_mb": 1}}
{"at": 3, "order": {"id": "past", "nation": 0, "target": [0, 0], "not_before": -90, "not_after": -10, "duration_s": 5, "energy_j": 1000, "storage_mb": 500}}
{"at": 4, "fault": {"do": "kill", "nation": 0, "replica": "leader", "for": 10}}
{"at": 4, "fault": {"do": "slow", "nations": [1], "rtt_ms": 30, "for": 10}}
{"at": 5, "cancel": {"id": "never sent", "nation": 0}}
{"at": 240, "cancel": {"id": "booked", "nation": 0}}
`

func TestTheServerPlaysEveryKindOfEvent(t *testing.T) {
	if _, err := os.Stat("/usr/lib/postgresql"); err != nil {
		t.Skip("needs Debian's postgresql")
	}
	w, err := workload.Read(strings.NewReader(everyKind))
	if err != nil {
		t.Fatal(err)
	}
	var report strings.Builder
	if err := playCentrally(t.Context(), w, &report); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"orders 5, granted 2, refused 2, queued 1, unanswered at the end 0", "overall 1.000", "1 faults"} {
		if !strings.Contains(report.String(), want) {
			t.Errorf("the report lacks %q:\n%s", want, &report)
		}
	}
}
