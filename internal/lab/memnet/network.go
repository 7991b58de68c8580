// Package memnet is a network in memory, for tests in virtual time (testing/synctest), where a real socket would stop the clock.
//
// Its connections behave as TCP on loopback does: bytes arrive in order and at once, a writer
// blocks while the reader's buffer is full, and a dial is refused unless somebody listens.
// Package links adds delays and cuts on top.
package memnet

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"
)

// backlog is how many connections may wait to be accepted.
const backlog = 4096

// A Network is a socket.Network. The zero value is ready for use, within one bubble.
type Network struct {
	mu        sync.Mutex
	listeners map[netip.AddrPort]*listener
	ports     uint16 // how many have been chosen
}

// Address returns one that no earlier call has returned.
func (n *Network) Address() string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.choose().String()
}

func (n *Network) choose() netip.AddrPort {
	const firstPort = 1024
	n.ports++
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), firstPort+n.ports)
}

// Listen takes an IP address and port. With port 0, it chooses an address.
func (n *Network) Listen(address string) (net.Listener, error) {
	at, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if at.Port() == 0 {
		at = n.choose()
	}
	if n.listeners[at] != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Addr: net.TCPAddrFromAddrPort(at), Err: syscall.EADDRINUSE}
	}
	if n.listeners == nil {
		n.listeners = map[netip.AddrPort]*listener{}
	}
	n.listeners[at] = &listener{network: n, at: at, waiting: make(chan net.Conn, backlog)}
	return n.listeners[at], nil
}

// Dial never waits.
func (n *Network) Dial(ctx context.Context, address string) (net.Conn, error) {
	at, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.listeners[at]
	if l == nil || len(l.waiting) == backlog {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: net.TCPAddrFromAddrPort(at), Err: syscall.ECONNREFUSED}
	}
	there, back := newBuffer(), newBuffer()
	l.waiting <- &conn{in: there, out: back, address: l.Addr()}
	return &conn{in: back, out: there, address: l.Addr()}, nil
}

type listener struct {
	network *Network
	at      netip.AddrPort
	waiting chan net.Conn // sent on, and closed, under the network's mu
}

func (l *listener) Accept() (net.Conn, error) {
	if conn, open := <-l.waiting; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	if l.network.listeners[l.at] != l {
		return net.ErrClosed
	}
	delete(l.network.listeners, l.at)
	close(l.waiting)
	for conn := range l.waiting {
		conn.Close()
	}
	return nil
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.at) }
