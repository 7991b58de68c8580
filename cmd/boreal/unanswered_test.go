package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync/atomic"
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

func TestARepeatedWriteDoesNotMoveToTheNextDay(t *testing.T) {
	var late atomic.Bool
	writes := make(chan string, 100)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		now := "13:59:59"
		if late.Load() {
			now = "14:00:30"
		}
		if body, _ := io.ReadAll(r.Body); r.Method == http.MethodPost && late.Load() {
			writes <- string(body)
		}
		fmt.Fprintf(w, `{"mission_time":"2027-01-01T%sZ"}`, now)
	}))
	defer node.Close()
	const today = "2027-01-01T14:00:00Z"

	c, err := client.New(client.Config{Endpoints: []string{node.URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	d := &desk{Client: c}
	if _, err := d.when(t.Context(), "14:00"); err != nil {
		t.Fatal(err)
	}
	if advice := d.adviseOnWrite(&client.UnansweredWrite{ID: "a", Err: io.EOF}); !strings.Contains(advice.Error(), today+" for 14:00") {
		t.Errorf("the advice is: %v", advice)
	}

	late.Store(true)
	repeat := func(from string) (string, bool) {
		return runBoreal(t, []string{"BOREAL_ENDPOINT=" + node.URL, "BOREAL_TOKEN=t"}, strings.Fields("close --satellite 0 --for 2h --write-id a --from "+from)...)
	}
	if output, ok := repeat("14:00"); ok || len(writes) > 0 {
		t.Fatalf("the repeat made %d writes, and said %s", len(writes), output)
	}
	if output, ok := repeat(today); !ok || len(writes) == 0 || !strings.Contains(<-writes, today) {
		t.Errorf("with its date, the repeat said %s", output)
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

const emptyBackup = "boreal replica backup 0002\n\x00\x00\x00\x00\x00\x00\x00\x00"

// serveEmptyBackup answers any other request with an empty object.
func serveEmptyBackup(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/v1/backup" {
		fmt.Fprint(w, emptyBackup)
	} else {
		fmt.Fprint(w, "{}")
	}
}

func TestABackupWaitsForNoStation(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/backup" && r.URL.Path != "/v1/rosters" { // the others here wait for the stations
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		serveEmptyBackup(w, r)
	}))
	defer node.Close()
	if output, ok := runBoreal(t, []string{"BOREAL_ENDPOINT=" + node.URL, "BOREAL_TOKEN=t"}, "backup", "-"); !ok {
		t.Error(output)
	}
}
