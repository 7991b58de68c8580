package web

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/web/stapi"
	"accord.example/boreal/internal/world/msg"
)

func TestSTAPIsLinksLeadThroughAProxy(t *testing.T) {
	for forwarded, want := range map[string]stapi.Site{"": "http://example.com/stapi", "https": "https://example.com/stapi", "javascript": "http://example.com/stapi"} {
		request := httptest.NewRequest(http.MethodGet, "/stapi/", nil)
		request.Header.Set("X-Forwarded-Proto", forwarded)
		var got stapi.Site
		answerSTAPI(http.StatusOK, stapi.JSON, func(c stapiCall) (stapi.Document, error) { got = c.site; return nil, nil })(httptest.NewRecorder(), request)
		if got != want {
			t.Errorf("with %q, links begin with %s", forwarded, got)
		}
	}
}

func TestAPageOfSTAPIsOrdersIsEmptyOnlyAtTheEnd(t *testing.T) {
	plain, aimed := &ledger.Order{Request: new(ledger.Request)}, &ledger.Order{Request: &ledger.Request{Target: new(msg.Point)}}
	page, next := withTargets(func(yield func(uint64, *ledger.Order) bool) {
		for range 2 * maxLooks {
			if !yield(1, plain) {
				return
			}
		}
		_ = yield(1, aimed) && yield(1, plain)
	}, 1, 10)
	if len(page) != 1 || next == "" {
		t.Errorf("the page has %d orders, and the cursor %q", len(page), next)
	}
}
