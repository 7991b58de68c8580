package client

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"iter"
	"log"
	"math/big"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"accord.example/boreal/client/backup"
	"accord.example/boreal/internal/platform/bubble"
)

func TestEndpoints(t *testing.T) {
	for endpoint, want := range map[string]string{
		"127.0.0.1:80":         "http",
		"localhost:80":         "http",
		"[::1]:80":             "http",
		"https://127.0.0.1:80": "https",
		"10.0.0.1:80":          "https",
		"node.example:80":      "https",
		"http://10.0.0.1:80":   "refused",
		"ftp://127.0.0.1":      "refused",
		"127.0.0.1:80/v1":      "refused",
		"":                     "refused",
	} {
		got := "refused"
		if base, err := parseEndpoint(endpoint, false); err == nil {
			got = base.Scheme
		}
		if got != want {
			t.Errorf("%q: got %s, want %s", endpoint, got, want)
		}
	}
}

func TestOnlyACharterKeyIsGivenTheToken(t *testing.T) {
	public, private, _ := ed25519.GenerateKey(nil)
	other, _, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		t.Fatal(err)
	}
	asked := 0
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { asked++; grant(w, r) }))
	server.TLS = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}}}
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()

	impostor := connect(t, Config{Keys: []ed25519.PublicKey{other}}, server.URL)
	if _, err := impostor.Submit(soon(t), Request{}); !errors.Is(err, ErrWrongKey) || asked != 0 {
		t.Fatalf("with another key pinned: %v, after %d requests", err, asked)
	}
	if _, err := connect(t, Config{Keys: []ed25519.PublicKey{other, public}}, server.URL).Submit(soon(t), Request{}); err != nil {
		t.Fatal(err)
	}
}

func TestARefusalIsAnAnswerAndAReusedIDIsNot(t *testing.T) {
	order, err := connect(t, Config{}, serve(t, func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusConflict)
		io.WriteString(w, `{"state":"refused","reason":"no_time"}`)
	})).Submit(soon(t), Request{})
	if err != nil || order.State != Refused {
		t.Errorf("got %+v, %v", order, err)
	}
	_, err = connect(t, Config{}, serve(t, fail(http.StatusUnprocessableEntity, CodeIDReused))).Submit(soon(t), Request{})
	if CodeOf(err) != CodeIDReused {
		t.Errorf("got %v", err)
	}
}

func TestAllGoesOnPastAnEmptyPage(t *testing.T) {
	pages := map[string]string{"": `{"items":[{"id":"a"}],"next":"1"}`, "1": `{"items":[],"next":"2"}`, "2": `{"items":[{"id":"b"}]}`}
	c := connect(t, Config{}, serve(t, func(w http.ResponseWriter, r *http.Request) { io.WriteString(w, pages[r.FormValue("cursor")]) }))
	ids := ""
	for order, err := range c.AllOrders(soon(t), OrderFilter{}) {
		if err != nil {
			t.Fatal(err)
		}
		ids += order.ID
	}
	if ids != "ab" {
		t.Errorf("got %q", ids)
	}
}

func TestAListThatMayBeIncompleteSaysSoAfterItsLastItem(t *testing.T) {
	pages := map[string]string{"": `{"items":[{"id":"a"}],"next":"1","incomplete":"it has halted"}`, "1": `{"items":[{"id":"b"}]}`}
	c := connect(t, Config{}, serve(t, func(w http.ResponseWriter, r *http.Request) { io.WriteString(w, pages[r.FormValue("cursor")]) }))
	show := func(orders iter.Seq2[Order, error]) (seen string) {
		for order, err := range orders {
			seen += fmt.Sprintf("%s %v, ", order.ID, err)
		}
		return seen
	}
	orders := c.AllOrders(soon(t), OrderFilter{})
	if got := show(orders); got != "a <nil>, b <nil>,  the list may be incomplete: it has halted, " {
		t.Errorf("got %q", got)
	}
	if got := show(EvenIfIncomplete(orders)); got != "a <nil>, b <nil>, " {
		t.Errorf("a caller who takes what there is got %q", got)
	}
}

func TestAWatchOutlivesItsConnection(t *testing.T) {
	states := make(chan State, 2)
	states <- Sealed
	states <- Executed
	c := connect(t, Config{}, serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/watch" {
			fmt.Fprintf(w, ": alive\n\nevent: order\ndata: {\"state\":%q}\n\n", <-states)
		}
	}))
	var seen []State
	for order, err := range c.Watch(soon(t), WatchFilter{ID: "a"}) {
		if seen = append(seen, order.State); err != nil || order.State.Ended() {
			break
		}
	}
	if !reflect.DeepEqual(seen, []State{Sealed, Executed}) {
		t.Errorf("saw %v", seen)
	}
}

