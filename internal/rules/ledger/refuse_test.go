package ledger_test

import (
	"errors"
	"slices"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// silence has a nation's leader find just these stations unreachable.
func (w *world) silence(n int, stations ...int32) {
	w.nations[n].unreachable = stations
	w.tick(n)
}

// The stations' contacts end at :10, :30 and :50.
func TestARefusalNamesWhoIsMissing(t *testing.T) {
	c, _ := founding()
	shareJ, wholeJ := c.Share(0, 0).EnergyJ, c.Satellites[0].Budget.EnergyJ
	for name, c := range map[string]struct {
		silent              []int32
		unheard             bool
		lenders             *ledger.Missing
		fromS, toS, energyJ int64
		reason              msg.Reason
		missing             *ledger.Missing
	}{
		"two of the silent stations are in time": {silent: []int32{0, 1, 2}, toS: 49 * 60, reason: msg.Reason_STATION_UNREACHABLE, missing: &ledger.Missing{Stations: []int32{0, 1}}},
		"none of them is":                        {silent: []int32{0, 1, 2}, toS: 9 * 60, reason: msg.Reason_NO_PASS},
		"it could borrow in a wider range":       {silent: []int32{0, 2}, toS: hourS, energyJ: shareJ + 1, reason: msg.Reason_STATION_UNREACHABLE, missing: &ledger.Missing{Stations: []int32{0}}},
		"nobody could lend so much":              {silent: []int32{0, 1, 2}, toS: hourS, energyJ: wholeJ + 1, reason: msg.Reason_NO_ENERGY},
		"the silence changes nothing":            {silent: []int32{0}, fromS: hourS, toS: 2 * hourS, energyJ: shareJ + 1, reason: msg.Reason_NO_ENERGY},
		"partners have published nothing":        {unheard: true, toS: 9 * 60, reason: msg.Reason_TIMETABLE_PENDING, missing: &ledger.Missing{Timetables: []int32{1, 2}}},
		"their timetables would change nothing":  {unheard: true, fromS: hourS, toS: 2 * hourS, energyJ: shareJ + 1, reason: msg.Reason_NO_ENERGY},
		"a lender is silent": {lenders: &ledger.Missing{Partners: []int32{2}}, toS: hourS, energyJ: shareJ + 1,
			reason: msg.Reason_PARTNER_UNREACHABLE, missing: &ledger.Missing{Partners: []int32{2}}},
	} {
		w := newWorld(t)
		if !c.unheard {
			w.spreadNews()
		}
		w.silence(0, c.silent...)
		got := w.nations[0].Explain(&ledger.Request{NotBefore: w.now + c.fromS, NotAfter: w.now + c.toS, DurationS: 1, EnergyJ: c.energyJ}, nil, c.lenders)
		if got.Reason != c.reason || got.Missing.String() != c.missing.String() {
			t.Errorf("%s: it is told %v, missing %v", name, got.Reason, got.Missing)
		}
	}
}

func TestAnOrderThatSlowCommitsKeepFromItsPassMayBeTriedAgain(t *testing.T) {
	w := newWorld(t)
	w.spreadNews()
	w.wait(w.start + 300 - w.charter.CutoffS - 6) // the notice is five seconds
	try := func(attempt uint32, delayS int64) *ledger.Order {
		r := &ledger.Request{Id: "a", Attempt: attempt, NotAfter: w.start + 29*60, DurationS: 1}
		return w.commit(0, &ledger.Batch{Now: w.now, DelayS: delayS, Commands: []*ledger.Command{{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: r}}}}})[0].Order
	}
	if o := try(0, 3); o.GetReason() != msg.Reason_CUTOFF_TOO_CLOSE || !o.Retryable() {
		t.Errorf("while the log is slow, it is %v", o)
	}
	if o := try(1, 0); o.GetStart() == 0 {
		t.Errorf("once the log is fast, it is %v", o)
	}
}

func TestOnlyAHigherAttemptReplacesOnlyARetryableRefusal(t *testing.T) {
	w := newWorld(t)
	w.spreadNews()
	request := func(id string, attempt uint32) *ledger.Request {
		return &ledger.Request{Id: id, Attempt: attempt, NotAfter: w.start + 29*60, DurationS: 1, EnergyJ: w.charter.Share(0, 0).EnergyJ}
	}
	w.silence(0, 0)
	first, second := w.submit(0, request("a", 0)), w.submit(0, request("a", 2))
	if !first.Retryable() || !second.Retryable() || second.Request.Attempt != 2 {
		t.Fatalf("the first two attempts are %v and %v", first, second)
	}
	w.silence(0)
	for attempt := range uint32(3) {
		if late := w.submit(0, request("a", attempt)); late.Serial != second.Serial || late.State != msg.State_REFUSED {
			t.Fatalf("a late copy of attempt %d is %v", attempt, late)
		}
	}
	other := request("a", 3)
	other.DurationS++
	if err := w.do(0, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: other}}}).Err; !errors.Is(err, ledger.ErrConflict) {
		t.Errorf("a higher attempt with other contents gets %v", err)
	}
	granted := w.submit(0, request("a", 3))
	if again := w.submit(0, request("a", 4)); granted.Start == 0 || granted.Missing != nil || again.Serial != granted.Serial {
		t.Fatalf("the next two attempts are %v and %v", granted, again)
	}
	if orders, trail := w.orders(0), slices.Collect(w.archive(0).Submissions(0)); len(orders) != 1 || len(trail) != 3 {
		t.Errorf("the list has %v, and the audit trail %v", orders, trail)
	}

	final := w.submit(0, request("b", 0))
	w.must(w.give(1, &ledger.Give{Hour: w.start / hourS, EnergyJ: w.charter.Share(0, 0).EnergyJ}).Err)
	w.must(w.hear(0, 1, false))
	if again := w.submit(0, request("b", 1)); final.Reason != msg.Reason_NO_ENERGY || again.Serial != final.Serial || w.submit(0, request("c", 0)).Start == 0 {
		t.Errorf("a final refusal, %v, has become %v", final, again)
	}
	w.compareTwins()
}

