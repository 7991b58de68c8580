package web

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/web/stapi"
)

func TestAnAnswerThatCannotBeWrittenIsAnInternalProblem(t *testing.T) {
	r := newRouter(func(_ route, handle http.HandlerFunc) http.HandlerFunc { return handle })
	serve(r, route{pattern: "GET /never", id: "never"}, func(context.Context, *struct{}) (time.Time, error) {
		return time.Date(10_000, 1, 1, 0, 0, 0, 0, time.UTC), nil // RFC 3339 has four digits for the year
	})

	w := ask(t.Context(), r, "GET", "/never", "")
	var p client.Problem
	if err := json.Unmarshal(w.Body.Bytes(), &p); err != nil {
		t.Fatalf("the answer is %q: %v", w.Body, err)
	}
	if form := w.Header().Get("Content-Type"); w.Code != http.StatusInternalServerError || form != problemContent || p.Code != client.CodeInternal {
		t.Errorf("the answer is %d, %s, %+v; want a problem with the code %s", w.Code, form, p, client.CodeInternal)
	}
}

// The same request may have reached another replica whole, so a client must not take this one's answer for a no.
func TestABodyThatBreaksOffGetsNoFinalAnswer(t *testing.T) {
	_, handler := startHandler(t)
	for _, path := range []string{"/v1/orders", "/v1/batches", "/v1/deeds", stapiPath + "/products/" + stapi.Product + "/orders"} {
		for _, why := range []error{os.ErrDeadlineExceeded, io.ErrUnexpectedEOF} {
			r := httptest.NewRequest("POST", "http://localhost"+path, io.MultiReader(strings.NewReader(`{"id":`), iotest.ErrReader(why)))
			r.Header.Set("Authorization", "Bearer "+testToken)
			w := httptest.NewRecorder()
			if handler.ServeHTTP(w, r); w.Code != http.StatusServiceUnavailable {
				t.Errorf("%s, %v: %d %s", path, why, w.Code, w.Body)
			}
		}
	}
}
