package web

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/world/charter"
)

func TestATokenThatIsMadeInAHaltOutlastsIt(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		_, _ = k.startStation(0), k.startStation(1)
		newer := k.TempDir()
		k.must(replica.Found(newer))
		k.startOn(newer)()
		stop := k.found()
		made := ask(k.Context(), k.handler, "POST", "/v1/tokens", `{"name":"desk","role":"task"}`)
		stop()
		k.startOn(newer)
		if made.Code < 300 && !strings.Contains(k.expect(http.StatusOK, "GET", "/v1/tokens", ""), `"desk"`) {
			k.Error("the token was confirmed, and is gone")
		}
	})
}

// halt starts the nation on a disk that is older than its stations' copy.
func (k *keptNation) halt() {
	_, _ = k.startStation(0), k.startStation(1)
	k.found()()
	if k.found(); k.node.Status().Halted == "" {
		k.Fatal("the nation has not halted")
	}
}

func TestATokenThatAHaltedNationCannotConfirmReadsItsOrders(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		k.halt()
		var answer client.Problem
		k.must(json.Unmarshal([]byte(k.expect(http.StatusServiceUnavailable, "POST", "/v1/tokens", `{"name":"desk","role":"task"}`)), &answer))
		all := k.handler
		k.handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.Header.Set("Authorization", "Bearer "+answer.ProvisionalSecret)
			all.ServeHTTP(w, r)
		})
		k.expect(http.StatusOK, "GET", "/v1/orders", "")
	})
}

// TestALateCopyOfAnyWriteChangesNothing sees to it that lateCopies has every route that writes.
func TestAHaltedNationConfirmsNoWrite(t *testing.T) {
	c, _, err := charter.Reference(charter.Size{Nations: 1, Replicas: 1, Stations: 2, Satellites: 1})
	succeed(t, err)
	for _, write := range lateCopies(c) {
		if write.operation == "recover" { // its number is of use only to these disks
			continue
		}
		t.Run(write.operation, func(t *testing.T) {
			withKeptNation(t, func(k *keptNation) {
				k.halt()
				for _, request := range slices.Concat(write.before, []string{write.write}, write.later) {
					parts := append(strings.SplitN(strings.Replace(request, "stations/4", "stations/1", 1), " ", 3), "")
					w := ask(k.Context(), k.handler, parts[0], parts[1], parts[2])
					refusesEach := parts[1] == "/v1/batches" && !strings.Contains(w.Body.String(), `"order"`)
					if w.Code < 300 && !refusesEach {
						k.Errorf("%.60s was confirmed: %d %.100s", request, w.Code, w.Body)
					}
				}
			})
		})
	}
}
