package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	otlp "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	traces "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/world/charter"
)

// A collector takes traces from every nation.
type collector struct {
	mu    sync.Mutex
	spans []*traces.ResourceSpans
}

func (c *collector) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var request otlp.ExportTraceServiceRequest
	body, err := io.ReadAll(r.Body)
	if cmp.Or(err, proto.Unmarshal(body, &request)) != nil || r.URL.Path != "/v1/traces" {
		w.WriteHeader(http.StatusBadRequest)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.spans = append(c.spans, request.ResourceSpans...)
}

// await returns a trace's root, and the sum of its other spans, once the root has come. It comes last.
func (c *collector) await(t *testing.T, traceID string) (root *traces.Span, parts time.Duration) {
	launchtest.Await(t, time.Minute, func(context.Context) error {
		c.mu.Lock()
		defer c.mu.Unlock()
		parts = 0
		for _, from := range c.spans {
			if !strings.Contains(from.Resource.String(), "Aldmark") {
				t.Fatalf("a partner has spans: %v", from)
			}
			for _, span := range from.ScopeSpans[0].Spans {
				if ours := hex.EncodeToString(span.TraceId) == traceID; ours && span.Name == "order" {
					root = span
				} else if ours {
					parts += time.Duration(span.EndTimeUnixNano - span.StartTimeUnixNano)
				}
				for _, a := range span.Attributes {
					if !slices.Contains(strings.Fields("order.id orders cause step lender asks"), strings.TrimPrefix(a.Key, "boreal.")) {
						t.Fatalf("a span shows %v", a)
					}
				}
			}
		}
		if root == nil {
			return errors.New("the trace has not come")
		}
		return nil
	})
	return root, parts
}

func TestAnOrderNamesItsSlowLenderThroughEachDoor(t *testing.T) {
	const trip, traceID, parentID = time.Second, "4bf92f3577b34da6a3ce929d0e0e4736", "00f067aa0ba902b7"
	traced := new(collector)
	server := httptest.NewServer(traced)
	t.Cleanup(server.Close)
	t.Setenv("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT", server.URL)
	a := launchtest.Start(t, launch.Config{Speed: 1, Size: charter.Size{Nations: 2, Stations: 2}, Links: links.Conditions{RTT: trip}})
	ctx := launchtest.Within(t, 3*time.Minute)
	leader, err := a.LeaderOf(ctx, 0)
	if err != nil {
		t.Fatal(err)
	}
	follower := a.APIs(0)[(leader+1)%3]
	desk, err := client.New(client.Config{Endpoints: []string{follower}, Token: a.Token(0), Timing: true})
	if err != nil {
		t.Fatal(err)
	}
	defer desk.Close()

	borrow := func(ctx context.Context, id string, hoursAhead time.Duration) client.Timing {
		loan, from := client.Request{ID: id, Satellite: new(0), DurationS: 1}, a.Charter.Start.Add(hoursAhead*time.Hour).Unix()
		for block := range a.Charter.Dealt(0, 1, from, from+1800) {
			loan.NotBefore, loan.NotAfter = time.Unix(block.End-1, 0), time.Unix(block.End, 0)
		}
		order, err := desk.Submit(ctx, loan)
		if err != nil {
			t.Fatal(err)
		}
		return *order.Timing
	}
	launchtest.Await(t, time.Minute, func(ctx context.Context) error { // or the cause would be its silence
		status, err := launchtest.Client(t, a, 0).Status(ctx)
		if err == nil && status.Partners[0].AgeMs < 0 {
			return errors.New("the lender has not been heard")
		}
		return err
	})
	borrow(ctx, "first", 30) // which also waits for the lender's claims and connections
	timing := borrow(client.WithTraceParent(ctx, "00-"+traceID+"-"+parentID+"-01"), "loan", 40)
	if timing.Cause != "the lender Brennia" || timing.In(client.PhaseLender) < trip/2 || timing.TraceID != traceID || timing.Replica == leader {
		t.Fatalf("the answer has %+v", timing)
	}

	for _, api := range a.APIs(0) {
		env := []string{"BOREAL_ENDPOINT=" + api, "BOREAL_TOKEN=" + a.Token(0)}
		if said, _ := runBoreal(t, env, "order", "history", "loan"); !regexp.MustCompile(`(?s)most of all for the lender Brennia.*lender +ask +Brennia +1`).MatchString(said) {
			t.Errorf("order history says:\n%s", said)
		}
		if said, _ := runBoreal(t, env, "order", "timing", "loan", "--json"); !strings.Contains(said, fmt.Sprintf(`"wait_us":%d,`, timing.WaitUS)) {
			t.Errorf("the API says %s", said)
		}
	}

	root, parts := traced.await(t, traceID)
	if hex.EncodeToString(root.ParentSpanId) != parentID || parts != timing.Wait() || !strings.Contains(root.String(), "Brennia") {
		t.Errorf("the trace's parts take %v of %v: %v", parts, timing.Wait(), root)
	}
	place, err := desk.Submit(ctx, client.Request{ID: "place", Target: &client.Point{24.9375, 60.125}, Note: "secret"})
	if err != nil || place.Timing.In(client.PhaseSearch) == 0 {
		t.Fatalf("an order for a place has %+v: %v", place.Timing, err)
	}
	if root, _ := traced.await(t, place.Timing.TraceID); regexp.MustCompile(`24\.9|60\.1|secret`).MatchString(root.String()) {
		t.Errorf("a trace shows %v", root)
	}

	response, err := http.Get(follower + "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if text, _ := io.ReadAll(response.Body); !regexp.MustCompile(`boreal_order_phase_seconds_count{phase="lender"} [1-9]`).Match(text) {
		t.Error("no histogram has the lender's time")
	}
}

