package socket

import (
	"errors"
	"net"
	"runtime"
	"slices"
	"sync"
	"testing"

	"golang.org/x/time/rate"
)

// newCrowdedListener has no free handshakes left.
func newCrowdedListener(t *testing.T) (testListener, *turns) {
	l := newTestListener(t, 100)
	l.Listener.(*limitListener).freeHandshakes = rate.NewLimiter(0, 0)
	return l, &l.Listener.(*limitListener).turns
}

// shake starts a handshake that reads a byte and then does some work.
func (l testListener) shake(host byte, work func()) (near net.Conn, done chan error) {
	near, far := l.arrive(host)
	far.Write([]byte{1})
	done = make(chan error, 1)
	go func() {
		done <- Handshake(near, func() error {
			_, err := near.Read(make([]byte, 1))
			if err == nil {
				work()
			}
			return err
		})
	}()
	return near, done
}

// hog returns once a handshake has the turn, which it keeps until release is called.
func (l testListener) hog() (release func()) {
	has, released := make(chan struct{}), make(chan struct{})
	l.shake(2, func() { close(has); <-released })
	<-has
	return func() { close(released) }
}

func (t *turns) awaitWaiting(want int) {
	for waiting := -1; waiting != want; runtime.Gosched() {
		t.mu.Lock()
		waiting = 0
		for _, l := range t.queues {
			waiting += l.waiting.Len()
		}
		t.mu.Unlock()
	}
}

func TestAFloodOfHandshakesDelaysAnotherAddressByOneTurn(t *testing.T) {
	l, turns := newCrowdedListener(t)
	release := l.hog()
	var served []int // with no lock, since they take turns
	var all sync.WaitGroup
	for i, host := range []byte{2, 2, 2, 2, 1} {
		all.Add(1)
		l.shake(host, func() { served = append(served, i); all.Done() })
		turns.awaitWaiting(i + 1)
	}
	release()
	if all.Wait(); !slices.Equal(served, []int{0, 4, 1, 2, 3}) {
		t.Errorf("they were served in the order %v", served)
	}
}

func TestACallerThatSaysOrReadsNothingKeepsNobodyWaiting(t *testing.T) {
	l, _ := newCrowdedListener(t)
	for _, stall := range []func(net.Conn) (int, error){
		func(conn net.Conn) (int, error) { return conn.Read(make([]byte, 1)) },
		func(conn net.Conn) (int, error) { return conn.Write(make([]byte, 64<<20)) },
	} {
		conns, stalls := make(chan net.Conn, 1), make(chan struct{})
		near, _ := l.shake(2, func() { close(stalls); stall(<-conns) })
		conns <- near
		<-stalls
		if _, done := l.shake(2, func() {}); <-done != nil {
			t.Error("the next handshake failed")
		}
	}
}

func TestACallerThatIsPushedOutLeavesTheQueue(t *testing.T) {
	l, turns := newCrowdedListener(t)
	release := l.hog()
	near, done := l.shake(1, func() { t.Error("it had a turn") })
	turns.awaitWaiting(1)
	if near.Close(); !errors.Is(<-done, net.ErrClosed) {
		t.Error("its handshake went on")
	}
	turns.awaitWaiting(0)
	release()
	if _, done := l.shake(1, func() {}); <-done != nil {
		t.Error("the next handshake failed")
	}
}
