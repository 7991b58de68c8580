package web

import (
	"net/http"
	"strings"
	"testing"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/web/stapi"
)

func TestARetryIsTheSameOrderAfterACostlierImagerIsAdded(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const (
			leftOut, given = `{"id":"a","target":[20,70]}`, `{"id":"given","target":[20,70],"energy_j":900}`
			old, oldGiven  = `{"id":"old","target":[20,70]}`, `{"id":"old-given","target":[20,70],"energy_j":900}`
			batch          = `{"orders":[{"id":"b","target":[20,70]}]}`
			atSTAPI        = `{"datetime":"2027-01-01T00:00:00Z/2027-01-03T00:00:00Z","geometry":{"type":"Point","coordinates":[20,70]}}`
		)
		leader, _ := startThree(t)
		keyed := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.Header.Set("Idempotency-Key", "c")
			leader.handler.ServeHTTP(w, r)
		})
		for _, text := range []string{old, oldGiven} { // as ledger 42 saved them
			request, _ := parseRequest(leader.node.Edition(), []byte(text))
			request.EnergySource, request.StorageSource = ledger.Request_UNRECORDED, ledger.Request_UNRECORDED
			_, err := leader.node.Submit(t.Context(), request, "desk")
			succeed(t, err)
		}
		sendAll := func() {
			for body, path := range map[string]string{
				leftOut: "/v1/orders", given: "/v1/orders", old: "/v1/orders", oldGiven: "/v1/orders",
				batch: "/v1/batches", atSTAPI: stapiPath + "/products/" + stapi.Product + "/orders",
			} {
				if w := ask(t.Context(), keyed, http.MethodPost, path, body); !strings.Contains(w.Body.String(), `"storage_mb":400`) {
					t.Errorf("%s got %d %s", body, w.Code, w.Body)
				}
			}
		}
		sendAll()
		leader.addRadar(t)
		sendAll()

		for body, wantSame := range map[string]bool{
			`{"id":"a","target":[20,70],"energy_j":800}`:  true,
			`{"id":"a","target":[20,70],"energy_j":1000}`: false,
			`{"id":"a","target":[20,70],"duration_s":5}`:  false,
			`{"id":"given","target":[20,70]}`:             false,
			`{"id":"old-given","target":[20,70]}`:         false,
		} {
			if w := ask(t.Context(), keyed, http.MethodPost, "/v1/orders", body); strings.Contains(w.Body.String(), client.CodeIDReused) == wantSame {
				t.Errorf("%s got %d %s", body, w.Code, w.Body)
			}
		}
	})
}
