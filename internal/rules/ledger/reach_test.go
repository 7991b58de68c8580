package ledger_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/antenna"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A cut-off nation with one antenna for the reference fleet sees some satellites only once or twice
// in two days. An order that is granted on the strength of a contact must be in that contact's segment.
func TestAnOrderGoesUpInItsOnlyContactHoweverEarlyThatIs(t *testing.T) {
	c, _, err := charter.Reference(charter.Size{Stations: 7, Antennas: 1})
	if err != nil {
		t.Fatal(err)
	}
	disk := store.NewMemory()
	l, err := ledger.Load(c, 0, disk)
	if err != nil {
		t.Fatal(err)
	}
	now := c.Start.Unix()
	tick := &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: 5, Probed: true, Unreachable: []int32{1, 2, 3, 4, 5, 6}}}}
	planner := antenna.NewPlanner(c, 0)
	var planned []antenna.Contact
	advance := func() {
		var commands []*ledger.Command
		for hour := max(l.ScheduledTo(), now/hourS); hour <= now/hourS+ledger.ScheduleHours; hour++ {
			var earlier []antenna.Contact
			for _, contact := range planned {
				if contact.Start/hourS >= hour-planner.MemoryHours() {
					earlier = append(earlier, contact)
				}
			}
			contacts := planner.Hour(hour, earlier)
			planned = append(planned, contacts...)
			commands = append(commands, &ledger.Command{Does: &ledger.Command_Timetable{Timetable: antenna.Timetable(hour, contacts)}})
		}
		l.Apply(disk, &ledger.Batch{Now: now, Commands: append(commands, tick)})
	}
	advance()

	// Each order's window is eight hours after a contact, with no other contact in between.
	chances := map[*ledger.Order]ledger.Contact{}
	for satellite := range c.Satellites {
		contacts := l.Contacts(satellite)
		if len(contacts) == 0 || contacts[0].Start < now+600 || contacts[0].Start > now+6*hourS || len(contacts) > 1 && contacts[1].Start < contacts[0].End+10*hourS {
			continue
		}
		from := contacts[0].End + 8*hourS
		r := &ledger.Request{Id: c.Satellites[satellite].Name, Satellite: int32(satellite), NotBefore: from, NotAfter: from + hourS, DurationS: 5, Acknowledge: ledger.Request_NOW}
		if o := l.Apply(disk, &ledger.Batch{Now: now, Commands: []*ledger.Command{{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: r}}}}}).Results[0].Order; o.GetState() == msg.State_ACCEPTED {
			chances[o] = contacts[0]
		}
	}
	if len(chances) == 0 {
		t.Fatal("no order was acknowledged, so there is nothing to check")
	}
	sent := map[*ledger.Order]bool{}
	for ; now < c.Start.Unix()+6*hourS; now += 5 {
		advance()
		for o, contact := range chances {
			if now < contact.Start-c.CutoffS && !sent[o] {
				sent[o] = len(l.Draft(int(o.Satellite), contact).Segment.Commands) > 0
			}
		}
	}
	lost := 0
	for o := range chances {
		if !sent[o] {
			lost++
		}
	}
	if lost > 0 {
		t.Errorf("with no fault, %d of %d acknowledged orders were not in the segment for the only contact before their windows", lost, len(chances))
	}
}

func TestAnOrderIsSealedForItsLastChances(t *testing.T) {
	for name, c := range map[string]struct {
		own, partners []int64 // the hours with a contact
		windowHour    int64
		sealed        bool
	}{
		"one own contact, and a window beyond the timetables": {own: []int64{0}, windowHour: 60, sealed: true},
		"one own contact, and a cut can take the later ones":  {own: []int64{0}, partners: []int64{1, 2, 3, 9}, windowHour: 10, sealed: true},
		"only a partner's contact":                            {partners: []int64{0}, windowHour: 10, sealed: true},
		"only a partner's contacts, the third too late":       {partners: []int64{0, 1, 12}, windowHour: 10, sealed: true},
		"only a partner's contacts, with some to spare":       {partners: []int64{0, 1, 2}, windowHour: 10},
		"own contacts to spare":                               {own: []int64{0, 1, 2}, windowHour: 10},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			for n, hours := range [][]int64{c.own, c.partners} {
				w.restore(n, store.NewMemory())
				for hour := range int64(ledger.ScheduleHours + 1) {
					timetable := &msg.Timetable{Hour: w.start/hourS + hour}
					if start := timetable.Hour*hourS + 300; slices.Contains(hours, hour) {
						timetable.Contacts = []*msg.Contact{{Station: int32(n), Start: start, End: start + 300}}
					}
					w.must(w.do(n, &ledger.Command{Does: &ledger.Command_Timetable{Timetable: timetable}}).Err)
				}
			}
			w.must(w.hear(0, 1, false))
			w.tick(0)
			w.order(0, &ledger.Request{NotBefore: w.start + c.windowHour*hourS, DurationS: 5})
			w.tick(0)
			if o := w.orders(0)[0]; o.Start == 0 || (o.State == msg.State_SEALED) != c.sealed {
				t.Errorf("it is %s %s", o.State.Word(), o.Reason.Word())
			}
		})
	}
}

