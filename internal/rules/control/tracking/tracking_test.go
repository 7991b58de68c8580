package tracking

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/antenna"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A rig is the only nation of an Accord, with its leader's tracker.
type rig struct {
	testing.TB
	*ledger.Ledger
	disk    *store.Memory
	tracker Tracker
	nowS    int64
	longest time.Duration // for which the ledger was held
}

func newRig(t testing.TB, size charter.Size, hours int64) *rig {
	size.Nations = 1
	c, err := charter.Draft(size)
	r := &rig{TB: t, disk: store.NewMemory()}
	if err == nil {
		r.Ledger, err = ledger.Load(c, 0, r.disk)
	}
	if err != nil {
		t.Fatal(err)
	}
	r.do(&ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: 5, Probed: true}}})
	var earlier []antenna.Contact
	for hour := c.Start.Unix() / escrow.HourS; hours > 0; hour, hours = hour+1, hours-1 {
		contacts := antenna.NewPlanner(c, 0).Hour(hour, earlier)
		earlier = append(earlier, contacts...)
		r.do(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: antenna.Timetable(hour, contacts)}})
	}
	return r
}

func (r *rig) hold(began time.Time) { r.longest = max(r.longest, time.Since(began)) }

func (r *rig) do(command *ledger.Command) ledger.Result {
	defer r.hold(time.Now())
	result := r.Apply(r.disk, &ledger.Batch{Now: r.Charter().Start.Unix() + r.nowS, Commands: []*ledger.Command{command}}).Results[0]
	if result.Err != nil {
		r.Fatal(result.Err)
	}
	return result
}

// delay loads elements by which the first so many satellites are late.
func (r *rig) delay(satellites int, by time.Duration) {
	load := &flight.LoadOrbits{Force: true}
	for i, satellite := range r.Charter().Satellites[:satellites] {
		satellite.Orbit.Epoch = satellite.Orbit.Epoch.Add(by)
		if load.Orbits = append(load.Orbits, &msg.Orbit{Satellite: int32(i), Elements: pilot.Pack(satellite.Orbit)}); len(load.Orbits) == 512 || i == satellites-1 {
			r.do(&ledger.Command{Does: &ledger.Command_LoadOrbits{LoadOrbits: load}})
			load.Orbits = nil
		}
	}
}

// settle lets a second pass, does all the jobs that are due, and returns their commands.
func (r *rig) settle() (replans, rechecks int) {
	for r.nowS++; ; {
		began := time.Now()
		job := r.tracker.Next(time.Duration(r.nowS)*time.Second, r.Ledger)
		if r.hold(began); job == nil {
			return replans, rechecks
		}
		for _, command := range job(ledger.Archive{Reader: r.disk}) {
			r.do(command)
			replans, rechecks = replans+len(command.GetReplans().GetReplans()), rechecks+len(command.GetRechecks().GetRechecks())
		}
	}
}

// order grants the first seconds in which a satellite sees the pole, from the sixth hour on.
func (r *rig) order(satellite int) uint64 {
	only := func(s int, _ int64) bool { return s == satellite }
	seen := slices.Collect(r.Orbits().Sky().SightingsBy(only, 0, 85, r.Now()+6*escrow.HourS, r.Now()+48*escrow.HourS))[1]
	request := &ledger.Request{Id: fmt.Sprint(satellite, "-", r.nowS), Target: &msg.Point{LatDeg: 85}, DurationS: 2, Acknowledge: ledger.Request_IN_TURN}
	sighting := &ledger.Sighting{Satellite: int32(satellite), Start: seen.Start, End: seen.End}
	return r.do(&ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request, Sightings: []*ledger.Sighting{sighting}}}}).Order.Serial
}

func (r *rig) wantOrder(serial uint64, state msg.State, reason msg.Reason) {
	r.Helper()
	if o := (ledger.Archive{Reader: r.disk}).Order(serial); o.State != state || o.Reason != reason {
		r.Errorf("want %v %v: %v", state, reason, o)
	}
}

var small = charter.Size{Stations: 3, Satellites: 6}

func TestDriftCostsNoCommitAndABurnOnlyItsOwnOrders(t *testing.T) {
	r := newRig(t, small, 12)
	moved, other := r.order(0), r.order(1)
	r.delay(6, time.Second)
	if replans, rechecks := r.settle(); replans+rechecks > 0 {
		t.Errorf("a second's drift took %d replans and %d rechecks", replans, rechecks)
	}
	r.delay(1, 9*time.Minute)
	if replans, _ := r.settle(); replans == 0 || len(r.Unseen(0)) > 0 {
		t.Errorf("after %d replans, %v are out of sight", replans, r.Unseen(0))
	}
	r.wantOrder(moved, msg.State_EXPIRED, msg.Reason_NEW_ORBIT)
	r.wantOrder(other, msg.State_HELD, msg.Reason_NO_REASON)
}

func TestANewLeaderFindsTheWork(t *testing.T) {
	r := newRig(t, small, 12)
	serial := r.order(0)
	r.delay(1, 9*time.Minute)
	r.tracker.Next(0, r.Ledger) // which is never done
	var err error
	if r.Ledger, err = ledger.Load(r.Charter(), 0, r.disk); err != nil {
		t.Fatal(err)
	}
	r.tracker = Tracker{}
	if replans, _ := r.settle(); replans == 0 {
		t.Error("no contact was moved")
	}
	r.wantOrder(serial, msg.State_EXPIRED, msg.Reason_NEW_ORBIT)
}

func TestAPilotsFloodOfElementsIsPaced(t *testing.T) {
	r := newRig(t, small, 12)
	rounds := 0
	for i := range 100 {
		r.delay(1, time.Duration(1+i%4)*9*time.Minute)
		if replans, _ := r.settle(); replans > 0 {
			rounds++
		}
	}
	if rounds != replanBurst || r.FlightSummary().UnseenContacts == 0 {
		t.Errorf("there were %d rounds of replans, and the ledger has %+v", rounds, r.FlightSummary())
	}
	r.nowS += replanEveryS
	r.do(&ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: 5}}})
	if replans, _ := r.settle(); replans == 0 || r.FlightSummary().UnseenContacts > 0 {
		t.Errorf("after half an hour there were %d replans, and the ledger has %+v", replans, r.FlightSummary())
	}
}

func BenchmarkAWholeFleetsElements(b *testing.B) {
	for _, size := range []charter.Size{{Stations: 9, Satellites: 240, Antennas: 4}, {Stations: 14, Satellites: 5000, Antennas: 10}} {
		for _, step := range []time.Duration{time.Second / 100, 9 * time.Minute} {
			b.Run(fmt.Sprint(size.Satellites, " moved by ", step), func(b *testing.B) {
				r, late := newRig(b, size, ledger.ScheduleHours), time.Duration(0)
				r.longest = 0
				for b.Loop() {
					late += step
					r.tracker = Tracker{}
					r.delay(size.Satellites, late)
					r.settle()
				}
				b.ReportMetric(r.longest.Seconds()*1000, "longest-hold-ms")
			})
		}
	}
}
