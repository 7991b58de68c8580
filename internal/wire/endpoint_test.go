package wire

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/platform/bubble"
	"accord.example/boreal/internal/platform/socket"
	"accord.example/boreal/internal/world/charter"
)

// A testAccord has two nations of three replicas, two stations and two satellites.
type testAccord struct {
	*testing.T
	charter *charter.Charter
	keys    *charter.Keyring
	network socket.Network
}

var (
	server  = Identity{Replica, 0, 0}
	partner = Identity{Replica, 1, 2}
)

func newTestAccord(t *testing.T) testAccord {
	t.Parallel()
	return testAccordOver(t, socket.TCP)
}

func inVirtualTime(t *testing.T, test func(*testing.T, testAccord)) {
	t.Run("", func(t *testing.T) {
		memnet.Test(t, func(t *testing.T) { test(t, testAccordOver(t, new(memnet.Network))) })
	})
}

func testAccordOver(t *testing.T, network socket.Network) testAccord {
	c, keys, err := charter.Reference(charter.Size{Nations: 2, Stations: 2, Satellites: 2})
	if err != nil {
		t.Fatal(err)
	}
	return testAccord{t, c, keys, network}
}

func (a testAccord) key(id Identity) ed25519.PrivateKey {
	switch id.Role {
	case Station:
		return a.keys.Stations[id.Index]
	case Satellite:
		return a.keys.Satellites[id.Index]
	}
	return a.keys.Replicas[id.Nation][id.Index]
}

func (a testAccord) endpoint(id Identity, proxy string) *Endpoint {
	e, err := NewEndpoint(a.charter, id, a.key(id), proxy)
	if err != nil {
		a.Fatal(err)
	}
	e.Use(a.network)
	// These tests are of who is taken for whom, so all may call the doorman.
	for r := range e.accesses {
		e.accesses[r].trusted, e.accesses[r].calls = true, 8
	}
	return e
}

func (a testAccord) links(usual links.Conditions) *links.Network {
	network, err := links.StartOver(a.network, a.charter, usual)
	if err != nil {
		a.Fatal(err)
	}
	a.Cleanup(network.Close)
	return network
}

// A doorman tells who called.
type doorman struct {
	UnimplementedSiblingServer
	callers chan Identity
}

func (d doorman) Time(ctx context.Context, _ *TimeRequest) (*Reading, error) {
	caller, _ := Caller(ctx)
	d.callers <- caller
	return &Reading{Speed: 60}, nil
}

// serve puts e at the server's address in the charter, whoever e is.
func (a testAccord) serve(e *Endpoint) <-chan Identity {
	listener, err := e.Listen("127.0.0.1:0")
	if err != nil {
		a.Fatal(err)
	}
	a.charter.Nations[0].Replicas[0].Address = listener.Addr().String()
	d := doorman{callers: make(chan Identity, 2*maxConnectionsPerCaller)}
	s := e.NewServer()
	RegisterSiblingServer(s, d)
	go s.Serve(listener)
	a.Cleanup(s.Stop)
	return d.callers
}

func (a testAccord) dial(from *Endpoint) *grpc.ClientConn {
	conn, err := from.Dial(server)
	if err != nil {
		a.Fatal(err)
	}
	a.Cleanup(func() { conn.Close() })
	return conn
}

func (a testAccord) call(conn *grpc.ClientConn, options ...grpc.CallOption) error {
	ctx, cancel := context.WithTimeout(a.Context(), 20*time.Second)
	defer cancel()
	_, err := NewSiblingClient(conn).Time(ctx, new(TimeRequest), options...)
	return err
}

func TestServerKnowsWhoCalls(t *testing.T) {
	a := newTestAccord(t)
	callers := a.serve(a.endpoint(server, ""))
	for _, id := range []Identity{{Replica, 0, 1}, partner, {Station, 1, 1}, {Satellite, 0, 1}} {
		if err := a.call(a.dial(a.endpoint(id, ""))); err != nil {
			t.Fatal(err)
		}
		if got := <-callers; got != id {
			t.Errorf("%v was taken for %v", id, got)
		}
	}
}

