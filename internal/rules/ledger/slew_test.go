package ledger_test

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"accord.example/boreal/internal/lab/seeds"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// Orders and gifts crowd around the turns of hours, where a slew and its work rest on different hours' deeds.
func TestASatelliteThatSlewsRunsAllThatIsGranted(t *testing.T) {
	straddled := 0
	seeds.Check(t, func(t *rapid.T) {
		w := &walk{world: newSlewingWorld(t, 32_000, 3), ran: map[[2]uint64]int{}}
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
					Acknowledge: rapid.SampledFrom([]ledger.Request_Acknowledge{ledger.Request_NOW, ledger.Request_IN_TURN}).Draw(t, "acknowledge"),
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
				if o.Start != 0 && o.State != msg.State_EXECUTED && o.State != msg.State_CANCELLED {
					t.Fatalf("in the end, nation %d has %v", n, o)
				}
				if o.State == msg.State_EXECUTED && (o.Start-3)/hourS != o.Start/hourS {
					straddled++
				}
			}
		}
	})
	if straddled < 10 {
		t.Errorf("only %d orders slewed in one hour and worked in the next", straddled)
	}
}
