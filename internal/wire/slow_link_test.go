package wire

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/platform/socket"
	"accord.example/boreal/internal/rules/health"
)

// TCP, TLS, HTTP/2 and the call take one each. After a long cut, no partner's order can show sooner.
func TestANewConnectionOnAVerySlowLinkAnswersInFourRoundTrips(t *testing.T) {
	for _, roundTrip := range []time.Duration{2400 * time.Millisecond, 3500 * time.Millisecond, 5 * time.Second, health.LongestRoundTrip} {
		inVirtualTime(t, func(t *testing.T, a testAccord) {
			a.serve(a.endpoint(server, ""))
			abroad := a.dial(a.endpoint(partner, a.links(links.Conditions{RTT: roundTrip}).Proxy(1)))
			ctx, cancel := context.WithTimeout(t.Context(), 4*roundTrip+time.Millisecond)
			defer cancel()
			if _, err := NewSiblingClient(abroad).Time(ctx, new(TimeRequest), grpc.WaitForReady(true)); err != nil {
				t.Errorf("at a round trip of %v: %v", roundTrip, err)
			}
			ctx, cancel = context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			if abroad.WaitForStateChange(ctx, connectivity.Ready) {
				t.Errorf("at a round trip of %v, the connection does not last", roundTrip)
			}
		})
	}
}

// Partners' orders must show within 10 s of a link's return, which leaves room for three round trips here.
func TestANewConnectionOnASlowLinkAnswersWithinTenSeconds(t *testing.T) {
	if knownbug.Open(t, 989, `the first answer took 12s`) {
		return
	}
	inVirtualTime(t, func(t *testing.T, a testAccord) {
		a.serve(a.endpoint(server, ""))
		began := time.Now()
		abroad := a.dial(a.endpoint(partner, a.links(links.Conditions{RTT: 3 * time.Second}).Proxy(1)))
		if _, err := NewSiblingClient(abroad).Time(t.Context(), new(TimeRequest), grpc.WaitForReady(true)); err != nil {
			t.Fatal(err)
		}
		if took := time.Since(began); took > 10*time.Second {
			t.Errorf("the first answer took %v", took)
		}
	})
}

func (a testAccord) cut(network *links.Network) (heal func()) {
	heal, err := network.Cut(links.Around([]int{1}, 2), links.Silent)
	if err != nil {
		a.Fatal(err)
	}
	return heal
}

func TestAVerySlowLinkAnswersOneRoundTripAfterAShortCut(t *testing.T) {
	const roundTrip = 3500 * time.Millisecond
	inVirtualTime(t, func(t *testing.T, a testAccord) {
		a.serve(a.endpoint(server, ""))
		network := a.links(links.Conditions{RTT: roundTrip})
		abroad := a.dial(a.endpoint(partner, network.Proxy(1)))
		if err := a.call(abroad); err != nil {
			t.Fatal(err)
		}
		heal := a.cut(network)
		time.Sleep(20 * time.Second)
		heal()
		if healed, err := time.Now(), a.call(abroad); err != nil || time.Since(healed) > roundTrip {
			t.Errorf("a call ended after %v with %v", time.Since(healed), err)
		}
	})
}

func TestSilentCutIsNoticedAndOutlived(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, a testAccord) {
		a.serve(a.endpoint(server, ""))
		network := a.links(links.Conditions{})
		abroad := a.dial(a.endpoint(partner, network.Proxy(1)))
		home := a.dial(a.endpoint(Identity{Replica, 0, 1}, network.Proxy(0)))
		if err := errors.Join(a.call(abroad), a.call(home)); err != nil {
			t.Fatal(err)
		}
		heal := a.cut(network)
		ctx, cancel := context.WithTimeout(t.Context(), health.HangUpAfter+probeAfter)
		defer cancel()
		if _, err := NewSiblingClient(abroad).Time(ctx, new(TimeRequest)); status.Code(err) != codes.Unavailable {
			t.Errorf("a call across the cut ended with %v", err)
		}
		if home.WaitForStateChange(ctx, connectivity.Ready) {
			t.Error("a connection that was only idle was dropped too")
		}
		heal()
		if err := a.call(abroad, grpc.WaitForReady(true)); err != nil {
			t.Error(err)
		}
	})
}

// A forgetful network can lose all that is sent on its open connections, as a firewall does that has restarted.
type forgetful struct {
	socket.Network
	restarts atomic.Int32
}

type forgettable struct {
	net.Conn
	forgotten func() bool
}

func (n *forgetful) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	restarts := n.restarts.Load()
	return forgettable{conn, func() bool { return n.restarts.Load() != restarts }}, err
}

func (c forgettable) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); err != nil || !c.forgotten() {
			return n, err
		}
	}
}

func TestADeadConnectionIsSoonReplacedIfANewOneWouldGetThrough(t *testing.T) {
	for _, caller := range []Identity{partner, {Replica, 0, 1}} {
		inVirtualTime(t, func(t *testing.T, a testAccord) {
			a.serve(a.endpoint(server, ""))
			firewall := &forgetful{Network: a.network}
			a.network = firewall
			conn := a.dial(a.endpoint(caller, ""))
			if err := a.call(conn); err != nil {
				t.Fatal(err)
			}
			firewall.restarts.Add(1)
			if began, err := time.Now(), a.call(conn); status.Code(err) != codes.Unavailable || time.Since(began) > deadAfter+time.Second {
				t.Errorf("a call by %v ended after %v with %v", caller, time.Since(began), err)
			}
			if err := a.call(conn, grpc.WaitForReady(true)); err != nil {
				t.Error(err)
			}
		})
	}
}
