package memnet

import (
	"context"
	"errors"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/nettest"

	"accord.example/boreal/internal/platform/bubble"
)

func connect() (near, far net.Conn, stop func(), err error) {
	var n Network
	listener, err := n.Listen(n.Address())
	if err == nil {
		near, err = n.Dial(context.Background(), listener.Addr().String())
	}
	if err == nil {
		far, err = listener.Accept()
	}
	return near, far, func() { near.Close(); far.Close() }, err
}

func TestAConnectionBehavesAsAnyOther(t *testing.T) { nettest.TestConn(t, connect) }

func TestAWriterWaitsForItsReader(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		near, _, _, err := connect()
		if err != nil {
			t.Fatal(err)
		}
		near.SetWriteDeadline(time.Now().Add(time.Hour))
		if n, err := near.Write(make([]byte, 2*bufferBytes)); n != bufferBytes || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("with nobody reading, it wrote %d bytes: %v", n, err)
		}
	})
}

func TestAnAddressHasOneListenerAtATime(t *testing.T) {
	var n Network
	address := n.Address()
	for range 2 {
		if _, err := n.Dial(t.Context(), address); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("a dial to nobody: %v", err)
		}
		listener, err := n.Listen(address)
		if _, again := n.Listen(address); err != nil || !errors.Is(again, syscall.EADDRINUSE) {
			t.Fatalf("listening gave %v, and a second time %v", err, again)
		}
		listener.Close()
	}
}
