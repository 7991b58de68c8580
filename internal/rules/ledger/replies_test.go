package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/station"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// The satellite has restarted, and nation 0 has more to send again than its share carries. The plan has
// left a quarter of the contact, or nothing.
func TestAnOwnerIsHeardThoughItsReplyFillsItsShare(t *testing.T) {
	for name, c := range map[string]struct{ quartersBooked, leastOnBoard int }{"a quarter": {3, 30}, "nothing": {4, 0}} {
		w := newWorld(t)
		for range 600 {
			w.order(0, &ledger.Request{NotBefore: w.start + 2400, DurationS: 1})
		}
		w.tick(0)
		w.boot(7)
		l, contact := w.nations[0], &msg.Contact{Start: w.now + 100, End: w.now + 400}
		planner := station.NewPlanner(w.charter, 0, w.now, nil)
		w.must(planner.Timetable(w.now, &msg.Timetable{Hour: w.now / hourS, Contacts: []*msg.Contact{contact}}))
		for nation := range nations {
			body := make([]byte, int(w.charter.Part(nation, w.charter.UplinkBytes(300)))*c.quartersBooked/4)
			w.must(planner.Book(w.now, nation, &wire.Booking{ContactStart: contact.Start, Segment: &msg.Signed{Body: body}}))
		}
		w.wait(contact.Start)
		planner.Seal(w.now)

		report := w.uplink(0, new(msg.Signed))
		for trips := 0; w.downlink(0, report) && trips < 4; trips++ {
			answer := l.Answer(report, w.contact())
			var shorter []*msg.Signed
			for _, d := range l.Shorter(answer, report, w.contact()) {
				shorter = append(shorter, w.sign(0, d))
			}
			if err := planner.Reply(w.now, contact, 0, w.sign(0, answer), shorter...); err != nil {
				t.Fatalf("with %s left: %v", name, err)
			}
			report = w.uplink(0, planner.NextReply(contact))
		}
		onBoard := 0
		for _, o := range w.orders(0) {
			if o.State == msg.State_ON_BOARD {
				onBoard++
			}
		}
		if report != nil && !report.Heard || onBoard < c.leastOnBoard {
			t.Errorf("with %s left, %d orders got on board, and the last report is %v", name, onBoard, report)
		}
	}
}
