package ledger_test

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

func (s *story) tellClosure(n int, a args) error {
	kind, subject := msg.Closures_BLACKOUTS, int32(a.number("station", 0))
	if a.HasArg("station") {
		kind = msg.Closures_OUTAGES
	}
	if a.Cmd == "open" {
		return s.reopen(n, &flight.Reopen{Kind: kind, Subject: subject, At: a.time("at")})
	}
	return s.close(n, &flight.Close{Kind: kind, Subject: subject, Start: a.time("from"), End: a.time("until")})
}

func (w *world) close(n int, c *flight.Close) error {
	return w.do(n, &ledger.Command{By: "desk", Does: &ledger.Command_Close{Close: c}}).Err
}

func (w *world) reopen(n int, r *flight.Reopen) error {
	return w.do(n, &ledger.Command{By: "desk", Does: &ledger.Command_Reopen{Reopen: r}}).Err
}

// acquainted returns a world in which every nation has heard that the others read flight notices. Nation 0 is the pilot.
func acquainted(t *testing.T) *world { return acquaint(t, newWorld(t)) }

func acquaint(t *testing.T, w *world) *world {
	for n := range nations {
		w.must(w.hear(n, (n+1)%nations, false))
		w.must(w.hear(n, (n+2)%nations, false))
		w.tick(n)
	}
	t.Cleanup(w.compareTwins)
	return w
}

// elements returns the charter's orbit, dated so many seconds after the start.
func (w *world) elements(afterS int64) orbit.Elements {
	e := w.charter.Satellites[0].Orbit
	e.Epoch = time.Unix(w.start+afterS, 0).UTC()
	return e
}

func (w *world) loadOrbit(n int, afterS int64, force bool) {
	load := &flight.LoadOrbits{Orbits: []*msg.Orbit{{Elements: pilot.Pack(w.elements(afterS))}}, Force: force}
	w.must(w.do(n, &ledger.Command{By: "desk", Does: &ledger.Command_LoadOrbits{LoadOrbits: load}}).Err)
}

func (w *world) wantOrbit(when string, n int, afterS int64) {
	for _, l := range []*ledger.Ledger{w.nations[n].Ledger, w.load(n, w.nations[n].store)} {
		if got := l.Orbits().Sky().Elements(0).Epoch.Unix() - w.start; got != afterS {
			w.t.Fatalf("%s, nation %d flies the elements of second %d, not %d", when, n, got, afterS)
		}
	}
}

func (w *world) replan(n int, hour, offsetS int64) {
	start := w.start + hour*hourS + offsetS
	r := &msg.Replan{Hour: start / hourS, Contacts: []*msg.Contact{{Station: int32(n), Start: start, End: start + 300}}}
	w.must(w.do(n, &ledger.Command{Does: &ledger.Command_Replans{Replans: &msg.Replans{Replans: []*msg.Replan{r}}}}).Err)
}

// wantContact checks when in an hour a nation has nation 0's contact down for.
func (w *world) wantContact(n int, hour, offsetS int64) {
	for _, l := range []*ledger.Ledger{w.nations[n].Ledger, w.load(n, w.nations[n].store)} {
		got := slices.DeleteFunc(slices.Clone(l.Contacts(0)), func(c ledger.Contact) bool { return c.Station != 0 || (c.Start-w.start)/hourS != hour })
		listed := flight.Planned(w.archive(n).Reader, 0, w.start/hourS+hour)
		if len(got) != 1 || got[0].Start%hourS != offsetS || len(listed) != 1 || listed[0].Start != got[0].Start {
			w.t.Fatalf("nation %d counts on %v and lists %v, not on one contact at second %d", n, got, listed, offsetS)
		}
	}
}

func TestWhoseElementsCount(t *testing.T) {
	w := acquainted(t)
	w.loadOrbit(1, 50, false)
	w.must(w.hear(2, 1, false))
	w.wantOrbit("after loading its own", 1, 50)
	w.wantOrbit("after hearing a nation that is not the pilot", 2, 0)

	w.loadOrbit(0, 40, false)
	w.must(w.hear(1, 0, false))
	w.must(w.hear(2, 0, false))
	w.wantOrbit("after the pilot's older ones", 1, 50)
	w.wantOrbit("after hearing the pilot", 2, 40)

	w.loadOrbit(0, 90, false)
	w.loadOrbit(0, 60, false)
	w.must(w.hear(1, 0, false))
	w.wantOrbit("after the pilot's newer ones", 1, 90)

	w.loadOrbit(1, 70, true)
	w.wait(w.start + 25*hourS)
	w.must(w.hear(1, 0, false))
	w.wantOrbit("after overruling the pilot, and its daily repeat", 1, 70)

	w.loadOrbit(0, 80, true)
	w.must(w.hear(2, 0, false))
	w.wantOrbit("after the pilot's correction", 2, 80)
}