// The leader may be alone in having lost the stations. Until it knows, nothing is decided that rests on either answer.
func TestNoOrderIsRefusedForStationsThatOnlyTheLeaderMayHaveLost(t *testing.T) {
	w := newWorld(t)
	var all []int32
	for station := range w.charter.Stations {
		all = append(all, int32(station))
	}
	try := func(id string, unreachable, doubted []int32) ledger.Result {
		w.do(0, &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: 5, Probed: true, Unreachable: unreachable, UnknownStations: doubted}}})
		request := &ledger.Request{Id: id, NotAfter: w.now + 2*hourS, DurationS: 1}
		return w.unlent(request, w.do(0, admitting(request, false)))
	}
	if got := try("first", all, all); got.Waits == 0 {
		t.Errorf("before the siblings have answered, the order is %v (%v)", got.Order, got.Err)
	}
	if got := try("first", nil, nil); got.Order.GetState() != msg.State_ACCEPTED {
		t.Errorf("once a sibling has taken over, it is %v (%v)", got.Order, got.Err)
	}
	if got := try("second", all[1:], all[1:]); got.Order.GetState() != msg.State_ACCEPTED {
		t.Errorf("one that the nation's own station can take up is %v (%v)", got.Order, got.Err)
	}
	if got := try("third", all, nil); got.Order.GetReason() != msg.Reason_STATION_UNREACHABLE {
		t.Errorf("in a real cut, an order is %v (%v)", got.Order, got.Err)
	}
}

// The stations' contacts end at :10, :30 and :50. The first two are unreachable, and the second is in doubt.
func TestAStationInDoubtHoldsUpOnlyTheRefusalsThatItCouldChange(t *testing.T) {
	tooMuch := newWorld(t).charter.Share(0, 0).EnergyJ + 1
	for name, c := range map[string]struct {
		fromS, toS, energyJ int64
		queue               bool
		want                msg.State // STATE_UNKNOWN if it goes on waiting
	}{
		"only that station could take it up":  {toS: 49 * 60},
		"no station could":                    {toS: 29 * 60, want: msg.State_REFUSED},
		"it lacks energy after any contact":   {fromS: hourS, toS: 2 * hourS, energyJ: tooMuch, want: msg.State_REFUSED},
		"it could borrow over a wider range":  {toS: 2 * hourS, energyJ: tooMuch},
		"it loses nothing by being queued":    {toS: 2 * hourS, energyJ: tooMuch, queue: true, want: msg.State_QUEUED},
		"a station that is heard takes it up": {toS: 2 * hourS, want: msg.State_ACCEPTED},
	} {
		w := newWorld(t)
		w.spreadNews()
		w.do(0, &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: 5, Probed: true, Unreachable: []int32{0, 1}, UnknownStations: []int32{1}}}})
		request := &ledger.Request{Id: "a", NotBefore: w.now + c.fromS, NotAfter: w.now + c.toS, DurationS: 1, EnergyJ: c.energyJ, Queue: c.queue}
		got := w.unlent(request, w.do(0, admitting(request, false)))
		if got.Order.GetState() != c.want || got.Order == nil && got.Waits == 0 {
			t.Errorf("%s: the order is %v (%v)", name, got.Order, got.Err)
		}
		if w.nations[0].Reachable(1) {
			t.Errorf("%s: later grants would count on the station", name)
		}
	}
}

