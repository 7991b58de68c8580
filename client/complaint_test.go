package client

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// As when a command's first read has used up its time, before the order is sent.
func TestACallThatRunsOutOfTimeTellsWhatAReplicaSaidToAnEarlierOne(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	said := 0
	replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			if said++; said == 2 {
				giveUp()
			}
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(http.StatusServiceUnavailable)
			fmt.Fprint(w, `{"status":503,"code":"unavailable","detail":"stations 1 and 2 are missing"}`)
		} else {
			<-t.Context().Done()
		}
	}))
	t.Cleanup(replica.Close)
	c, err := New(Config{Endpoints: []string{replica.URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	c.Order(ctx, "a")
	for range 20 { // it may or may not get as far as an attempt
		if _, err := c.Submit(ctx, Request{ID: "a"}); !strings.Contains(fmt.Sprint(err), "stations 1 and 2") || CodeOf(err) != "" {
			t.Fatalf("it ended with %v", err)
		}
	}
}
