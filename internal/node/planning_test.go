package node

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"accord.example/boreal/internal/charter"
	"accord.example/boreal/internal/clock"
	"accord.example/boreal/internal/escrow"
	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/lending"
	"accord.example/boreal/internal/msg"
)

// withAnImager is firstOfThreeNations, ready for orders and searches. It hears no partner, and knows the time.
// Station 2 is its own too, and has no contact yet.
func withAnImager(t *testing.T) (n *Node, apply func(*ledger.Command) ledger.Result) {
	n, applyQuietly := firstOfThreeNations(t)
	n.charter.Satellites[0].Kind, n.charter.Nations[0].Replicas = charter.Imaging, n.charter.Nations[0].Replicas[:1]
	n.charter.Stations[2].Nation = 0
	n.sky, n.ration, n.vigil = n.charter.NewSky(), newRation(), newVigil(3, 0, func(int) bool { return false })
	n.borrower, n.config.Clock = &borrower{node: n, memory: lending.NewMemory(n.charter)}, clock.Fixed(clock.Setting{Mission: n.charter.Start, Wall: time.Now()})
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
				apply(&ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: leastNoticeS, Surveyed: true, Unreachable: append(c.lost, 0)}}})
				planUpTo(t, n, apply, c.plannedHours)
				request := &ledger.Request{Id: "a", Target: target, DurationS: 1, NotAfter: n.charter.Start.Unix() + c.endsInHours*escrow.HourS}
				s, err := n.prepare(t.Context(), request, "", nil)
				if err == nil && target != nil {
					err = s.plan(t.Context())
				}
				if err != nil {
					t.Fatal(err)
				}
				if got := apply(s.command()); errors.Is(got.Err, ledger.ErrNotReady) != c.waits || !c.waits && got.Order.GetReason() != msg.Reason_NO_PASS {
					t.Errorf("the order is %v (%v)", got.Order, got.Err)
				}
			})
		}
	}
}
