package socket

import (
	"io"
	"net"
	"testing"
	"time"
)

type testListener struct {
	*testing.T
	net.Listener
}

func newTestListener(t *testing.T, most int) testListener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	limited := LimitListener(l, most)
	t.Cleanup(func() { limited.Close() })
	return testListener{t, limited}
}

func (l testListener) dial(host byte) net.Conn {
	far, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}).Dial("tcp", l.Addr().String())
	if err != nil {
		l.Skipf("no second loopback address: %v", err)
	}
	l.Cleanup(func() { far.Close() })
	return far
}

// arrive returns the listener's end of a connection from 127.0.0.host, and the caller's.
func (l testListener) arrive(host byte) (near, far net.Conn) {
	far = l.dial(host)
	near, err := l.Accept()
	if err != nil {
		l.Fatal(err)
	}
	l.Cleanup(func() { near.Close() })
	return near, far
}

func isOpen(conn net.Conn) bool { return conn.SetDeadline(time.Time{}) == nil }

func TestAFloodPushesOutOnlyItself(t *testing.T) {
	l := newTestListener(t, 5)
	member, _ := l.arrive(2)
	Admit(member)
	newcomer, _ := l.arrive(1)
	var flood []net.Conn
	for range 20 {
		conn, _ := l.arrive(2)
		flood = append(flood, conn)
	}
	if !isOpen(member) || !isOpen(newcomer) {
		t.Errorf("the member is open: %v; the caller from elsewhere: %v", isOpen(member), isOpen(newcomer))
	}
	for i, conn := range flood {
		if isOpen(conn) != (i >= 17) {
			t.Errorf("connection %d of the flood is open: %v", i, isOpen(conn))
		}
	}
}

func TestOnlyStrangersBytesAreBounded(t *testing.T) {
	l := newTestListener(t, 5)
	for _, admitted := range []bool{true, false} {
		near, far := l.arrive(1)
		if admitted {
			Admit(near)
		}
		go func() {
			for block := make([]byte, 1<<20); ; {
				if _, err := far.Write(block); err != nil {
					return
				}
			}
		}()
		if n, err := io.CopyN(io.Discard, near, allStrangersBytes+1<<20); (err == nil) != admitted {
			t.Errorf("admitted: %v; it sent %d bytes, %v", admitted, n, err)
		}
		near.Close()
	}
}

// TLS sets a record's worth aside as soon as a caller announces one, and waits.
func TestAStrangerPaysForTheBufferThatItIsReadInto(t *testing.T) {
	l := newTestListener(t, 5)
	buffer := make([]byte, allStrangersBytes/4)
	var strangers []net.Conn
	for range 4 {
		near, far := l.arrive(1)
		far.Write([]byte{0})
		near.Read(buffer)
		strangers = append(strangers, near)
	}
	for i, conn := range strangers {
		if isOpen(conn) != (i > 0) {
			t.Errorf("stranger %d is open: %v", i, isOpen(conn))
		}
	}
}

func TestAListenerFullOfMembersWaitsForOneToLeave(t *testing.T) {
	l := newTestListener(t, 1)
	member, _ := l.arrive(1)
	Admit(member)
	l.dial(1)
	accepted := make(chan bool)
	go func() {
		conn, err := l.Accept()
		accepted <- err == nil && conn.Close() == nil
	}()
	select {
	case <-accepted:
		t.Fatal("it took one too many")
	case <-time.After(50 * time.Millisecond):
	}
	if member.Close(); !<-accepted {
		t.Error("it took nobody afterwards")
	}
}