func TestAReplanMovesAContactAndSpoilsOnlyTheOrderThatNeededIt(t *testing.T) {
	w := acquainted(t)
	w.wait(w.start + 55*60)
	needed := w.order(1, &ledger.Request{NotAfter: w.start + hourS + 1200, DurationS: 5})
	spared := w.order(1, w.inHour(2, 1))
	w.replan(0, 1, 1400)
	w.must(w.hear(1, 0, false))
	w.wantContact(0, 1, 1400)
	w.wantContact(1, 1, 1400)
	w.tick(1)
	w.wait(w.start + hourS + 1400)
	w.pass(1)
	if o := w.archive(1).Order(needed.Serial); o.State != msg.State_EXPIRED || o.Reason != msg.Reason_NEW_ORBIT {
		t.Errorf("the order that needed the contact is %v", o)
	}
	if o := w.archive(1).Order(spared.Serial); o.State != msg.State_ON_BOARD || o.Spoiled != 0 {
		t.Errorf("the other is %v", o)
	}
}

func TestAContactThatTheOrbitRulesOutIsAwaitedAndNotCountedOn(t *testing.T) {
	w := acquainted(t)
	first := w.nations[1].Contacts(0)[0]
	recheck := &flight.Recheck{Unseen: []*msg.Contact{{Station: int32(first.Station), Start: first.Start, End: first.End}}}
	w.do(1, &ledger.Command{Does: &ledger.Command_Rechecks{Rechecks: &flight.Rechecks{Rechecks: []*flight.Recheck{recheck}}}})
	r := &ledger.Request{Id: "a", NotAfter: w.start + 1400, DurationS: 5}
	if no := w.nations[1].Explain(r, nil, nil); no.Reason != msg.Reason_TIMETABLE_PENDING || !slices.Equal(no.Missing.Timetables, []int32{0}) {
		t.Errorf("before the replan: %+v", no)
	}
	w.replan(0, 0, 700)
	w.must(w.hear(1, 0, false))
	if no := w.nations[1].Explain(r, nil, nil); no.Reason != msg.Reason_NO_REASON || no.Start < w.start+1000 {
		t.Errorf("after it: %+v", no)
	}
}

func TestANationThatReturnsAfterNineDaysHasAllThatIsInForce(t *testing.T) {
	w := acquainted(t)
	w.must(w.close(0, &flight.Close{Kind: msg.Closures_OUTAGES}))
	w.must(w.hear(1, 0, false))
	w.must(w.reopen(0, &flight.Reopen{Kind: msg.Closures_OUTAGES}))
	w.must(w.close(0, &flight.Close{Reason: "an anomaly"}))
	w.loadOrbit(0, 60, false)
	for range 9 * 4 {
		w.wait(w.now + 6*hourS)
	}
	had, _ := authority(0).End(w.nations[1].store)
	if first := authority(0).Publish(w.nations[0].store, w.charter, w.keys.Nations[0], 0, 0); first.After <= had+3 {
		t.Fatal("the log still has what the nation missed")
	}
	w.must(w.hear(1, 0, false))
	w.wantOrbit("after its return", 1, 60)
	if s := w.nations[1].FlightSummary(); !slices.Equal(s.ClosedSatellites, []int{0}) || s.ClosedStations != nil || s.StaleOrbits != 1 {
		t.Errorf("it has %+v", s)
	}
}

func TestANewLifeKeepsWhatItsFormerOneAnnounced(t *testing.T) {
	for _, from := range []string{"nothing", "old disks"} {
		t.Run(from, func(t *testing.T) {
			w := acquainted(t)
			w.must(w.close(0, &flight.Close{Kind: msg.Closures_OUTAGES}))
			w.loadOrbit(0, 30, false)
			old := map[string]*store.Memory{"nothing": store.NewMemory(), "old disks": w.nations[0].store.Clone()}[from]
			w.wait(w.start + 100)
			w.must(w.reopen(0, &flight.Reopen{Kind: msg.Closures_OUTAGES}))
			w.must(w.close(0, new(flight.Close)))
			w.loadOrbit(0, 60, false)
			w.replan(0, 3, 1400)
			w.must(w.hear(1, 0, false))
			elsewhere := w.copyOf(0)

			w.restore(0, old)
			w.now += 100
			slices.Reverse(elsewhere.pieces)
			w.readBack(0, elsewhere)
			w.newLife(0)
			for n := range nations {
				w.wantOrbit("in the new life", n, 60)
				w.wantContact(n, 3, 300) // until its leader replans
				if s := w.nations[n].FlightSummary(); !slices.Equal(s.ClosedSatellites, []int{0}) || s.ClosedStations != nil {
					t.Errorf("nation %d has %+v", n, s)
				}
			}
		})
	}
}

func TestAReplayedSegmentNeitherLiftsNorRestoresABlackout(t *testing.T) {
	for _, closedLast := range []bool{true, false} {
		w, ran := acquainted(t), false
		w.onEntry = func(e onboard.Entry) { ran = ran || e.Event == onboard.Executed }
		var segments []*msg.Signed
		for _, closing := range []bool{true, false, closedLast} {
			if closing {
				w.must(w.close(0, new(flight.Close)))
			} else {
				w.must(w.reopen(0, new(flight.Reopen)))
			}
			segments = append(segments, w.sign(0, w.nations[0].Draft(0, w.contact())))
		}
		w.order(2, w.inHour(1, 1))
		w.pass(2)
		for _, segment := range slices.Backward(segments) {
			w.uplink(0, segment)
		}
		if w.wait(w.start + 2*hourS); ran == closedLast {
			t.Errorf("closed last: %v, and the order ran: %v", closedLast, ran)
		}
	}
}

