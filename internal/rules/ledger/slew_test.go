package ledger_test

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"accord.example/boreal/internal/lab/proptest"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

func TestTheFirstStartIsThatOfAPlainSearch(t *testing.T) {
	proptest.Check(t, func(t *rapid.T) {
		nearAnHour := func(name string) int64 {
			return rapid.Int64Range(5, 6).Draw(t, name+" hour")*hourS + rapid.Int64Range(-20, 20).Draw(t, name)
		}
		var free escrow.Runs
		for range rapid.IntRange(0, 6).Draw(t, "runs") {
			free.Add(escrow.Run{Start: nearAnHour("start"), End: nearAnHour("end")})
		}
		d := ledger.Demand{
			Range: escrow.Run{Start: nearAnHour("from"), End: nearAnHour("to")}, SlewS: rapid.Int64Range(0, 6).Draw(t, "slew"),
			DurationS: rapid.SampledFrom([]int64{1, 2, 5, 9, hourS - 3, hourS}).Draw(t, "duration"),
		}
		for hour := int64(4); hour <= 6; hour++ {
			var want int64
			for start := max(hour*hourS, d.Range.Start); want == 0 && start < (hour+1)*hourS && start+d.DurationS <= d.Range.End; start++ {
				if free.Covers(escrow.Run{Start: start - d.SlewS, End: start + d.DurationS}) {
					want = start
				}
			}
			if got, _ := d.FirstStart(hour, func(hour int64) escrow.Runs { return free.Within(escrow.Hour(hour)) }); got != want {
				t.Fatalf("in hour %d, %+v starts at %d in %v, and not at %d", hour, d, got, free, want)
			}
		}
	})
}

// Orders and gifts crowd around the turns of hours, where a slew and its work rest on different hours' deeds.
func TestASatelliteThatSlewsRunsAllThatIsGranted(t *testing.T) {
	straddled := 0
	proptest.Check(t, func(t *rapid.T) {
		w := &walk{world: newWorldOf(t, physicalFounding), ran: map[[2]uint64]int{}}
		w.onEntry = func(e onboard.Entry) {
			if e.Event == onboard.Executed {
				w.ran[[2]uint64{uint64(e.Nation), e.Command.Order}]++
			}
		}
		for i := range rapid.IntRange(10, 40).Draw(t, "steps") {
			n := rapid.IntRange(0, nations-1).Draw(t, "nation")
			at := w.start + rapid.Int64Range(2, 3).Draw(t, "hour")*hourS + rapid.Int64Range(-12, 6).Draw(t, "second")
			step := rapid.IntRange(0, 6).Draw(t, "step")
			if i < 2 { // The deal changes hands on the hour. This gives nation 0 both sides of it.
				n, at, step = 2, w.start+int64(2+i)*hourS-10, 0
			}
			switch partner := (n + 1) % nations; step {
			case 0:
				span := escrow.Run{Start: at, End: at + 15}.Clip(escrow.Hour(at / hourS))
				w.give(n, &ledger.Give{Receiver: int32(partner), Hour: at / hourS, Time: []*msg.Span{{Start: span.Start, End: span.End}}})
				w.asked(partner, int32(n), at/hourS)
				for other := range nations {
					if other != n {
						w.must(w.hear(other, n, false))
					}
				}
			case 1:
				w.do(n, &ledger.Command{Does: &ledger.Command_Cancel{Cancel: fmt.Sprint(i - 1)}})
			default:
				w.must(w.do(n, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: &ledger.Request{
					Id: fmt.Sprint(i), NotBefore: at, NotAfter: at + 30, DurationS: rapid.Int64Range(1, 8).Draw(t, "duration"),
					Acknowledge: rapid.SampledFrom(acknowledgments).Draw(t, "acknowledge"),
				}}}}).Err)
			}
			w.check()
		}
		// A pass on the hour tells the satellite that it may forget the hour before.
		for hour := range int64(5) {
			for _, offsetS := range []int64{0, 1800} {
				w.wait(w.start + hour*hourS + offsetS)
				for n := range nations {
					w.pass(n)
				}
			}
		}
		w.check()
		for n := range nations {
			for _, o := range w.orders(n) {
				if o.Start != 0 && o.State != msg.State_EXECUTED && o.State != msg.State_CANCELLED || o.Start != 0 && o.Claim().Len() != 3+o.Request.DurationS {
					t.Fatalf("in the end, nation %d has %v", n, o)
				}
				if o.State == msg.State_EXECUTED && o.Claim().Start/hourS != o.Start/hourS {
					straddled++
				}
			}
		}
	})
	if straddled < 10 {
		t.Errorf("only %d orders slewed in one hour and worked in the next", straddled)
	}
}

func TestACostThatIsLeftOutIsTheLeastAndLessIsRefused(t *testing.T) {
	w := newWorldOf(t, physicalFounding)
	submit := func(id string, energyJ, storageMB int64) ledger.Result {
		request := &ledger.Request{Id: id, DurationS: 4, EnergyJ: energyJ, StorageMb: storageMB}
		return w.do(0, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request}}})
	}
	o := submit("a", 0, 0).Order
	claimed := w.nations[0].Claimed(0, o.Start/hourS)
	if claimed.Budget.EnergyJ != 600 || claimed.Budget.StorageMB != 240 || claimed.Time.Len() != 7 || o.Start < w.nations[0].Earliest(0) {
		t.Errorf("%v claims %+v", o, claimed)
	}
	for _, retry := range []ledger.Result{submit("a", 0, 0), submit("a", 600, 0)} {
		if retry.Order.GetSerial() != o.Serial {
			t.Errorf("a retry got %v, %v", retry.Order, retry.Err)
		}
	}
	for id, cost := range map[string][2]int64{"a": {601, 0}, "cheap": {599, 0}, "small": {0, 239}} {
		if result := submit(id, cost[0], cost[1]); result.Err == nil {
			t.Errorf("%v was taken", result.Order)
		}
	}
}
