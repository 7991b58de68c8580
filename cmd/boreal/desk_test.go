package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/world/charter"
)

// runBoreal runs the program, and returns all that it printed, and whether it exited with 0.
func runBoreal(t *testing.T, env []string, args ...string) (string, bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 65*time.Second)
	defer cancel()
	cmd := exec.CommandContext(ctx, launchtest.Binary(t), args...)
	cmd.Env = env
	output, err := cmd.CombinedOutput()
	return string(output), err == nil
}

func deskOf(a *launch.Accord) []string {
	return []string{"BOREAL_ENDPOINT=" + strings.Join(a.APIs(0), ","), "BOREAL_TOKEN=" + a.Token(0)}
}

// docs/limits.md: "no_record means that nobody knows whether the order ran".
func TestWaitDoesNotSayThatAnOrderWithNoRecordDidNotRun(t *testing.T) {
	expectNoDenial(t, "no_record", client.RanUnknown)
}

func TestWaitDoesNotSayThatAnOrderThatWasCutShortDidNotRun(t *testing.T) {
	expectNoDenial(t, "cut_short", client.RanPartly)
}

func expectNoDenial(t *testing.T, reason string, ran client.Ran) {
	order := client.Order{ID: "a", State: client.Accepted, Satellite: new(0), DurationS: 4, LaneNumber: 1}
	ended := order
	ended.State, ended.Reason, ended.Ran = client.Expired, reason, ran
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/v1/orders":
			json.NewEncoder(w).Encode(order)
		case "/v1/watch":
			text, _ := json.Marshal(ended)
			fmt.Fprintf(w, "event: order\ndata: %s\n\n", text)
		default:
			fmt.Fprint(w, "{}")
		}
	}))
	defer node.Close()
	output, _ := runBoreal(t, []string{"BOREAL_ENDPOINT=" + node.URL, "BOREAL_TOKEN=t"}, "order", "submit", "--satellite", "0", "--wait")
	if !strings.Contains(output, reason) || strings.Contains(output, "did not run") {
		t.Errorf("it printed:\n%s", output)
	}
}

func TestCommandsDoWhatTheirFlagsSay(t *testing.T) {
	t.Parallel()
	a := launchtest.Start(t, launch.Config{Speed: 60, Size: charter.Size{Replicas: 1}})
	c, env := launchtest.Client(t, a, 0), deskOf(a)

	t.Run("flags beside a file are obeyed or refused", func(t *testing.T) {
		file := filepath.Join(t.TempDir(), "orders.jsonl")
		if err := os.WriteFile(file, []byte(`{"id":"filed","satellite":3,"duration_s":4}`), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, ok := runBoreal(t, env, "order", "submit", "--file", file, "--not-before", "20h", "--acknowledge", "in_turn"); !ok {
			return
		}
		if order, err := c.Order(t.Context(), "filed"); err != nil || order.Window.Start.Before(a.Charter.Start.Add(20*time.Hour)) {
			t.Errorf("an order for 20 hours on is %s for %v, %v", order.State, order.Window, err)
		}
	})
	// --id: "the same again is a retry". The answer instead advises a new id, which orders twice.
	t.Run("the same command again is a retry", func(t *testing.T) {
		submit := func(notBefore string) (string, bool) {
			return runBoreal(t, env, "order", "submit", "--id", "again", "--satellite", "1", "--not-before", notBefore, "--not-after", "8h")
		}
		for try := range 2 {
			if output, ok := submit("2h"); !ok {
				t.Errorf("try %d: %s", try+1, output)
			}
			sent := a.Clock().Now()
			launchtest.Await(t, time.Minute, func(context.Context) error {
				if a.Clock().Now() < sent+6 {
					return errors.New("the clock has not moved on")
				}
				return nil
			})
		}
		if output, ok := submit("5h"); ok {
			t.Errorf("another time passed for a retry: %s", output)
		}
	})
	t.Run("changes to different parts of the policy all stay", func(t *testing.T) {
		for round := range 12 {
			round %= len(a.Charter.Satellites)
			var both sync.WaitGroup
			for _, flag := range []string{"--reserve", "--bar-satellites"} {
				both.Go(func() {
					if output, ok := runBoreal(t, env, "policy", flag, fmt.Sprint(round)); !ok {
						t.Errorf("%s: %s", flag, output)
					}
				})
			}
			both.Wait()
			if p, err := c.Policy(t.Context()); err != nil || p.ReservePercent != round || !slices.Equal(p.BarredSatellites, []int{round}) {
				t.Fatalf("round %d: %+v, %v", round, p, err)
			}
		}
	})
	// The first command leaves what "2h" would have, had it taken 40 wall seconds to get through.
	t.Run("so it is if the first took long to get through", func(t *testing.T) {
		for _, notBefore := range []string{"1h20m", "2h"} {
			if output, ok := runBoreal(t, env, "order", "submit", "--id", "slow", "--satellite", "2", "--not-before", notBefore, "--timeout", "1m"); !ok {
				t.Errorf("with %s: %s", notBefore, output)
			}
		}
	})
}

// A replica that is paused, or whose disk hangs, keeps its connections open and says nothing.
func TestABackupGivesUpOnASilentReplica(t *testing.T) {
	t.Parallel()
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/backup" {
			<-r.Context().Done()
		}
		fmt.Fprint(w, "{}")
	}))
	defer node.Close()
	began := time.Now()
	runBoreal(t, []string{"BOREAL_ENDPOINT=" + node.URL, "BOREAL_TOKEN=t"}, "backup", filepath.Join(t.TempDir(), "b"), "--timeout", "2s")
	if took := time.Since(began); took > time.Minute {
		t.Errorf("with --timeout 2s, it was still waiting for its first byte after %v", took.Round(time.Second))
	}
}