func TestAQueuedOrderIsServedWhenTheMissingReturn(t *testing.T) {
	for reason, c := range map[msg.Reason]struct{ leave, comeBack func(*world) }{
		msg.Reason_STATION_UNREACHABLE: {func(w *world) { w.spreadNews(); w.silence(0, 1) }, func(w *world) { w.silence(0) }},
		msg.Reason_TIMETABLE_PENDING:   {func(*world) {}, func(w *world) { w.spreadNews(); w.tick(0) }},
		msg.Reason_NO_KEY:              {func(w *world) { w.carry(w.motion(msg.Motion_GRANT, 0)); w.spreadNews(); w.tick(0) }, (*world).fetchKey},
	} {
		w := newWorld(t)
		w.wait(w.start + 300) // only the contact at :25 is left
		c.leave(w)
		refused := w.submit(0, &ledger.Request{Id: "refused", NotAfter: w.start + 49*60, DurationS: 1})
		w.submit(0, &ledger.Request{Id: "queued", NotAfter: w.start + 49*60, DurationS: 1, Queue: true})
		w.wait(w.now + 60)
		if o := w.archive(0).Find("queued"); !refused.Retryable() || refused.Reason != reason || o.State != msg.State_QUEUED || o.Reason != reason {
			t.Errorf("for %v, the orders are %v and %v", reason, refused, o)
		}
		c.comeBack(w)
		if o := w.archive(0).Find("queued"); o.Start == 0 || o.Missing != nil {
			t.Errorf("after %v, the order is %v", reason, o)
		}
		w.compareTwins()
	}
}

func TestAnOrderThatIsQueuedWhileAnOwnStationRestartsRuns(t *testing.T) {
	w := newWorld(t)
	w.spreadNews()
	w.silence(0, 0, 1, 2)
	if o := w.order(0, &ledger.Request{NotAfter: w.start + 2*hourS, DurationS: 1}); o.Reason != msg.Reason_STATION_UNREACHABLE {
		t.Errorf("an order for the next two hours is %v", o)
	}
	far := w.order(0, &ledger.Request{NotBefore: w.start + 8*hourS, DurationS: 1, Queue: true})
	w.wait(w.now + 300)
	if o := w.order(0, &ledger.Request{NotBefore: w.start + 8*hourS, DurationS: 1}); far.State != msg.State_QUEUED || o.Reason != msg.Reason_STATION_UNREACHABLE {
		t.Fatalf("a far order is %v at first, and %v after five minutes", far, o)
	}
	for w.silence(0); w.now < w.start+10*hourS; w.wait(w.now + hourS) {
		w.pass(0)
	}
	if o := w.archive(0).Order(far.Serial); o.State != msg.State_EXECUTED {
		t.Errorf("once the station is back, it is %v", o)
	}
	w.compareTwins()
}

func TestAnUnclearedHourIsRetryableOnlyWhileItsWitnessesMayClearIt(t *testing.T) {
	w := newWorld(t)
	hour := w.start/hourS + 2
	w.steal(hour, nil, 1)
	w.reinstate()
	try := func(id string, hour int64, attempt uint32) *ledger.Order {
		return w.submit(0, &ledger.Request{Id: id, Attempt: attempt, NotBefore: hour * hourS, NotAfter: (hour + 1) * hourS, DurationS: 1})
	}
	if o := try("own", hour+1, 0); o.Reason != msg.Reason_UNCLEARED || !o.Retryable() || len(o.Missing.Witnesses) != 1 {
		t.Errorf("with one witness to hear, the order is %v", o)
	}
	w.spreadNews()
	if o := try("stolen", hour, 0); o.Reason != msg.Reason_UNCLEARED || o.Retryable() {
		t.Errorf("in a thief's hour, it is %v", o)
	}
	if o := try("own", hour+1, 1); o.Start == 0 {
		t.Errorf("with both heard, it is %v", o)
	}
}

// A partner's gifts are too many to try, and too wordy to prove.
func TestASearchThatGivesUpSaysSo(t *testing.T) {
	s := newSiege(t, 2)
	s.tinyContacts(4)
	s.scraps(100)
	s.must(s.hear())
	if o := s.submit("", &ledger.Request{Id: "a", DurationS: 1, EnergyJ: s.Charter().Share(0, 0).EnergyJ + 1}).Order; o.Reason != msg.Reason_SEARCH_INCOMPLETE || !o.Retryable() {
		t.Errorf("the order is %v", o)
	}
}
