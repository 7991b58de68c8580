package node

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/antenna"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A partner publishes a true contact, and in the next hour one that the orbits rule out.
func TestAnInventedContactIsLeftOut(t *testing.T) {
	group, keys := startGroup(t)
	n, c := group[0], group[0].charter
	hour, planner := c.Start.Unix()/escrow.HourS, antenna.NewPlanner(c, 1)
	for len(planner.Hour(hour, nil)) == 0 {
		hour++
	}
	planned := planner.Hour(hour, nil)[0]
	invented := planned
	invented.Start, invented.End = planned.Start+escrow.HourS, planned.End+escrow.HourS

	log, saved := chain.Log{Nation: 1, Kind: msg.Log_AUTHORITY}, store.NewMemory()
	for _, contact := range []antenna.Contact{planned, invented} {
		timetable := antenna.Timetable(contact.Start/escrow.HourS, []antenna.Contact{contact})
		log.Append(saved, msg.Encode(&msg.Notice{About: &msg.Notice_Timetable{Timetable: timetable}}))
		chunk := log.Publish(saved, c, keys.Nations[1], 0, 0) // the second time, with an entry that is known
		until(t, "the chunk is taken", func() bool { return n.hear(t.Context(), 1, chunk) == nil })
	}
	var heard []ledger.Contact
	until(t, "the ledger can be read", func() bool {
		n.look(func(l *ledger.Ledger) {
			heard = slices.DeleteFunc(slices.Clone(l.Contacts(0)), func(c ledger.Contact) bool { return c.Station != planned.Station })
		})
		return len(heard) > 0
	})
	if len(heard) != 1 || heard[0].Start != planned.Start {
		t.Errorf("it counts on %v, and only %v is true", heard, planned)
	}
}

// backedUp founds a nation in one folder, and restores a backup of its first hour to another. run keeps either at an hour until it has planned that.
func backedUp(t *testing.T) (c *charter.Charter, lost, restored string, run func(dir string, hour int64, use func(*Node))) {
	c, keys, err := charter.Reference(charter.Size{Nations: 1, Replicas: 1, Stations: 1, Satellites: 24})
	if err != nil {
		t.Fatal(err)
	}
	c.Nations[0].Replicas[0].Address, c.Stations[0].Antennas = "127.0.0.1:1", 1
	if err := keys.SignAll(c); err != nil {
		t.Fatal(err)
	}
	run = func(dir string, hour int64, use func(*Node)) {
		n, err := Open(Config{
			Charter: c, Key: keys.Replicas[0][0], NationKey: keys.Nations[0], Dir: dir, Listen: "127.0.0.1:0",
			Clock: clock.Fixed(clock.Setting{Mission: time.Unix(hour*escrow.HourS, 0)}), Log: slog.New(slog.DiscardHandler),
		})
		if err != nil {
			t.Fatal(err)
		}
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		running.Go(func() { _ = n.Run(ctx) })
		until(t, "the hour is planned", func() (planned bool) {
			n.look(func(l *ledger.Ledger) { planned = l.ScheduledTo() > hour })
			return planned
		})
		use(n)
	}
	lost, restored = t.TempDir(), t.TempDir()
	if err := replica.Found(lost); err != nil {
		t.Fatal(err)
	}
	var backup bytes.Buffer
	run(lost, c.Start.Unix()/escrow.HourS, func(n *Node) { err = n.Replica().Backup(t.Context(), &backup) })
	if err == nil {
		_, err = Restore(restored, &backup, "")
	}
	if err != nil {
		t.Fatal(err)
	}
	return c, lost, restored, run
}

// Partners grant on the contacts that the lost ledger published, and a station drops every one that its nation no longer names.
func TestARestoredNationPlansTheContactsThatItHadPublished(t *testing.T) {
	t.Parallel()
	c, _, restored, run := backedUp(t)
	first := c.Start.Unix() / escrow.HourS
	const laterHours = 70
	var published []antenna.Contact
	var want *msg.Timetable
	for hour, planner := first, antenna.NewPlanner(c, 0); hour <= first+laterHours; hour++ {
		contacts := planner.Hour(hour, published)
		published, want = append(published, contacts...), antenna.Timetable(hour, contacts)
	}
	run(restored, first+laterHours, func(n *Node) {
		n.machine.view(func(r store.Reader) {
			if got := (ledger.Archive{Reader: r}).Timetable(0, want.Hour); !bytes.Equal(msg.Encode(got), msg.Encode(want)) {
				t.Errorf("it plans\n%v\nand had published\n%v", got, want)
			}
		})
	})
}

// After the backup the lost ledger's time stepped past its plans, as it does in a leap or a long outage.
func TestARestoredNationPlansTheContactsThatItHadPublishedAfterALeap(t *testing.T) {
	t.Parallel()
	c, lost, restored, run := backedUp(t)
	hour := c.Start.Unix()/escrow.HourS + 100
	var plans [][]byte
	for _, dir := range []string{lost, restored} {
		run(dir, hour, func(n *Node) {
			n.machine.view(func(r store.Reader) { plans = append(plans, msg.Encode(ledger.Archive{Reader: r}.Timetable(0, hour))) })
		})
	}
	if !bytes.Equal(plans[0], plans[1]) {
		t.Error("it plans other contacts than it had published")
	}
}
