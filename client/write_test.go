package client

import (
	"net/http"
	"testing"

	"accord.example/boreal/internal/platform/bubble"
)

func TestEveryCopyOfAWriteHasTheSameIDAndNoOtherWriteHasIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ids := make(chan string, 8)
		noting := func(answer http.HandlerFunc) http.HandlerFunc {
			return func(w http.ResponseWriter, r *http.Request) {
				ids <- r.Header.Get(WriteHeader)
				answer(w, r)
			}
		}
		c, _ := form(t, Config{}, noting(paused), noting(grant))
		for range 2 {
			if _, err := c.Cancel(soon(t), "a"); err != nil {
				t.Fatal(err)
			}
		}
		if first, hedged, next := <-ids, <-ids, <-ids; first == "" || hedged != first || next == first {
			t.Errorf("one call sent the ids %q and %q, and the next %q", first, hedged, next)
		}
	})
}
