package onboard

import (
	"bytes"
	"encoding/json"
	"maps"
	"math"
	"runtime"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"pgregory.net/rapid"

	"accord.example/boreal/internal/lab/seeds"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// withstand checks that nation 0's orders all run, whatever nation 1 sends
// before and after them, and that the disk is still good afterwards.
func withstand(t *testing.T, g *ground, hostile *msg.Signed) {
	disk, ran := Disk{}, 0
	take := func(out Output) {
		disk.Apply(out.Save)
		if _, err := json.Marshal(out.Log); err != nil {
			t.Fatalf("the log can't be written: %v", err)
		}
		for _, e := range out.Log {
			if e.Event == Executed && e.Nation == 0 {
				ran++
			}
		}
	}
	c, out := g.checkedOut(t, g.start)
	take(out)
	honest := g.sign(&msg.Segment{Commands: []*msg.Command{g.command(1), g.command(2), g.command(30)}})
	for _, segment := range []*msg.Signed{hostile, honest, hostile} {
		take(c.Receive(Moment{Now: g.start}, segment))
	}
	runUntil(c, g.start+100*escrow.HourS, take)
	if ran != 3 {
		t.Fatalf("%d of nation 0's 3 orders ran", ran)
	}
	g.boot(t, 1, g.start, disk)
}

func FuzzSegment(f *testing.F) {
	g := newGround(f)
	theirs := func(start, durationS, energyJ int64, epochs ...*msg.Stretch) []byte {
		return msg.Encode(&msg.Segment{Nation: 1, Mandate: 1, Written: math.MaxInt64, ReceiptsThrough: math.MaxUint64, Commands: []*msg.Command{
			{Order: 1, Mandate: 1, LaneNumber: 1, Start: start, DurationS: durationS, EnergyJ: energyJ, Epochs: epochs},
		}})
	}
	deed := msg.Encode(&msg.Deed{
		Id: &msg.DeedID{Giver: 1, Mandate: 1, Number: 1}, Hour: g.start / escrow.HourS, EnergyJ: 5,
		Time: []*msg.Seconds{{OffsetS: 620, LengthS: 10, Epoch: 1}},
	})
	f.Add(theirs(g.start+620, 5, 84_000), deed)
	f.Add(theirs(g.start+580, 60, 1), deed)
	f.Add(theirs(math.MaxInt64, math.MaxInt64, math.MaxInt64), []byte{})
	f.Add(theirs(math.MinInt64, 1, math.MinInt64), []byte{0xff})
	f.Add(theirs(g.start+620, 5, math.MaxInt64, &msg.Stretch{LengthS: math.MaxInt64}, &msg.Stretch{LengthS: -1}), deed)
	f.Fuzz(func(t *testing.T, body, deedBody []byte) {
		withstand(t, g, &msg.Signed{Body: body, Signature: deedBody})

		// Nation 1 has a key, so it can get past the signatures.
		segment, deed := new(msg.Segment), new(msg.Deed)
		if segment.UnmarshalVT(body) != nil {
			return
		}
		if deed.UnmarshalVT(deedBody) == nil {
			segment.Deeds = append(segment.Deeds, g.deed(deed))
		}
		withstand(t, g, g.accord.Sign(g.keys.Nations[1], segment))
	})
}

func FuzzDisk(f *testing.F) {
	g := newGround(f)
	c, _ := g.checkedOut(f, g.start)
	disk := c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Commands: []*msg.Command{g.command(1)}})).Save
	runUntil(c, g.start+700, func(out Output) { disk.Apply(out.Save) })
	for key, value := range disk {
		f.Add(key, value)
	}
	f.Add(certificatePrefix, []byte{10, 0})
	f.Add(deedPrefix, []byte{10, 0})
	f.Fuzz(func(t *testing.T, key string, value []byte) {
		damaged := maps.Clone(disk)
		damaged[key] = value
		if c, _, err := Boot(g.config(), 1, g.start, damaged); err == nil {
			for nation := range int32(2) {
				c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Nation: nation, Boot: 1, Written: g.start, Commands: []*msg.Command{g.command(2)}}))
			}
			runUntil(c, g.start+700, func(Output) {})
		}
	})
}

func TestEmptyRecordsDoNotBlowUpInMemory(t *testing.T) {
	g := newGround(t)
	c, _ := g.checkedOut(t, g.start)
	repeated := func(field protowire.Number, record []byte, times int) []byte {
		return bytes.Repeat(protowire.AppendBytes(protowire.AppendTag(nil, field, protowire.BytesType), record), times)
	}
	for name, body := range map[string][]byte{
		"commands": repeated(10, nil, 1_000_000),
		"epochs":   repeated(10, repeated(8, nil, 1_000_000), 1),
		"gifts":    repeated(17, nil, 600_000),
		"votes":    repeated(8, repeated(1, nil, 1_000_000), 1),
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		out := c.Receive(Moment{Now: g.start}, &msg.Signed{Body: body})
		runtime.ReadMemStats(&after)
		if spent := after.TotalAlloc - before.TotalAlloc; spent > 1<<20 || out.Log[0].Event != Rejected {
			t.Errorf("a flood of empty %s took %d bytes, and gave %+v", name, spent, out.Log)
		}
	}
}

