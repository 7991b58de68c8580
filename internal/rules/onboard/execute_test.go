package onboard

import (
	"slices"
	"strings"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A valid charter never meets the hardware's limits, so these satellites are weaker than any.
func TestHardwareLimits(t *testing.T) {
	for _, test := range []struct {
		name   string
		weaken func(*charter.Satellite)
		midway func(*Computer)
		want   string
	}{
		{"the battery drains and charges", func(s *charter.Satellite) { s.BatteryJ, s.ChargeW = 100, 1 }, nil,
			"executed executed battery_low executed"},
		{"the recorder stays full", func(s *charter.Satellite) { s.RecorderMB = 50 }, nil,
			"executed executed recorder_full recorder_full"},
		{"retention empties it", func(s *charter.Satellite) { s.RecorderMB, s.RetentionS = 50, 1200 }, nil,
			"executed executed recorder_full executed"},
		{"a downlink empties it", func(s *charter.Satellite) { s.RecorderMB = 50 }, func(c *Computer) { c.SignOff(Moment{Now: c.now + 1}, 0, 1) },
			"executed executed recorder_full executed"},
	} {
		t.Run(test.name, func(t *testing.T) {
			g := newGround(t)
			test.weaken(&g.charter.Satellites[0])
			c, _ := g.checkedOut(t, g.start)
			c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Commands: []*msg.Command{g.command(1), g.command(2), g.command(3), g.command(600)}}))
			var got []string
			note := func(out Output) {
				for _, e := range out.Log {
					if e.Event != Finished && e.Data == nil {
						got = append(got, strings.TrimPrefix(string(e.Event)+e.Reason, string(Expired)))
					}
				}
			}
			runUntil(c, g.start+700, note)
			if test.midway != nil {
				test.midway(c)
			}
			runUntil(c, g.start+escrow.HourS, note)
			if !slices.Equal(got, strings.Fields(test.want)) {
				t.Errorf("got %v, want %s", got, test.want)
			}
		})
	}
}

func TestStateStopsGrowing(t *testing.T) {
	g := newGround(t)
	c, _ := g.checkedOut(t, g.start)
	disk, sizes := Disk{}, []int{}
	var through uint64
	take := func(out Output) {
		disk.Apply(out.Save)
		for _, r := range out.Reports {
			if r.Nation == 0 {
				through = g.open(t, r).ReceiptsThrough
			}
		}
	}
	for hour := range int64(10 * 24) {
		now := g.start + hour*escrow.HourS
		gift := &msg.Deed{Id: &msg.DeedID{Giver: 1, Mandate: 1, Number: uint64(hour + 1)}, Hour: now / escrow.HourS, EnergyJ: 1}
		take(c.Receive(Moment{Now: now}, g.sign(&msg.Segment{
			Written: now, ReportedWatchS: now - g.start, ReportedBy: now, ReceiptsThrough: through,
			Deeds:    []*msg.Signed{g.deed(gift)},
			Commands: []*msg.Command{g.command(uint64(hour*1200 + 1))},
		})))
		runUntil(c, now+escrow.HourS-1, take)
		sizes = append(sizes, len(disk)+c.timeline.Len()+len(c.usage)+len(c.book.Slots())+len(c.owners[0].receipts))
	}
	if third, tenth := sizes[3*24-1], sizes[10*24-1]; third != tenth || c.timeline.Len() < 48 {
		t.Errorf("%d records on the third day and %d on the tenth, with %d executions kept", third, tenth, c.timeline.Len())
	}
}

func BenchmarkAThousandCommands(b *testing.B) {
	g := newGround(b)
	segment := new(msg.Segment)
	for serial := range uint64(1000) {
		segment.Commands = append(segment.Commands, g.command(serial+1))
	}
	signed := g.sign(segment)
	for b.Loop() {
		c, _ := g.checkedOut(b, g.start)
		if out := c.Receive(Moment{Now: g.start}, signed); c.waiting.Len() != 1000 {
			b.Fatalf("%d were loaded: %v", c.waiting.Len(), out.Log[0])
		}
	}
	b.ReportMetric(float64(signed.WireBytes()), "segment-bytes")
}

// A desk can book and cancel the same seconds again and again, and no ledger counts that.
func TestConfirmedCancellationsMakeRoomAndStayCancelled(t *testing.T) {
	g := newGround(t)
	c, _ := g.checkedOut(t, g.start)
	send := func(s *msg.Segment) Output { return c.Receive(Moment{Now: g.start}, g.sign(s)) }
	const batch = maxOrders / 5
	for first := uint64(0); first < maxOrders; first += batch {
		s := &msg.Segment{ReceiptsThrough: first}
		for serial := first + 1; serial <= first+batch; serial++ {
			cancel := g.command(1)
			cancel.Order, cancel.Cancel = serial, true
			s.Commands = append(s.Commands, cancel)
		}
		send(s)
	}
	fresh := g.command(2)
	fresh.Order = maxOrders + 1
	send(&msg.Segment{ReceiptsThrough: maxOrders, Commands: []*msg.Command{fresh}})
	send(&msg.Segment{Commands: []*msg.Command{g.command(1)}}) // from before it was cancelled

	var ran []uint64
	runUntil(c, g.start+700, func(out Output) {
		for _, e := range out.Log {
			if e.Event == Executed {
				ran = append(ran, e.Command.Order)
			}
		}
	})
	if len(ran) != 1 || ran[0] != fresh.Order {
		t.Errorf("orders %v ran, want only %d", ran, fresh.Order)
	}
}

func TestAnOrderIsCutShortByAPauseInItsWindow(t *testing.T) {
	for pausedAt, want := range map[int64]msg.Reason{0: msg.Reason_NO_REASON, 10: msg.Reason_CUT_SHORT, 19: msg.Reason_CUT_SHORT, 21: msg.Reason_NO_REASON} {
		g := newGround(t)
		c, start := clockBehind(t, g, 0)
		for s := range int64(22) {
			c.Advance(Moment{Now: start + s, Paused: s == pausedAt})
		}
		receipts := g.open(t, c.Hail(Moment{Now: start + 22}).Reports[0]).Receipts
		if r := receipts[len(receipts)-1]; r.Reason != want || (r.State == msg.State_EXECUTED) != (want == msg.Reason_NO_REASON) {
			t.Errorf("after a pause that ended %d s into its 20, the order is reported %v", pausedAt, r)
		}
	}
}

func TestSettingTheClockFinishesNoOrderEarly(t *testing.T) {
	const behindS = 15
	c, start := clockBehind(t, newGround(t), 0) // the owners' times are as far behind, or they would correct it
	c.Advance(Moment{Now: start})
	for _, e := range c.Advance(Moment{Now: start + 20, SetS: behindS}).Log {
		if e.Event == Finished {
			t.Errorf("an order of 20 s was finished after %d", 20-behindS)
		}
	}
	if next, _ := c.Next(); next != start+20+behindS {
		t.Errorf("it is to be finished %d s after its start, by the clock", next-start)
	}
}
