package wire

import (
	"crypto/tls"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"

	"accord.example/boreal/internal/platform/socket"
)

// Connections count against the server's limit before their handshake, so they need no key. A
// sibling must get in without waiting for them to time out, or they would only be opened again.
func TestSilentConnectionsDoNotShutOutASibling(t *testing.T) {
	a := newTestAccord(t)
	e := a.endpoint(server, "")
	listener, err := e.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	address := listener.Addr().String()
	a.charter.Nations[0].Replicas[0].Address = address
	// As if the strangers came back the moment that they timed out.
	s := e.NewServer()
	s.handshakeWithin = time.Hour
	RegisterSiblingServer(s, doorman{callers: make(chan Identity, 3)})
	go s.Serve(listener)
	t.Cleanup(s.Stop)

	early := a.dial(a.endpoint(Identity{Replica, 0, 1}, ""))
	if err := a.call(early, grpc.WaitForReady(true)); err != nil {
		t.Fatal(err)
	}
	for range maxConnections + 100 {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
	}
	if err := a.call(a.dial(a.endpoint(Identity{Replica, 0, 2}, "")), grpc.WaitForReady(true)); err != nil {
		t.Errorf("a sibling's call came to: %v", err)
	}
	// A call alone would not tell, since it dials again.
	if state, err := early.GetState(), a.call(early); state != connectivity.Ready || err != nil {
		t.Errorf("the sibling that was there first was %v: %v", state, err)
	}
}

// Each handshake costs a key exchange and a signature before the server can know who is calling.
func TestAStrangerGetsOnlySoManyHandshakes(t *testing.T) {
	a := newTestAccord(t)
	a.serve(a.endpoint(server, ""))
	const tries, atOnce, eachSecond = 600, 300, 50
	began, answered := time.Now(), 0
	for range tries {
		conn, err := tls.Dial("tcp", a.charter.Nations[0].Replicas[0].Address, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}})
		if err == nil {
			answered++
			conn.Close()
		}
	}
	if took := time.Since(began); float64(answered) > atOnce+eachSecond*took.Seconds() {
		t.Errorf("a stranger had %d handshakes answered in %v", answered, took)
	}
}

func TestMembersGetInWhenStrangersHaveUsedUpTheirHandshakes(t *testing.T) {
	a := newTestAccord(t)
	e := a.endpoint(server, "")
	listener, err := e.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	address := listener.Addr().String()
	a.charter.Nations[0].Replicas[0].Address = address
	s := e.NewServer()
	s.admission.turnstile.strangers = rate.NewLimiter(0, 0)
	RegisterSiblingServer(s, doorman{callers: make(chan Identity, 8)})
	go s.Serve(listener)
	t.Cleanup(s.Stop)
	for _, id := range []Identity{{Replica, 0, 1}, {Replica, 0, 2}, {Replica, 1, 0}, partner, {Station, 0, 0}, {Station, 0, 1}, {Satellite, 0, 1}} {
		if err := a.call(a.dial(a.endpoint(id, ""))); err != nil {
			t.Errorf("%v: %v", id, err)
		}
	}
	caller := a.endpoint(partner, "")
	good, forAnother := caller.ticket(partner, e.self.key), caller.ticket(partner, a.charter.Stations[0].Key)
	for _, ticket := range []string{"", "t1-1-2-", "t1-9-9-", "t9-0-0-", forAnother, strings.Replace(good, "t1-1-2", "t1-1-1", 1)} {
		if conn, err := tls.Dial("tcp", address, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}, ServerName: ticket}); err == nil {
			conn.Close()
			t.Errorf("the ticket %q got a handshake", ticket)
		}
	}
}

// A ticket can be overheard, and is held to no rate. A listener of eight places runs eight handshakes at full speed.
func TestAFloodOfHandshakesWithATicketTakesOneProcessor(t *testing.T) {
	const places = 8
	e := newTestAccord(t).endpoint(server, "")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var busy, overlaps, answered atomic.Int32
	s := e.NewServer()
	s.admission.tls = credentials.NewTLS(&tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		if answered.Add(1); busy.Add(1) > 1 {
			overlaps.Add(1)
		}
		time.Sleep(5 * time.Millisecond) // stands for the work
		busy.Add(-1)
		return &e.certificate, nil
	}})
	go s.Serve(socket.LimitListener(listener, places))
	t.Cleanup(s.Stop)
	call := func() {
		if conn, err := tls.Dial("tcp", listener.Addr().String(), &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}}); err == nil {
			io.Copy(io.Discard, conn) // until it is turned away for want of a key
			conn.Close()
		}
	}
	for range places {
		call()
	}
	for range 5 {
		var callers sync.WaitGroup
		for range places / 2 {
			callers.Go(call)
		}
		callers.Wait()
	}
	if overlaps.Load() > 0 || answered.Load() != places+5*places/2 {
		t.Errorf("of %d handshakes, %d ran beside another", answered.Load(), overlaps.Load())
	}
}

// A deadlineLog is a connection that counts the deadlines which it is given.
type deadlineLog struct {
	net.Conn
	set int
}

func (c *deadlineLog) SetDeadline(time.Time) error { c.set++; return nil }

func TestOnlyATicketStartsAHandshakesTimeAnew(t *testing.T) {
	a := newTestAccord(t)
	e := a.endpoint(server, "")
	good := a.endpoint(partner, "").ticket(partner, e.self.key)
	for ticket, want := range map[string]int{good: 1, "": 0, "t1-1-2-": 0} {
		conn := new(deadlineLog)
		if _, err := newAdmission(e).turnstile.pass(&tls.ClientHelloInfo{ServerName: ticket, Conn: conn}); err != nil || conn.set != want {
			t.Errorf("the ticket %q got %d new deadlines, want %d (%v)", ticket, conn.set, want, err)
		}
	}
}
