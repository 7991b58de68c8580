package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// withAnImager is firstOfThreeNations, ready for orders and searches. It knows the time.
// Station 2 is its own too, and has no contact yet.
func withAnImager(t *testing.T) (n *Node, apply func(*ledger.Command) ledger.Result) {
	n, applyQuietly := firstOfThreeNations(t)
	n.charter.Satellites[0].Kind, n.charter.Nations[0].Replicas = charter.Imaging, n.charter.Nations[0].Replicas[:1]
	n.charter.Stations[2].Nation = 0
	refly(n, applyQuietly)
	n.config.Clock = clock.Fixed(clock.Setting{Mission: n.charter.Start, Wall: time.Now()})
	n.time = newTimekeeper(n)
	n.machine.announce()
	return n, func(command *ledger.Command) ledger.Result {
		defer n.machine.announce()
		return applyQuietly(command)
	}
}

func planUpTo(t *testing.T, n *Node, apply func(*ledger.Command) ledger.Result, hours int64) {
	hour := n.charter.Start.Unix()/escrow.HourS + hours - 1
	if err := apply(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: hour}}}).Err; err != nil {
		t.Fatal(err)
	}
}

// The only contact so far is at a station that is lost.
func TestNoOrderIsRefusedForWantOfAPassThatIsStillBeingPlanned(t *testing.T) {
	for name, c := range map[string]struct {
		plannedHours, endsInHours int64
		lost                      []int32
		waits                     bool
	}{
		"it is catching up":           {plannedHours: 24, endsInHours: 70, waits: true},
		"all its stations are lost":   {plannedHours: 24, endsInHours: 70, lost: []int32{2}},
		"the range has been planned":  {plannedHours: 24, endsInHours: 24},
		"an hour has only just begun": {plannedHours: ledger.ScheduleHours, endsInHours: 70},
	} {
		for _, target := range []*msg.Point{nil, {LonDeg: 15, LatDeg: 80}} {
			t.Run(fmt.Sprint(name, ", for a place: ", target != nil), func(t *testing.T) {
				n, apply := withAnImager(t)
				apply(&ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: leastNoticeS, Probed: true, Unreachable: append(c.lost, 0)}}})
				planUpTo(t, n, apply, c.plannedHours)
				request := &ledger.Request{Id: "a", Target: target, DurationS: 1, NotAfter: n.charter.Start.Unix() + c.endsInHours*escrow.HourS}
				if got := decide(t, n, apply, request); (got.Waits != 0) != c.waits || !c.waits && got.Order.GetReason() != msg.Reason_STATION_UNREACHABLE {
					t.Errorf("the order is %v (%v)", got.Order, got.Err)
				}
			})
		}
	}
}

// hearOfAContact has nation 1 publish one that begins an hour, counted from the start.
func hearOfAContact(t *testing.T, n *Node, apply func(*ledger.Command) ledger.Result, hours int64) {
	other, keys, err := charter.Reference(charter.Size{Nations: 3, Replicas: 3, Stations: 3, Satellites: 1})
	if err != nil {
		t.Fatal(err)
	}
	copy(n.charter.Nations[1].Key, other.Nations[1].Key) // so that this test can sign for it
	start := n.charter.Start.Unix() + hours*escrow.HourS
	log, theirs := chain.Log{Nation: 1, Kind: msg.Log_AUTHORITY}, store.NewMemory()
	timetable := &msg.Timetable{Hour: start / escrow.HourS, Contacts: []*msg.Contact{{Station: 1, Start: start, End: start + 600}}}
	log.Append(theirs, msg.Encode(&msg.Notice{About: &msg.Notice_Timetable{Timetable: timetable}}))
	hear := &ledger.Hear{Nation: 1, Chunk: log.Publish(theirs, n.charter, keys.Nations[1], 0, 0)}
	if err := apply(&ledger.Command{Does: &ledger.Command_Hear{Hear: hear}}).Err; err != nil {
		t.Fatal(err)
	}
}

// The first contact that is known is a partner's, at hour 30. Nobody lends for the hours after it.
func TestNoOrderIsRefusedForWantOfQuotaWhileAnEarlierPassIsBeingPlanned(t *testing.T) {
	for name, c := range map[string]struct {
		plannedHours, fromHour int64
		waits                  bool
		want                   msg.Reason
	}{
		"it is catching up":                  {plannedHours: 24, waits: true},
		"it has planned up to that contact":  {plannedHours: 31, want: msg.Reason_STATION_UNREACHABLE},
		"the range begins after the contact": {plannedHours: 24, fromHour: 31, want: msg.Reason_NO_ENERGY},
	} {
		t.Run(name, func(t *testing.T) {
			n, apply := withAnImager(t)
			apply(&ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: leastNoticeS, Probed: true, Unreachable: []int32{0}}}})
			planUpTo(t, n, apply, c.plannedHours)
			hearOfAContact(t, n, apply, 30)
			start := n.charter.Start.Unix()
			request := &ledger.Request{Id: "a", DurationS: 1, EnergyJ: n.charter.Share(0, 0).EnergyJ + 1, NotBefore: start + c.fromHour*escrow.HourS}
			if got := decide(t, n, apply, request); (got.Waits != 0) != c.waits || !c.waits && got.Order.GetReason() != c.want {
				t.Errorf("the order is %v (%v)", got.Order, got.Err)
			}
		})
	}
}

// The nation has all its plans, and no contact in them. A partner whose station is in reach has started later.
func TestNoOrderIsRefusedForWantOfAPassThatAPartnerIsStillPlanning(t *testing.T) {
	n, apply := withAnImager(t)
	apply(&ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: leastNoticeS, Probed: true, Unreachable: []int32{0}}}})
	planUpTo(t, n, apply, ledger.ScheduleHours+1)
	first := decide(t, n, apply, &ledger.Request{Id: "a", DurationS: 1})
	hearOfAContact(t, n, apply, 3)
	if second := decide(t, n, apply, &ledger.Request{Id: "b", DurationS: 1}); second.Order.GetStart() == 0 {
		t.Fatalf("with the contact, the order is %v (%v)", second.Order, second.Err)
	}
	if !first.Order.Retryable() {
		t.Error("it was refused for good, for want of a pass that came a moment later")
	}
}

// refly readies a node for searches, after a test has changed its charter's satellites.
func refly(n *Node, apply func(*ledger.Command) ledger.Result) {
	n.ration = newRation()
	n.charter.Satellites = slices.Clone(n.charter.Satellites)
	apply(&ledger.Command{Does: &ledger.Command_Rechecks{Rechecks: new(flight.Rechecks)}}) // any batch renews the sky
	n.machine.announce()
}
