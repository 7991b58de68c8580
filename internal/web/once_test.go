package web

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/orbit"
)

// sendWrite sends "METHOD PATH BODY" with a write id, unless that is empty, until the answer is final.
func (d *loneNation) sendWrite(t *testing.T, id, request string) (w *httptest.ResponseRecorder) {
	t.Helper()
	parts := append(strings.SplitN(request, " ", 3), "")
	marked := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if id != "" {
			r.Header.Set(client.WriteHeader, id)
		}
		d.handler.ServeHTTP(w, r)
	})
	launchtest.Await(t, time.Minute, func(context.Context) error {
		if w = ask(t.Context(), marked, parts[0], parts[1], parts[2]); w.Code >= http.StatusTooManyRequests {
			return fmt.Errorf("%s got %d %s", request, w.Code, w.Body)
		}
		return nil
	})
	return w
}

// decisions returns all that the token has changed, by the audit trail.
func (d *loneNation) decisions(t *testing.T) []client.Act {
	t.Helper()
	var page client.Page[client.Act]
	if w := d.sendWrite(t, "read", "GET /v1/audit?limit=1000"); w.Code != http.StatusOK || json.Unmarshal(w.Body.Bytes(), &page) != nil {
		t.Fatal(w.Body)
	}
	return slices.DeleteFunc(page.Items, func(act client.Act) bool { return act.By != "bootstrap" })
}

// An operation is a route as /openapi.json describes it.
type operation struct {
	ID           string      `json:"operationId"`
	Parameters   []parameter `json:"parameters"`
	method, path string
}

type parameter struct {
	Name string `json:"name"`
	In   string `json:"in"`
}

func operations(t *testing.T, handler http.Handler) (all []operation) {
	var described struct {
		Paths map[string]map[string]operation `json:"paths"`
	}
	if err := json.Unmarshal(ask(t.Context(), handler, http.MethodGet, "/openapi.json", "").Body.Bytes(), &described); len(described.Paths) == 0 {
		t.Fatalf("no operation is described (%v)", err)
	}
	for path, methods := range described.Paths {
		for method, op := range methods {
			op.method, op.path = strings.ToUpper(method), path
			all = append(all, op)
		}
	}
	return all
}

// A lateCopy is a write that gets its answer, some later writes, and then a copy of the first.
type lateCopy struct {
	operation string
	before    []string
	write     string
	status    int
	later     []string
}

