package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

func noContacts(int64) []*msg.Contact { return nil }

// crowdABooking sends a partner's station a segment of 4,000 orders. What it returns grants one more, and gives the
// courier its turn. That says how many bytes the station was then sent, and whether the order was among them.
func crowdABooking(t *testing.T, own func(now int64) []*msg.Contact) (order func() (bytes int, sent bool)) {
	ln, keys := lineToAStation(t)
	n, saved := ln.courier.node, store.NewMemory()
	now := n.charter.Start.Unix()
	l, err := ledger.Load(n.charter, 0, saved)
	if err != nil {
		t.Fatal(err)
	}
	n.machine, n.keys = newMachine(n.charter, 0, nil), newKeyring(keys.Nations[0], "")
	n.machine.replace(nil, l)
	n.config.Clock = clock.Fixed(clock.Setting{Mission: n.charter.Start, Speed: 1})
	n.time = newTimekeeper(n)
	apply := func(command *ledger.Command) ledger.Result {
		tick := &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: leastNoticeS}}}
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
	apply(&ledger.Command{Does: &ledger.Command_Hear{Hear: &ledger.Hear{Nation: 1, Chunk: log.Publish(theirs, n.charter, keys.Nations[1], 0, 0)}}})

	c, key := newCourier(n), bookingKey{0, now + 1200}
	ln = c.lines[1]
	ln.booked, ln.unsent = map[bookingKey]booked{}, map[bookingKey]*wire.Booking{}
	const many = 4000
	for range many - 1 {
		grant()
	}
	order = func() (bytes int, sent bool) {
		serial := grant()
		clear(ln.unsent)
		c.supply(0)
		booking := ln.unsent[key]
		if booking == nil {
			return 0, false
		}
		was := ln.booked[key]
		was.refreshAt = was.refreshAt.Add(time.Hour) // however slowly the test runs, the usual pace sends nothing
		ln.booked[key] = was
		segment, err := msg.DecodeSegment(booking.Segment)
		if err != nil || len(segment.Commands) < many {
			t.Fatalf("the segment lacks orders: %v", err)
		}
		return bookingBytes(booking), slices.ContainsFunc(segment.Commands, func(c *msg.Command) bool { return c.Order == serial })
	}
	if _, sent := order(); !sent {
		t.Fatal("the contact was never booked")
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
	began, total, largest := time.Now(), 0, 0
	for range 200 {
		bytes, _ := order()
		total, largest = total+bytes, max(largest, bytes)
	}
	if most := rushBytesAtOnce + largest + int(time.Since(began).Seconds()*rushBytesPerSecond); total > most {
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
