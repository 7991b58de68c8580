package wire

import (
	"context"
	"errors"
	"io"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/world/msg"
)

// A deepQueue is a link of 250 kbit/s that takes all that it is given at once, and has one queue for
// all connections. The lab's links have them take turns.
type deepQueue struct {
	mu        sync.Mutex
	busyUntil time.Time
}

func (q *deepQueue) carry(ctx context.Context, to io.WriteCloser, from io.Reader) {
	type parcel struct {
		bytes   []byte
		arrives time.Time
	}
	parcels := make(chan parcel, 4096)
	go func() {
		defer close(parcels)
		for {
			packet := make([]byte, 1500)
			n, err := from.Read(packet)
			if err != nil {
				return
			}
			q.mu.Lock()
			arrives := time.Now().Add(max(time.Until(q.busyUntil), 0) + time.Duration(n)*32*time.Microsecond)
			q.busyUntil = arrives
			q.mu.Unlock()
			parcels <- parcel{packet[:n], arrives}
		}
	}()
	defer to.Close()
	for p := range parcels {
		if clock.Pause(ctx, time.Until(p.arrives)) {
			_, _ = to.Write(p.bytes)
		}
	}
}

// behindADeepQueue moves the server's address to the near end of such a link. The way back is fast.
func (a testAccord) behindADeepQueue() {
	listener, err := a.network.Listen("127.0.0.1:0")
	if err != nil {
		a.Fatal(err)
	}
	a.Cleanup(func() { listener.Close() })
	queue, address := new(deepQueue), a.charter.Nations[0].Replicas[0].Address
	a.charter.Nations[0].Replicas[0].Address = listener.Addr().String()
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := a.network.Dial(a.Context(), address)
			if err != nil {
				near.Close()
				continue
			}
			go queue.carry(a.Context(), far, near)
			go func() {
				_, _ = io.Copy(near, far)
				near.Close()
			}()
		}
	}()
}

// The burst takes 15 s of the link, as the claims and bookings of some thousands of orders do.
func TestABurstOnALinkWithADeepQueueEndsNoOtherConnection(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, a testAccord) {
		a.serve(a.endpoint(server, ""))
		a.behindADeepQueue()
		abroad := a.endpoint(partner, "")
		busy, quiet := a.dial(abroad), a.dial(abroad)
		if err := errors.Join(a.call(busy, grpc.WaitForReady(true)), a.call(quiet, grpc.WaitForReady(true))); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		burst := &ToStation{About: &ToStation_Booking{Booking: &Booking{Segment: &msg.Signed{Body: make([]byte, 470_000)}}}}
		go busy.Invoke(ctx, Sibling_Time_FullMethodName, burst, new(Reading))
		if quiet.WaitForStateChange(ctx, connectivity.Ready) {
			t.Error("the burst ended another connection")
		}
	})
}

// Raft may send a follower many megabytes at once, and gRPC says nothing until a quarter of its window has come.
func TestASiblingsLineOutlastsItsOwnBacklog(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, a testAccord) {
		a.serve(a.endpoint(server, ""))
		a.behindADeepQueue()
		conn := a.dial(a.endpoint(Identity{Role: Replica, Index: 1}, ""))
		if err := a.call(conn, grpc.WaitForReady(true)); err != nil {
			t.Fatal(err)
		}
		backlog := &ToStation{About: &ToStation_Booking{Booking: &Booking{Segment: &msg.Signed{Body: make([]byte, 470_000)}}}}
		if err := conn.Invoke(t.Context(), Sibling_Time_FullMethodName, backlog, new(Reading)); err != nil {
			t.Error(err)
		}
	})
}