func lateCopies(c *charter.Charter) []lateCopy {
	orbits := func(moveDeg float64) string {
		entry := orbit.Entry{Name: c.Satellites[0].Name, Elements: c.Satellites[0].Orbit}
		entry.Elements.InclinationDeg += moveDeg
		body, _ := json.Marshal(client.OrbitFile{Text: string(orbit.OMM([]orbit.Entry{entry})), Force: true})
		return "POST /v1/orbits " + string(body)
	}
	const (
		closeSatellite, openSatellite = `POST /v1/satellites/0/close {"reason":"burn"}`, `POST /v1/satellites/0/open {}`
		closeStation, openStation     = `POST /v1/stations/0/close {"reason":"ice"}`, `POST /v1/stations/0/open {}`
		makeToken, revokeToken        = `POST /v1/tokens {"name":"desk","role":"task"}`, `DELETE /v1/tokens/desk`
		revoke, grant                 = `POST /v1/motions {"kind":"revoke","nation":0}`, `POST /v1/motions {"kind":"grant","nation":0}`
		cancel                        = `POST /v1/orders/a/cancel`
	)
	tomorrow := c.Start.Add(24 * time.Hour).Format(time.RFC3339)
	order := fmt.Sprintf(`{"id":"a","satellite":0,"not_before":%q,"if_short":"queue"}`, tomorrow)
	replacement := fmt.Sprintf(`{"id":"b","satellite":0,"not_before":%q,"replaces":["a"]}`, tomorrow)
	// It begins so late that it orders nothing meanwhile.
	startCampaign := fmt.Sprintf(`POST /v1/campaigns {"id":"a","geometry":{"type":"Point","coordinates":[20,70]},"not_before":%q}`, c.Start.AddDate(0, 1, 0).Format(time.RFC3339))
	const cancelCampaign = "POST /v1/campaigns/a/cancel"
	addStation := fmt.Sprintf(`POST /v1/roster/stations {"name":"New","position":[10,70],"mask_deg":5,"antennas":1,"address":"127.0.0.1:9","key":%q}`,
		base64.StdEncoding.EncodeToString([]byte(strings.Repeat("k", 32))))
	addKeeper := fmt.Sprintf(`POST /v1/roster/keepers {"name":"New","address":"127.0.0.1:9","key":%q}`, base64.StdEncoding.EncodeToString([]byte(strings.Repeat("k", 32))))
	moveStation := func(port int) string {
		return fmt.Sprintf(`PUT /v1/roster/stations/0 {"address":"127.0.0.1:%d"}`, port)
	}
	return []lateCopy{
		{"submit-order", nil, "POST /v1/orders " + order, 201, []string{cancel}},
		{"submit-batch", nil, `POST /v1/batches {"orders":[` + order + `]}`, 200, []string{cancel}},
		{"cancel-order", nil, cancel, 404, []string{"POST /v1/orders " + order}},
		{"submit-order", nil, "POST /v1/orders " + replacement, 409, []string{"POST /v1/orders " + order}},
		{"submit-order", []string{"POST /v1/orders " + order}, "POST /v1/orders " + replacement, 201, []string{"POST /v1/orders/b/cancel"}},
		{"submit-batch", nil, `POST /v1/batches {"all_or_nothing":true,"orders":[{"id":"a","satellite":0,"priority":"urgent"}]}`, 200, []string{cancel}},
		{"cancel-orders", nil, `POST /v1/cancellations {"ids":["b","a"]}`, 200, []string{"POST /v1/orders " + order}},
		{"start-campaign", nil, startCampaign, 201, []string{cancelCampaign}},
		{"cancel-campaign", nil, cancelCampaign, 404, []string{startCampaign}},
		{"cancel-campaign", []string{startCampaign}, cancelCampaign, 200, nil},
		{"close-satellite", nil, closeSatellite, 200, []string{openSatellite}},
		{"open-satellite", []string{closeSatellite}, openSatellite, 200, []string{closeSatellite}},
		{"close-station", nil, closeStation, 200, []string{openStation}},
		{"open-station", []string{closeStation}, openStation, 200, []string{closeStation}},
		{"load-orbits", nil, orbits(0.01), 200, []string{orbits(0.02)}},
		{"set-policy", nil, `PUT /v1/policy {"reserve_percent":5}`, 200, []string{`PUT /v1/policy {"reserve_percent":6}`}},
		{"create-token", nil, makeToken, 201, []string{revokeToken}},
		{"revoke-token", nil, revokeToken, 404, []string{makeToken}},
		{"change-replica", nil, `PUT /v1/roster/replicas/0 {"api":"127.0.0.1:7"}`, 200, []string{`PUT /v1/roster/replicas/0 {"api":"127.0.0.1:8"}`}},
		{"change-station", nil, moveStation(7), 200, []string{moveStation(8)}},
		{"change-station", []string{moveStation(7)}, moveStation(7), 200, []string{moveStation(8)}}, // it found nothing to change
		{"add-station", nil, addStation, 200, []string{"DELETE /v1/roster/stations/4"}},
		{"add-keeper", nil, addKeeper, 200, []string{"DELETE /v1/roster/stations/4"}},
		{"choose-keepers", nil, `PUT /v1/keepers {"stations":[]}`, 200, []string{moveStation(7), `PUT /v1/keepers {"stations":[0]}`}},
		{"choose-alone", nil, `PUT /v1/keepers/alone {"goes_alone":"centre"}`, 200, []string{`PUT /v1/keepers/alone {"goes_alone":"keepers"}`}},
		{"appeal", nil, fmt.Sprintf(`POST /v1/keepers/appeal {"stations":[4],"key":%q}`, base64.StdEncoding.EncodeToString([]byte(strings.Repeat("k", 32)))), 422, []string{addStation}},
		{"remove-station", nil, "DELETE /v1/roster/stations/4", 422, []string{addStation}},
		{"propose", nil, revoke, 200, []string{grant}},
		{"recover", nil, "POST /v1/recover", 409, []string{revoke}},
		{"propose-fleet-change", nil, `POST /v1/fleet-changes {"retire":[1]}`, 200, nil},
		// A nation alone can't set these up so that a copy would do harm. The test still sees that the ledger has ended each.
		{"vote", nil, "POST /v1/motions/none/votes", 404, []string{revoke}},
		{"vote-on-fleet", nil, "POST /v1/fleet-changes/none/votes", 404, nil},
		{"give", nil, fmt.Sprintf(`POST /v1/deeds {"id":"g","receiver":0,"satellite":0,"hour":%q,"seconds":1}`, tomorrow), 422, nil},
		{"set-time", nil, fmt.Sprintf(`POST /v1/time {"now":%q,"reason":"checked"}`, c.Start.Format(time.RFC3339)), 200, nil},
	}
}

