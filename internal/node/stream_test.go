package node

import (
	"bytes"
	"context"
	"errors"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/station"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// lineToAStation is the first nation's line to the second's station, with no stream.
func lineToAStation(t *testing.T) (*stationStream, *charter.Keyring) {
	c, keys, err := charter.Reference(charter.Size{Nations: 2, Stations: 2, Satellites: 2})
	if err != nil {
		t.Fatal(err)
	}
	n := &Node{charter: c, accord: c.Fingerprint(), machine: newMachine(c, 0, nil)}
	if n.endpoint, err = wire.NewEndpoint(c, wire.Identity{Role: wire.Replica}, keys.Replicas[0][0], ""); err != nil {
		t.Fatal(err)
	}
	n.metrics = newMetrics(n)
	return newStations(n).lines[1], keys
}

func TestOnlyASensiblePlanForABookedContactIsKept(t *testing.T) {
	const start = 1_800_000_000
	for name, c := range map[string]struct {
		plan *wire.Plan
		kept int
	}{
		"an honest one":     {&wire.Plan{ContactStart: start, Nations: []int32{0, 1}}, 1},
		"one that omits us": {&wire.Plan{ContactStart: start, Nations: []int32{1}}, 1},
		"another time":      {&wire.Plan{ContactStart: 1 << 60, Nations: []int32{0}}, 0},
		"another satellite": {&wire.Plan{Satellite: 9999, ContactStart: start}, 0},
		"no such nation":    {&wire.Plan{ContactStart: start, Nations: []int32{2}}, 0},
		"a negative nation": {&wire.Plan{ContactStart: start, Nations: []int32{-1}}, 0},
	} {
		ln, _ := lineToAStation(t)
		ln.booked = map[bookingKey]booked{{0, start}: {}}
		if ln.takePlan(c.plan); len(ln.stations.sealings) != c.kept {
			t.Errorf("%s: %d sealings would go to the ledger, want %d", name, len(ln.stations.sealings), c.kept)
		}
	}
}

func TestATrueReportFromAnImpossibleContactIsRefused(t *testing.T) {
	ln, keys := lineToAStation(t)
	report := ln.node.accord.Sign(keys.Satellites[0], &msg.Report{Heard: true})
	year10000 := time.Date(10_000, 1, 1, 0, 0, 0, 0, time.UTC).Unix()
	for _, start := range []int64{math.MinInt64, -1 << 40, year10000, math.MaxInt64} {
		if err := ln.take(t.Context(), arrival{Downlinked: &wire.Downlinked{ContactStart: start, Report: report}}); !errors.Is(err, errImpossibleContact) {
			t.Errorf("a contact at %d: %v", start, err)
		}
	}
}

// A satellite may forget the outcomes that are confirmed, and would then take their commands anew.
func TestReceiptsThatTheLedgerPassedOverAreNotConfirmed(t *testing.T) {
	for name, c := range map[string]struct {
		firstPartTimed bool
		confirmed      uint64
	}{
		"every part is believed":                  {true, receiptsAtOnce + 1},
		"the boot is taken up only with the last": {false, 0},
	} {
		ln, _ := lineToAStation(t)
		n, saved := ln.node, store.NewMemory()
		l, err := ledger.Load(n.charter, 0, saved)
		if err != nil {
			t.Fatal(err)
		}
		n.reports = newProposer(func(_ context.Context, commands ...*ledger.Command) ([]ledger.Result, error) {
			batch := &ledger.Batch{Commands: commands}
			if c.firstPartTimed || l.Revision() > 0 {
				batch.Now = n.charter.Start.Unix()
			}
			return l.Apply(saved, batch).Results, nil
		})
		go n.reports.run(t.Context())

		receipts := slices.Repeat([]*msg.Receipt{{State: msg.State_EXPIRED}}, receiptsAtOnce+1)
		if err := ln.commit(t.Context(), &msg.Report{Boot: 7, Receipts: receipts, ReceiptsThrough: receiptsAtOnce + 1}, nil, 0).Err; err != nil {
			t.Fatal(err)
		}
		if s := l.Draft(0, ledger.Contact{End: 600}).Segment; s.Boot != 7 || s.ReceiptsThrough != c.confirmed {
			t.Errorf("%s: it confirms %d receipts of boot %d, want %d", name, s.ReceiptsThrough, s.Boot, c.confirmed)
		}
	}
}

// The leader calls every station, a partner's too, and each line decodes what it is sent before it
// checks the satellite's signature. A line also queues 64 such messages, and a nation has nine stations.
func TestAStationsForgedReportCostsTheLeaderLittleMemory(t *testing.T) {
	ln, _ := lineToAStation(t)
	emptyReceipt := []byte{6<<3 | 2, 0}
	forged := &msg.Signed{Body: bytes.Repeat(emptyReceipt, (wire.MaxMessageBytes-1024)/2)}

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := ln.take(t.Context(), arrival{Downlinked: &wire.Downlinked{Report: forged}})
	runtime.ReadMemStats(&after)
	if spent := after.TotalAlloc - before.TotalAlloc; err == nil || spent > 64<<20 {
		t.Errorf("a forged report of %d MiB took %d MiB, and gave: %v", len(forged.Body)>>20, spent>>20, err)
	}
}

func TestAStationsWaitingReportsAreBoundedByTheirBytes(t *testing.T) {
	ln, _ := lineToAStation(t)
	n := ln.node
	n.config, n.machine = Config{Clock: clock.Fixed(clock.Setting{Mission: n.charter.Start}), Dir: t.TempDir()}, new(machine)
	n.machine.dated.Store(new(ledgerTime))
	n.time = newTimekeeper(n)
	large := &wire.Downlinked{Report: &msg.Signed{Body: make([]byte, 1<<20)}}
	for range cap(ln.reports) {
		ln.queue(large)
	}
	if waiting := len(ln.reports); waiting == 0 || waiting > 8 {
		t.Errorf("%d reports of 1 MiB wait", waiting)
	}
}

// The stream to a station outlasts a setting of the time.
func TestAStationIsToldItsContactsAgainOnceTheTimeIsSetBack(t *testing.T) {
	partners, _ := lineToAStation(t)
	n := partners.node
	ln, right := newLine(partners.stations, 0), n.charter.Start
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	n.machine = newMachine(n.charter, 0, nil)
	if err := n.machine.Load(db); err != nil {
		t.Fatal(err)
	}
	sent := timetablesSent{}
	apply := func(now time.Time, command *ledger.Command) {
		batch := db.NewIndexedBatch()
		defer batch.Close()
		if _, err := n.machine.apply(batch, entryOf(&ledger.Batch{Now: now.Unix(), Era: n.machine.dated.Load().era, Commands: []*ledger.Command{command}})); err != nil {
			t.Fatal(err)
		}
	}
	// toldAt plans the hour that it is, and reports whether the next heartbeat brings that to the station.
	toldAt := func(now time.Time) bool {
		hour := now.Unix() / escrow.HourS
		n.config.Clock = clock.Fixed(clock.Setting{Mission: now})
		n.time = newTimekeeper(n)
		apply(now, &ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: hour}}})
		return slices.ContainsFunc(ln.beat(sent), func(m *wire.ToStation) bool { return m.GetTimetable().GetHour() == hour })
	}
	if !toldAt(right) || toldAt(right) || !toldAt(right.Add(24*time.Hour)) {
		t.Fatal("the station is not told each hour once")
	}
	if !toldAt(right) {
		t.Error("the station is told nothing until the wrong time has come")
	}

	// The nation was away for days, and came back three hours ahead. It plans the hours between only once it is set back.
	right = right.Add(100 * time.Hour)
	toldAt(right.Add(3 * time.Hour))
	n.config.Clock = clock.Fixed(clock.Setting{Mission: right})
	setBack := &ledger.Command{Does: &ledger.Command_SetTime{SetTime: &ledger.SetTime{To: right.Unix(), Why: "a time zone"}}}
	apply(right.Add(3*time.Hour), setBack)
	n.time = newTimekeeper(n)
	ln.beat(sent)
	if !toldAt(right) {
		t.Error("the station is never told an hour that was planned after a later one")
	}
}

