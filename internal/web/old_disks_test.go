package web

import (
	"context"
	"fmt"
	"net/http"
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
