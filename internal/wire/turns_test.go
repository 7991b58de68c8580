package wire

import (
	"net"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/bubble"
)

func TestHandshakesComputeInTurnAndWaitTogether(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const handshakes, computes, answerAfter = 10, time.Millisecond, time.Second
		turns, began := make(handshakeTurns, 1), time.Now()
		var all sync.WaitGroup
		for range handshakes {
			near, far := net.Pipe()
			time.AfterFunc(answerAfter, func() { far.Close() })
			conn := &turnTaker{Conn: near}
			all.Go(func() {
				_ = conn.during(turns, func() error {
					time.Sleep(computes)
					_, err := conn.Read(make([]byte, 1))
					time.Sleep(computes)
					return err
				})
			})
		}
		if all.Wait(); time.Since(began) != answerAfter+handshakes*computes {
			t.Errorf("they took %v", time.Since(began))
		}
	})
}
