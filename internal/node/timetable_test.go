package node

import (
	"slices"
	"testing"

	"accord.example/boreal/internal/antenna"
	"accord.example/boreal/internal/chain"
	"accord.example/boreal/internal/escrow"
	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/msg"
	"accord.example/boreal/internal/store"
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