// Only the first station can take the order up. A desk's batch comes before any tick of the next leader's.
func TestNoOrderIsRefusedOnOldNewsOfAStation(t *testing.T) {
	const freshS = 3
	for name, news := range map[string]*ledger.Tick{
		"it was lost":           {NoticeS: 5, Probed: true, Unreachable: []int32{0}},
		"it lacked the contact": {NoticeS: 5, Probed: true, LastStarts: []int64{1}},
	} {
		w := newWorld(t)
		w.spreadNews()
		after := func(gapS int64, command *ledger.Command) ledger.Result {
			w.now += gapS
			return w.commit(0, &ledger.Batch{Now: w.now, FreshS: freshS, Commands: []*ledger.Command{command}})[0]
		}
		tick := func(tick *ledger.Tick) { after(0, &ledger.Command{Does: &ledger.Command_Tick{Tick: tick}}) }
		deadline := w.now + 29*60
		order := func(gapS int64, id string) ledger.Result {
			request := &ledger.Request{Id: id, NotAfter: deadline, DurationS: 1}
			return w.unlent(request, after(gapS, admitting(request, false)))
		}
		tick(news)
		want := msg.Reason_STATION_UNREACHABLE
		if news.LastStarts != nil {
			want = msg.Reason_TIMETABLE_PENDING
		}
		if got := order(freshS, "a"); got.Order.GetReason() != want {
			t.Errorf("%s: after an election, the order is %v (%v)", name, got.Order, got.Err)
		}
		if got := order(freshS+1, "b"); got.Waits == 0 {
			t.Errorf("%s: after an outage, it is %v (%v)", name, got.Order, got.Err)
		}
		tick(&ledger.Tick{NoticeS: 5})
		if got := order(0, "b"); got.Waits == 0 || w.nations[0].LastStart(0) != 0 {
			t.Errorf("%s: until the stations have been called, it is %v (%v)", name, got.Order, got.Err)
		}
		tick(&ledger.Tick{NoticeS: 5, Probed: true})
		if got := order(0, "b"); got.Order.GetStart() == 0 {
			t.Errorf("%s: once the station is heard, it is %v (%v)", name, got.Order, got.Err)
		}
	}
}

// The stations' contacts end at :10, :30 and :50. The first has no room for more commands, and the next hour has no energy left.
func TestASightingThatIsShortAnywayGetsTheSameAnswerOnceTheStationsAreBack(t *testing.T) {
	w := newWorld(t)
	w.spreadNews()
	l, shareJ := w.nations[0], w.charter.Share(0, 0).EnergyJ
	probe := func(unreachable, doubted []int32) {
		w.do(0, &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: 5, Probed: true, Unreachable: unreachable, UnknownStations: doubted}}})
	}
	granted := func(r *ledger.Request) bool {
		r.DurationS, r.Acknowledge = 1, ledger.Request_IN_TURN
		return w.do(0, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: r}}}).Order.GetStart() != 0
	}
	probe([]int32{1, 2}, nil)
	for i := 0; granted(&ledger.Request{Id: fmt.Sprint("o", i), NotAfter: w.now + hourS}); i++ {
	}
	if !granted(&ledger.Request{Id: "all", NotBefore: w.now + hourS, NotAfter: w.now + 2*hourS, EnergyJ: shareJ}) {
		t.Fatal("the next hour's energy was not granted")
	}
	answers := map[bool]int{}
	for _, c := range []struct{ unreachable, doubted, lost []int32 }{
		{[]int32{0}, []int32{0}, nil}, {[]int32{1}, []int32{1}, nil}, {[]int32{1, 2}, []int32{1}, []int32{2}}, {[]int32{0, 1}, []int32{1}, []int32{0}},
	} {
		for _, energyJ := range []int64{1, shareJ + 1} {
			for fromS := int64(0); fromS < hourS; fromS += 600 {
				r := &ledger.Request{Target: &msg.Point{}, DurationS: 1, EnergyJ: energyJ}
				sightings := []*ledger.Sighting{{Start: w.now + fromS, End: w.now + hourS + 1200}}
				probe(c.unreachable, c.doubted)
				p, anyway := l.Place(r, sightings), l.Place(r, sightings).Short() && !l.Settling(r, sightings)
				probe(c.lost, nil)
				if back := l.Place(r, sightings); p.Short() && anyway != (reflect.DeepEqual(back, p)) || anyway && !p.Short() {
					t.Errorf("%+v, %d J from %d s: short anyway is %v, but %+v becomes %+v", c, energyJ, fromS, anyway, p, back)
				} else if p.Short() {
					answers[anyway]++
				}
			}
		}
	}
	if len(answers) != 2 {
		t.Errorf("the short sightings were all alike: %v", answers)
	}
}
