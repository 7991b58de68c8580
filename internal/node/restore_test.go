package node

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/platform/store/disk"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// The log has two orders, and then the leader's word that the stations have the first.
func TestARestoreAppliesOnlyWhatTheCopyCannotSpeakFor(t *testing.T) {
	for name, test := range map[string]struct {
		replicas int
		station  string
		want     []string
	}{
		"three replicas": {3, "station:1", []string{"first"}},
		"one replica":    {1, "station:1", []string{"first", "second"}},
		"no station":     {3, "", []string{"first", "second"}},
	} {
		c, _, err := charter.Reference(charter.Size{Nations: 1, Replicas: test.replicas, Stations: 1, Satellites: 1})
		if err != nil {
			t.Fatal(err)
		}
		c.Stations[0].Address = test.station
		log := &replay{charter: c}
		add := func(command *ledger.Command) {
			log.entries = append(log.entries, entryOf(&ledger.Batch{Now: c.Start.Unix(), Commands: []*ledger.Command{command}})...)
		}
		for hour := range int64(3) {
			add(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: c.Start.Unix()/3600 + hour}}})
		}
		submit := func(id string) {
			add(&ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: &ledger.Request{Id: id, DurationS: 1, NotAfter: c.Start.Unix() + 3600}}}})
		}
		submit("first")
		soFar := store.NewMemory()
		if err := log.run(soFar, log.entries, func(*ledger.Ledger) {}); err != nil {
			t.Fatal(err)
		}
		copied, _ := ledger.ChangeLog(0).End(soFar)
		submit("second")
		add(&ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{Copy: &ledger.CopyProgress{Position: copied}}}})

		db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
		if err == nil {
			defer db.Close()
			err = log.apply(db)
		}
		if err != nil {
			t.Fatal(err)
		}
		got := slices.DeleteFunc([]string{"first", "second"}, func(id string) bool { return ledger.Archive{Reader: disk.Reader(db)}.Find(id) == nil })
		if !slices.Equal(got, test.want) {
			t.Errorf("%s: the ledger has the orders %q, and should have %q", name, got, test.want)
		}
	}
}
