package links

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/bubble"
	"accord.example/boreal/internal/world/charter"
)

// over returns the two ends of one direction of a connection over l. The tests
// of timing run on fake time, so they can be exact.
func over(ctx context.Context, l *link) (*io.PipeWriter, *io.PipeReader) {
	src, in := io.Pipe()
	out, dst := io.Pipe()
	context.AfterFunc(ctx, func() { src.Close(); out.Close() })
	go func() {
		carry(ctx, l, 0, dst, src)
		dst.Close()
	}()
	return in, out
}

func TestEachWriteIsDelayedOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		in, out := over(t.Context(), newLink(Conditions{RTT: 80 * time.Millisecond}))
		began := time.Now()
		for i := range 100 {
			time.AfterFunc(time.Duration(i)*time.Millisecond, func() { in.Write([]byte{byte(i)}) })
		}
		for i := range 100 {
			var got [1]byte
			out.Read(got[:])
			if at, want := time.Since(began), time.Duration(40+i)*time.Millisecond; at != want || got[0] != byte(i) {
				t.Fatalf("write %d came as %d after %v, want %v", i, got[0], at, want)
			}
		}
	})
}

func TestConnectionsShareTheCap(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newLink(Conditions{RTT: 80 * time.Millisecond, MbitS: 8})
		sent := make([]byte, 1_000_000)
		rand.Read(sent)
		began := time.Now()
		var bulk sync.WaitGroup
		for range 3 {
			in, out := over(t.Context(), l)
			go func() { in.Write(sent); in.Close() }()
			bulk.Go(func() {
				if got, _ := io.ReadAll(out); !bytes.Equal(got, sent) {
					t.Errorf("%d bytes came, and not as they were sent", len(got))
				}
			})
		}
		in, out := over(t.Context(), l)
		time.AfterFunc(time.Second, func() { in.Write([]byte{1}) })
		out.Read(make([]byte, 1))
		if took := time.Since(began) - time.Second; took > 40*time.Millisecond+4*turn+time.Microsecond {
			t.Errorf("a byte took %v beside three bulk transfers", took)
		}
		bulk.Wait()
		if took := time.Since(began).Round(time.Millisecond); took != 3040*time.Millisecond {
			t.Errorf("3 MB took %v at 1 MB/s and 40 ms", took)
		}
	})
}

func TestNothingCrossesUntilTheLastCutIsUndone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newLink(Conditions{RTT: 80 * time.Millisecond})
		in, out := over(t.Context(), l)
		began := time.Now()
		during := func(i *impairment, from, to time.Duration) {
			time.AfterFunc(from, func() { l.impair(i, true) })
			time.AfterFunc(to, func() { l.impair(i, false) })
		}
		during(&impairment{cut: Silent}, 10*time.Millisecond, 2*time.Second)
		during(&impairment{cut: Silent}, time.Second, 5*time.Second)
		during(&impairment{slow: Conditions{RTT: time.Second}}, time.Second, time.Minute)
		in.Write([]byte{1}) // in flight when the cut comes
		time.AfterFunc(time.Second, func() { in.Close() })

		if n, _ := out.Read(make([]byte, 1)); n != 1 || time.Since(began) != 5*time.Second {
			t.Errorf("%d bytes came after %v", n, time.Since(began))
		}
		if _, err := out.Read(make([]byte, 1)); err != io.EOF || time.Since(began) != 5500*time.Millisecond {
			t.Errorf("the close came as %v after %v", err, time.Since(began))
		}
	})
}

// A rig is three nations on real sockets. Nation 1 has a station.
type rig struct {
	testing.TB
	*Network
	station net.Listener
}

// bothWays runs a test with the connections carried here, and again by relays.
func bothWays(t *testing.T, usual Conditions, test func(*testing.T, rig)) {
	t.Run("alone", func(t *testing.T) { test(t, newRig(t, usual)) })
	t.Run("relayed", func(t *testing.T) { test(t, newRig(t, usual).relayed()) })
}

func newRig(t testing.TB, usual Conditions) rig {
	station, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { station.Close() })
	network, err := Start(&charter.Charter{
		Nations:  make([]charter.Nation, 3),
		Stations: []charter.Station{{Nation: 1, Address: station.Addr().String()}},
	}, usual)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(network.Close)
	return rig{t, network, station}
}

