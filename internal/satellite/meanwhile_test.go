package satellite

import (
	"bytes"
	"os"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// The window opens just after the satellite has read its clock for a segment. The segment comes again
// two seconds later, and a clock that stands still gives no grace.
func TestAnOrderThatFallsDueWithinASegmentEndsOnceAndOnTime(t *testing.T) {
	for name, c := range map[string]struct {
		segment         func(order *msg.Command) *msg.Segment
		cancelledBefore bool
	}{
		"certificates": {segment: func(*msg.Command) *msg.Segment {
			return &msg.Segment{Nation: 1, Certificates: []*msg.Certificate{{}}}
		}},
		"deeds": {segment: func(*msg.Command) *msg.Segment {
			return &msg.Segment{Nation: 1, Deeds: []*msg.Signed{{Body: []byte{1}}}}
		}},
		"the order again":                  {segment: repeats(false)},
		"its cancellation":                 {segment: repeats(true)},
		"the order, after it is cancelled": {segment: repeats(false), cancelledBefore: true},
	} {
		t.Run(name, func(t *testing.T) {
			s, keys := standingStill(t)
			order := &msg.Command{Order: 1, Mandate: 1, LaneNumber: 1, DurationS: 1}
			order.Start = slices.Collect(s.config.Charter.Dealt(0, 0, s.clock.Now()+20, s.clock.Now()+600))[0].Start
			set := func(now int64) { s.config.Clock.Set(clock.Setting{Mission: time.Unix(now, 0)}) }
			signed := signedBy(s, keys, c.segment(order))
			_, err := s.step(load(signedBy(s, keys, repeats(false)(order))), load(signedBy(s, keys, repeats(c.cancelledBefore)(order))),
				func(computer *onboard.Computer, m onboard.Moment) onboard.Output {
					set(order.Start)
					defer set(order.Start + 2)
					return computer.Receive(m, signed)
				}, load(signed))
			if err != nil {
				t.Fatal(err)
			}
			log, err := os.ReadFile(LogPath(s.config.LogDir, 0))
			count := func(event onboard.Event) int { return bytes.Count(log, []byte(`"event":"`+event+`"`)) }
			if ran, cancelled := count(onboard.Executed), count(onboard.Cancelled); err != nil ||
				ran+cancelled != 1 || count(onboard.Finished) != ran || (cancelled == 1) != c.cancelledBefore {
				t.Errorf("it ran %d times, and was cancelled %d times: %v\n%s", ran, cancelled, err, log)
			}
		})
	}
}

func repeats(cancel bool) func(*msg.Command) *msg.Segment {
	return func(o *msg.Command) *msg.Segment {
		again := &msg.Command{Order: o.Order, Mandate: o.Mandate, LaneNumber: o.LaneNumber, Start: o.Start, DurationS: o.DurationS, Cancel: cancel}
		return &msg.Segment{Commands: []*msg.Command{again, again}}
	}
}
