package web

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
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
