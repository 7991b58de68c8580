package web

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/access"
	"accord.example/boreal/internal/web/stapi"
)

// send takes "METHOD PATH BODY", and then the names and values of headers. It reads a stream for ten seconds.
func (k *keptNation) send(request string, headers ...string) *httptest.ResponseRecorder {
	ctx, cancel := context.WithTimeout(k.Context(), 10*time.Second)
	defer cancel()
	parts := append(strings.SplitN(request, " ", 3), "")
	return ask(ctx, withoutDeadlines(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for header := range slices.Chunk(headers, 2) {
			r.Header.Set(header[0], header[1])
		}
		k.handler.ServeHTTP(w, r)
	})), parts[0], parts[1], parts[2])
}

// getAhead stops one of the two stations, and commits a change that no quorum can then have.
func (k *keptNation) getAhead(stopStation func()) {
	stopStation()
	_, err := k.node.Do(k.Context(), &ledger.Command{By: access.Bootstrap, Does: &ledger.Command_Policy{Policy: &ledger.Policy{ReservePercent: 1}}})
	k.must(err)
}

// unheld says why some routes answer while the stations lack a change. The lists in confirm.go have the rest.
var unheld = map[string]string{
	"/":                 "it finds no route",
	"GET /{$}":          "it is the same for all",
	"GET /console/":     "it is the same for all",
	"GET /docs":         "it is the same for all",
	"GET /openapi.json": "it is the same for all",
	"GET /stapi":        "it is the same for all",
	"GET /stapi/{$}":    "it is the same for all",
	"GET /healthz":      "operators need it just then",
	"GET /readyz":       "operators need it just then",
	"GET /metrics":      "operators need it just then",
	"GET /v1/backup":    "what is restored from it halts, and vouches for nothing",

	"GET /v1/keepers/verification": "it shows only sizes, and is about the keepers themselves",
	"GET /v1/profiles/{kind}":      "it has nothing from the ledger, and operators need it just then",
}

// requestsFor returns some that a route takes for well-formed.
func (k *keptNation) requestsFor(pattern, id string) (requests []string) {
	const atSTAPI = ` {"datetime":"2027-01-01T00:00:00Z/2027-01-02T00:00:00Z","geometry":{"type":"Point","coordinates":[20,70]}}`
	for _, write := range lateCopies(k.charter) {
		if write.operation == id {
			requests = append(requests, write.write)
		}
	}
	plain := regexp.MustCompile(`\{\w+\}`).ReplaceAllString(strings.Replace(pattern, "{id}", "a", 1), "0")
	switch {
	case requests != nil:
		return requests
	case rehearsals[id] != "":
		return []string{rehearsals[id]}
	case id == "list-opportunities":
		return []string{plain + "?lon=20&lat=70"}
	case strings.HasPrefix(pattern, "POST "+stapiPath):
		return []string{plain + atSTAPI}
	case strings.HasPrefix(pattern, "GET "+stapiPath+"/orders/"):
		return []string{plain, strings.Replace(plain, "/a", "/a~"+stapi.CampaignProduct, 1)}
	}
	return []string{plain}
}

func TestEveryRouteWaitsForTheStationsOrIsListed(t *testing.T) {
	requests := map[string]string{} // and their patterns
	withKeptNation(t, func(k *keptNation) {
		k.found()
		r := k.handler.(*router)
		for _, pattern := range r.mux.patterns {
			if id := r.routes[pattern].id; unheld[pattern] == "" && !slices.Contains(unheldRoutes, id) && !slices.Contains(stationRoutes, id) {
				for _, request := range k.requestsFor(pattern, id) {
					requests[request] = pattern
				}
			}
		}
		for pattern := range unheld {
			if !slices.Contains(r.mux.patterns, pattern) {
				k.Errorf("%s is listed, and not served", pattern)
			}
		}
	})
	for request, pattern := range requests {
		t.Run(strings.ReplaceAll(pattern, "/", "_"), func(t *testing.T) {
			withKeptNation(t, func(k *keptNation) {
				_, stopStation, _ := k.startStation(0), k.startStation(1), k.found()
				if strings.HasPrefix(request, "GET") || strings.Contains(request, "cancel") || strings.Contains(request, "replaces") {
					k.expect(http.StatusCreated, "POST", "/v1/orders", k.farOrder("a"))
					k.expect(http.StatusCreated, "POST", "/v1/campaigns", `{"id":"a","geometry":{"type":"Point","coordinates":[20,70]},"not_before":"2027-02-01T00:00:00Z"}`)
				}
				k.getAhead(stopStation)
				if w := k.send(request); w.Code != http.StatusServiceUnavailable {
					k.Fatalf("%.100s got %d %.200s", request, w.Code, w.Body)
				}
				k.startStation(1)
				time.Sleep(15 * time.Second)
				if w := k.send(request); w.Code >= http.StatusInternalServerError {
					k.Errorf("%.100s fails with every station too: %d %.200s", request, w.Code, w.Body)
				}
			})
		})
	}
}