// rehearsals has a request for each operation that is a POST, and changes nothing.
var rehearsals = map[string]string{
	"dry-run":          `POST /v1/dry-runs {"orders":[{"id":"b","satellite":0,"replaces":["a"]}]}`,
	"check-order-file": `POST /v1/order-files {"text":"id,satellite\nb,0"}`,
	"preview-campaign": `POST /v1/campaigns/preview {"geometry":{"type":"Point","coordinates":[20,70]}}`,
}

func TestARehearsalChangesNothing(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		_, _, _ = k.startStation(0), k.startStation(1), k.found()
		k.expect(http.StatusCreated, "POST", "/v1/orders", k.farOrder("a"))
		trail := k.expect(http.StatusOK, "GET", "/v1/audit", "")
		for _, request := range rehearsals {
			if w := k.send(request); w.Code != http.StatusOK || k.expect(http.StatusOK, "GET", "/v1/audit", "") != trail {
				k.Errorf("%s got %d %s, or is in the audit trail", request, w.Code, w.Body)
			}
		}
	})
}

func TestOneWriteCancelsEveryOrderOfItsBatchAndItsCopyNoOther(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		_, _, _ = k.startStation(0), k.startStation(1), k.found()
		ids := []string{"later"}
		for i := range cancelsPerCommit + 2 {
			ids = append(ids, fmt.Sprint(i))
			k.expect(http.StatusAccepted, "POST", "/v1/orders", fmt.Sprintf(`{"id":"%d","satellite":0,"duration_s":1,"acknowledge":"in_turn","not_before":"2027-01-02T00:00:00Z"}`, i))
		}
		body, _ := json.Marshal(client.Cancellations{IDs: ids})
		for _, want := range []string{client.CodeNotFound, client.CodeAlreadyDone} {
			var answer client.Results
			k.must(json.Unmarshal(k.send("POST /v1/cancellations "+string(body), client.WriteHeader, "once").Body.Bytes(), &answer))
			if len(answer.Results) != len(ids) || answer.Results[0].Problem == nil || answer.Results[0].Problem.Code != want {
				k.Fatalf("the order that came later did not get %s: %+.1v", want, answer)
			}
			for i, result := range answer.Results[1:] {
				if result.Order == nil || result.Order.State != client.Cancelled {
					k.Fatalf("order %d got %+v", i, result)
				}
			}
			k.expect(http.StatusCreated, "POST", "/v1/orders", k.farOrder("later"))
		}
		if o := k.answer("GET", "/v1/orders/later", ""); o.State != client.Accepted {
			k.Errorf("the order that came later is %s", o.State)
		}
	})
}

func TestACampaignThatWasRefusedStartsByNoLateCopy(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		_, _, _ = k.startStation(0), k.startStation(1), k.found()
		request := fmt.Sprintf(`POST /v1/campaigns {"id":"a","geometry":{"type":"Point","coordinates":[20,70]},"not_after":%q}`, k.charter.Start.Add(366*24*time.Hour+time.Minute).Format(time.RFC3339))
		first := k.send(request, client.WriteHeader, "once")
		k.clock.Set(clock.Setting{Mission: k.charter.Start.Add(2 * time.Minute)})
		time.Sleep(5 * time.Second)
		if late := k.send(request, client.WriteHeader, "once"); first.Code != http.StatusUnprocessableEntity || late.Body.String() != first.Body.String() {
			k.Errorf("it got %d %s, and its copy %d %s", first.Code, first.Body, late.Code, late.Body)
		}
		if other := k.send(request, client.WriteHeader, "another"); other.Code != http.StatusCreated {
			k.Errorf("a new write got %d %s", other.Code, other.Body)
		}
	})
}

