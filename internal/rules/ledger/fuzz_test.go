package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// busyWorld has nation 0 with one order on board and one that is held.
func busyWorld(t failer) *world {
	w := newWorld(t)
	for i, id := range []string{"near", "far"} {
		request := &ledger.Request{Id: id, NotBefore: w.now + hourS + int64(i)*10*hourS, DurationS: 10, EnergyJ: 100}
		if id == "far" {
			request.Acknowledge = ledger.Request_IN_TURN
		}
		w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request}}}).Err)
	}
	w.pass(0)
	return w
}

// FuzzHear has a partner publish anything, as it is and signed as a deed and as a
// vote. That must take nothing from the nation that hears it.
func FuzzHear(f *testing.F) {
	c, _ := founding()
	hour := c.Start.Unix()/hourS + 1
	f.Add(msg.Encode(&msg.Deed{Id: &msg.DeedID{Giver: 1, Mandate: 1, Number: 1}, Hour: hour, EnergyJ: 5, Time: []*msg.Seconds{{LengthS: 3600, Epoch: 1}}}))
	f.Add(msg.Encode(&msg.Vote{Voter: 1, Motion: &msg.Motion{Mandate: 1}}))
	for _, notice := range []*msg.Notice{
		{About: &msg.Notice_Timetable{Timetable: &msg.Timetable{Hour: hour + 20, Contacts: []*msg.Contact{{Station: 1, Start: (hour + 20) * hourS, End: (hour+20)*hourS + 9}}}}},
		{About: &msg.Notice_Heard{Heard: &msg.Heard{Arrivals: []*msg.Arrival{{Giver: 2, Hour: hour, Deed: 7}}}}},
		{About: &msg.Notice_Terms{Terms: &msg.Terms{ReservePercent: 5, RefusedPartners: []int32{0}}}},
		{About: &msg.Notice_Certificate{Certificate: &msg.Certificate{Votes: []*msg.Signed{{}}}}},
	} {
		f.Add(msg.Encode(notice))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		w := busyWorld(t)
		body = body[:min(len(body), 1<<16)]
		w.forge(1, body)
		w.forge(1, msg.Encode(&msg.Notice{About: &msg.Notice_Deed{Deed: w.collude(1, body)}}))
		w.forge(1, msg.Encode(&msg.Notice{About: &msg.Notice_Vote{Vote: w.accord.SignBody(w.keys.Nations[1], new(msg.Vote), body)}}))
		l := w.nations[0]
		before := l.Free(0, hour)
		w.must(w.hear(0, 1, false))
		w.tick(0)
		w.compareTwins()
		_, live := l.Mandates().Current(0, 0)
		if after := l.Free(0, hour); !live || len(before.Time.Minus(after.Time)) > 0 || !escrow.Covers(after.Budget, before.Budget) {
			t.Fatalf("nation 0 had %v and has %v; its mandate is live: %v", before, after, live)
		}
	})
}

// FuzzDownlink has a satellite that has gone mad. It may end what it was sent,
// and nothing else.
func FuzzDownlink(f *testing.F) {
	receipt := func(o *ledger.Order, state msg.State, reason msg.Reason) *msg.Receipt {
		return &msg.Receipt{Order: o.Serial, Mandate: 1, Start: o.Start, AheadS: o.Start - o.History[0].At, State: state, Reason: reason}
	}
	orders := busyWorld(f).orders(0)
	f.Add(msg.Encode(&msg.Report{Heard: true, ReceiptsThrough: 2, Receipts: []*msg.Receipt{
		receipt(orders[0], msg.State_EXPIRED, msg.Reason_NO_RECORD),
		receipt(orders[0], msg.State_EXECUTED, msg.Reason_NO_REASON),
		receipt(orders[1], msg.State_CANCELLED, msg.Reason_NO_REASON),
	}}))
	f.Add(msg.Encode(&msg.Report{Heard: true, ReceiptsThrough: 2, Receipts: []*msg.Receipt{ // the serials alone match
		{Order: 1, Mandate: 1, State: msg.State_EXECUTED}, {Order: 2, Mandate: 1, State: msg.State_CANCELLED},
	}}))
	f.Add(msg.Encode(&msg.Report{Boot: 9, HighestOrder: 5, HighestOrderMandate: 1, Certificates: []*msg.Certificate{{}}, CertificatesHeld: [][]byte{{3}}}))
	f.Fuzz(func(t *testing.T, body []byte) {
		report := new(msg.Report)
		if report.UnmarshalVT(body) != nil {
			return
		}
		w := busyWorld(t)
		report.Satellite = 0 // the node has checked whose it is
		w.downlink(0, report)
		w.wait(w.now + 3*hourS)
		w.compareTwins()
		if far := w.orders(0)[1]; far.State != msg.State_HELD {
			t.Fatalf("an order that was never sent is now %v", far)
		}
	})
}

// The ledger would drop for good what it took for too far ahead.
func TestAPartnersLogWaitsForTheTime(t *testing.T) {
	w := newWorld(t)
	w.now += 100 * hourS
	w.tick(1)
	hour := w.now/hourS + 1
	w.must(w.give(1, &ledger.Give{Receiver: 0, Hour: hour, EnergyJ: 5}).Err)

	now := w.now
	w.now = 0
	if w.hear(0, 1, false) == nil {
		t.Error("a nation that has been down for days read the log before it knew the time")
	}
	w.now = now
	w.must(w.hear(0, 1, false))
	if got, want := w.nations[0].FreeBudget(0, hour).EnergyJ, w.charter.Share(0, 0).EnergyJ+5; got != want {
		t.Errorf("it has %d J, want %d", got, want)
	}
}
