package socket

import (
	"errors"
	"net"
	"syscall"
	"testing"

	"golang.org/x/net/nettest"
)

func pair() (dialled *net.TCPConn, accepted net.Conn, err error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, nil, err
	}
	defer l.Close()
	if dialled, err = net.DialTCP("tcp", nil, l.Addr().(*net.TCPAddr)); err != nil {
		return nil, nil, err
	}
	accepted, err = LimitListener(l, 1).Accept()
	return dialled, accepted, err
}

func TestAQuietConnectionBehavesAsAnyOther(t *testing.T) {
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		dialled, accepted, err := pair()
		return Quiet(dialled), accepted, func() { dialled.Close(); accepted.Close() }, err
	})
}

func TestAResetIsNotTakenForTheEnd(t *testing.T) {
	dialled, accepted, err := pair()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	if err := errors.Join(dialled.SetLinger(0), dialled.Close()); err != nil {
		t.Fatal(err)
	}
	if n, err := accepted.Read(make([]byte, 1)); n != 0 || !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("a read gave %d bytes and %v", n, err)
	}
	if n, err := accepted.Write([]byte{1}); n != 0 || !errors.Is(err, syscall.EPIPE) {
		t.Errorf("a write gave %d bytes and %v", n, err)
	}
}