func TestAFloodOfTombstonesFillsOnlyItsOwnLane(t *testing.T) {
	g := newGround(t)
	c, _ := g.checkedOut(t, g.start)
	for serial := uint64(0); serial < maxOrders+1000; {
		flood := &msg.Segment{Nation: 1}
		for range 20_200 {
			serial++
			flood.Commands = append(flood.Commands, &msg.Command{Order: serial, Mandate: 1, Start: g.start + 600, DurationS: 1, Cancel: true})
		}
		c.Receive(Moment{Now: g.start}, g.sign(flood))
	}
	if kept := len(c.owners[1].lane(1).orders); kept != maxOrders {
		t.Errorf("%d orders are kept, want %d", kept, maxOrders)
	}
	out := c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Commands: []*msg.Command{g.command(1)}}))
	if out.Log[0].Event != Loaded {
		t.Errorf("nation 0's order was %s", out.Log[0].Event)
	}
}

// TestOnceAndTruthfully plays an owner against a station that drops, delays and
// repeats, and a satellite that restarts with any disk that it ever had.
func TestOnceAndTruthfully(t *testing.T) {
	g := newGround(t)
	seeds.Check(t, func(r *rapid.T) {
		now, boot, disk := g.start, uint64(0), Disk{}
		disks, segments := []Disk{{}}, []*msg.Signed{g.sign(&msg.Segment{})}
		ran, cancelling, ended := map[uint64]int{}, map[uint64]bool{}, map[uint64]*msg.Receipt{}
		through, healed := uint64(0), false
		take := func(out Output) {
			disk.Apply(out.Save)
			for _, e := range out.Log {
				if e.Event == Executed {
					ran[e.Command.Order]++
				}
			}
			for _, signed := range out.Reports {
				if signed.Nation != 0 || !healed && rapid.Bool().Draw(r, "lost") {
					continue
				}
				report := g.open(t, signed)
				through = report.ReceiptsThrough
				for _, receipt := range report.Receipts {
					if receipt.State.Ended() && ended[receipt.Order] == nil {
						ended[receipt.Order] = receipt
					}
				}
			}
		}
		serials := []uint64{20, 40, 60, 80, 100, 120}
		write := func() *msg.Signed {
			s := &msg.Segment{Boot: boot, Written: now, ReceiptsThrough: through}
			for _, serial := range serials {
				if command := g.command(serial); ended[serial] == nil {
					command.Cancel = cancelling[serial]
					s.Commands = append(s.Commands, command)
				}
			}
			return g.sign(s)
		}
		c, _ := g.checkedOut(t, now)
		r.Repeat(map[string]func(*rapid.T){
			"write":  func(*rapid.T) { segments = append(segments, write()) },
			"send":   func(*rapid.T) { take(c.Receive(Moment{Now: now}, write())) },
			"replay": func(r *rapid.T) { take(c.Receive(Moment{Now: now}, rapid.SampledFrom(segments).Draw(r, "segment"))) },
			"cancel": func(r *rapid.T) { cancelling[rapid.SampledFrom(serials).Draw(r, "serial")] = true },
			"wait": func(r *rapid.T) {
				now += rapid.Int64Range(60, 400).Draw(r, "seconds")
				runUntil(c, now, take)
			},
			"reboot": func(r *rapid.T) {
				disks = append(disks, disk)
				boot, through, disk = boot+1, 0, maps.Clone(disks[rapid.IntRange(0, len(disks)-1).Draw(r, "disk")])
				c, _ = g.boot(t, boot, now-rapid.Int64Range(0, 900).Draw(r, "clock behind"), disk)
				take(c.Receive(Moment{Now: c.now}, g.sign(&msg.Segment{Nation: 1, Boot: boot, Written: now})))
				take(c.Receive(Moment{Now: c.now}, write()))
				runUntil(c, now, take)
			},
		})
		now, healed = now+escrow.HourS, true
		runUntil(c, now, take)
		take(c.Receive(Moment{Now: now}, write()))
		for _, serial := range serials {
			switch receipt := ended[serial]; {
			case receipt == nil:
				r.Fatalf("order %d never ended", serial)
			case ran[serial] > 1:
				r.Fatalf("order %d ran %d times", serial, ran[serial])
			case receipt.Reason != msg.Reason_NO_RECORD && (receipt.State == msg.State_EXECUTED || receipt.Reason == msg.Reason_CUT_SHORT) != (ran[serial] == 1):
				r.Fatalf("order %d ran %d times, and was reported %v", serial, ran[serial], receipt)
			}
		}
	})
}
