package booking

import (
	"fmt"
	"slices"
	"testing"

	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func noContacts(int64) []*msg.Contact { return nil }

// round returns the last booking of one. Its clock stands still, so the usual pace sends nothing twice.
func round(t *testing.T, b *Booker, view View, keys *charter.Keyring) (last Book) {
	c := view.Ledger.Charter()
	for events := []Event{Tick{}}; len(events) > 0; events = events[1:] {
		for _, action := range b.Step(0, events[0], view) {
			switch a := action.(type) {
			case Book:
				last = a
			case Sign:
				signed, err := a.Do(func(d ledger.Draft) (*msg.Signed, error) {
					return d.Sign(c.Fingerprint(), c.Satellites[0].SealKey, keys.Nations[0])
				})
				if events = append(events, signed); err != nil {
					t.Fatal(err)
				}
			case Again:
				events = append(events, Tick{})
			}
		}
	}
	return last
}

// crowdABooking sends a partner's station a segment of 4,000 orders. What it returns grants one more, and gives the
// booker its turn. That says how many bytes the station was then sent, and whether the order was among them.
func crowdABooking(t *testing.T, own func(now int64) []*msg.Contact) (order func() (bytes int, sent bool)) {
	c, keys, err := charter.Reference(charter.Size{Nations: 2, Stations: 2, Satellites: 2})
	if err != nil {
		t.Fatal(err)
	}
	saved := store.NewMemory()
	now := c.Start.Unix()
	l, err := ledger.Load(c, 0, saved)
	if err != nil {
		t.Fatal(err)
	}
	apply := func(command *ledger.Command) ledger.Result {
		tick := &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: 5}}}
		result := l.Apply(saved, &ledger.Batch{Now: now, Commands: []*ledger.Command{command, tick}}).Results[0]
		if result.Err != nil {
			t.Fatal(result.Err)
		}
		return result
	}
	id := 0
	grant := func() uint64 {
		id++
		request := &ledger.Request{Id: fmt.Sprint(id), DurationS: 1, Acknowledge: ledger.Request_NOW}
		o := apply(&ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request}}}).Order
		if o.Start == 0 {
			t.Fatalf("order %d was refused: %v", id, o.Reason)
		}
		return o.Serial
	}
	apply(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: now / escrow.HourS, Contacts: own(now)}}})
	apply(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: now/escrow.HourS + 2}}})
	log, theirs := chain.Log{Nation: 1, Kind: msg.Log_AUTHORITY}, store.NewMemory()
	timetable := &msg.Timetable{Hour: now / escrow.HourS, Contacts: []*msg.Contact{{Station: 1, Start: now + 1200, End: now + 1800}}}
	log.Append(theirs, msg.Encode(&msg.Notice{About: &msg.Notice_Timetable{Timetable: timetable}}))
	apply(&ledger.Command{Does: &ledger.Command_Hear{Hear: &ledger.Hear{Nation: 1, Chunk: log.Publish(theirs, c, keys.Nations[1], 0, 0)}}})

	booker, view := new(Booker), View{Ledger: l, Streams: []uint64{0, 1}}
	const many = 4000
	for range many - 1 {
		grant()
	}
	order = func() (bytes int, sent bool) {
		serial := grant()
		booking := round(t, booker, view, keys)
		if booking.Segment == nil {
			return 0, false
		}
		segment, err := msg.DecodeSegment(booking.Segment)
		if err != nil || len(segment.Commands) < many {
			t.Fatalf("the segment lacks orders: %v", err)
		}
		return booking.bytes(), slices.ContainsFunc(segment.Commands, func(c *msg.Command) bool { return c.Order == serial })
	}
	if _, sent := order(); !sent {
		t.Fatal("the contact was never booked")
	}
	if round(t, booker, view, keys).Segment != nil {
		t.Fatal("the same segment was sent twice on one stream")
	}
	if view.Streams[1]++; round(t, booker, view, keys).Segment == nil {
		t.Fatal("a new stream was not sent the segment again")
	}
	return order
}

// The only contact before the orders' windows is a partner's, so a cut takes it away.
func TestAnOrderIsSentAtOnceToTheOnlyStationThatCanTakeItUp(t *testing.T) {
	order := crowdABooking(t, noContacts)
	for range 3 {
		if _, sent := order(); !sent {
			t.Fatal("the last order has not been sent to the station")
		}
	}
}

func TestAnOrderThatItsNationsOwnStationCanTakeUpIsNotRushed(t *testing.T) {
	order := crowdABooking(t, func(now int64) []*msg.Contact { return []*msg.Contact{{Start: now + 600, End: now + 1200}} })
	if bytes, _ := order(); bytes > 0 {
		t.Errorf("%d bytes were sent ahead of their pace", bytes)
	}
}

func TestAFloodOfOrdersRushesOnlySoManyBytes(t *testing.T) {
	order := crowdABooking(t, noContacts)
	total, largest := 0, 0
	for range 200 {
		bytes, _ := order()
		total, largest = total+bytes, max(largest, bytes)
	}
	if most := rushBytesAtOnce + largest; total > most {
		t.Errorf("%d bytes were sent, and the budget was %d", total, most)
	}
}

func TestEveryOrderOfAFloodIsSentAtOnceToItsOnlyStation(t *testing.T) {
	if knownbug.Open(t, 113, `has not been sent to the station`) {
		return
	}
	order := crowdABooking(t, noContacts)
	for i := range 200 {
		if _, sent := order(); !sent {
			t.Fatalf("order %d has not been sent to the station", i)
		}
	}
}
