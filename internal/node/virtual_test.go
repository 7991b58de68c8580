package node

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/station"
	"accord.example/boreal/internal/world/charter"
)

// A virtualAccord is real replicas and stations on links of 80 ms, in virtual time. Nation i has station i.
type virtualAccord struct {
	*testing.T
	*links.Network
	charter *charter.Charter
	keys    *charter.Keyring
	nodes   [][]*Node
	hosts   map[*Node]*host
	stops   map[*Node]func()
	// stationHosts are the stations' sides of the network.
	stationHosts []*stationHost

	under        *memnet.Network
	stationDirs  []string
	stopStations []func()
}

// A host is one replica's side of the network, which can silently lose all to and from one address.
type host struct {
	*memnet.Network
	lost atomic.Value // that address
	far  sync.Map     // by address: how long each write to it takes
}

func (h *host) Dial(ctx context.Context, address string) (net.Conn, error) {
	if h.lost.Load() == address {
		<-ctx.Done()
	}
	conn, err := h.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	conn = delayed{conn, func() {
		if delay, far := h.far.Load(address); far {
			time.Sleep(delay.(time.Duration))
		}
	}}
	return lossy{conn, func() bool { return h.lost.Load() == address }}, nil
}

type delayed struct {
	net.Conn
	wait func()
}

func (c delayed) Write(p []byte) (int, error) {
	c.wait()
	return c.Conn.Write(p)
}

type lossy struct {
	net.Conn
	lost func() bool
}

func (c lossy) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); err != nil || !c.lost() {
			return n, err
		}
	}
}

func (c lossy) Write(p []byte) (int, error) {
	if c.lost() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func inVirtualTime(t *testing.T, nations, replicas int, test func(*virtualAccord)) {
	inVirtualTimeWith(t, nations, replicas, nations, test)
}

// inVirtualTimeWith deals so many stations to the nations in turn.
func inVirtualTimeWith(t *testing.T, nations, replicas, stations int, test func(*virtualAccord)) {
	memnet.Test(t, func(t *testing.T) {
		c, keys, err := charter.Reference(charter.Size{Nations: nations, Replicas: replicas, Stations: stations, Satellites: 2})
		a, under := &virtualAccord{T: t, charter: c, nodes: make([][]*Node, nations), keys: keys, hosts: map[*Node]*host{}, stops: map[*Node]func(){}}, new(memnet.Network)
		a.must(err)
		a.under, a.stationDirs, a.stopStations = under, make([]string, stations), make([]func(), stations)
		for i := range c.Stations {
			c.Stations[i].Address = under.Address()
		}
		for nation := range c.Nations {
			for i := range replicas {
				c.Nations[nation].Replicas[i].Address = under.Address()
			}
		}
		a.must(keys.SignAll(c))
		a.Network, err = links.StartOver(under, c, links.Conditions{RTT: 80 * time.Millisecond})
		a.must(err)
		t.Cleanup(a.Close)
		still, dir := clock.Fixed(clock.Setting{Mission: c.Start}), t.TempDir()
		for i := range c.Stations {
			a.stationDirs[i], a.stationHosts = t.TempDir(), append(a.stationHosts, &stationHost{Network: under})
			a.startStation(i)
		}
		for nation := range c.Nations {
			for i, key := range keys.Replicas[nation] {
				host, dir := &host{Network: under}, filepath.Join(dir, fmt.Sprint(nation, "-", i))
				a.must(replica.Found(dir))
				n := a.run(host, Config{
					Charter: c, Nation: nation, Replica: i, Key: key, NationKey: keys.Nations[nation], Dir: dir,
					Proxy: a.Proxy(nation), Network: host, Clock: still, Log: slog.New(slog.DiscardHandler),
				})
				a.nodes[nation] = append(a.nodes[nation], n)
			}
		}
		time.Sleep(8 * time.Second)
		test(a)
	})
}

func (a *virtualAccord) startStation(i int) {
	still := clock.Fixed(clock.Setting{Mission: a.charter.Start})
	s, err := station.Open(station.Config{Charter: a.charter, Station: i, Key: a.keys.Stations[i], Clock: still, DataDir: a.stationDirs[i], Network: a.stationHosts[i]})
	a.must(err)
	listener, err := s.Listen("")
	a.must(err)
	ctx, cancel := context.WithCancel(a.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = s.Run(ctx, listener) })
	a.stopStations[i] = func() { cancel(); running.Wait() }
	a.Cleanup(a.stopStations[i])
}

func (a *virtualAccord) run(on *host, config Config) *Node {
	n, err := Open(config)
	a.must(err)
	ctx, cancel := context.WithCancel(a.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = n.Run(ctx) })
	a.hosts[n], a.stops[n] = on, func() { cancel(); running.Wait() }
	a.Cleanup(a.stops[n])
	return n
}

// stop ends a replica, and returns what starts it again on the same disk.
func (a *virtualAccord) stop(nation, index int) (start func() *Node) {
	old := a.nodes[nation][index]
	a.stops[old]()
	return func() *Node {
		a.nodes[nation][index] = a.run(a.hosts[old], old.config)
		return a.nodes[nation][index]
	}
}

func (a *virtualAccord) must(err error) {
	a.Helper()
	if err != nil {
		a.Fatal(err)
	}
}

func (a *virtualAccord) fault(undo func(), err error) func() {
	a.must(err)
	return undo
}
