package wire

import (
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAConnectionThatOwesAnAnswerIsGivenUpQuickly(t *testing.T) {
	for writes, want := range map[bool]time.Duration{true: deadAfter, false: idleProbeAfter + deadAfter - probeAfter} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			defer near.Close()
			go io.Copy(io.Discard, far)
			go far.Write([]byte{1})
			conn := &probedConn{Conn: near}
			conn.probe = func() { conn.Write([]byte{1}) }
			conn.Read(make([]byte, 1))

			began := time.Now()
			if writes {
				conn.Write([]byte{1})
				time.AfterFunc(time.Second, conn.probe) // more writes buy no more time
			}
			if _, err := conn.Read(make([]byte, 1)); err == nil || time.Since(began) != want {
				t.Errorf("with a write (%v), the read ended after %v with %v", writes, time.Since(began), err)
			}
		})
	}
}

func TestDialsThatSucceedTogetherAreSpreadOut(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	const spread = 400 * time.Millisecond
	ended := make([]time.Time, 50)
	var dialling sync.WaitGroup
	for i := range ended {
		dialling.Go(func() {
			l := &dialer{spread: spread}
			l.dialled.Store(true)
			if conn, err := l.dial(context.Background(), listener.Addr().String()); err != nil {
				t.Error(err)
			} else {
				ended[i] = time.Now()
				conn.Close()
			}
		})
	}
	dialling.Wait()
	if apart := slices.MaxFunc(ended, time.Time.Compare).Sub(slices.MinFunc(ended, time.Time.Compare)); apart < spread/4 {
		t.Errorf("all the handshakes could begin within %v", apart)
	}
}
