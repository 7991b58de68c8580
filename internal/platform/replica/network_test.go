package replica

import (
	"io"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"google.golang.org/grpc/test/bufconn"
)

const wireDelay = 500 * time.Microsecond

// A network is wires in memory. As with TCP, a cut delays bytes and loses none, so they can arrive after their sender
// has died and come back.
type network struct {
	mu        sync.Mutex
	healed    *sync.Cond
	cuts      map[[2]int]bool // from, to
	listeners map[int]*bufconn.Listener
}

func newNetwork() *network {
	n := &network{cuts: map[[2]int]bool{}, listeners: map[int]*bufconn.Listener{}}
	n.healed = sync.NewCond(&n.mu)
	return n
}

func (n *network) set(from, to int, cut bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cuts[[2]int{from, to}] = cut
	n.healed.Broadcast()
}

// cut parts a member from others, both ways.
func (n *network) cut(member int, others ...int) {
	for _, other := range others {
		n.set(member, other, true)
		n.set(other, member, true)
	}
}

func (n *network) join(member int, others ...int) {
	for _, other := range others {
		n.set(member, other, false)
		n.set(other, member, false)
	}
}

func (n *network) heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	clear(n.cuts)
	n.healed.Broadcast()
}

func (n *network) listen(member int) net.Listener {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.listeners[member] = bufconn.Listen(64 << 10)
	return n.listeners[member]
}

func (n *network) dial(from, to int) (net.Conn, error) {
	n.mu.Lock()
	listener, cut := n.listeners[to], n.cuts[[2]int{from, to}]
	n.mu.Unlock()
	if listener == nil || cut {
		return nil, syscall.ECONNREFUSED
	}
	far, err := listener.Dial()
	if err != nil {
		return nil, err
	}
	client, near := net.Pipe()
	n.carry(from, to, near, far)
	n.carry(to, from, far, near)
	return client, nil
}

func (n *network) carry(from, to int, source io.Reader, sink io.WriteCloser) {
	type packet struct {
		data []byte
		due  time.Time
	}
	wire := make(chan packet, 4096)
	go func() {
		defer close(wire)
		for buffer := make([]byte, 32<<10); ; {
			size, err := source.Read(buffer)
			wire <- packet{slices.Clone(buffer[:size]), time.Now().Add(wireDelay)}
			if err != nil {
				return
			}
		}
	}()
	go func() {
		defer sink.Close()
		for p := range wire {
			pass(time.Until(p.due))
			n.mu.Lock()
			for n.cuts[[2]int{from, to}] {
				n.healed.Wait()
			}
			n.mu.Unlock()
			_, _ = sink.Write(p.data) // a dead receiver just loses it
			pass(time.Microsecond)    // a backlog arrives packet by packet
		}
	}()
}