// A pausedReader calls meanwhile as the first of an answer comes.
type pausedReader struct {
	endlessRecorder
	meanwhile func()
}

func (r *pausedReader) Write(data []byte) (int, error) {
	if meanwhile := r.meanwhile; meanwhile != nil {
		r.meanwhile = nil
		meanwhile()
	}
	return r.endlessRecorder.Write(data)
}

func TestEveryPageOfAnExportWaitsForTheStations(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		_, stopStation, stop := k.startStation(0), k.startStation(1), k.found()
		stop()
		k.found()
		k.newLife() // whose first page is marked as incomplete, so that no later page's mark is what ends the export
		for batch := range pageItems/client.MaxBatch + 1 {
			orders := make([]client.Request, client.MaxBatch)
			for i := range orders {
				orders[i] = client.Request{ID: fmt.Sprint(batch, "-", i), Satellite: new(0), EnergyJ: 1 << 30}
			}
			body, _ := json.Marshal(client.Batch{Orders: orders})
			k.expect(http.StatusOK, "POST", "/v1/batches", string(body))
		}
		if lines := strings.Count(k.send("GET /v1/export").Body.String(), "\n"); lines != 1+pageItems+client.MaxBatch+1 {
			k.Fatalf("the whole export has %d lines", lines)
		}
		got := httptest.NewRecorder()
		defer func() {
			if lines := strings.Count(got.Body.String(), "\n"); recover() != http.ErrAbortHandler || lines > 1+pageItems {
				k.Errorf("the export went on to line %d, or its connection did not break", lines)
			}
		}()
		ask(k.Context(), http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			k.handler.ServeHTTP(&pausedReader{endlessRecorder{got}, func() { k.getAhead(stopStation) }}, r)
		}), "GET", "/v1/export", "")
	})
}

var eventIDLine = regexp.MustCompile(`(?m)^id: (.*)$`)

func (k *keptNation) firstEventID() string {
	found := eventIDLine.FindStringSubmatch(k.send("GET /v1/watch").Body.String())
	if found == nil {
		return ""
	}
	return found[1]
}

func TestAWatchReplaysNothingThatTheStationsLack(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		_, stopStation, _ := k.startStation(0), k.startStation(1), k.found()
		before := k.firstEventID()
		stopStation()
		k.expect(http.StatusServiceUnavailable, "POST", "/v1/orders", k.farOrder("a"))
		if w := k.send("GET /v1/watch", client.LastEventHeader, before); w.Code != http.StatusServiceUnavailable {
			k.Errorf("the watch got %d %.200s", w.Code, w.Body)
		}
		k.startStation(1)
		time.Sleep(15 * time.Second)
		if w := k.send("GET /v1/watch", client.LastEventHeader, before); !strings.Contains(w.Body.String(), `"id":"a"`) {
			k.Errorf("with both stations the watch got %d %.200s", w.Code, w.Body)
		}
	})
}

func TestAWatchsIDsEndWithTheNationsLife(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		resume := func(when, id string, want int) {
			if w := k.send("GET /v1/watch", client.LastEventHeader, id); id == "" || w.Code != want {
				k.Errorf("%s, a watch from %q got %d %.200s", when, id, w.Code, w.Body)
			}
		}
		_, _, stop := k.startStation(0), k.startStation(1), k.found()
		first := k.firstEventID() // a position that every ledger has
		k.expect(http.StatusCreated, "POST", "/v1/orders", k.farOrder("a"))
		resume("in its own life", first, http.StatusOK)
		stop()

		k.found()
		resume("in the halt", first, http.StatusGone)
		if text := k.send("GET /v1/watch").Body.String(); eventIDLine.MatchString(text) || !strings.Contains(text, "alive") {
			k.Errorf("a halted nation's stream is %.100q", text)
		}
		k.newLife()
		resume("in the next life", first, http.StatusGone)
		resume("in the next life", k.firstEventID(), http.StatusOK)
	})
}

func TestANewLifeSaysThatItsExportsCampaignsAndBalancesMayBeIncomplete(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		expect := func(marked bool) {
			if why := k.send("GET /v1/export").Header().Get(client.IncompleteHeader); (why != "") != marked {
				k.Errorf("an export is marked with %q", why)
			}
			for _, path := range []string{"/v1/campaigns", "/v1/balance", stapiPath + "/products/" + stapi.CampaignProduct + "/orders"} {
				if said := k.expect(http.StatusOK, "GET", path, ""); strings.Contains(said, `incomplete":`) != marked {
					k.Errorf("that %s is marked is %v", path, !marked)
				}
			}
		}
		_, _, stop := k.startStation(0), k.startStation(1), k.found()
		expect(false)
		stop()
		k.found()
		k.newLife()
		expect(true)
	})
}