func (r rig) ask(nation int, address string) net.Conn {
	conn, err := net.Dial("tcp", r.Proxy(nation))
	if err != nil {
		r.Fatal(err)
	}
	r.Cleanup(func() { conn.Close() })
	fmt.Fprintf(conn, "CONNECT %s HTTP/1.1\r\n\r\n", address)
	return conn
}

func (r rig) answerTo(conn net.Conn) int {
	conn.SetReadDeadline(time.Now().Add(10 * time.Second))
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		r.Fatal(err)
	}
	return response.StatusCode
}

func (r rig) connect(nation int) (near, far net.Conn) {
	near = r.ask(nation, r.station.Addr().String())
	if status := r.answerTo(near); status != http.StatusOK {
		r.Fatalf("the proxy answered %d", status)
	}
	far, err := r.station.Accept()
	if err != nil {
		r.Fatal(err)
	}
	r.Cleanup(func() { far.Close() })
	return near, far
}

func (r rig) cut(how Break, ways ...Way) func() {
	undo, err := r.Cut(ways, how)
	if err != nil {
		r.Fatal(err)
	}
	return undo
}

func hear(conn net.Conn, within time.Duration) error {
	conn.SetReadDeadline(time.Now().Add(within))
	_, err := conn.Read(make([]byte, 1))
	return err
}

func TestOneWaySilentCut(t *testing.T) { bothWays(t, Conditions{}, testOneWaySilentCut) }

func testOneWaySilentCut(t *testing.T, r rig) {
	near, far := r.connect(0)
	heal := r.cut(Silent, Way{0, 1})
	near.Write([]byte{1})
	far.Write([]byte{1})
	hanging := r.ask(0, r.station.Addr().String())
	r.connect(2)
	if err := hear(near, 10*time.Second); err != nil {
		t.Errorf("the open way: %v", err)
	}
	for _, conn := range []net.Conn{far, hanging} {
		if err := hear(conn, 50*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the cut was not silent: %v", err)
		}
	}
	heal()
	if err := hear(far, 10*time.Second); err != nil || r.answerTo(hanging) != http.StatusOK {
		t.Errorf("healing did not release what had stalled: %v", err)
	}
}

func TestResetCut(t *testing.T) { bothWays(t, Conditions{}, testResetCut) }

func testResetCut(t *testing.T, r rig) {
	near, far := r.connect(0)
	heal := r.cut(Reset, Around([]int{1}, 3)...)
	for _, conn := range []net.Conn{near, far} {
		if err := hear(conn, 10*time.Second); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("got %v, want a reset", err)
		}
	}
	if status := r.answerTo(r.ask(2, r.station.Addr().String())); status != http.StatusBadGateway {
		t.Errorf("a connect across the cut was answered %d", status)
	}
	heal()
	r.connect(0)
}

func TestProxyReachesOnlyTheCharter(t *testing.T) {
	r := newRig(t, Conditions{})
	if status := r.answerTo(r.ask(0, r.Proxy(1))); status != http.StatusForbidden {
		t.Errorf("the proxy answered %d", status)
	}
}

// BenchmarkRoundTrip shows how true the delay is on real sockets and timers.
func BenchmarkRoundTrip(b *testing.B) {
	near, far := newRig(b, Conditions{RTT: 80 * time.Millisecond, MbitS: 100}).connect(0)
	go io.Copy(far, far)
	var tookMs []float64
	for b.Loop() {
		began := time.Now()
		near.Write([]byte{1})
		hear(near, time.Second)
		tookMs = append(tookMs, time.Since(began).Seconds()*1000)
	}
	b.ReportMetric(slices.Max(tookMs), "worst-ms")
}

// BenchmarkBulk shows how true the cap is: 100 Mbit/s is 12.5 MB/s.
func BenchmarkBulk(b *testing.B) {
	near, far := newRig(b, Conditions{RTT: 80 * time.Millisecond, MbitS: 100}).connect(0)
	const sizeBytes = 25_000_000
	b.SetBytes(sizeBytes)
	for b.Loop() {
		go near.Write(make([]byte, sizeBytes))
		io.CopyN(io.Discard, far, sizeBytes)
	}
}
