package wire

import (
	"context"
	"fmt"
	"net"
)

// A dialled connection gives as its remote address the one that leads to the same place again.
type dialled struct {
	net.Conn
	at reached
}

func (c dialled) RemoteAddr() net.Addr { return c.at }

// reached is an IP address and a port, since a name may come to mean another host. Behind a proxy it is what the proxy was asked for.
type reached string

func (reached) Network() string  { return "tcp" }
func (r reached) String() string { return string(r) }

// ProvenPath is Path for a connection whose bytes are another process's. A partner chooses the addresses in its roster, and
// may list one of our own network. So this goes only to a place that has proved the peer's key, on a connection that is still open.
func (e *Endpoint) ProvenPath(to Identity) Path {
	return func(ctx context.Context) (net.Conn, error) {
		peer, err := e.lookUpAddress(to)
		if err != nil {
			return nil, err
		}
		if peer.address = e.directory.provenAddress(peer.Identity); peer.address == "" {
			return nil, fmt.Errorf("this process has no connection of its own to %v", to)
		}
		return e.connect(ctx, peer)
	}
}

func (d *directory) provenAddress(of Identity) string {
	d.mu.Lock()
	defer d.mu.Unlock()
	for c := range d.open {
		if at, direct := c.raw.RemoteAddr().(reached); direct && c.peer == of {
			return string(at)
		}
	}
	return ""
}
