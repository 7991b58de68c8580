package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/grpc"
)

const orderBytes = 128

// orders costs what a ledger does on disk: for each order, a lookup that misses, a key in random order, and two in
// rising order.
type orders struct {
	counters
	serial uint64
}

func (o *orders) Apply(b *pebble.Batch, proposals [][]byte) ([]any, error) {
	// Unlike Get, an iterator can use the last level's bloom filters, and is set up once.
	iter, err := o.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return nil, err
	}
	defer iter.Close()
	for _, proposal := range proposals {
		for order := range slices.Chunk(proposal, orderBytes) {
			id := append([]byte("i"), order[:16]...)
			if iter.SeekPrefixGE(id) {
				return nil, errors.New("a random id was found")
			}
			o.serial++
			serial := binary.BigEndian.AppendUint64([]byte("o"), o.serial)
			claim := binary.BigEndian.AppendUint64([]byte{'s', order[0]}, o.serial)
			if err := errors.Join(b.Set(id, serial, nil), b.Set(serial, order, nil), b.Set(claim, order[:24], nil)); err != nil {
				return nil, err
			}
		}
	}
	return make([]any, len(proposals)), errors.Join(iter.Error(), b.Commit(pebble.NoSync))
}

// loopbackGroup starts three replicas on real sockets and the real disk.
func loopbackGroup(b *testing.B) (lives []*life) {
	var listeners []net.Listener
	for range 3 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			b.Fatal(err)
		}
		listeners = append(listeners, listener)
	}
	for member, listener := range listeners {
		dir := b.TempDir()
		if err := Found(dir); err != nil {
			b.Fatal(err)
		}
		r, err := Open(Config{
			Dir: dir, Self: member, Members: 3, Machine: new(orders), Authorize: authorize,
			Dial: func(to int) (*grpc.ClientConn, error) { return dialAs(member, listeners[to].Addr().String()) },
			Log:  slog.New(slog.NewTextHandler(b.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})),
		})
		if err != nil {
			b.Fatal(err)
		}
		l := &life{Replica: r, server: grpc.NewServer(), ended: make(chan struct{})}
		l.run(listener)
		b.Cleanup(func() { l.leave(); <-l.ended })
		lives = append(lives, l)
	}
	for _, l := range lives {
		for l.Barrier(b.Context()) != nil {
		}
	}
	return lives
}

// BenchmarkPropose has clients take turns at the three replicas, each waiting for its answer.
func BenchmarkPropose(b *testing.B) {
	for _, c := range []struct {
		name            string
		clients, orders int
	}{{"alone", 1, 1}, {"singles", 96, 1}, {"batches", 6, 200}} {
		b.Run(c.name, func(b *testing.B) {
			lives, turns, waits := loopbackGroup(b), make(chan int), make([][]time.Duration, c.clients)
			var clients sync.WaitGroup
			for client := range c.clients {
				clients.Go(func() {
					data := make([]byte, c.orders*orderBytes)
					for turn := range turns {
						for order := range slices.Chunk(data, orderBytes) {
							for i := 0; i < 48; i += 8 {
								binary.BigEndian.PutUint64(order[i:], rand.Uint64())
							}
						}
						began := time.Now()
						if _, err := lives[turn%3].Propose(context.Background(), data); err != nil {
							b.Error(err)
						}
						waits[client] = append(waits[client], time.Since(began))
					}
				})
			}
			for turn := 0; b.Loop(); turn++ {
				turns <- turn
			}
			close(turns)
			clients.Wait()
			all := slices.Concat(waits...)
			slices.Sort(all)
			b.ReportMetric(float64(len(all)*c.orders)/b.Elapsed().Seconds(), "orders/s")
			for unit, rank := range map[string]int{"p50-ms": len(all) / 2, "p99-ms": len(all) * 99 / 100, "max-ms": len(all) - 1} {
				b.ReportMetric(all[rank].Seconds()*1000, unit)
			}
		})
	}
}
