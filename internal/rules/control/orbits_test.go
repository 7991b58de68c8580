package control

import (
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/antenna"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

// The term's nation pilots satellite 0, which images, and its partner satellite 1.

// ahead returns the elements of a satellite that is now so much further along than the charter has it.
func (tm *term) ahead(satellite int, deg float64) orbit.Elements {
	e := orbit.NewFlight(tm.charter.Satellites[satellite].Orbit, 0, nil).Fit(tm.ledger.Now())
	e.AnomalyDeg = math.Mod(e.AnomalyDeg+deg, 360)
	return e
}

func (tm *term) load(satellite int, e orbit.Elements) {
	loads := []OrbitLoad{{Satellite: satellite, Elements: e}}
	if err := tm.commit(JudgeLoads(tm.charter, tm.ledger.Sky(), tm.ledger.ConditionsRevision(), tm.ledger.Now(), loads, true)).Err; err != nil {
		tm.t.Fatal(err)
	}
}

func (tm *term) notice(n *msg.FlightNotice) *msg.Signed {
	n.Satellite, n.Pilot = 1, 1
	return tm.accord.Sign(tm.keys.Nations[1], n)
}

func (tm *term) poll(news ...*msg.FlightNews) error {
	command, err := FilterNews(tm.charter, tm.config.Look, news)
	if command != nil {
		tm.commit(command)
	}
	return err
}

func (tm *term) order(id string) *ledger.Order { return ledger.Archive{Reader: tm.saved}.Find(id) }

// aim orders the point that the charter has below satellite 0 in so many seconds, as if it had just been sighted.
func (tm *term) aim(id string, inS int64) {
	t := tm.ledger.Now() + inS
	for block := range tm.charter.Dealt(0, 0, t, t+3600) {
		t = block.Start
		break
	}
	below, _ := orbit.NewPropagator(tm.charter.Satellites[0].Orbit).Position(t)
	request := &ledger.Request{Id: id, DurationS: 1, Target: &msg.Point{LonDeg: below.LonDeg, LatDeg: below.LatDeg}}
	submit := &ledger.Submit{Request: request, Sightings: []*ledger.Sighting{{Start: t, End: t + 5}}}
	if r := tm.commit(&ledger.Command{Does: &ledger.Command_Submit{Submit: submit}}); r.Err != nil || r.Order.Start == 0 {
		tm.t.Fatalf("order %s got %+v", id, r)
	}
}

func TestANewOrbitSpoilsOrdersAndMovesNoWindow(t *testing.T) {
	tm := newTerm(t)
	tm.pass(2 * time.Second)
	tm.aim("sealed", 3*3600)
	tm.aim("held", 30*3600)
	for i := range 300 { // more than one survey takes
		tm.aim(strconv.Itoa(i), 31*3600+int64(i)*400)
	}
	tm.grant("unaimed", 0)
	tm.pass(time.Second)
	granted := tm.order("sealed").Start
	want := func(id string, state msg.State, reason, spoiled msg.Reason) {
		t.Helper()
		if o := tm.order(id); o.State != state || o.Reason != reason || o.Spoiled != spoiled {
			t.Errorf("order %s is %v for %v, and spoiled by %v", id, o.State, o.Reason, o.Spoiled)
		}
	}

	tm.load(0, tm.ahead(0, 0.5))
	tm.pass(time.Second)
	want("sealed", msg.State_SEALED, 0, 0)
	want("held", msg.State_HELD, 0, 0)

	tm.load(0, tm.ahead(0, 10))
	tm.pass(time.Second)
	want("sealed", msg.State_SEALED, 0, msg.Reason_NEW_ORBIT)
	want("held", msg.State_EXPIRED, msg.Reason_NEW_ORBIT, 0)
	want("299", msg.State_EXPIRED, msg.Reason_NEW_ORBIT, 0)
	want("unaimed", msg.State_SEALED, 0, 0)
	tm.aim("sighted before, granted after", 20*3600)
	tm.pass(time.Second)
	want("sighted before, granted after", msg.State_EXPIRED, msg.Reason_NEW_ORBIT, 0)

	tm.load(0, tm.ahead(0, 0))
	tm.pass(time.Second)
	if want("sealed", msg.State_SEALED, 0, 0); tm.order("sealed").Start != granted {
		t.Error("its window has moved")
	}
	news, _ := tm.ledger.NewsAfter(0)
	if n, err := pilot.Parse(tm.charter, news[0].Notice); err != nil || n.Number != 3 || n.Verify(tm.charter, tm.ledger.Mandates()) != nil ||
		!pilot.Unpack(n.Elements).Equal(tm.ledger.Sky().Elements(0)) {
		t.Errorf("as the pilot it has published %v, %v", n, err)
	}
}

func TestANewOrbitRevisesOurContactsAndRulesOutAPartnersOldOnes(t *testing.T) {
	tm := newTerm(t)
	tm.pass(2 * time.Second)
	theirs, log, partner := store.NewMemory(), chain.Log{Nation: 1}, antenna.NewPlanner(tm.charter, 1)
	for hour := range int64(6) {
		hour += tm.charter.Start.Unix() / 3600
		log.Append(theirs, msg.Encode(&msg.Notice{About: &msg.Notice_Timetable{Timetable: antenna.Timetable(hour, partner.Hour(hour, nil))}}))
	}
	tm.commit(&ledger.Command{Does: &ledger.Command_Hear{Hear: &ledger.Hear{Nation: 1, Chunk: log.Publish(theirs, tm.charter, tm.keys.Nations[1], 0, 0)}}})
	before, untouched := slices.Clone(tm.ledger.Contacts(0)), slices.Clone(tm.ledger.Contacts(1))

	tm.sent = nil
	tm.load(0, tm.ahead(0, 40))
	tm.pass(2 * time.Second)
	revised, ruledOut := 0, 0
	for _, c := range tm.ledger.Contacts(0) {
		unseen := slices.ContainsFunc(tm.ledger.Unseen(0), func(name *ledger.ContactName) bool { return name.Start == c.Start })
		told := slices.ContainsFunc(tm.sent, func(p StationMessage) bool {
			return slices.ContainsFunc(p.Timetable.GetContacts(), func(told *msg.Contact) bool { return told.Start == c.Start && told.End == c.End })
		})
		switch {
		case c.Start < tm.ledger.Now()+600 || c.Start > tm.ledger.Now()+5*3600:
		case c.Station == 0 && (unseen || !told || slices.Contains(before, c)):
			t.Errorf("our contact %+v is unseen (%v), untold (%v) or as it was", c, unseen, !told)
		case c.Station == 0:
			revised++
		case !unseen || slices.Contains(tm.ledger.OpenContacts(0), c):
			t.Errorf("the partner's contact %+v is still counted on", c)
		default:
			ruledOut++
		}
	}
	if revised == 0 || ruledOut == 0 || !slices.Equal(untouched, tm.ledger.Contacts(1)) {
		t.Errorf("%d contacts were revised and %d ruled out, or another satellite's have moved", revised, ruledOut)
	}
}

func TestAPilotsElementsAreJudgedAndItsFloodIsPaced(t *testing.T) {
	tm := newTerm(t)
	tm.pass(time.Second)
	number := uint64(0)
	publish := func(appointment uint32, e orbit.Elements, blackouts ...*msg.Blackout) {
		number++
		if err := tm.poll(&msg.FlightNews{Notice: tm.notice(&msg.FlightNotice{Appointment: appointment, Number: number, Elements: pilot.Pack(e), Blackouts: blackouts})}); err != nil {
			t.Fatal(err)
		}
		tm.pass(3 * tickEvery)
	}
	flies := func(e orbit.Elements) bool { return tm.ledger.Sky().Elements(1).Equal(e) }

	absurd := tm.ahead(1, 180)
	publish(1, absurd, &msg.Blackout{Start: tm.ledger.Now(), End: pilot.Forever})
	if f := tm.ledger.Flight(1); flies(absurd) || !strings.Contains(f.Refused, "implausibly far") || len(tm.ledger.Closed(1)) == 0 {
		t.Fatalf("after absurd elements with a blackout, the flight is %+v", f)
	}

	var last orbit.Elements
	for i := range 50 { // for a quarter of an hour
		last = tm.ahead(1, float64(i%2))
		publish(1, last)
	}
	if refits := tm.ledger.ConditionsRevision(); refits != refitBurst { // the absurd ones took a turn, and one has come back
		t.Errorf("the flood has had the passes planned %d times", refits)
	}
	if tm.pass(10 * time.Second); !flies(last) || tm.ledger.Flight(1).Refused != "" {
		t.Error("the last elements of the flood were never taken")
	}

	// A majority's new appointment vouches for its first elements.
	certificate := new(msg.Certificate)
	for voter, key := range tm.keys.Nations {
		motion := &msg.Motion{Kind: msg.Motion_APPOINT, Nation: 1, Mandate: 2, Satellites: []int32{1}}
		certificate.Votes = append(certificate.Votes, tm.accord.Sign(key, &msg.Vote{Motion: motion, Voter: int32(voter)}))
	}
	tm.commit(&ledger.Command{Does: &ledger.Command_Certificate{Certificate: certificate}})
	if publish(2, absurd); !flies(absurd) {
		t.Errorf("the new pilot's elements were refused: %s", tm.ledger.Flight(1).Refused)
	}
	if mandate, live := tm.ledger.Mandates().Current(1, 1); mandate != 1 || !live {
		t.Errorf("the appointment has left the pilot mandate %d, live %v", mandate, live)
	}
}

func TestFalseNewsNeverReachesTheLog(t *testing.T) {
	tm := newTerm(t)
	first, second := tm.notice(&msg.FlightNotice{Appointment: 1, Number: 1}), tm.notice(&msg.FlightNotice{Appointment: 1, Number: 2})
	forged := tm.accord.Sign(tm.keys.Nations[0], &msg.FlightNotice{Satellite: 1, Pilot: 1, Appointment: 1, Number: 1, Elements: new(msg.Elements)})
	if err := tm.poll(&msg.FlightNews{Notice: first}, &msg.FlightNews{Notice: second}); err == nil || tm.ledger.Flight(1).Notice.Number != 1 {
		t.Errorf("of two notices for one satellite in one poll, it took %v: %v", tm.ledger.Flight(1).Notice, err)
	}
	for name, news := range map[string]*msg.FlightNews{
		"nothing":                   {},
		"a forged rival":            {Notice: forged},
		"a forged proof":            {Notice: first, Lie: []*msg.Signed{first, forged}},
		"two numbers as a proof":    {Notice: second, Lie: []*msg.Signed{first, second}},
		"one notice as a proof":     {Notice: second, Lie: []*msg.Signed{first, first}},
		"an appointment of its own": {Notice: tm.notice(&msg.FlightNotice{Appointment: 2, Number: 1})},
	} {
		if command, err := FilterNews(tm.charter, tm.config.Look, []*msg.FlightNews{news}); command != nil || err == nil {
			t.Errorf("%s: got %v, %v", name, command, err)
		}
	}
	if command, err := FilterNews(tm.charter, tm.config.Look, []*msg.FlightNews{{Notice: first}}); command != nil || err != nil {
		t.Errorf("a repeat: got %v, %v", command, err)
	}
}

func TestElementsThatWereJudgedAgainstOlderOnesAreNotLoaded(t *testing.T) {
	tm := newTerm(t)
	tm.pass(time.Second)
	late := JudgeLoads(tm.charter, tm.ledger.Sky(), tm.ledger.ConditionsRevision(), tm.ledger.Now(), []OrbitLoad{{Elements: tm.ahead(0, 0)}}, false)
	tm.pass(time.Second)
	tm.load(0, tm.ahead(0, 0))
	if err := tm.commit(late).Err; !errors.Is(err, ledger.ErrOrbitsChanged) {
		t.Errorf("got %v", err)
	}
}