// Partners grant on those contacts though the station's own nation is down.
func TestAStationTakesEveryTimetableThatIsPublished(t *testing.T) {
	partners, _ := lineToAStation(t)
	n := partners.node
	n.charter.HorizonS = escrow.HourS // the least, which must not bound them
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	n.machine, n.config.Clock = newMachine(n.charter, 0, nil), clock.Fixed(clock.Setting{Mission: n.charter.Start})
	if err := n.machine.Load(db); err != nil {
		t.Fatal(err)
	}
	n.time = newTimekeeper(n)
	plans := &ledger.Batch{Now: n.charter.Start.Unix()}
	for ahead := range int64(ledger.ScheduleHours + 1) {
		plans.Commands = append(plans.Commands, &ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: plans.Now/escrow.HourS + ahead}}})
	}
	batch := db.NewIndexedBatch()
	defer batch.Close()
	if _, err := n.machine.apply(batch, entryOf(plans)); err != nil {
		t.Fatal(err)
	}
	planner, taken := station.NewPlanner(n.charter, 0, plans.Now, nil), 0
	for _, m := range newLine(partners.stations, 0).beat(timetablesSent{}) {
		if m.GetTimetable() != nil && planner.Timetable(plans.Now, m.GetTimetable()) == nil {
			taken++
		}
	}
	if taken != len(plans.Commands) {
		t.Errorf("the station has %d of %d hours", taken, len(plans.Commands))
	}
}
