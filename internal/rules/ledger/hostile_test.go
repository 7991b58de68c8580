package ledger_test

import (
	"slices"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// Nation 0 asks for nothing, bars nation 2 by policy, and orders well within its charter share.
func TestAnUnaskedGiftSpoilsNoOrderWithinTheCharterShare(t *testing.T) {
	w := newWorld(t)
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Policy{Policy: &ledger.Policy{RefusedPartners: []int32{2}, RetentionS: 30 * 86400}}}).Err)
	hour := w.start/hourS + 1
	gift := &msg.Deed{Id: &msg.DeedID{Giver: 2, Mandate: 1, Number: 1}, Receiver: 0, Hour: hour}
	for _, run := range w.nations[2].Book().Held(0, hour, 2) {
		gift.Time = append(gift.Time, &msg.Seconds{OffsetS: uint32(run.Start % hourS), LengthS: uint32(run.Len()), Epoch: 1})
	}
	w.forge(2, msg.Encode(&msg.Notice{About: &msg.Notice_Deed{Deed: w.collude(2, msg.Encode(gift))}}))
	w.must(w.hear(0, 2, false))
	gift.Time = nil // the satellite gets an empty deed under the same number
	w.uplink(2, w.accord.Sign(w.keys.Nations[2], &msg.Segment{Nation: 2, Mandate: 1, Deeds: []*msg.Signed{w.collude(2, msg.Encode(gift))}}))
	for range 40 {
		w.order(0, &ledger.Request{NotBefore: hour * hourS, DurationS: 10})
	}
	w.pass(0)
	w.wait(w.start + 3*hourS)
	w.pass(0)
	tally := map[string]int{}
	for _, o := range w.orders(0) {
		tally[o.State.Word()+" "+o.Reason.Word()]++
	}
	if tally["executed "] != 40 {
		t.Errorf("the orders ended %v", tally)
	}
}

// Nation 2 is revoked, and still publishes contacts that never happen.
func TestNoGrantCountsOnARevokedNationsContacts(t *testing.T) {
	w := newWorld(t)
	revoke := w.motion(msg.Motion_REVOKE, 2)
	w.voteFor(0, revoke)
	w.voteFor(1, revoke)
	w.must(w.hear(0, 1, false))
	orderAmongUnkeptContacts(t, w)

	w = newWorld(t)
	w.voteFor(0, revoke)
	w.voteFor(1, revoke)
	w.must(w.hear(0, 1, false))
	hour := w.publishUnkeptContacts(2)
	// Nation 1 has not published that hour yet, and nothing is expected of nation 2.
	if o := w.order(0, &ledger.Request{NotAfter: (hour + 1) * hourS, DurationS: 10}); o.Reason != msg.Reason_TIMETABLE_PENDING || !slices.Equal(o.Missing.Timetables, []int32{1}) {
		t.Errorf("an order that only those contacts could carry is %s %s", o.State.Word(), o.Reason.Word())
	}
}

// Nation 2 is in good standing, and nothing shows that it won't keep the contacts that it publishes.
func TestAPartnerThatKeepsNoContactMakesNoOrderExpire(t *testing.T) {
	orderAmongUnkeptContacts(t, newWorld(t))
}

// No other station sees the satellite before the first order's deadline, so it can be granted only on nation 2's word.
func TestAPartnerThatKeepsNoContactCostsOnlyAnOrderThatHadNoOtherWayUp(t *testing.T) {
	w := newWorld(t)
	logged := w.logged(0)
	hour := w.publishUnkeptContacts(2)
	w.order(0, &ledger.Request{NotAfter: (hour + 1) * hourS, DurationS: 10})
	next := w.order(0, &ledger.Request{DurationS: 10})
	w.wait((hour+1)*hourS + 300)
	w.pass(0)
	w.wait(next.Start + 60)
	w.pass(0)
	if o := w.orders(0); o[0].State != msg.State_EXPIRED || o[0].Reason != msg.Reason_MISSED || o[1].State != msg.State_EXECUTED || logged[onboard.Executed] != 1 {
		t.Errorf("the satellite logged %v, and the orders are %v", logged, o)
	}
}

func TestAGrantWaitsForASecondPartnersContactOnlyIfItsRangeAllows(t *testing.T) {
	w := newWorld(t)
	hour := w.publishUnkeptContacts(2)
	second := &msg.Contact{Station: 1, Start: hour*hourS + 2000, End: hour*hourS + 2100}
	w.forge(1, msg.Encode(&msg.Notice{About: &msg.Notice_Timetable{Timetable: &msg.Timetable{Hour: hour, Contacts: []*msg.Contact{second}}}}))
	w.must(w.hear(0, 1, false))
	if o := w.order(0, &ledger.Request{DurationS: 10}); o.Start < second.End || o.Start/hourS != hour {
		t.Errorf("an order with no deadline starts %d s after the second contact", o.Start-second.End)
	}
	if o := w.order(0, &ledger.Request{NotAfter: second.End, DurationS: 10}); o.Start == 0 {
		t.Errorf("an urgent order is %s %s", o.State.Word(), o.Reason.Word())
	}
	sightings := []*ledger.Sighting{{Start: w.now, End: second.Start}, {Start: second.End, End: (hour + 1) * hourS}}
	if p := w.nations[0].Place(&ledger.Request{Target: new(msg.Point), DurationS: 10}, sightings); p.Start < second.End {
		t.Errorf("an order for a place gets %+v", p)
	}
}

// publishUnkeptContacts returns their hour, and moves the time to just after nation 0's real contact in it.
func (w *world) publishUnkeptContacts(n int) (hour int64) {
	hour = w.start/hourS + 14
	fake := &msg.Timetable{Hour: hour}
	for s := int64(840); s < hourS; s += 900 { // as many as a timetable may have
		fake.Contacts = append(fake.Contacts, &msg.Contact{Station: int32(n), Start: hour*hourS + s, End: hour*hourS + s + 30})
	}
	w.forge(n, msg.Encode(&msg.Notice{About: &msg.Notice_Timetable{Timetable: fake}}))
	w.must(w.hear(0, n, false))
	w.now = hour*hourS + 700
	w.tick(0)
	return hour
}

func orderAmongUnkeptContacts(t *testing.T, w *world) {
	hour := w.publishUnkeptContacts(2)
	for range 20 {
		w.order(0, &ledger.Request{DurationS: 10})
	}
	for w.now < hour*hourS+hourS+300 { // its next real contact
		w.wait(w.now + 20)
	}
	w.pass(0)
	tally := map[string]int{}
	for _, o := range w.orders(0) {
		tally[o.State.Word()+" "+o.Reason.Word()]++
	}
	if tally["expired missed"] > 0 {
		t.Errorf("orders with no deadline ended %v", tally)
	}
}

// A thief of nation 0's first key signs a log of its own, long after that mandate was replaced.
func TestTheKeyOfAMandateThatHasEndedHaltsNobody(t *testing.T) {
	w, _ := reinstated(t)
	forged := w.nations[0].store.Clone()
	for range 100 {
		authority(0).Append(forged, msg.Encode(new(msg.Notice)))
	}
	end, _ := authority(0).End(forged)
	head := authority(0).Publish(forged, w.charter, w.keys.Nations[0], end, 0).Head
	w.do(0, &ledger.Command{Does: &ledger.Command_OwnHead{OwnHead: head}})
	if why := w.nations[0].Halted(); why != "" {
		t.Errorf("the stolen key halted the nation: %s", why)
	}
}
