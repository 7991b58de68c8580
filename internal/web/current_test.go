package web

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/node"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/station"
	"accord.example/boreal/internal/web/stapi"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/orbit"
)

// A thinHost is one replica, and its side of a network in memory. Each byte that reaches it takes byteNs.
type thinHost struct {
	*memnet.Network
	byteNs  atomic.Int64
	node    *node.Node
	clock   *clock.Clock
	handler http.Handler
}

type thinListener struct {
	net.Listener
	host *thinHost
}

type thinConn struct {
	net.Conn
	host *thinHost
}

func (h *thinHost) Listen(address string) (net.Listener, error) {
	l, err := h.Network.Listen(address)
	return thinListener{l, h}, err
}

func (l thinListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return thinConn{conn, l.host}, err
}

func (c thinConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), 256)])
	for began := time.Now(); time.Since(began) < time.Duration(int64(n)*c.host.byteNs.Load()); {
		time.Sleep(10 * time.Millisecond)
	}
	return n, err
}

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startThree runs a nation of three replicas, with one station and one imager, in virtual time.
func startThree(t *testing.T) (leader, follower *thinHost) {
	c, keys, err := charter.Reference(charter.Size{Nations: 1, Replicas: 3, Stations: 1, Satellites: 1})
	succeed(t, err)
	network, still := new(memnet.Network), clock.Fixed(clock.Setting{Mission: c.Start})
	c.Stations[0].Address, c.Satellites[0].Kind = network.Address(), charter.Imaging
	for i := range c.Nations[0].Replicas {
		c.Nations[0].Replicas[i].Address = network.Address()
	}
	succeed(t, keys.SignAll(c))
	keeper, err := station.Open(station.Config{Charter: c, Key: keys.Stations[0], Clock: still, DataDir: t.TempDir(), Network: network})
	succeed(t, err)
	listener, err := keeper.Listen("")
	succeed(t, err)
	runUntilEnd(t, func(ctx context.Context) error { return keeper.Run(ctx, listener) })
	var hosts []*thinHost
	for i, key := range keys.Replicas[0] {
		h, dir, quiet := &thinHost{Network: network, clock: still}, t.TempDir(), slog.New(slog.DiscardHandler)
		succeed(t, replica.Found(dir))
		h.node, err = node.Open(node.Config{Charter: c, Replica: i, Key: key, NationKey: keys.Nations[0], Dir: dir, Network: h, Clock: still, Log: quiet})
		succeed(t, err)
		runUntilEnd(t, h.node.Run)
		h.handler, err = newServer(h.node, Config{AdminToken: testToken, Log: quiet}, true).newHandler()
		succeed(t, err)
		hosts = append(hosts, h)
	}
	time.Sleep(8 * time.Second)
	leads := slices.IndexFunc(hosts, func(h *thinHost) bool { return h.node.Status().Role == replica.Leader })
	return hosts[leads], hosts[(leads+1)%3]
}

// post returns the answer to a write that must succeed.
func (h *thinHost) post(t *testing.T, path string, body any) string {
	t.Helper()
	text, _ := json.Marshal(body)
	w := ask(t.Context(), h.handler, http.MethodPost, path, string(text))
	if w.Code >= 300 {
		t.Fatalf("%s got %d %s", path, w.Code, w.Body)
	}
	return w.Body.String()
}

// addRadar adds satellite 1, whose work takes more energy than satellite 0's.
func (h *thinHost) addRadar(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	entry := orbit.Entry{Name: "Lark", Elements: h.node.Charter().Satellites[0].Orbit}
	entry.Elements.InclinationDeg--
	h.post(t, "/v1/fleet-changes", client.FleetProposal{Add: []client.NewSatellite{{
		Elements: string(orbit.OMM([]orbit.Entry{entry})), Sensor: "radar", Model: map[string]int64{"least_j_s": 250},
		Address: h.Address(), Key: public, SealKey: charter.SealKey(key).PublicKey().Bytes(),
	}}})
	for began := time.Now(); len(h.node.Edition().Satellites) == 1; time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the change of the fleet has not carried")
		}
	}
}

