package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/control/booking"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// BenchmarkWorldwide times one of 36 nations, which has ten orders on each of 5,000 satellites, up to two days
// ahead. Each satellite has six contacts an hour among 500 stations. Orders wait for all that is timed here.
func BenchmarkWorldwide(b *testing.B) {
	const members, satellites, stations, contactsAnHour = 36, 5000, 500, 6
	c, _, err := charter.Reference(charter.Size{Nations: members, Stations: stations, Satellites: satellites})
	w := &world{t: b, charter: c}
	w.must(err)
	saved, random, now := store.NewMemory(), rand.New(rand.NewPCG(1, 2)), c.Start.Unix()
	for hour := now / hourS; hour <= now/hourS+ledger.ScheduleHours+2; hour++ {
		contacts := make([][]*msg.Contact, members)
		for i := range int64(satellites * contactsAnHour) {
			station, start := random.Int32N(stations), hour*hourS+i%contactsAnHour*600+random.Int64N(300)
			of := &contacts[c.Stations[station].Nation]
			*of = append(*of, &msg.Contact{Station: station, Satellite: int32(i / contactsAnHour), Start: start, End: start + 200})
		}
		for n := range contacts {
			flight.PutTimetable(saved, n, &msg.Timetable{Hour: hour, Contacts: contacts[n]})
		}
	}
	l := w.load(0, saved)
	do := func(command *ledger.Command) ledger.Result {
		return l.Apply(saved, &ledger.Batch{Now: now, Commands: []*ledger.Command{command}}).Results[0]
	}
	tick := func() {
		for do(&ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: 5}}}).More {
		}
	}
	order := func(b *testing.B) {
		r := &ledger.Request{
			Id: fmt.Sprint(l.Revision()), Satellite: random.Int32N(satellites), NotBefore: now + random.Int64N(47*hourS), DurationS: 1, Acknowledge: ledger.Request_IN_TURN,
		}
		if got := do(&ledger.Command{Does: &ledger.Command_Admit{Admit: &ledger.Admit{Request: r}}}); got.Order.GetStart() == 0 {
			b.Fatalf("an order got %+v", got)
		}
	}
	do(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: now / hourS}}}) // it finds those hours planned
	tick()
	for range 10 * satellites {
		order(b)
	}
	tick()

	b.Run("tick", func(b *testing.B) { // ten a second, as at real speed
		for i := 0; b.Loop(); i++ {
			if tick(); i%10 == 0 {
				now++
			}
		}
	})
	b.Run("order", func(b *testing.B) {
		for b.Loop() {
			order(b)
		}
	})
	loseAStation := func() {
		do(&ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: 5, Probed: true, Unreachable: []int32{int32(l.Revision() % stations)}}}})
	}
	b.Run("tick that loses a station", func(b *testing.B) {
		for tick(); b.Loop(); {
			loseAStation()
		}
	})
	b.Run("booker's sweep", func(b *testing.B) {
		booker, view, elapsed := new(booking.Booker), booking.View{Ledger: l, Streams: slices.Repeat([]uint64{1}, stations), Held: make([]map[booking.Holding]bool, stations)}, time.Duration(0)
		sweep := func() (steps int) {
			elapsed += time.Second
			for events := []booking.Event{booking.Tick{}}; len(events) > 0; events, steps = events[1:], steps+1 {
				for _, action := range booker.Step(elapsed, events[0], view) {
					switch action.(type) {
					case booking.Sign:
						events = append(events, booking.Signed{Segment: new(msg.Signed)})
					case booking.Again:
						events = append(events, booking.Tick{})
					}
				}
			}
			return steps
		}
		steps := sweep()
		for b.Loop() {
			b.StopTimer()
			loseAStation()
			b.StartTimer()
			steps = sweep()
		}
		b.ReportMetric(float64(steps), "locks/op")
	})
	b.Run("survey", func(b *testing.B) {
		for b.Loop() {
			_ = l.Survey(1, escrow.Slot{Satellite: random.IntN(satellites), Hour: now/hourS + 3})
		}
	})
	b.Run("loan that counts the floor", func(b *testing.B) {
		for hour := now/hourS + 20; b.Loop(); now += 120 {
			give := &ledger.Give{Receiver: 1, Satellite: random.Int32N(satellites), Hour: max(hour, now/hourS+10), EnergyJ: 1, KeepFloor: true}
			w.must(do(&ledger.Command{Does: &ledger.Command_Give{Give: give}}).Err)
		}
	})
}
