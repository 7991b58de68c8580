package web

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"accord.example/boreal/internal/web/stapi"
)

func TestASearchAndAWatchWaitUntilTheCopyIsRead(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		start := k.charter.Start
		search := func(status int) {
			k.expect(status, "POST", "/stapi/products/"+stapi.Product+"/opportunities", fmt.Sprintf(`{"datetime":"%s/%s","geometry":{"type":"Point","coordinates":[20,70]}}`,
				start.Format(time.RFC3339), start.Add(12*time.Hour).Format(time.RFC3339)))
		}
		stopFirst, stopSecond, stop := k.startStation(0), k.startStation(1), k.found()
		search(http.StatusOK)
		stop()
		stopFirst()
		stopSecond()

		k.found()
		search(http.StatusServiceUnavailable)
		k.startStation(0) // which halts the nation, and is no quorum
		time.Sleep(15 * time.Second)
		search(http.StatusServiceUnavailable)
		brief, cancel := context.WithTimeout(k.Context(), 10*time.Second)
		defer cancel()
		if w := ask(brief, k.handler, "GET", "/v1/watch", ""); w.Code != http.StatusServiceUnavailable {
			k.Errorf("a watch got %d", w.Code)
		}
	})
}

func TestALedgerThatMayBeOldDeniesNoSatelliteAndNoToken(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		const order = `{"id":"a","satellite":1,"duration_s":1}` // which a newer ledger may have added
		expect := func(forOrder, forBatch, forToken int) {
			k.Helper()
			k.expect(forOrder, "POST", "/v1/orders", order)
			k.expect(forBatch, "POST", "/v1/batches", `{"orders":[`+order+`]}`)
			k.expect(forOrder, "GET", "/v1/watch?satellite=1", "")
			w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(k.Context(), "GET", "/v1/orders/a", nil)
			r.Header.Set("Authorization", "Bearer newer")
			if k.handler.ServeHTTP(w, r); w.Code != forToken {
				k.Errorf("an unknown token got %d, not %d", w.Code, forToken)
			}
		}
		stopFirst, stopSecond, stop := k.startStation(0), k.startStation(1), k.found()
		expect(http.StatusUnprocessableEntity, http.StatusOK, http.StatusUnauthorized)
		stop()
		stopFirst()
		stopSecond()

		const notYet = http.StatusServiceUnavailable
		k.found()
		expect(notYet, notYet, notYet)
		k.startStation(0) // which halts the nation, and is no quorum
		time.Sleep(15 * time.Second)
		expect(notYet, notYet, notYet)
		k.startStation(1)
		time.Sleep(15 * time.Second)
		expect(http.StatusUnprocessableEntity, http.StatusOK, http.StatusUnauthorized)
	})
}

func TestALedgerThatMayBeOldShowsARevokedTokenNoOrderOfAPartners(t *testing.T) {
	withKeptNation(t, func(k *keptNation) {
		expect := func(status int) {
			k.Helper()
			k.expect(status, "GET", "/v1/claims", "")
			k.expect(status, "GET", "/v1/claims/1/1", "")
		}
		k.revokeAndStop()
		k.found()
		expect(http.StatusServiceUnavailable)
		k.startStation(0)
		time.Sleep(15 * time.Second)
		expect(http.StatusUnauthorized)
	})
}