func TestAFollowerThatIsBehindGivesNoFinalAnswer(t *testing.T) {
	const order = `{"id":"a","satellite":1}`
	const atSTAPI = `{"datetime":"2027-01-01T00:00:00Z/2027-01-02T00:00:00Z","geometry":{"type":"Point","coordinates":[20,70]},"order_parameters":{"sensor":"radar"}}`
	for name, byteTakes := range map[string]time.Duration{"cut off": time.Hour, "lagging": 100 * time.Microsecond} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				leader, follower := startThree(t)
				var requests sync.WaitGroup
				watching, stop := context.WithTimeout(t.Context(), 8*time.Second)
				defer stop()
				requests.Go(func() {
					if w := ask(watching, withoutDeadlines(follower.handler), http.MethodGet, "/v1/watch", ""); w.Code != http.StatusOK || watching.Err() != nil {
						t.Errorf("a watch got %d, and ended with %v", w.Code, watching.Err())
					}
				})
				time.Sleep(time.Second)

				follower.byteNs.Store(int64(byteTakes))
				defer follower.byteNs.Store(0)
				for i := range 400 {
					leader.post(t, "/v1/batches", client.Batch{Orders: []client.Request{{ID: fmt.Sprint("load", i), Satellite: new(0), DurationS: 1, Note: strings.Repeat("n", 512)}}})
					time.Sleep(10 * time.Millisecond)
				}
				leader.addRadar(t)

				asked := [][3]string{
					{"POST", "/v1/orders", order},
					{"POST", "/v1/batches", `{"orders":[` + order + `]}`},
					{"POST", stapiPath + "/products/" + stapi.Product + "/orders", atSTAPI},
					{"POST", "/v1/deeds", `{"id":"g","receiver":0,"satellite":1,"hour":"2027-01-01T03:00:00Z","seconds":1}`},
					{"PUT", "/v1/policy", `{"reserve_percent":0,"barred_satellites":[1]}`},
					{"POST", "/v1/motions", `{"kind":"revoke","nation":0,"satellites":[1]}`},
					{"POST", "/v1/fleet-changes", `{"retire":[1]}`},
					{"POST", "/v1/satellites/1/close", `{}`},
					{"GET", "/v1/satellites/1/quota"},
					{"GET", "/v1/orders/load399"},
					{"GET", "/v1/opportunities?lon=20&lat=70&sensor=radar"},
				}
				// These show the replica's own view by design, but for the last, which is above with its parameters.
				skipped := []string{"status", "health", "metrics", "list-claims", "list-opportunities"}
				for _, op := range operations(t, leader.handler) {
					if op.method == http.MethodGet && !strings.Contains(op.path, "{") && !slices.Contains(skipped, op.ID) {
						asked = append(asked, [3]string{op.method, op.path})
					}
					if slices.Contains(op.Parameters, parameter{"satellite", "query"}) {
						asked = append(asked, [3]string{op.method, op.path + "?satellite=1"})
					}
				}
				for _, r := range asked {
					// Each has a server of its own, so that none finds a gate full.
					handler, err := newServer(follower.node, Config{AdminToken: testToken, Log: slog.New(slog.DiscardHandler)}, true).newHandler()
					succeed(t, err)
					requests.Go(func() {
						if w := ask(t.Context(), handler, r[0], r[1], r[2]); w.Code != http.StatusServiceUnavailable {
							t.Errorf("%s %s got %d %.200s", r[0], r[1], w.Code, w.Body)
						}
					})
				}
				requests.Wait()
			})
		})
	}
}

// An endlessRecorder takes the deadlines that a stream sets, and ignores them.
type endlessRecorder struct{ http.ResponseWriter }

func (endlessRecorder) SetWriteDeadline(time.Time) error { return nil }
func (endlessRecorder) Flush()                           {}

func withoutDeadlines(handler http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) { handler.ServeHTTP(endlessRecorder{w}, r) }
}
