package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/platform/store/disk"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/rules/ledger/skipindex"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// labelled returns the orders that have a label, and how many the search read.
func labelled(r store.Reader, label string) (found, read int) {
	for _, o := range (ledger.Archive{Reader: r}).Search(ledger.Search{Index: &skipindex.Filter{Label: label}, Also: func(o *ledger.Order) bool { return o.Request.Label == label }}) {
		if read++; o != nil {
			found++
		}
	}
	return found, read
}

// refusals are the quickest orders to make.
func refusals(from, count int, label string) (commands []*ledger.Command) {
	for i := range count {
		r := &ledger.Request{Id: fmt.Sprint(from + i), DurationS: 1, EnergyJ: 1 << 30, Label: label, Note: fmt.Sprint("row ", rand.N(1_000_000))}
		commands = append(commands, &ledger.Command{By: "desk", Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: r}}})
	}
	return commands
}

func TestAFilteredSearchReadsFewOrdersAlsoAfterARecovery(t *testing.T) {
	w := acquainted(t)
	for i, label := range []string{"a", "b", "c", "d"} {
		w.apply(0, refusals(300*i, 300, label)...)
	}
	r := smallOrder("port", w.start+9*hourS)
	r.Label = "ports"
	w.ordering(r)
	check := func(when string) {
		w.wait(w.now + 1)
		if found, read := labelled(w.nations[0].store, "ports"); found != 1 || read > 256 {
			t.Errorf("%s it found %d in %d reads", when, found, read)
		}
	}
	check("at first")
	elsewhere := w.copyOf(0)
	w.restore(0, store.NewMemory())
	w.readBack(0, elsewhere)
	w.newLife(0)
	for range 3 {
		w.apply(0, &ledger.Command{Does: &ledger.Command_Tick{Tick: new(ledger.Tick)}})
	}
	check("after a recovery")
	w.compareTwins()
}

// BenchmarkFindingOrders looks for a sheet of a thousand among a million orders on disk.
func BenchmarkFindingOrders(b *testing.B) {
	w := newWorld(b)
	db, err := pebble.Open(b.TempDir(), &pebble.Options{})
	w.must(err)
	defer db.Close()
	for k, value := range w.nations[0].store.Scan(nil, nil) {
		w.must(db.Set(k, value, pebble.NoSync))
	}
	l := w.load(0, disk.Reader(db))
	for sheet := range 1000 {
		commands, writes := refusals(1000*sheet, 1000, fmt.Sprint("sheet ", sheet)), db.NewIndexedBatch()
		for _, c := range commands {
			c.By, c.GetSubmit().Request.NotAfter = fmt.Sprint("desk ", sheet), w.now+hourS
		}
		w.must(l.Apply(disk.Batch(writes), &ledger.Batch{Now: w.now, Commands: commands}).Results[999].Err)
		w.must(writes.Commit(pebble.NoSync))
	}
	for name, s := range map[string]ledger.Search{
		"label":          {Index: &skipindex.Filter{Label: "sheet 77"}, Also: func(o *ledger.Order) bool { return o.Request.Label == "sheet 77" }},
		"label,no-index": {Also: func(o *ledger.Order) bool { return o.Request.Label == "sheet 77" }},
		"word":           {Index: &skipindex.Filter{Note: "harbour"}, Also: func(*ledger.Order) bool { return false }},
		"five-digits":    {Index: &skipindex.Filter{Note: "12345"}, Also: func(*ledger.Order) bool { return false }},
		"state":          {Index: new(skipindex.Filter), States: []msg.State{msg.State_EXPIRED}},
	} {
		b.Run(name, func(b *testing.B) {
			read := 0
			for b.Loop() {
				read = 0
				for range (ledger.Archive{Reader: disk.Reader(db)}).Search(s) {
					read++
				}
			}
			b.ReportMetric(float64(read), "orders-read")
		})
	}
}

// BenchmarkGranting applies the flat-out load to a store on disk: orders of a second, most of them on twelve satellites, with ticks between.
func BenchmarkGranting(b *testing.B) {
	const satellites, inACommit = 240, 64
	c, keys, err := charter.Reference(charter.Size{Nations: 1, Stations: 8, Satellites: satellites})
	w := &world{t: b, charter: c, keys: keys, now: c.Start.Unix()}
	w.must(err)
	db, err := pebble.Open(b.TempDir(), &pebble.Options{MemTableSize: 64 << 20})
	w.must(err)
	defer db.Close()
	writes, random := db.NewIndexedBatch(), rand.New(rand.NewPCG(1, 2))
	for hour := w.now / hourS; hour <= w.now/hourS+ledger.ScheduleHours+2; hour++ {
		timetable := &msg.Timetable{Hour: hour}
		for satellite := range int32(satellites) {
			timetable.Contacts = append(timetable.Contacts, &msg.Contact{Station: satellite % 8, Satellite: satellite, Start: hour*hourS + 600, End: hour*hourS + 1200})
		}
		flight.PutTimetable(disk.Batch(writes), 0, timetable)
	}
	w.must(writes.Commit(pebble.NoSync))
	l, granted, written := w.load(0, disk.Reader(db)), 0, 0
	for commit := 0; b.Loop(); commit++ {
		var commands []*ledger.Command
		if commit == 0 { // it finds those hours planned
			commands = append(commands, &ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: w.now / hourS}}})
		}
		for i := range inACommit {
			r := &ledger.Request{Id: fmt.Sprint(i, "-", commit), Satellite: random.Int32N(12), DurationS: 1}
			if i%5 == 0 {
				r.Satellite = random.Int32N(satellites)
			}
			commands = append(commands, &ledger.Command{By: "desk", Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: r}}})
		}
		if commit%50 == 0 {
			commands = append(commands, &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: 5}}})
		}
		writes := db.NewIndexedBatch()
		for _, result := range l.Apply(disk.Batch(writes), &ledger.Batch{Now: w.now, Commands: commands}).Results {
			if result.Order.GetStart() != 0 {
				granted++
			}
		}
		written += writes.Len()
		w.must(writes.Commit(pebble.NoSync))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(granted), "ns/grant")
	b.ReportMetric(float64(written)/float64(granted), "bytes/grant")
	b.ReportMetric(float64(granted), "grants")
}