func TestAWatchDoesNotSkipChangesInSilence(t *testing.T) {
	for name, end := range map[string]func(*http.Request){
		"the replica hangs up":    func(*http.Request) {},
		"the replica goes silent": func(r *http.Request) { <-r.Context().Done() },
	} {
		t.Run(name, func(t *testing.T) {
			var streams atomic.Int64
			c := connect(t, Config{}, serve(t, func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/v1/watch" {
					fmt.Fprintf(w, "event: order\ndata: {\"id\":\"%d\"}\n\n", streams.Add(1))
					w.(http.Flusher).Flush()
					end(r)
				}
			}))
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var last error
			for order, err := range c.Watch(ctx, WatchFilter{}) {
				if last = err; err == nil && order.ID != "1" {
					t.Fatal("it went on with another stream, and gave no sign of the gap")
				}
			}
			if !errors.Is(last, ErrWatchBroke) {
				t.Errorf("it ended with %v", last)
			}
		})
	}
}

func TestAStreamOpensAtAnyReplicaThatHasRoomOrSaysThatItDidNot(t *testing.T) {
	full := func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/readyz" && r.URL.Path != "/v1/rosters" {
			fail(http.StatusTooManyRequests, CodeOverloaded)(w, r)
		}
	}
	open := func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "event: order\ndata: {\"id\":\"a\"}\n\n") }
	bubble.Test(t, func(t *testing.T) {
		first := func(replicas ...http.HandlerFunc) (seen string) {
			c, _ := form(t, Config{}, replicas...)
			for order, err := range c.Watch(soon(t), WatchFilter{Opened: func() { seen = "opened, " }}) {
				return fmt.Sprint(seen, order.ID, ", broke: ", errors.Is(err, ErrWatchBroke))
			}
			return "nothing"
		}
		if got := first(full, full, open); got != "opened, a, broke: false" {
			t.Errorf("with room at the last replica: %s", got)
		}
		if got := first(full, full, full); got != ", broke: true" {
			t.Errorf("with no room: %s", got)
		}
		c, _ := form(t, Config{}, full, sendEmptyBackup)
		if _, err := c.Backup(soon(t), io.Discard); err != nil {
			t.Errorf("a backup: %v", err)
		}
	})
}

func sendEmptyBackup(w http.ResponseWriter, _ *http.Request) {
	if out, err := backup.NewWriter(w, 2); err == nil {
		_ = out.WriteBlock(nil)
	}
}

func TestABackupWaitsForANationThatHasJustStarted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		began := time.Now()
		c, _ := form(t, Config{}, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/v1/rosters" && time.Since(began) < time.Second {
				fail(http.StatusServiceUnavailable, CodeUnavailable)(w, r)
			} else {
				sendEmptyBackup(w, r)
			}
		})
		if _, err := c.Backup(soon(t), io.Discard); err != nil {
			t.Error(err)
		}
	})
}

func TestAWatchOpensOnASlowLink(t *testing.T) {
	// The probe and the stream each need a connection, which with TLS makes three round trips.
	for _, roundTrip := range []time.Duration{600 * time.Millisecond, 4 * time.Second} {
		far := func(w http.ResponseWriter, r *http.Request) {
			select {
			case <-time.After(3 * roundTrip):
				fmt.Fprint(w, "event: order\ndata: {\"id\":\"a\"}\n\n")
			case <-r.Context().Done():
			}
		}
		for _, id := range []string{"a", ""} {
			bubble.Test(t, func(t *testing.T) {
				c, _ := form(t, Config{}, far, far, far)
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				for order, err := range c.Watch(ctx, WatchFilter{ID: id}) {
					if order.ID != "a" {
						t.Errorf("a watch of %q at a round trip of %v: %v", id, roundTrip, err)
					}
					break
				}
			})
		}
	}
}

func TestAProfileIsPrivateAndReadsBack(t *testing.T) {
	key, _, _ := ed25519.GenerateKey(nil)
	want := Profile{Nations: []Access{{Nation: 2, Endpoints: []string{"127.0.0.1:1"}, Token: "secret", Keys: []ed25519.PublicKey{key}}}}
	path := filepath.Join(t.TempDir(), "profile.json")
	if err := want.Save(path); err != nil {
		t.Fatal(err)
	}
	if info, _ := os.Stat(path); info.Mode().Perm() != 0o600 {
		t.Errorf("its mode is %v", info.Mode())
	}
	if got, err := LoadProfile(path); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func FuzzProfile(f *testing.F) {
	f.Add(`{"nations":[{"endpoints":["127.0.0.1:1"],"token":"t","keys":["` + strings.Repeat("A", 43) + `="]}]}`)
	f.Add(`{"nations":[{"endpoints":["http://[::"],"keys":["AA=="]}]}`)
	f.Fuzz(func(t *testing.T, text string) {
		if profile, err := parseProfile([]byte(text)); err == nil {
			New(profile.Nations[0].Config())
		}
	})
}

func connect(t *testing.T, config Config, endpoints ...string) *Client {
	config.Endpoints = endpoints
	c, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func serve(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// soon ends early enough to tell a hang from a slow machine.
func soon(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	t.Cleanup(cancel)
	return ctx
}

func grant(w http.ResponseWriter, _ *http.Request) {
	w.WriteHeader(http.StatusCreated)
	io.WriteString(w, `{"state":"accepted"}`)
}

func fail(status int, code string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/problem+json")
		w.WriteHeader(status)
		fmt.Fprintf(w, `{"status":%d,"code":%q,"detail":%[2]q}`, status, code)
	}
}
