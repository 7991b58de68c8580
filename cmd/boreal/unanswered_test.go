package main

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/client"
)

func TestAnUnansweredCommandSaysHowToRepeatItsWrite(t *testing.T) {
	ids := make(chan string, 3)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			ids <- r.Header.Get(client.WriteHeader)
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprint(w, "{}")
	}))
	defer node.Close()
	create := func(flags string) string {
		output, _ := runBoreal(t, []string{"BOREAL_ENDPOINT=" + node.URL, "BOREAL_TOKEN=t"}, strings.Fields("token create desk "+flags)...)
		return output
	}
	advice := create("")
	create(regexp.MustCompile(`--write-id \w+`).FindString(advice))
	create("")
	close(ids)
	if first, repeat, other := <-ids, <-ids, <-ids; first == "" || repeat != first || other == first {
		t.Errorf("the advice was %sand the ids %q, %q when it was followed, and %q when not", advice, first, repeat, other)
	}
}

func TestAWatchThatNoReplicaOpensEndsWithTheTimeout(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/watch" {
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(http.StatusTooManyRequests)
			fmt.Fprintf(w, `{"status":429,"code":%q}`, client.CodeOverloaded)
		}
	}))
	defer node.Close()
	c, err := client.New(client.Config{Endpoints: []string{node.URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	ctx, giveUp := context.WithTimeout(t.Context(), time.Minute)
	defer giveUp()
	d := &desk{Client: c, patience: time.AfterFunc(time.Hour, giveUp), timeout: 100 * time.Millisecond}
	if _, err := d.followOrder(ctx, client.Order{ID: "a"}); err == nil || ctx.Err() != context.Canceled {
		t.Errorf("it ended with %v, and its context with %v", err, ctx.Err())
	}
}

func TestABackupWaitsForNoStation(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/backup" && r.URL.Path != "/v1/rosters" { // the others here wait for the stations
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprint(w, "{}")
	}))
	defer node.Close()
	if output, ok := runBoreal(t, []string{"BOREAL_ENDPOINT=" + node.URL, "BOREAL_TOKEN=t"}, "backup", "-"); !ok {
		t.Error(output)
	}
}
