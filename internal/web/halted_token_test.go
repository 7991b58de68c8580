package web

import (
	"net/http"
	"strings"
	"testing"

	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/platform/replica"
)

func TestATokenThatIsMadeInAHaltOutlastsIt(t *testing.T) {
	if knownbug.Open(t, 820, `was confirmed, and is gone`) {
		return
	}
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
