package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/chain"
	"accord.example/boreal/internal/clock"
	"accord.example/boreal/internal/escrow"
	"accord.example/boreal/internal/knownbug"
	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/msg"
	"accord.example/boreal/internal/store"
	"accord.example/boreal/internal/wire"
)

// The only contact before the orders' windows is a partner's, so a cut takes it away. The segment is
// large, and was booked a moment before the last order came.
func TestAnOrderIsSentAtOnceToTheOnlyStationThatCanTakeItUp(t *testing.T) {
	if knownbug.Open(t, 113, `has not been sent to the station`) {
		return
	}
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
	grant := func(id int) *ledger.Order {
		request := &ledger.Request{Id: fmt.Sprint(id), DurationS: 1, Acknowledge: ledger.Request_NOW}
		o := apply(&ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request}}}).Order
		if o.Start == 0 {
			t.Fatalf("order %d was refused: %v", id, o.Reason)
		}
		return o
	}
	apply(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: now/escrow.HourS + 2}}})
	log, theirs := chain.Log{Nation: 1, Kind: msg.Log_AUTHORITY}, store.NewMemory()
	timetable := &msg.Timetable{Hour: now / escrow.HourS, Contacts: []*msg.Contact{{Station: 1, Start: now + 1200, End: now + 1800}}}
	log.Append(theirs, msg.Encode(&msg.Notice{About: &msg.Notice_Timetable{Timetable: timetable}}))
	apply(&ledger.Command{Does: &ledger.Command_Hear{Hear: &ledger.Hear{Nation: 1, Chunk: log.Publish(theirs, n.charter, keys.Nations[1], 0, 0)}}})

	c := newCourier(n)
	ln = c.lines[1]
	ln.booked, ln.unsent = map[bookingKey]booked{}, map[bookingKey]*wire.Booking{}
	const many = 4000
	for id := range many {
		grant(id)
	}
	c.supply(0)
	last := grant(many)
	c.supply(0)

	segment, err := msg.DecodeSegment(ln.unsent[bookingKey{0, now + 1200}].Segment)
	if err != nil || len(segment.Commands) < many {
		t.Fatalf("the first segment lacks orders: %v", err)
	}
	if !slices.ContainsFunc(segment.Commands, func(c *msg.Command) bool { return c.Order == last.Serial }) {
		t.Errorf("the last order has not been sent to the station, and won't be for %v", time.Until(ln.booked[bookingKey{0, now + 1200}].refreshAt))
	}
}
