package web

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/lab/ports/portstest"
	"accord.example/boreal/internal/node"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const testToken = "secret"

// startNode runs a nation of one replica in this process, so that tests can
// reach into its server.
func startNode(t testing.TB) *node.Node {
	c, keys, err := charter.Reference(charter.Size{Nations: 1, Replicas: 1, Stations: 8, Satellites: 24})
	if err == nil {
		err = keys.SignAll(c)
	}
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	if err := replica.Found(dir); err != nil {
		t.Fatal(err)
	}
	n, err := node.Open(node.Config{
		Charter: c, Key: keys.Replicas[0][0], NationKey: keys.Nations[0], Dir: dir, Listen: "127.0.0.1:0",
		Clock: clock.Fixed(clock.Setting{Mission: c.Start, Wall: time.Now()}), Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	runUntilEnd(t, n.Run)
	launchtest.Await(t, 20*time.Second, func(context.Context) error {
		if status := n.Status(); !status.Ready {
			return fmt.Errorf("not ready: %s", status.Waiting)
		}
		return nil
	})
	return n
}

func runUntilEnd(t testing.TB, run func(context.Context) error) {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	ctx := t.Context()
	running.Go(func() {
		if err := run(ctx); err != nil {
			t.Error(err)
		}
	})
}

func startHandler(t testing.TB) (*server, http.Handler) {
	s := newServer(startNode(t), Config{AdminToken: testToken, Log: slog.New(slog.DiscardHandler)}, true)
	handler, err := s.newHandler()
	if err != nil {
		t.Fatal(err)
	}
	return s, handler
}

func ask(ctx context.Context, handler http.Handler, method, target, body string) *httptest.ResponseRecorder {
	r, err := http.NewRequestWithContext(ctx, method, "http://localhost"+target, strings.NewReader(body))
	if err != nil {
		return httptest.NewRecorder()
	}
	r.Header.Set("Authorization", "Bearer "+testToken)
	w := httptest.NewRecorder()
	handler.ServeHTTP(w, r)
	return w
}

func TestOffLoopbackThereIsOnlyTLS(t *testing.T) {
	n := startNode(t)
	port := strings.TrimPrefix(portstest.Addresses(t, 1)[0], "127.0.0.1")
	runUntilEnd(t, func(ctx context.Context) error {
		return Serve(ctx, n, Config{Listen: "0.0.0.0" + port, AdminToken: testToken, Log: slog.New(slog.DiscardHandler)})
	})
	whoami := func(scheme string) error {
		c, err := client.New(client.Config{
			Endpoints: []string{scheme + "://127.0.0.1" + port}, Token: testToken, Keys: []ed25519.PublicKey{n.Charter().Nations[0].Replicas[0].Key},
		})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		_, err = c.Whoami(ctx)
		return err
	}
	if err := whoami("https"); err != nil {
		t.Error(err)
	}
	if err := whoami("http"); err == nil {
		t.Error("it answered in the clear")
	}
}

func TestOnLoopbackAReplicaProvesItsKeyToWhoeverHasKeys(t *testing.T) {
	n, address := startNode(t), portstest.Addresses(t, 1)[0]
	runUntilEnd(t, func(ctx context.Context) error {
		return Serve(ctx, n, Config{Listen: address, AdminToken: testToken, Log: slog.New(slog.DiscardHandler)})
	})
	whoami := func(keys ...ed25519.PublicKey) error {
		c, err := client.New(client.Config{Endpoints: []string{address}, Token: testToken, Keys: keys, NoRetry: true})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		_, err = c.Whoami(t.Context())
		return err
	}
	launchtest.Await(t, 20*time.Second, func(context.Context) error { return whoami() })
	launchtest.Await(t, 20*time.Second, func(context.Context) error { return whoami(n.Charter().Nations[0].Replicas[0].Key) })
	if whoami(n.Charter().Nations[0].Key) == nil {
		t.Error("the token went to a server that had proved none of the keys")
	}
}

func TestOverloadIsTurnedAwayUnreadAndSparesTheOtherSorts(t *testing.T) {
	s, handler := startHandler(t)
	s.orderGate.limit = 1
	const order = `{"id":"a","satellite":0,"duration_s":1}`

	// The first order's body stalls, which keeps it in flight.
	body, rest := io.Pipe()
	slow := httptest.NewRequest(http.MethodPost, "/v1/orders", body)
	slow.Header.Set("Authorization", "Bearer "+testToken)
	var first sync.WaitGroup
	first.Go(func() { handler.ServeHTTP(httptest.NewRecorder(), slow) })
	io.WriteString(rest, "{")

	if w := ask(t.Context(), handler, "POST", "/v1/orders", order); w.Code != 429 || w.Header().Get("Retry-After") != "1" {
		t.Errorf("the second order got %d, %v", w.Code, w.Header())
	}
	if w := ask(t.Context(), handler, "GET", "/v1/orders/a", ""); w.Code != 404 {
		t.Errorf("looking for it got %d %s", w.Code, w.Body)
	}
	if w := ask(t.Context(), handler, "GET", "/metrics", ""); !strings.Contains(w.Body.String(), `boreal_api_turned_away_total{sort="order"} 1`) {
		t.Errorf("the metrics are %s", w.Body)
	}
	rest.Close()
	first.Wait()
	ask(t.Context(), handler, "POST", "/v1/orders", order)
	if w := ask(t.Context(), handler, "GET", "/v1/orders/a", ""); w.Code != 200 {
		t.Errorf("after the gate emptied: %d %s", w.Code, w.Body)
	}
}

func TestEveryReasonHasASentence(t *testing.T) {
	for number, name := range msg.Reason_name {
		if reason := msg.Reason(number); reason != msg.Reason_NO_REASON && sentences[reason].what == "" {
			t.Errorf("%s has none", name)
		}
	}
}

// FuzzRequest checks that whatever is taken for an order can be saved, and shown again.
func FuzzRequest(f *testing.F) {
	c, err := charter.Draft(charter.Size{})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(`{"id":"a","satellite":17,"not_before":"2027-01-01T01:00:00Z","not_after":"2027-01-01T02:00:00+01:00","duration_s":4,"energy_j":800}`)
	f.Add(`{"id":"b","target":[18.9,-69.6],"duration_s":4,"storage_mb":400,"acknowledge":"in_turn","if_short":"queue","note":"<é>"}`)
	f.Fuzz(func(t *testing.T, body string) {
		request, wrong := parseRequest(c, []byte(body))
		if wrong != nil {
			if wrong.Status/100 != 4 {
				t.Fatal(wrong)
			}
			return
		}
		if _, err := json.Marshal(viewOrder(&ledger.Order{Request: request}, 0, 0)); err != nil {
			t.Fatal(err)
		}
	})
}

// FuzzAPI sends any request to a real node, which must neither fail nor panic.
func FuzzAPI(f *testing.F) {
	_, handler := startHandler(f)
	for _, seed := range [][3]string{
		{"POST", "/v1/orders", `{"id":"a","target":[20,70],"duration_s":4,"not_after":"2027-01-01T09:00:00Z"}`},
		{"POST", "/v1/batches", `{"orders":[{"id":"b","satellite":1,"duration_s":4},7]}`},
		{"POST", "/v1/orders/b/cancel", ""},
		{"GET", "/v1/orders?state=held,refused&newest=true&cursor=5&from=2027-01-01T00:00:00Z", ""},
		{"GET", "/v1/claims?nation=0&satellite=1&cursor=0.1&to=2027-01-02T00:00:00Z", ""},
		{"GET", "/v1/claims/0/18446744073709551615", ""},
		{"GET", "/v1/passes?cursor=1798761600.0.0&from=1999-01-01T00:00:00Z&to=8000-01-01T00:00:00Z", ""},
		{"GET", "/v1/satellites/1/quota?from=8000-01-01T00:00:00Z&hours=3", ""},
		{"GET", "/v1/opportunities?lon=20&lat=70&energy_j=999999&cursor=1798761600.1798761600.3", ""},
		{"GET", "/v1/deeds?cursor=1.2.3&in_transit=true", ""},
		{"GET", "/v1/balance?satellite=1&from=1999-01-01T00:00:00Z&to=8000-01-01T00:00:00Z", ""},
		{"GET", "/v1/audit?cursor=3.3", ""},
		{"POST", "/v1/deeds", `{"id":"g","receiver":0,"satellite":1,"hour":"2027-01-01T03:00:00Z","windows":[{"start":"2027-01-01T03:00:00Z","end":"2027-01-01T03:00:09Z"}]}`},
		{"PUT", "/v1/policy", `{"reserve_percent":5,"barred_satellites":[3,1],"retention_s":86400}`},
		{"POST", "/v1/motions", `{"kind":"revoke","nation":0,"satellites":[23],"mandate":1,"reason":"x"}`},
		{"POST", "/v1/motions", `{"kind":"grant","nation":0,"satellites":[23]}`},
		{"POST", "/v1/tokens", `{"name":"desk","role":"task"}`},
		{"DELETE", "/v1/tokens/desk", ""},
	} {
		f.Add(seed[0], seed[1], seed[2])
	}
	f.Fuzz(func(t *testing.T, method, target, body string) {
		if strings.Contains(target, "watch") || strings.Contains(target, "backup") {
			t.Skip("a stream needs a real connection")
		}
		if w := ask(t.Context(), handler, method, target, body); w.Code >= 500 {
			t.Fatalf("%d %s", w.Code, w.Body)
		}
	})
}

// BenchmarkReadingAnOrder is why submit is not an ordinary huma operation. Both
// ways only echo the request.
func BenchmarkReadingAnOrder(b *testing.B) {
	r := newRouter(func(_ route, handle http.HandlerFunc) http.HandlerFunc { return handle })
	serve(r, route{pattern: "POST /huma", id: "huma"},
		func(_ context.Context, in *struct{ Body client.Request }) (client.Request, error) {
			return in.Body, nil
		})
	r.serveRaw(route{pattern: "POST /raw", id: "raw"}, shape{}, func(w http.ResponseWriter, r *http.Request) {
		var in client.Request
		readJSON(w, r, maxOrderBytes, &in)
		writeJSON(w, http.StatusOK, jsonHeader, &in)
	})
	const order = `{"id":"a1","satellite":17,"not_before":"2027-01-01T01:00:00Z","not_after":"2027-01-01T03:00:00Z","duration_s":4,"energy_j":800,"storage_mb":400,"acknowledge":"now"}`
	for _, way := range []string{"huma", "raw"} {
		b.Run(way, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if w := ask(b.Context(), r, "POST", "/"+way, order); w.Code != http.StatusOK {
					b.Fatal(w.Body)
				}
			}
		})
	}
}