func TestALateCopyOfAnyWriteChangesNothing(t *testing.T) {
	t.Parallel()
	size := charter.Size{Nations: 1, Stations: 4, Satellites: 2}
	first := startLoneNation(t, size, 0)
	cases := lateCopies(first.node.Charter())
	for _, op := range operations(t, first.handler) {
		// An upgrade names the restart that it means, and ends the process. TestTheNextRelease repeats it.
		if op.method != http.MethodGet && op.ID != "upgrade" && rehearsals[op.ID] == "" && !slices.ContainsFunc(cases, func(c lateCopy) bool { return c.operation == op.ID }) {
			t.Errorf("%s %s writes, and lateCopies has no case for it", op.method, op.path)
		}
	}
	for _, c := range cases {
		t.Run(c.operation, func(t *testing.T) {
			d := startLoneNation(t, size, 0, 1, 2, 3) // a quorum, even beside a station that is moved to where nobody listens
			sendAll := func(name string, requests []string) {
				for i, request := range requests {
					if w := d.sendWrite(t, fmt.Sprint(name, i), request); w.Code >= 300 {
						t.Fatalf("%s got %d %s", request, w.Code, w.Body)
					}
				}
			}
			sendAll("before", c.before)
			answer := d.sendWrite(t, "twice", c.write)
			if answer.Code/100 != c.status/100 {
				t.Fatalf("the write got %d %s, want %d", answer.Code, answer.Body, c.status)
			}
			sendAll("later", c.later)
			decided := d.decisions(t)

			again := d.sendWrite(t, "twice", c.write)
			if now := d.decisions(t); !slices.Equal(now, decided) {
				t.Errorf("the copy took effect: %+v", now[0])
			}
			done := again.Code < 300 || strings.Contains(again.Body.String(), client.CodeAlreadyDone)
			if answer.Code < 300 && !done || answer.Code >= 300 && again.Body.String() != answer.Body.String() {
				t.Errorf("the write got %d %s, and its copy %d %s", answer.Code, answer.Body, again.Code, again.Body)
			}
			if strings.HasPrefix(c.operation, "submit-") {
				return // orders have ids of their own
			}
			if other := d.sendWrite(t, "twice", `PUT /v1/policy {"reserve_percent":99}`); !strings.Contains(other.Body.String(), client.CodeIDReused) {
				t.Errorf("another write with its id got %d %s", other.Code, other.Body)
			}
		})
	}
}

// The command here stands for a closing that shares its commit with the revocation of its token.
func TestAChangeOfClosuresThatTookEffectGetsNo401(t *testing.T) {
	s, handler := startHandler(t)
	var made client.Token
	succeed(t, json.Unmarshal(ask(t.Context(), handler, http.MethodPost, "/v1/tokens", `{"name":"pilot","role":"administer"}`).Body.Bytes(), &made))
	ctx := context.WithValue(t.Context(), callerKey{}, caller{s.node.Token(made.Secret), made.Secret})
	_, err := closureDoor[client.Blackout]{server: s}.change(ctx, 0, &ledger.Command{Does: &ledger.Command_RevokeToken{RevokeToken: "pilot"}})
	succeed(t, err)
}

// A copy with no id has the very bytes of a new request, which must take effect.
func TestOnlyAnIDTellsALateCopyOfAWriteFromANewOne(t *testing.T) {
	t.Parallel()
	const announce, lift = `POST /v1/satellites/0/close {"reason":"burn"}`, `POST /v1/satellites/0/open {}`
	d := startLoneNation(t, charter.Size{Nations: 1, Stations: 4, Satellites: 2}, 0)
	closeAs := func(id string) {
		if w := d.sendWrite(t, id, announce); w.Code != http.StatusOK {
			t.Fatalf("the %s blackout got %d %s", id, w.Code, w.Body)
		}
	}
	closeAs("first")
	d.sendWrite(t, "lift", lift)
	closeAs("second")
	decided := d.decisions(t)
	d.sendWrite(t, "lift", lift)
	if now := d.decisions(t); !slices.Equal(now, decided) {
		t.Errorf("the copy with an id took effect: %+v", now[0])
	}
	for _, id := range []string{"third", "fourth"} {
		closeAs(id)
		decided = d.decisions(t)
		if w := d.sendWrite(t, "", lift); w.Code != http.StatusOK || slices.Equal(d.decisions(t), decided) {
			t.Errorf("after the %s blackout, a lift with no id gets %d and is not in the audit trail", id, w.Code)
		}
	}
}
