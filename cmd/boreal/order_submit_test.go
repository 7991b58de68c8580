package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
)

// A sleeper answers no order until it wakes. Then it saves the first that it was sent, as a paused replica does.
type sleeper struct {
	mu    sync.Mutex
	now   time.Time
	first *client.Request
	saved *client.Order
}

func (s *sleeper) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	fail := func(status int, code, detail string) {
		w.Header().Set("Content-Type", "application/problem+json")
		w.WriteHeader(status)
		json.MarshalWrite(w, client.Problem{Status: status, Code: code, Detail: detail})
	}
	var request client.Request
	switch {
	case !strings.HasPrefix(r.URL.Path, "/v1/orders"):
		fmt.Fprintf(w, `{"mission_time":%q,"speed":1}`, s.now.Format(time.RFC3339))
	case r.Method == http.MethodGet && s.saved == nil:
		fail(http.StatusNotFound, client.CodeNotFound, "no such order")
	case r.Method == http.MethodGet:
		json.MarshalWrite(w, s.saved)
	case json.UnmarshalRead(r.Body, &request) != nil:
	case s.saved == nil:
		s.first = &request
		fmt.Fprint(w, "an answer that broke off")
	case request.ID == s.first.ID && request.NotBefore.Equal(s.first.NotBefore) && request.NotAfter.Equal(s.first.NotAfter):
		json.MarshalWrite(w, s.saved)
	default:
		fail(http.StatusUnprocessableEntity, client.CodeIDReused, "choose a new id")
	}
}

func (s *sleeper) wake(after time.Duration) (id string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.now = s.now.Add(after)
	s.saved = &client.Order{ID: s.first.ID, State: client.Accepted, NotBefore: s.first.NotBefore, NotAfter: s.first.NotAfter, History: []client.Event{{At: s.now}}}
	return s.first.ID
}

func TestAnOrderThatWasSavedLateCanBeRetriedAndIsNeverToldToChooseANewID(t *testing.T) {
	for _, idFlag := range []string{"", "--id mine"} {
		replica := &sleeper{now: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)}
		node := httptest.NewServer(replica)
		defer node.Close()
		submit := func(flags string) (string, bool) {
			return runBoreal(t, []string{"BOREAL_ENDPOINT=" + node.URL, "BOREAL_TOKEN=t"}, strings.Fields("order submit --satellite 3 "+flags)...)
		}
		advice, _ := submit("--not-before 2h --not-after 8h " + idFlag)
		id := replica.wake(10 * time.Minute)

		// Only a retry settles the doubt: a read misses an order that a paused replica has yet to save.
		if output, ok := submit(regexp.MustCompile(`--id .*`).FindString(advice)); !ok {
			t.Errorf("the advice was %sand following it gave %s", advice, output)
		}
		output, ok := submit("--not-before 2h --not-after 8h --id " + id)
		if !ok && (idFlag == "" || !strings.Contains(output, "A new id would order again")) {
			t.Errorf("the same again with the id %s gave %s", id, output)
		}
		if output, ok := submit("--not-before 3h --not-after 8h --id " + id); ok {
			t.Errorf("another time passed for a retry: %s", output)
		}
		for _, kept := range []string{"--not-before 2027-01-01T02:00", "--not-after 2027-01-01T08:00"} {
			if output, ok := submit(kept + " --id " + id); ok {
				t.Errorf("a command with only %s passed for a retry: %s", kept, output)
			}
		}
	}
}

// The node stops the desk's timer at each request, so it shows whether the desk has begun a new timeout since the last.
func TestATimeoutBoundsEachStepOfALongCommandAndNotTheWhole(t *testing.T) {
	var out strings.Builder
	d := &desk{out: &out, timeout: time.Hour, patience: time.NewTimer(time.Hour)}
	var batches atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if (r.URL.Path == "/v1/batches" || r.URL.Path == "/v1/orders") && !d.patience.Stop() {
			t.Errorf("%s was sent within the timeout of the step before", r.URL)
		}
		switch {
		case r.URL.Path == "/v1/orders" && r.FormValue("cursor") == "":
			fmt.Fprint(w, `{"items":[{}],"next":"1"}`)
		case r.URL.Path != "/v1/batches":
			fmt.Fprint(w, "{}")
		case batches.Add(1) == 1:
			fmt.Fprint(w, `{"results":[{"status":409,"order":{"state":"refused"}}]}`)
		default:
			w.WriteHeader(http.StatusUnauthorized)
		}
	}))
	defer node.Close()
	var err error
	if d.Client, err = client.New(client.Config{Endpoints: []string{node.URL}}); err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	if err := showList(d, "ID", func(o client.Order) []any { return []any{o.ID} }, 0, d.AllOrders(t.Context(), client.OrderFilter{})); err != nil {
		t.Fatal(err)
	}

	read, write, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer read.Close()
	d.patience.Reset(d.timeout)
	go func() {
		defer write.Close()
		// This is more than a pipe holds, so the desk has begun to read when it returns.
		if fmt.Fprint(write, strings.Repeat(`{"id":"a"}`, client.MaxBatch+1), strings.Repeat("\n", 2<<20)); d.patience.Stop() {
			t.Error("the timeout runs while the file is written")
		}
	}()
	err = d.submitFile(t.Context(), submitFlags{file: fmt.Sprint("/dev/fd/", read.Fd())}, func(string) bool { return false })
	if err == nil || !strings.Contains(err.Error(), "after 1 orders") || !strings.Contains(out.String(), "refused") {
		t.Errorf("it ended with %v, and printed:\n%s", err, out.String())
	}
}