func TestAClientsClockIsReadStrictlyAndRefusesNothing(t *testing.T) {
	_, handler := startHandler(t)
	const refused = http.StatusUnprocessableEntity
	for sent, want := range map[string]int{"0": http.StatusOK, "99999999999": http.StatusOK, "1.5": refused, "1799999999000000": refused, "noon": refused} {
		stamped := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.Header.Set(client.TimeHeader, sent)
			handler.ServeHTTP(w, r)
		})
		if w := ask(t.Context(), stamped, http.MethodGet, "/v1/orders", ""); w.Code != want {
			t.Errorf("the time %s got %d %s", sent, w.Code, w.Body)
		}
	}
}

func TestAStandardDateGivesAClientsClockToo(t *testing.T) {
	for date, want := range map[string]time.Time{"Fri, 08 Jan 2027 14:00:00 GMT": time.Date(2027, 1, 8, 14, 0, 0, 0, time.UTC), "noon": {}} {
		if sent, wrong := clientsClock(http.Header{"Date": {date}}); wrong != nil || !sent.Equal(want) {
			t.Errorf("%s was read as %v (%v)", date, sent, wrong)
		}
	}
}

func parseRequest(c *charter.Charter, text []byte) (*ledger.Request, *problem) {
	var in client.Request
	if wrong := decode(text, &in); wrong != nil {
		return nil, wrong
	}
	return checkRequest(c, &in)
}