func TestOnlyAnAdministratorTakesProfilesEvenWithNoStationOrMajority(t *testing.T) {
	t.Parallel()
	a := launchtest.Start(t, launch.Config{Size: charter.Size{Nations: 1, Stations: 1, Satellites: 1}})
	ctx, admin := launchtest.Within(t, 3*time.Minute), launchtest.Client(t, a, 0)
	token, err := admin.CreateToken(ctx, "desk", client.Task)
	if err != nil {
		t.Fatal(err)
	}
	file := filepath.Join(t.TempDir(), "profile")
	if said, ok := runBoreal(t, deskOf(a), "pprof", "heap", file, "--token", token.Secret); ok || !strings.Contains(said, "needs the role") {
		t.Errorf("a desk is told: %s", said)
	}
	for _, down := range []launch.Target{launch.Station(0), launch.Replica(0, 0), launch.Replica(0, 1)} {
		if _, err := a.Kill(ctx, down); err != nil {
			t.Fatal(err)
		}
	}
	for _, args := range []string{"heap", "goroutine", "cpu --seconds=1", "mutex --seconds=1", "trace --seconds=1"} {
		if said, ok := runBoreal(t, deskOf(a), append(append([]string{"pprof", "--replica=2"}, strings.Fields(args)...), file)...); !ok {
			t.Fatalf("%s: %s", args, said)
		}
		if saved, _ := os.ReadFile(file); strings.HasPrefix(args, "trace") {
			if !bytes.HasPrefix(saved, []byte("go 1.")) {
				t.Errorf("the trace begins with %.20q", saved)
			}
		} else if said, err := exec.CommandContext(ctx, "go", "tool", "pprof", "-symbolize=none", "-top", file).CombinedOutput(); err != nil {
			t.Errorf("%s: %s", args, said)
		}
	}
	for args, want := range map[string]string{"cpus": "give one of cpu,", "heap --seconds=3": "one moment", "cpu --seconds=301": "1 to 300", "heap --replica=3": "no replica 3"} {
		if !strings.Contains(args, "--replica") {
			args += " --replica=2"
		}
		if said, ok := runBoreal(t, deskOf(a), append(append([]string{"pprof"}, strings.Fields(args)...), file)...); ok || !strings.Contains(said, want) {
			t.Errorf("%s: %s", args, said)
		}
	}
}
