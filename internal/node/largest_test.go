package node

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"accord.example/boreal/internal/platform/store/disk"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/release"
)

// A largest is the ledger of the worldwide Accord's largest nation, on a disk, with no Raft.
type largest struct {
	*machine
	b   *testing.B
	now int64
}

const largestSatellites, largestStations, largestOrders = 5000, 500, 2_500_000

func newLargest(b *testing.B) *largest {
	const members, contactsAnHour = 36, 6
	c, _, err := charter.Reference(charter.Size{Nations: members, Stations: largestStations, Satellites: largestSatellites})
	options := &pebble.Options{MemTableSize: 16 << 20, CacheSize: 160 << 20, LBaseMaxBytes: 256 << 20, L0StopWritesThreshold: 1000, FormatMajorVersion: pebble.FormatTableFormatV6}
	options.TargetFileSizes[0], options.Levels[0].FilterPolicy = 8<<20, bloom.FilterPolicy(10)
	db, openErr := pebble.Open(b.TempDir(), options)
	if err := errors.Join(err, openErr); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { db.Close() })
	n, random, batch := &largest{newMachine(c, 0, func(*ledger.Outcome) {}), b, c.Start.Unix()}, rand.New(rand.NewPCG(1, 9861)), db.NewIndexedBatch()
	for hour := n.now / escrow.HourS; hour <= n.now/escrow.HourS+ledger.ScheduleHours; hour++ {
		contacts := make([][]*msg.Contact, members)
		for i := range int64(largestSatellites * contactsAnHour) {
			station, start := random.Int32N(largestStations), hour*escrow.HourS+i%contactsAnHour*600+random.Int64N(300)
			of := &contacts[c.Stations[station].Nation]
			*of = append(*of, &msg.Contact{Station: station, Satellite: int32(i / contactsAnHour), Start: start, End: start + 200})
		}
		for nation := range contacts {
			flight.PutTimetable(disk.Batch(batch), nation, &msg.Timetable{Hour: hour, Contacts: contacts[nation]})
		}
	}
	if err := errors.Join(batch.Commit(pebble.NoSync), n.Load(db)); err != nil {
		b.Fatal(err)
	}
	n.do(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: n.now / escrow.HourS}}}) // it finds those hours planned
	n.tick(&ledger.Tick{})
	for sent := 0; sent < largestOrders; {
		commands := make([]*ledger.Command, batchCommands)
		for i := range commands {
			sent++
			commands[i] = &ledger.Command{Does: &ledger.Command_Admit{Admit: &ledger.Admit{Request: &ledger.Request{
				Id: fmt.Sprint("plan-", sent), Satellite: random.Int32N(largestSatellites), NotBefore: n.now + 600 + random.Int64N(60*escrow.HourS),
				DurationS: 1, EnergyJ: 1, StorageMb: 1, Acknowledge: ledger.Request_IN_TURN,
			}}}}
		}
		n.do(commands...)
	}
	for n.tick(new(ledger.Tick)) {
	}
	return n
}

func (n *largest) do(commands ...*ledger.Command) []ledger.Result {
	batch := n.db.NewIndexedBatch()
	defer batch.Close()
	results, err := n.Apply(batch, [][]byte{msg.Encode(&ledger.Batch{Now: n.now, Version: release.Ledger, Commands: commands})})
	if err != nil {
		n.b.Fatal(err)
	}
	return results[0].([]ledger.Result)
}

func (n *largest) tick(t *ledger.Tick) (more bool) {
	t.NoticeS, t.Orders = 5, leastBulk
	return n.do(&ledger.Command{Does: &ledger.Command_Tick{Tick: t}})[0].More
}

// BenchmarkLargestNation times what orders wait behind in a nation with 2.5 million bookings. Run it with -benchtime 1x. It takes minutes.
func BenchmarkLargestNation(b *testing.B) {
	n := newLargest(b)
	var sealed []*ledger.Order
	n.applied = func(outcome *ledger.Outcome) { sealed = append(sealed, outcome.Changed...) }
	// timed reports on commits, until one says that there are no more.
	timed := func(b *testing.B, commit func() (more bool)) {
		var took []time.Duration
		changed := len(sealed)
		for more := true; more; {
			began := time.Now()
			more = commit()
			took = append(took, time.Since(began))
		}
		slices.Sort(took)
		b.ReportMetric(float64(len(sealed)-changed), "orders")
		b.ReportMetric(float64(len(took)), "commits")
		b.ReportMetric(took[len(took)/2].Seconds()*1000, "typical-ms")
		b.ReportMetric(took[len(took)-1].Seconds()*1000, "longest-ms")
	}
	var dead []int32
	for station := int32(0); station < largestStations; station += 5 {
		dead = append(dead, station)
	}
	b.Run("a fifth of the stations die", func(b *testing.B) {
		timed(b, func() bool { return n.tick(&ledger.Tick{Probed: true, Unreachable: dead}) })
	})
	b.Run("their orders are reported on board", func(b *testing.B) {
		left := slices.Clone(sealed[:min(len(sealed), 100_000)])
		timed(b, func() bool {
			report := &msg.Report{Satellite: left[0].Satellite, Heard: true}
			for ; len(left) > 0 && left[0].Satellite == report.Satellite && len(report.Receipts) < receiptsAtOnce; left = left[1:] {
				o := left[0]
				report.Receipts = append(report.Receipts, &msg.Receipt{Order: o.Serial, Mandate: o.Mandate, Start: o.Start, AheadS: o.Start - o.History[0].At, State: msg.State_ON_BOARD})
			}
			n.do(&ledger.Command{Does: &ledger.Command_Downlink{Downlink: &ledger.Downlink{Report: report, Pass: new(ledger.Pass)}}})
			return len(left) > 0
		})
	})
	b.Run("they return one by one", func(b *testing.B) {
		timed(b, func() bool {
			dead = dead[1:]
			return n.tick(&ledger.Tick{Probed: true, Unreachable: dead}) || len(dead) > 0
		})
	})
	b.Run("restart", func(b *testing.B) {
		db := n.db
		n.Unload()
		if err := n.Load(db); err != nil {
			b.Fatal(err)
		}
	})
}
