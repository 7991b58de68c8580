package node_test

import (
	"context"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/ports/portstest"
	"accord.example/boreal/internal/node"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/station"
	"accord.example/boreal/internal/world/charter"
)

// slowRelay passes connections on to an address, each byte late by the delay.
func slowRelay(from net.Listener, to string, delay *atomic.Int64) {
	pass := func(to, from net.Conn) {
		type packet struct {
			due  time.Time
			data []byte
		}
		packets := make(chan packet, 4096)
		go func() {
			defer close(packets)
			for {
				data := make([]byte, 32<<10)
				n, err := from.Read(data)
				if err != nil {
					return
				}
				packets <- packet{time.Now().Add(time.Duration(delay.Load())), data[:n]}
			}
		}()
		var out io.Writer = to
		for p := range packets {
			time.Sleep(time.Until(p.due))
			if _, err := out.Write(p.data); err != nil {
				out = io.Discard
				from.Close()
			}
		}
		to.Close()
	}
	for {
		in, err := from.Accept()
		if err != nil {
			return
		}
		if out, err := net.Dial("tcp", to); err != nil {
			in.Close()
		} else {
			go pass(in, out)
			go pass(out, in)
		}
	}
}

// A nation restarts while a round trip between its replicas takes 300 ms. All clocks are right.
// It must answer, with a window that is still to come.
func TestANationThatRestartsOnSlowLinksGrantsNoWindowInThePast(t *testing.T) {
	if os.Getenv("BOREAL_LONG") == "" {
		t.Skip("it takes seconds; set BOREAL_LONG=1")
	}
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listen := func(host byte) net.Listener {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 67, 0, host)})
		must(err)
		t.Cleanup(func() { listener.Close() })
		return listener
	}
	c, keys, err := charter.Reference(charter.Size{Nations: 1, Replicas: 3, Stations: 1, Satellites: 1})
	must(err)
	var delay atomic.Int64
	var dirs []string
	behind := portstest.Addresses(t, len(c.Nations[0].Replicas))
	for i := range c.Nations[0].Replicas {
		front := listen(byte(1 + i))
		c.Nations[0].Replicas[i].Address = front.Addr().String()
		dirs = append(dirs, t.TempDir())
		go slowRelay(front, behind[i], &delay)
	}
	dish, dishDir := listen(21), t.TempDir()
	c.Stations[0].Address, c.Satellites[0].Address = dish.Addr().String(), "127.0.0.1:1"
	must(keys.SignAll(c))
	mission := clock.Fixed(clock.Setting{Mission: c.Start, Wall: time.Now(), Speed: 1000})

	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	s, err := station.Open(station.Config{Charter: c, Key: keys.Stations[0], Clock: mission, DataDir: dishDir})
	must(err)
	running.Go(func() { _ = s.Run(t.Context(), dish) })
	start := func(found bool) (first *node.Node, stop func()) {
		ctx, cancel := context.WithCancel(t.Context())
		var group sync.WaitGroup
		for i := len(dirs) - 1; i >= 0; i-- {
			if found {
				must(replica.Found(dirs[i]))
			}
			n, err := node.Open(node.Config{
				Charter: c, Replica: i, Key: keys.Replicas[0][i], NationKey: keys.Nations[0], Dir: dirs[i], Listen: behind[i],
				Clock: mission, ElectionTimeout: 2 * time.Second, Log: slog.New(slog.DiscardHandler),
			})
			must(err)
			group.Go(func() { _ = n.Run(ctx) })
			first = n
		}
		return first, func() { cancel(); group.Wait() }
	}
	submit := func(n *node.Node, id string) (o *ledger.Order, sentAt int64) {
		for until := time.Now().Add(25 * time.Second); o == nil && time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
			sentAt = mission.Now()
			o, _ = n.Submit(t.Context(), &ledger.Request{Id: id, DurationS: 5}, "")
		}
		return o, sentAt
	}

	n, stop := start(true)
	before, _ := submit(n, "before")
	if stop(); before == nil {
		t.Fatal("the nation never answered")
	}
	for _, dir := range dirs { // as if the machines had restarted too, so that only siblings can give the time
		must(os.RemoveAll(filepath.Join(dir, "time.json")))
	}
	delay.Store(int64(150 * time.Millisecond))
	must(mission.SleepUntil(t.Context(), mission.Now()+3*3600))
	n, stop = start(false)
	defer stop()
	if o, sentAt := submit(n, "after"); o == nil {
		t.Error("the nation never answered again")
	} else if o.Start != 0 && o.Start < sentAt {
		t.Errorf("the order is %s, for a window that opened %v before it was sent", o.State.Word(), time.Duration(sentAt-o.Start)*time.Second)
	}
}
