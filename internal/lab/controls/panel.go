// Package controls lets people break a running Accord and mend it: a small HTTP
// API on loopback, which `boreal lab` uses, and nodes on behalf of their consoles.
//
// Its URL holds a secret that is new for each run, and without which it does
// nothing. Asking twice for a fault is the same as asking once.
package controls

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/netutil"

	"accord.example/boreal/internal/lab/launch"
)

// A Panel is the controls of one Accord.
type Panel struct {
	listener net.Listener
	secret   string

	// Set by Serve.
	accord  *launch.Accord
	serving context.Context
	crises  sync.WaitGroup

	mu     sync.Mutex // guards all below, and has controls act one at a time
	faults []*fault
	crisis *crisis
}

// Listen opens the panel's port. It comes before the Accord starts, since the
// nodes are told the URL.
func Listen() (*Panel, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	return &Panel{listener: netutil.LimitListener(listener, 128), secret: rand.Text()}, nil
}

// URL is where the controls are, secret included.
func (p *Panel) URL() string { return "http://" + p.listener.Addr().String() + "/" + p.secret }

// Close frees the port of a panel that will not be served.
func (p *Panel) Close() error { return p.listener.Close() }

// Serve works the controls until ctx ends. It tells report of all that it does.
func (p *Panel) Serve(ctx context.Context, accord *launch.Accord, report func(done string)) error {
	ctx, cancel := context.WithCancel(ctx)
	p.accord, p.serving = accord, ctx
	defer p.crises.Wait()
	defer cancel()

	routes := http.NewServeMux()
	routes.HandleFunc("GET /{secret}/status", func(w http.ResponseWriter, r *http.Request) {
		reply(w, http.StatusOK, p.status(r.Context()))
	})
	routes.HandleFunc("GET /{secret}/elements", p.serveElements)
	p.crises.Go(func() { p.trackDaily(report) })
	for name, control := range map[string]func(context.Context, Request) (string, error){
		"cut": p.cut, "slow": p.slow, "heal": p.heal, "crisis": p.startCrisis,
		"kill": p.kill, "pause": p.pause, "resume": p.resume, "restart": p.restart,
		"burn": p.burn,
	} {
		routes.HandleFunc("POST /{secret}/"+name, func(w http.ResponseWriter, r *http.Request) {
			var done string
			request, err := parseRequest(r.Body)
			if err == nil {
				p.mu.Lock()
				done, err = control(r.Context(), request)
				p.mu.Unlock()
			}
			if err != nil {
				reply(w, http.StatusBadRequest, Answer{Error: err.Error()})
				return
			}
			report(done)
			reply(w, http.StatusOK, Answer{Done: done})
		})
	}
	server := &http.Server{Handler: p.guard(routes), ReadTimeout: 30 * time.Second, MaxHeaderBytes: 16 << 10}
	context.AfterFunc(ctx, func() { server.Close() })
	if err := server.Serve(p.listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (p *Panel) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		secret, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
		if subtle.ConstantTimeCompare([]byte(secret), []byte(p.secret)) != 1 {
			reply(w, http.StatusForbidden, Answer{Error: "this is not the lab's URL; it changes with each `boreal up`"})
			return
		}
		next.ServeHTTP(w, r)
	})
}

func reply(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // fails only if the caller has gone
}

func (p *Panel) status(ctx context.Context) Status {
	a := p.accord
	status := Status{
		MissionTime: time.Unix(a.Clock().Now(), 0).UTC(), Speed: a.Clock().Speed(),
		Nations: make([]NationStatus, len(a.Charter.Nations)), Faults: []string{}, Crashes: a.Crashes(),
	}
	var asking sync.WaitGroup
	for n, nation := range a.Charter.Nations {
		asking.Go(func() { status.Nations[n] = NationStatus{Name: nation.Name, Replicas: a.Readiness(ctx, n)} })
	}
	asking.Wait()
	for _, process := range a.Processes() {
		if status.Processes++; process.PID != 0 && !process.Paused {
			status.Running++
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, f := range p.faults {
		status.Faults = append(status.Faults, f.what)
		for n := range status.Nations {
			status.Nations[n].Cut = status.Nations[n].Cut || f.kind == cut && slices.Contains(f.nations, n)
		}
	}
	if p.crisis != nil {
		status.Crisis = p.crisis.status()
	}
	return status
}
