package main

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"

	"accord.example/boreal/client"
)

// runAt runs a fresh command against one replica, and returns what it printed.
func runAt(t *testing.T, replica *httptest.Server, cmd *cobra.Command, args ...string) (string, error) {
	var out strings.Builder
	cmd.SetOut(&out)
	cmd.SetArgs(append(args, "--endpoint", replica.URL, "--token", "secret"))
	cmd.SilenceErrors, cmd.SilenceUsage = true, true
	err := cmd.ExecuteContext(t.Context())
	return out.String(), err
}

func TestARepeatedCancellationGivesEachBatchItsOwnWriteIDAgain(t *testing.T) {
	var mu sync.Mutex
	var writes []string // each once, however many copies came
	failing := true
	replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		var batch client.Cancellations
		if json.UnmarshalRead(r.Body, &batch) != nil {
			io.WriteString(w, "{}")
			return
		}
		if id := r.Header.Get(client.WriteHeader); !slices.Contains(writes, id) {
			writes = append(writes, id)
		}
		if failing && len(batch.IDs) == 1 {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		json.MarshalWrite(w, client.Results{Results: slices.Repeat([]client.Result{{Status: 200, Order: &client.Order{State: client.Cancelled, Ran: client.RanNo}}}, len(batch.IDs))})
	}))
	defer replica.Close()
	ids := slices.Repeat([]string{"a"}, client.MaxBatch+1)

	_, err := runAt(t, replica, orderCancelCommand(), slices.Concat(ids, []string{"--timeout", "3s"})...)
	_, id, advised := strings.Cut(fmt.Sprint(err), "--write-id ")
	if !advised {
		t.Fatalf("it ended with %v", err)
	}
	mu.Lock()
	failing = false
	mu.Unlock()
	_, err = runAt(t, replica, orderCancelCommand(), slices.Concat(ids, []string{"--write-id", id})...)
	mu.Lock()
	defer mu.Unlock()
	if err != nil || len(writes) != 2 {
		t.Errorf("the repeat ended with %v, and the two batches had the ids %q", err, writes)
	}
}

func TestALedgerThatMayLackOrdersStillExportsListsAndCancels(t *testing.T) {
	replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(client.IncompleteHeader, "a new life")
		if r.URL.Path == "/v1/cancellations" {
			io.WriteString(w, `{"results":[{"status":200,"order":{"id":"kept","state":"cancelled","ran":"no"}}]}`)
		} else if r.URL.Path == "/v1/export" {
			io.WriteString(w, "id\nkept\n\n")
		} else {
			io.WriteString(w, `{"items":[{"id":"kept","state":"accepted"}],"incomplete":"a new life"}`)
		}
	}))
	defer replica.Close()
	for cmd, args := range map[*cobra.Command][]string{orderExportCommand(): nil, campaignListCommand(): nil, orderCancelCommand(): {"--label", "ports", "--yes"}} {
		if out, err := runAt(t, replica, cmd, args...); err != nil || !strings.Contains(out, "kept") {
			t.Errorf("%s ended with %v, and printed %q", cmd.Name(), err, out)
		}
	}
}

func TestCancellingByAFilterShowsWhatItHitsAndAsks(t *testing.T) {
	var cancelled atomic.Value
	replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var batch client.Cancellations
		if json.UnmarshalRead(r.Body, &batch) != nil {
			io.WriteString(w, `{"items":[{"id":"port","state":"sealed"},{"id":"c~0","campaign":"c","state":"held"},{"id":"road","state":"queued"}]}`)
			return
		}
		cancelled.Store(strings.Join(batch.IDs, " "))
		json.MarshalWrite(w, client.Results{Results: slices.Repeat([]client.Result{{Status: 200, Order: &client.Order{State: client.Cancelled, Ran: client.RanNo}}}, len(batch.IDs))})
	}))
	defer replica.Close()
	for _, test := range []struct{ flags, typed, says, cancels string }{
		{"--label a", "", "Cancel 2 in all (1 queued; 1 sealed, which may still run)?", ""},
		{"--label a", "no\n", "stay without --scenes: 1", ""},
		{"--label a", "Y\n", "road  queued", "road port"},
		{"--label a --dry-run", "y\n", "port  sealed", ""},
		{"--label a --scenes --yes", "", "c~0", "road port c~0"},
		{"--campaign c", "yes", "Cancel 3 in all", "road port c~0"},
	} {
		cancelled.Store("")
		var asked strings.Builder
		cmd := orderCancelCommand()
		cmd.SetIn(strings.NewReader(test.typed))
		cmd.SetErr(&asked)
		out, err := runAt(t, replica, cmd, strings.Fields(test.flags)...)
		if declined := test.cancels == "" && !strings.Contains(test.flags, "dry"); cancelled.Load() != test.cancels || !strings.Contains(asked.String()+out, test.says) || (err != nil) != declined {
			t.Errorf("%+v cancelled %q, ended with %v, and printed\n%s%s", test, cancelled.Load(), err, &asked, out)
		}
	}
}
