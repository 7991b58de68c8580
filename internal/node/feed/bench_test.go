package feed

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/encoding"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const ordersPerHour = 40_000 / 6 // for each of six partners

var life = []msg.State{msg.State_STATE_UNKNOWN, msg.State_ACCEPTED, msg.State_SEALED, msg.State_ON_BOARD, msg.State_EXECUTED}

// history yields a nation's claims in the order of their publication. Each order
// changes state about half an hour after its last change.
func history(c *charter.Charter, nation, orders int, yield func(*msg.Claim)) {
	const lag = ordersPerHour / 2
	for tick := range orders + len(life)*lag {
		for step := 1; step < len(life); step++ {
			serial := tick - (step-1)*lag
			if serial < 0 || serial >= orders {
				continue
			}
			random := rand.New(rand.NewPCG(uint64(nation), uint64(serial)))
			yield(&msg.Claim{
				Order: uint64(serial + 1), Satellite: random.Int32N(int32(len(c.Satellites))),
				Start: c.Start.Unix() + int64(serial)*3600/ordersPerHour + random.Int64N(24*3600), DurationS: 1 + random.Int64N(20),
				EnergyJ: random.Int64N(4000), StorageMb: random.Int64N(2000), Was: life[step-1], State: life[step],
			})
		}
	}
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// A nation's three replicas come back after six hours, to 240,000 orders in
// 960,000 log entries. Meanwhile a partner sends a deed every few milliseconds.
// The partners only serve, so nearly all the work measured is for this return.
func BenchmarkReturn(b *testing.B) {
	brief := charter.Size{Nations: 7, Replicas: 3, Satellites: 240}
	for _, run := range []struct {
		name   string
		size   charter.Size
		orders int // of each partner
		mbitS  float64
	}{
		{"100Mbit_a_link", brief, 6 * ordersPerHour, 100},
		{"100Mbit_in_all", brief, 6 * ordersPerHour, 100.0 / 6},
		// One replica of a large Accord takes in some 900,000 orders.
		{"large", charter.Size{Nations: 7, Replicas: 1, Satellites: 5000}, 150_000, 100},
	} {
		b.Run(run.name, func(b *testing.B) {
			for range b.N {
				benchmarkReturn(b, run.size, run.orders, links.Conditions{RTT: usual.RTT, MbitS: run.mbitS})
			}
		})
	}
}

func benchmarkReturn(b *testing.B, size charter.Size, orders int, conditions links.Conditions) {
	r := newRig(b, size, conditions)
	var heals []func()
	for n := 1; n < 7; n++ {
		history(r.charter, n, orders, func(claim *msg.Claim) { claims(n).AppendClaims(r.nations[n].state, []*msg.Claim{claim}) })
		heals = append(heals, r.cut(0, n, links.Silent))
		for other := 1; other < n; other++ {
			r.cut(n, other, links.Silent)
		}
	}
	// Else the partners would fetch each other's logs through nation 0.
	for _, rep := range r.nations[0].replicas {
		rep.lie.Store(new(func(*wire.Cursor, chunkStream) error { return errNoSource }))
	}
	r.startAll()
	runtime.GC()
	began, spent := time.Now(), processorTime()
	for _, heal := range heals {
		heal()
	}
	caughtUp := func() bool {
		for _, rep := range r.nations[0].replicas {
			for n := 1; n < 7; n++ {
				if rep.Mirror().Counts(n)[msg.State_EXECUTED] != int64(orders) {
					return false
				}
			}
		}
		return true
	}
	r.until("authority is heard", func() bool { return r.leader(0).Partner(1).Authority.Direct })
	var deedWaits []time.Duration
	for !caughtUp() {
		r.write(1, func(s store.Store) { authority(1).Append(s, make([]byte, 150)) })
		deedWaits = append(deedWaits, r.until("the deed comes", func() bool { return len(r.notices(0, 1)) > len(deedWaits) }))
	}
	b.ReportMetric(time.Since(began).Seconds(), "catch-up-s")
	b.ReportMetric((processorTime() - spent).Seconds(), "processor-s")
	b.ReportMetric(float64(slices.Max(deedWaits).Milliseconds()), "slowest-deed-ms")
	b.ReportMetric(0, "ns/op")
}

// bookings appends so many open orders, all over the fleet and the horizon, as desks' batches would.
func bookings(s store.Store, c *charter.Charter, nation, orders int) {
	random, entry := rand.New(rand.NewPCG(uint64(nation), 9860)), make([]*msg.Claim, 0, 50)
	for serial := range uint64(orders) {
		entry = append(entry, &msg.Claim{
			Order: serial + 1, Satellite: random.Int32N(int32(len(c.Satellites))), Start: c.Start.Unix() + 60 + random.Int64N(c.HorizonS),
			DurationS: 2 + random.Int64N(7), EnergyJ: random.Int64N(1600), StorageMb: random.Int64N(800), State: msg.State_HELD,
		})
		if len(entry) == cap(entry) || serial+1 == uint64(orders) {
			claims(nation).AppendClaims(s, entry)
			entry = entry[:0]
		}
	}
}

// One replica takes in the 2.5 million bookings of the worldwide Accord's largest nation, with no link between them.
// A log is taken in chunk by chunk, so no return can be quicker than this, or than its packed bytes on the link.
func BenchmarkLargestBacklog(b *testing.B) {
	const orders = 2_500_000
	r := newRig(b, charter.Size{Nations: 7, Replicas: 1, Satellites: 5000}, links.Conditions{})
	owner := store.NewMemory()
	bookings(owner, r.charter, 1, orders)
	var chunks []*msg.Chunk
	for at, end := uint64(0), uint64(orders/50); at < end; at += uint64(len(chunks[len(chunks)-1].Entries)) {
		chunks = append(chunks, claims(1).Publish(owner, r.charter, r.keys.Nations[1], at, 1))
	}
	for _, name := range []string{packingName, columnsName} {
		b.Run(name, func(b *testing.B) {
			p, size, unpacking := encoding.GetCompressor(name).(packing), 0, time.Duration(0)
			for _, chunk := range chunks {
				packed, began := p.encode(msg.Encode(chunk)), time.Now()
				_, err := p.Decompress(bytes.NewReader(packed))
				check(b, err)
				size, unpacking = size+len(packed), unpacking+time.Since(began)
			}
			b.ReportMetric(float64(size)/orders, "bytes/claim")
			b.ReportMetric(unpacking.Seconds(), "unpack-s")
		})
	}
	b.Run("mirror", func(b *testing.B) {
		f, spent := r.open(0, 0), processorTime()
		defer f.Close()
		for _, chunk := range chunks {
			_, err := f.takeClaims(b.Context(), claims(1), chunk)
			check(b, err)
		}
		b.ReportMetric((processorTime() - spent).Seconds(), "processor-s")
	})
}

// From a deed's commit to its arrival, with no delay on the link.
func BenchmarkDeed(b *testing.B) {
	r := newRig(b, charter.Size{Nations: 2, Replicas: 1}, links.Conditions{}).startAll()
	r.hears(0, 1, "directly", directly)
	for sent := 1; b.Loop(); sent++ {
		arrived := r.leader(0).track(authority(1)).next()
		r.write(1, func(s store.Store) { authority(1).Append(s, make([]byte, 150)) })
		for len(r.notices(0, 1)) < sent {
			<-arrived
			arrived = r.leader(0).track(authority(1)).next()
		}
	}
}

// A mirror with 25 million claims, each published four times. It takes minutes.
func BenchmarkMonth(b *testing.B) {
	const hours = 25_000_000 / 6 / ordersPerHour
	r := newRig(b, charter.Size{Nations: 7, Replicas: 1, Satellites: 240}, links.Conditions{})
	f := r.open(0, 0)
	var filling errgroup.Group
	for n := 1; n < 7; n++ {
		filling.Go(func() (err error) {
			var batch []*msg.Claim
			owner := store.NewMemory()
			flush := func() {
				after, _ := claims(n).End(owner)
				claims(n).AppendClaims(owner, batch)
				_, refused, failed := f.Mirror().Accept(n, claims(n).Publish(owner, r.charter, r.keys.Nations[n], after, 1))
				err = errors.Join(err, refused, failed)
				claims(n).Retain(owner, int64(after), 0)
				if n == 1 && after%64 == 0 {
					f.Mirror().Retain(r.charter.Start.Unix()+int64(batch[0].Order)*3600/ordersPerHour, (hours+1)*3600)
				}
				batch = batch[:0]
			}
			history(r.charter, n, hours*ordersPerHour, func(claim *msg.Claim) {
				if batch = append(batch, claim); len(batch) == 4096 {
					flush()
				}
			})
			flush()
			return err
		})
	}
	check(b, filling.Wait())
	b.ReportMetric(float64(f.keeper.db.Metrics().DiskSpaceUsage()>>20), "disk-MiB")
	check(b, f.Close())

	timed := func(unit string, do func()) {
		began := time.Now()
		do()
		b.ReportMetric(time.Since(began).Seconds()*1000, unit)
	}
	now := r.charter.Start.Unix() + hours*3600
	timed("restart-ms", func() { f = r.open(0, 0) })
	defer f.Close()
	timed("load-72h-ms", func() {
		for i := range int64(72 * 6) {
			f.Mirror().Used(1+int(i%6), 0, now/3600-48+i/6)
		}
	})
	timed("page-ms", func() { f.Mirror().Page(mirror.Query{From: now - 3600, Satellite: new(7), Limit: 100}) })
	timed("retain-ms", func() { f.Mirror().Retain(now, (hours-1)*3600) })
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MiB")
	b.ReportMetric(float64(f.Mirror().Counts(1).Total()*6), "claims")
}
