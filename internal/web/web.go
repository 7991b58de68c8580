// Package web is a control node's public face: the HTTP API and its documentation. The JSON is
// defined in package client.
//
// It promises that a token acts only for its own nation and within its role, that a request
// answered with a 4xx problem has changed nothing, and that what clients can make a replica
// hold is bounded, so none can starve its sealing.
//
// An order's way through the files: admit.go checks its token and finds it room, orders.go
// handles it, request.go checks its fields, and order_view.go words the answer.
//
// To add an operation, give it a route in one of the mount methods that newHandler calls. Use
// serve or serveLarge, which call its handler through run. With serveRaw, for what streams or must
// be fast, it must wait for the stations by itself. All put it behind admit. What needs no token
// can go straight on the router's mux.
package web

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"accord.example/boreal/internal/node"
	"accord.example/boreal/internal/platform/socket"
	"accord.example/boreal/internal/rules/ledger/access"
	"accord.example/boreal/internal/web/console"
	"accord.example/boreal/internal/world/charter"
)

const (
	// answerWithin outlasts an election. After it the client is told to try again.
	answerWithin = 5 * time.Second
	readWithin   = 10 * time.Second
	writeWithin  = 30 * time.Second

	maxConnections = 16_384
)

// Config is what the API needs besides its node.
type Config struct {
	Listen     string // host:port; by default the charter's
	AdminToken string // the bootstrap token, if there is one
	LabURL     string // under `boreal up`: where the console's controls go
	Log        *slog.Logger
}

type server struct {
	node    *node.Node
	charter *charter.Charter
	nation  int
	log     *slog.Logger
	labURL  string

	bootstrap *access.Token // nil if there is none
	keyNonce  string        // see keyChallenge
	loopback  bool
	gates
	kept *keptConnections
}

// Serve answers clients until ctx ends. Off loopback it speaks only TLS.
func Serve(ctx context.Context, n *node.Node, config Config) error {
	address := cmp.Or(config.Listen, n.Endpoint().API())
	if address == "" {
		return errors.New("the charter gives this replica no API address; add one, or pass --api-listen")
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("the API can't listen: %w; stop what holds the port, or choose another", err)
	}
	defer listener.Close()

	s := newServer(n, config, listener.Addr().(*net.TCPAddr).IP.IsLoopback())
	handler, err := s.newHandler()
	if err != nil {
		return err
	}
	callers := visits{Listener: socket.LimitListener(listener, maxConnections), secure: n.Endpoint().APITLS(), orClear: s.loopback}
	if !s.loopback {
		secure, fingerprint, err := console.ForBrowsers(callers.secure)
		if err != nil {
			return err
		}
		config.Log.Info("browsers are shown a self-signed certificate", "sha256", fingerprint)
		callers.secure = secure
	}
	door := &http.Server{
		Handler: resetIfCutShort(oneRequestForStrangers(handler)), ConnContext: withVisit, ConnState: betweenRequests, DisableGeneralOptionsHandler: true,
		ReadTimeout: readWithin, WriteTimeout: writeWithin, IdleTimeout: time.Minute, MaxHeaderBytes: 16 << 10,
		ErrorLog: slog.NewLogLogger(config.Log.Handler(), slog.LevelWarn),
	}
	// Clients take a broken connection to another replica at once, so there is nothing to drain.
	defer context.AfterFunc(ctx, func() { door.Close() })()
	if err := door.Serve(callers); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func newServer(n *node.Node, config Config, loopback bool) *server {
	return &server{
		node: n, charter: n.Charter(), nation: n.Nation(), log: config.Log, labURL: config.LabURL,
		bootstrap: bootstrapToken(config.AdminToken), keyNonce: rand.Text(), loopback: loopback, gates: newGates(), kept: newKeptConnections(),
	}
}

// run calls a handler so that its answer waits for the stations, its write takes effect once, and its input is judged by the current fleet.
func (s *server) run(ctx context.Context, to route, input any, handle func(context.Context) error) error {
	return s.confirmed(ctx, to, func() error {
		return s.once(ctx, to, input, func(ctx context.Context) error {
			return s.onCurrentFleet(ctx, func() error { return handle(ctx) })
		})
	})
}

func (s *server) newHandler() (http.Handler, error) {
	r := newRouter(s.admit)
	r.run = s.run
	s.mountOrders(r)
	s.mountWatch(r)
	s.mountBulk(r)
	s.mountCampaigns(r)
	s.mountFleet(r)
	s.mountOrbits(r)
	s.mountClosures(r)
	s.mountFleetChanges(r)
	s.mountPartners(r)
	s.mountLending(r)
	s.mountMandates(r)
	s.mountAdministration(r)
	s.mountProfiles(r)
	s.mountUpgrade(r)
	s.mountRosters(r)
	s.mountHealth(r)
	s.mountConsole(r)
	s.mountSTAPI(r)
	r.mux.HandleFunc("/", r.unknown)
	return r, serveDocs(r.mux, r.api.OpenAPI())
}
