package wire

import (
	"net"
	"runtime"
)

// A new leader calls hundreds of stations at once, and each handshake computes for a millisecond or more. Go runs its goroutines in turn,
// so on a starved machine Raft's next heartbeat would wait behind them all, and the leader would lose the term that it had just won.
// So callers' handshakes take turns to compute. One that waits for the network holds no turn, so a slow peer delays no other.

// handshakeTurns has a slot for each handshake that is computing.
type handshakeTurns chan struct{}

func newHandshakeTurns() handshakeTurns {
	return make(handshakeTurns, max(runtime.GOMAXPROCS(0)/2, 1))
}

// A turnTaker is a connection that gives up its handshake's turn for each read and write.
type turnTaker struct {
	net.Conn
	turns handshakeTurns // nil outside of during
}

// during does work in turns. Nothing else may use the connection meanwhile.
func (c *turnTaker) during(turns handshakeTurns, work func() error) error {
	c.turns = turns
	turns <- struct{}{}
	defer func() { <-turns; c.turns = nil }()
	return work()
}

func (c *turnTaker) Read(p []byte) (int, error)  { return c.wait(c.Conn.Read, p) }
func (c *turnTaker) Write(p []byte) (int, error) { return c.wait(c.Conn.Write, p) }

func (c *turnTaker) wait(transfer func([]byte) (int, error), p []byte) (int, error) {
	if c.turns != nil {
		<-c.turns
		defer func() { c.turns <- struct{}{} }()
	}
	return transfer(p)
}