func TestAWatchSaysThatAHaltedNationLacksItsOrder(t *testing.T) {
	t.Parallel()
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/status" || r.URL.Path == "/readyz" {
			fmt.Fprint(w, "{}")
			return
		}
		w.Header().Set("Content-Type", "application/problem+json")
		w.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprint(w, `{"status":503,"code":"halted","detail":"it is not in this ledger"}`)
	}))
	defer node.Close()
	output, ok := runBoreal(t, []string{"BOREAL_ENDPOINT=" + node.URL, "BOREAL_TOKEN=t"}, "order", "watch", "none", "--timeout", "10s")
	if ok || !strings.Contains(output, "not in this ledger") {
		t.Errorf("it printed %q", output)
	}
}

func TestAHungFirstReplicaPutsNoAnswerInDoubt(t *testing.T) {
	t.Parallel()
	hung := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body) // or it would not notice that its caller has gone
		<-r.Context().Done()
	}))
	defer hung.Close()
	live := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/v1/status":
			fmt.Fprint(w, "{}")
		case "/v1/orders/none/cancel":
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(http.StatusNotFound)
			fmt.Fprint(w, `{"status":404,"code":"not_found","detail":"no such order"}`)
		default:
			fmt.Fprint(w, `{"results":[{"problem":{"status":422,"code":"invalid","detail":"no such satellite"}}]}`)
		}
	}))
	defer live.Close()
	file := filepath.Join(t.TempDir(), "orders")
	if err := os.WriteFile(file, []byte(`{"id":"a","satellite":99,"duration_s":1}`), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, args := range [][]string{{"order", "cancel", "none"}, {"order", "submit", "--file", file}} {
		out := fmt.Sprint(runBoreal(t, []string{"BOREAL_ENDPOINT=" + hung.URL + "," + live.URL, "BOREAL_TOKEN=t"}, append(args, "--timeout", "1m")...))
		if !strings.Contains(out, "no such") || strings.Contains(out, "may have taken effect") {
			t.Errorf("%v said %s", args, out)
		}
	}
}

// Such a replica still tells its status.
func TestAFirstReplicaWithoutAMajorityPutsNoAnswerInDoubt(t *testing.T) {
	t.Parallel()
	replica := func(status int, problem string, reads ...string) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if slices.Contains(reads, r.URL.Path) {
				fmt.Fprint(w, `{"name":"a","mission_time":"2027-01-01T00:00:00Z","partners":[{"nation":1,"name":"b"}]}`)
				return
			}
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(status)
			fmt.Fprintf(w, `{"status":%d,%s}`, status, problem)
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	alone := replica(http.StatusServiceUnavailable, `"code":"unavailable","detail":"no leader"`, "/v1/status")
	live := replica(http.StatusNotFound, `"code":"not_found","detail":"no such thing"`, "/v1/status", "/v1/whoami")
	for _, command := range []string{
		"order cancel none", "order submit --satellite 0", "token revoke none", "token create none", "vote none",
		"motion revoke 1", "lend --to 1 --satellite 0 --hour 3h --seconds 1",
	} {
		out := fmt.Sprint(runBoreal(t, []string{"BOREAL_ENDPOINT=" + alone + "," + live, "BOREAL_TOKEN=t"}, strings.Fields(command+" --timeout 10m")...))
		if !strings.Contains(out, "no such") || strings.Contains(out, "may have taken effect") {
			t.Errorf("%s said %s", command, out)
		}
	}
}

func smallCharter(t *testing.T) *charter.Charter {
	c, keys, err := charter.Reference(charter.Size{Nations: 2, Replicas: 1, Stations: 2, Satellites: 2, Shares: []int64{2, 1}})
	if err == nil {
		err = keys.SignAll(c)
	}
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// docs/charter.md: addresses aren't signed, and "a false address gains nothing but silence, since
// whoever answers must prove the listed key".
func TestAFalseAddressInTheCharterGetsNoToken(t *testing.T) {
	var heard atomic.Value
	impostor := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { heard.Store(r.Header.Get("Authorization")) }))
	defer impostor.Close()
	c, path := smallCharter(t), filepath.Join(t.TempDir(), "accord.yaml")
	c.Nations[0].Replicas[0].API = impostor.Listener.Addr().String() // after the signing
	if err := c.Save(path); err != nil {
		t.Fatal(err)
	}
	runBoreal(t, []string{"BOREAL_TOKEN=the-secret"}, "status", "--charter", path, "--nation", "0", "--timeout", "2s")
	if token, _ := heard.Load().(string); token != "" {
		t.Errorf("a process with no key at all was sent %q", token)
	}
}