func TestNoCallerCanPoseAsAnother(t *testing.T) {
	a := newTestAccord(t)
	callers := a.serve(a.endpoint(server, ""))
	sibling := a.endpoint(Identity{Replica, 0, 1}, "")
	station := Identity{Station, 1, 1}
	_, strangerKey := charter.NewKey()
	named := func(key ed25519.PrivateKey) tls.Certificate {
		certificate, err := selfSigned(key, sibling.Self().String(), versions, nil)
		if err != nil {
			t.Fatal(err)
		}
		return certificate
	}
	chained := named(a.key(station))
	chained.Certificate = append(chained.Certificate, sibling.certificate.Certificate...)

	var nobody Identity
	for name, c := range map[string]struct {
		certificate tls.Certificate
		takenFor    Identity
	}{
		"no certificate":                  {tls.Certificate{}, nobody},
		"a stranger's key":                {named(strangerKey), nobody},
		"a nation's signing key":          {named(a.keys.Nations[0]), nobody},
		"a copy of another's certificate": {tls.Certificate{Certificate: sibling.certificate.Certificate, PrivateKey: a.key(station)}, nobody},
		"another's name":                  {named(a.key(station)), station},
		"another's certificate appended":  {chained, station},
	} {
		liar := a.endpoint(station, "")
		liar.certificate = c.certificate
		var got Identity
		if a.call(a.dial(liar)) == nil {
			got = <-callers
		}
		if got != c.takenFor || len(callers) != 0 {
			t.Errorf("with %s, a station was taken for %v, want %v", name, got, c.takenFor)
		}
	}

	plain, err := grpc.NewClient(a.charter.Nations[0].Replicas[0].Address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer plain.Close()
	if a.call(plain) == nil {
		t.Error("a call without TLS was answered")
	}
}

func TestNoServerCanPoseAsAnother(t *testing.T) {
	a := newTestAccord(t)
	genuine := a.endpoint(server, "").certificate.Certificate
	for name, forge := range map[string]func(*tls.Certificate){
		"its own certificate":      func(*tls.Certificate) {},
		"a copy of the right one":  func(c *tls.Certificate) { c.Certificate = genuine },
		"the right one as a chain": func(c *tls.Certificate) { c.Certificate = append(c.Certificate, genuine...) },
	} {
		liar := a.endpoint(Identity{Replica, 0, 1}, "")
		forge(&liar.certificate)
		callers := a.serve(liar)
		conn := a.dial(a.endpoint(partner, ""))
		if err := a.call(conn); status.Code(err) != codes.Unavailable || len(callers) != 0 {
			t.Errorf("a sibling with %s was trusted: %v", name, err)
		}
		conn.Close() // or it would dial on while the address changes
	}
}

func TestMistakesAreExplained(t *testing.T) {
	a := newTestAccord(t)
	if _, err := NewEndpoint(a.charter, server, a.key(partner), ""); err == nil {
		t.Error("another's key was taken")
	}
	e := a.endpoint(server, "")
	for _, id := range []Identity{{}, {Replica, 2, 0}, {Replica, 0, 3}, {Station, 0, -1}, {Satellite, 0, 2}} {
		if _, err := e.Dial(id); err == nil {
			t.Errorf("%+v could be dialled", id)
		}
	}
	a.serve(e)
	address := a.charter.Nations[0].Replicas[0].Address
	if _, err := e.Listen(address); !errors.Is(err, syscall.EADDRINUSE) || !strings.Contains(err.Error(), address) {
		t.Errorf("listening on a taken port: %v", err)
	}
}

func TestOneCallerCannotTakeEveryConnection(t *testing.T) {
	a := newTestAccord(t)
	a.serve(a.endpoint(server, ""))
	greedy := a.endpoint(partner, "")
	var last *grpc.ClientConn
	for range maxConnectionsPerCaller {
		last = a.dial(greedy)
		if err := a.call(last); err != nil {
			t.Fatal(err)
		}
	}
	extra := a.dial(greedy)
	if a.call(extra) == nil {
		t.Error("a connection over the limit was admitted")
	}
	if err := a.call(a.dial(a.endpoint(Identity{Station, 0, 0}, ""))); err != nil {
		t.Errorf("another caller was shut out: %v", err)
	}
	last.Close()
	if err := a.call(extra, grpc.WaitForReady(true)); err != nil {
		t.Errorf("a closed connection still counts: %v", err)
	}
}

// A server says nothing, not even a ping, to a client that keeps it busy.
func TestQuietPeerIsProbed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer near.Close()
		conn := &watched{Conn: near, probe: func() { far.Write([]byte{1}) }}
		if _, err := conn.Read(make([]byte, 1)); err != nil {
			t.Error(err)
		}
	})
}

func FuzzTunnelAnswer(f *testing.F) {
	f.Add([]byte("HTTP/1.1 200 OK\r\n\r\n"))
	f.Add([]byte("HTTP/1.1 502 Bad Gateway\r\nVia: 200\r\n\r\n"))
	f.Fuzz(func(t *testing.T, answer []byte) {
		status, _, _ := bytes.Cut(answer, []byte("\r\n"))
		if readTunnelAnswer(bytes.NewReader(answer)) == nil && !bytes.Contains(status, []byte("200")) {
			t.Errorf("%q was taken for success", answer)
		}
	})
}

// The server's ping may be far behind in a backlog, and the server gives up on a caller that says nothing.
func TestALineThatOnlyHearsAlsoSpeaks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer near.Close()
		defer time.Sleep(time.Second) // for the writer to end
		conn := &watched{Conn: near, probe: func() { far.Close() }}
		go func() {
			for began := time.Now(); time.Since(began) < 10*deadAfter; time.Sleep(10 * time.Millisecond) {
				if _, err := far.Write([]byte{1}); err != nil {
					return
				}
			}
		}()
		for began := time.Now(); time.Since(began) < 4*deadAfter; {
			if _, err := conn.Read(make([]byte, 1)); err != nil {
				return
			}
		}
		t.Error("it never probed")
	})
}