func TestFalseFlightNoticesChangeNothing(t *testing.T) {
	w := acquainted(t)
	whole := []*msg.Closure{{Start: 1, End: pilot.Forever}}
	closures := func(c *msg.Closures) *msg.Notice { return &msg.Notice{About: &msg.Notice_Closures{Closures: c}} }
	orbits := func(satellite int32, change func(*msg.Elements)) *msg.Notice {
		e := pilot.Pack(w.elements(60))
		change(e)
		return &msg.Notice{About: &msg.Notice_Orbits{Orbits: &msg.Orbits{Orbits: []*msg.Orbit{{Satellite: satellite, Elements: e}}}}}
	}
	replans := func(r *msg.Replan) *msg.Notice {
		return &msg.Notice{About: &msg.Notice_Replans{Replans: &msg.Replans{Replans: []*msg.Replan{r}}}}
	}
	hour, contacts := w.start/hourS, slices.Clone(w.nations[2].Contacts(0))
	for _, lie := range []struct {
		by       int
		notice   *msg.Notice
		incident string
	}{
		{1, closures(&msg.Closures{Closures: whole}), ""},
		{1, closures(&msg.Closures{Kind: msg.Closures_OUTAGES, Closures: whole}), "not its nation's"},
		{1, closures(&msg.Closures{Kind: msg.Closures_OUTAGES, Subject: -1, Closures: whole}), "no satellite or station"},
		{0, closures(&msg.Closures{Kind: -7, Closures: whole}), "no satellite or station"},
		{0, closures(&msg.Closures{Subject: 1, Closures: whole}), "no satellite or station"},
		{0, closures(&msg.Closures{Closures: slices.Repeat(whole, 9)}), "too many"},
		{0, closures(&msg.Closures{Closures: []*msg.Closure{{Start: w.now, End: w.now + 20}}}), "10 minutes"},
		{0, closures(&msg.Closures{Closures: []*msg.Closure{{Start: 1, End: math.MinInt64}}}), "10 minutes"},
		{0, closures(&msg.Closures{Closures: []*msg.Closure{{Start: 1, End: pilot.Forever, Reason: "\x1b[2J"}}}), "printable"},
		{1, orbits(0, func(*msg.Elements) {}), ""},
		{0, orbits(0, func(e *msg.Elements) { e.EpochUs += 2 * 86_400e6 }), ""},
		{0, orbits(0, func(e *msg.Elements) { e.Drag = math.NaN() }), "drag"},
		{0, orbits(-1, func(*msg.Elements) {}), "no satellite"},
		{1, replans(&msg.Replan{Hour: hour, Contacts: []*msg.Contact{{Start: w.start + 900, End: w.start + 1200}}}), "not its nation's"},
		{0, replans(&msg.Replan{Hour: hour, Satellite: 5}), "one satellite"},
		{0, replans(&msg.Replan{Hour: hour + 200}), "too far ahead"},
		{0, replans(&msg.Replan{Hour: -1}), ""},
	} {
		var incident string
		w.onOutcome = func(_ int, outcome *ledger.Outcome) {
			for _, i := range outcome.Incidents {
				incident = i.Err.Error()
			}
		}
		w.forge(lie.by, msg.Encode(lie.notice))
		w.must(w.hear(2, lie.by, false))
		l := w.nations[2]
		w.wantOrbit(lie.notice.String(), 2, 0)
		if !strings.Contains(incident, lie.incident) || lie.incident == "" && incident != "" ||
			l.Closed(0) != nil || l.Closures(msg.Closures_OUTAGES) != nil || !slices.Equal(l.Contacts(0), contacts) {
			t.Errorf("after %v the incident is %q, and the nation has %+v", lie.notice, incident, l.FlightSummary())
		}
	}
}

func TestOneTickSpoilsOnlySoManyOrders(t *testing.T) {
	const orders = 600
	w := acquainted(t)
	for i := range int64(orders) {
		r := w.inHour(1+i/60, 1)
		r.Acknowledge = ledger.Request_IN_TURN
		w.order(0, r)
	}
	w.tick(0)
	spoiled, most := 0, 0
	w.onOutcome = func(_ int, outcome *ledger.Outcome) {
		spoiled, most = spoiled+len(outcome.Changed), max(most, len(outcome.Changed))
	}
	for range 3 {
		w.must(w.close(0, new(flight.Close)))
		w.tick(0)
		w.must(w.reopen(0, new(flight.Reopen)))
		w.tick(0)
	}
	if spoiled != orders || most > 256 {
		t.Errorf("%d orders had %d changes, %d of them at once", orders, spoiled, most)
	}
}
