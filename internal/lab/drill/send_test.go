package drill

import (
	"cmp"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/audit"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/world/charter"
)

// playAgainstStandIn sends orders at a steady rate to a server that refuses
// each once hold lets it, and has nothing in any list.
func playAgainstStandIn(t testing.TB, orders int, perSecond float64, hold func()) *Report {
	c, _, err := charter.Reference(charter.Size{Nations: 1, Replicas: 1, Stations: 1, Satellites: 1})
	if err != nil {
		t.Fatal(err)
	}
	began := time.Now()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var answer any = struct{}{}
		switch {
		case r.URL.Path == "/v1/status":
			answer = client.Status{Ready: true, Speed: 1000, MissionTime: c.Start.Add(1000 * time.Since(began))}
		case r.Method == http.MethodPost:
			var request client.Request
			_ = json.UnmarshalRead(r.Body, &request)
			hold()
			answer = client.Order{ID: request.ID, State: client.Refused, Reason: "no_time"}
		}
		_ = json.MarshalWrite(w, answer)
	}))
	defer server.Close()

	w := &workload.Workload{Header: workload.Header{Nations: 1, Satellites: 1, Stations: 1, Ends: 1000 * float64(orders) / perSecond}}
	for i := range orders {
		order := &workload.Order{ID: fmt.Sprint(i), Satellite: new(0), DurationS: 1}
		w.Events = append(w.Events, workload.Event{At: 1000 * float64(i) / perSecond, Order: order})
	}
	result, err := Running(t.Context(), w, c, client.Profile{Nations: []client.Access{{Endpoints: []string{server.URL}}}}, Options{})
	if err != nil {
		t.Fatal(err)
	}
	report, err := result.Judge()
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestOrdersDoNotWaitForEarlierAnswers(t *testing.T) {
	const orders = 50
	arrived, all := make(chan struct{}, 10*orders), make(chan struct{})
	go func() {
		for range orders {
			<-arrived
		}
		close(all)
	}()
	report := playAgainstStandIn(t, orders, 100, func() {
		arrived <- struct{}{}
		select {
		case <-all:
		case <-t.Context().Done():
		}
	})
	// Nothing is answered until the last order is there, 490 ms after the first was due.
	if refused := report.WaitMs.Refused; refused.N != orders || refused.Max < 490 || report.Unanswered != 0 {
		t.Errorf("waits are %+v with %d unanswered; want all answered, the first after at least 490 ms", refused, report.Unanswered)
	}
	if report.HeldBackMs.N > 0 {
		t.Errorf("orders were held back: %+v", report.HeldBackMs)
	}
}

func TestOrdersHeldBackAreReportedAndTheirWaitsCount(t *testing.T) {
	// 200 a second give the fewest in flight, 256. The last order is due at 1.5 s.
	const orders, inFlight = 300, 256
	var first sync.Once
	answer := make(chan struct{})
	report := playAgainstStandIn(t, orders, 200, func() {
		first.Do(func() { time.AfterFunc(2500*time.Millisecond, func() { close(answer) }) })
		<-answer
	})
	var text strings.Builder
	if err := report.WriteText(&text); err != nil {
		t.Fatal(err)
	}
	if held := report.HeldBackMs; held.N != orders-inFlight || !strings.Contains(text.String(), "44 orders queued in the drill") {
		t.Errorf("held back %+v, want %d; the report says:\n%s", held, orders-inFlight, &text)
	}
	if quickest := slices.MinFunc(report.fates, func(a, b audit.Fate) int { return cmp.Compare(a.Wait, b.Wait) }); quickest.Wait < time.Second {
		t.Errorf("order %s is said to have waited %v, though none was answered within a second", quickest.ID, quickest.Wait)
	}
}

func BenchmarkSending20000OrdersASecond(b *testing.B) {
	for b.Loop() {
		report := playAgainstStandIn(b, 100_000, 20_000, func() {})
		b.ReportMetric(report.SentLateMs.P99, "p99-late-ms")
		b.ReportMetric(report.WaitMs.Refused.P99, "p99-wait-ms")
	}
}
