package booking

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/station"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/release"
)

func noContacts(int64) []*msg.Contact { return nil }

// A flood is a leader whose segment for a partner's station has thousands of orders, with the real station's planner at the
// far end. Its clock stands still unless a test moves it, so the usual pace sends nothing twice.
type flood struct {
	testing.TB
	Booker
	View
	keys    *charter.Keyring
	saved   store.Store
	now     int64
	elapsed time.Duration
	last    *ledger.Order
	aimed   bool // its orders have targets

	patcher   wire.Patcher
	station   *station.Planner
	lineBytes int           // all that was sent to it
	atStation time.Duration // that it took
	found     int
}

const many = 4000

// round returns the last booking of one.
func (f *flood) round() (last Book) {
	c := f.Ledger.Charter()
	for events := []Event{Tick{}}; len(events) > 0; events = events[1:] {
		for _, action := range f.Step(f.elapsed, events[0], f.View) {
			switch a := action.(type) {
			case Book:
				last = a
				f.deliver(a)
			case Found:
				f.found++
			case Sign:
				signed, err := a.Do(func(d ledger.Draft) (*msg.Signed, error) {
					return d.Sign(c.Fingerprint(), c.Satellites[0].SealKey, f.keys.Nations[0])
				})
				if events = append(events, signed); err != nil {
					f.Fatal(err)
				}
			case Again:
				events = append(events, Tick{})
			}
		}
	}
	return last
}

func (f *flood) deliver(a Book) {
	sent := msg.Encode(f.patcher.Encode(&wire.Booking{
		Satellite: int32(a.Satellite), ContactStart: a.Contact.Start, ContactEnd: a.Contact.End, Version: a.Version, Revision: a.Revision, Segment: a.Segment, Larger: a.Larger,
	}))
	began, message := time.Now(), new(wire.ToStation)
	err := msg.Decode(sent, message)
	if message.GetPatch() != nil {
		err = errors.Join(err, f.station.Patch(f.now, 0, message.GetPatch()))
	} else {
		err = errors.Join(err, f.station.Book(f.now, 0, message.GetBooking()))
	}
	if f.lineBytes, f.atStation = f.lineBytes+len(sent), f.atStation+time.Since(began); err != nil {
		f.Fatal(err)
	}
}

// reconnect opens a stream on which the station names what it holds.
func (f *flood) reconnect() {
	holdings := f.station.Holdings(0)
	f.patcher.Open(holdings)
	f.Streams[1], f.Held[1] = f.Streams[1]+1, HeldAt(1, holdings.Bookings)
}

func (f *flood) apply(command *ledger.Command) ledger.Result {
	return f.Ledger.Apply(f.saved, &ledger.Batch{Now: f.now, Commands: []*ledger.Command{command}}).Results[0]
}

func (f *flood) tick() {
	f.apply(&ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: 5}}})
}

func (f *flood) do(command *ledger.Command) {
	if err := f.apply(command).Err; err != nil {
		f.Fatal(err)
	}
	f.tick()
}

// admit grants the next order of the flood.
func (f *flood) admit() {
	a := &ledger.Admit{Request: &ledger.Request{Id: fmt.Sprint(f.last.GetSerial()), DurationS: 1, Acknowledge: ledger.Request_NOW}}
	if f.aimed {
		a.Request.Target = &msg.Point{LonDeg: float64(f.last.GetSerial()) / 1000, LatDeg: 60.1}
		a.Sightings = []*ledger.Sighting{{Start: f.now, End: f.now + 24*escrow.HourS}}
	}
	result := f.apply(&ledger.Command{Does: &ledger.Command_Admit{Admit: a}})
	if f.last = result.Order; f.last.GetStart() == 0 {
		f.Fatalf("order %s got %+v", a.Request.Id, result)
	}
}

// send gives the booker its turn. It says how many bytes the station was sent, and whether the last order was among them.
func (f *flood) send() (bytes int, sent bool) {
	f.tick()
	booking := f.round()
	if booking.Segment == nil {
		return 0, false
	}
	segment, err := msg.DecodeSegment(booking.Segment)
	if err != nil || len(segment.Commands) < many {
		f.Fatalf("the segment lacks orders: %v", err)
	}
	return booking.bytes(), slices.ContainsFunc(segment.Commands, func(c *msg.Command) bool { return c.Order == f.last.Serial })
}

// order grants one more order and sends it.
func (f *flood) order() (bytes int, sent bool) {
	f.admit()
	return f.send()
}

// crowd has a station and a satellite of wire 13.
func crowd(t testing.TB, own func(now int64) []*msg.Contact) *flood {
	return crowdWith(t, own, func(*flood) {})
}

// upgraded gives the orders targets, and makes the station and the satellite this release's.
func upgraded(f *flood) {
	f.do(&ledger.Command{Does: &ledger.Command_Downlink{Downlink: &ledger.Downlink{Report: &msg.Report{Boot: 1, Heard: true, Wire: release.Wire}}}})
	f.aimed = true
	f.reconnect()
}

func crowdWith(t testing.TB, own func(now int64) []*msg.Contact, prepare func(*flood)) *flood {
	c, keys, err := charter.Reference(charter.Size{Nations: 2, Stations: 2, Satellites: 2 * fewSatellites})
	if err != nil {
		t.Fatal(err)
	}
	now := c.Start.Unix()
	f := &flood{TB: t, View: View{Streams: []uint64{0, 1}, Held: make([]map[Holding]bool, 2)}, keys: keys, saved: store.NewMemory(), now: now}
	f.station = station.NewPlanner(c, 1, now, nil)
	if f.Ledger, err = ledger.Load(c, 0, f.saved); err != nil {
		t.Fatal(err)
	}
	f.do(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: now / escrow.HourS, Contacts: own(now)}}})
	f.do(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: now/escrow.HourS + 2}}})
	log, theirs := chain.Log{Nation: 1, Kind: msg.Log_AUTHORITY}, store.NewMemory()
	timetable := &msg.Timetable{Hour: now / escrow.HourS, Contacts: []*msg.Contact{{Station: 1, Start: now + 1200, End: now + 1800}}}
	log.Append(theirs, msg.Encode(&msg.Notice{About: &msg.Notice_Timetable{Timetable: timetable}}))
	f.do(&ledger.Command{Does: &ledger.Command_Hear{Hear: &ledger.Hear{Nation: 1, Chunk: log.Publish(theirs, c, keys.Nations[1], 0, 0)}}})

	prepare(f)
	for range many - 1 {
		f.admit()
		f.tick()
	}
	if _, sent := f.order(); !sent {
		t.Fatal("the contact was never booked")
	}
	if f.round().Segment != nil {
		t.Fatal("the same segment was sent twice on one stream")
	}
	if f.Streams[1]++; f.round().Segment == nil {
		t.Fatal("a new stream was not sent the segment again")
	}
	return f
}

// The only contact before the orders' windows is a partner's, so a cut takes it away.
func TestAnOrderIsSentAtOnceToTheOnlyStationThatCanTakeItUp(t *testing.T) {
	order := crowd(t, noContacts).order
	for range 3 {
		if _, sent := order(); !sent {
			t.Fatal("the last order has not been sent to the station")
		}
	}
}

func TestAnOrderThatItsNationsOwnStationCanTakeUpIsNotRushed(t *testing.T) {
	order := crowd(t, func(now int64) []*msg.Contact { return []*msg.Contact{{Start: now + 600, End: now + 1200}} }).order
	if bytes, _ := order(); bytes > 0 {
		t.Errorf("%d bytes were sent ahead of their pace", bytes)
	}
}

func TestAFloodOfOrdersRushesOnlySoManyBytes(t *testing.T) {
	order := crowd(t, noContacts).order
	total, largest := 0, 0
	for range 200 {
		bytes, _ := order()
		total, largest = total+bytes, max(largest, bytes)
	}
	if most := int(rushAtOnce.Seconds())*unpatchedBytesPerSecond + largest; total > most {
		t.Errorf("%d bytes were sent, and the budget was %d", total, most)
	}
}

// A patch costs the line little, but drafting the segment holds the ledger.
func TestAFloodOfOrdersHasOnlySoManyBytesDrafted(t *testing.T) {
	f := crowdWith(t, noContacts, upgraded)
	const left = 100 * time.Millisecond // of the budget, since the whole would take hundreds of orders
	f.rushPaid = f.elapsed + rushAtOnce - left
	total, largest := 0, 0
	for range 50 {
		bytes, _ := f.order()
		total, largest = total+bytes, max(largest, bytes)
	}
	if most := int(left.Seconds()*draftBytesPerSecond) + largest; total > most || total < most/2 {
		t.Errorf("%d bytes were drafted, and the budget was %d", total, most)
	}
}

func TestEveryOrderOfAFloodIsSentAtOnceToItsOnlyStation(t *testing.T) {
	f := crowdWith(t, noContacts, upgraded)
	f.lineBytes = 0
	const orders = 200
	for i := range orders {
		if _, sent := f.order(); !sent {
			t.Fatalf("order %d has not been sent to the station", i)
		}
	}
	if whole := f.lanes[0].signed.bytes(); f.lineBytes/orders > whole/50 {
		t.Errorf("an order took %d bytes on the line, and the segment has %d", f.lineBytes/orders, whole)
	}
	contact := &msg.Contact{Station: 1, Start: f.now + 1200, End: f.now + 1800}
	if err := f.station.Timetable(f.now, &msg.Timetable{Hour: contact.Start / escrow.HourS, Contacts: []*msg.Contact{contact}}); err != nil {
		t.Fatal(err)
	}
	c, sealed, segment := f.Ledger.Charter(), f.station.Seal(contact.Start)[0].In[0].Segment, new(msg.Segment)
	if err := msg.Accord(c.Fingerprint()).Open(sealed, segment, func() (ed25519.PublicKey, error) { return c.Nations[0].Key, nil }); err != nil {
		t.Fatalf("the segment in the station's plan: %v", err)
	}
	if len(segment.Commands) != many+orders || len(segment.TargetBlocks) < 2 {
		t.Errorf("the plan has %d commands, and %d blocks of targets", len(segment.Commands), len(segment.TargetBlocks))
	}
}

// It would skip the blocks, and run the orders with no targets.
func TestASatelliteOfTheLastReleaseGetsItsTargetsInOnePiece(t *testing.T) {
	f := crowdWith(t, noContacts, upgraded)
	generation := f.lanes[0].draft.Segment.Generation
	f.do(&ledger.Command{Does: &ledger.Command_Downlink{Downlink: &ledger.Downlink{Report: &msg.Report{Boot: 2, Generation: generation}}}})
	f.reconnect()
	segment, err := msg.DecodeSegment(f.round().Segment)
	if err != nil || segment.Boot != 2 || len(segment.Targets) == 0 || len(segment.TargetBlocks) > 0 {
		t.Errorf("boot %d gets %d bytes of targets and %d blocks: %v", segment.GetBoot(), len(segment.GetTargets()), len(segment.GetTargetBlocks()), err)
	}
}

func TestANewLeaderSendsAStationOnlyWhatItLacks(t *testing.T) {
	f := crowdWith(t, noContacts, upgraded)
	elect := func() (bytes int) {
		f.Booker, f.patcher, f.found, f.lineBytes = Booker{}, wire.Patcher{}, 0, 0
		f.reconnect()
		f.round()
		return f.lineBytes
	}
	restart := func(disk map[string][]byte) { f.station = station.NewPlanner(f.Ledger.Charter(), 1, f.now, disk) }
	old := f.station.Unsaved()
	if restart(old); elect() != 0 || f.found != 1 {
		t.Errorf("a station that had it all was sent %d bytes, and %d bookings were found", f.lineBytes, f.found)
	}
	f.admit()
	if f.tick(); elect() == 0 {
		t.Error("an order that the last leader did not send is not sent")
	}
	damaged := f.station.Unsaved()
	for _, value := range damaged {
		value[len(value)/2] ^= 1
	}
	for name, disk := range map[string]map[string][]byte{"an old": old, "an empty": nil, "a damaged": damaged} {
		if restart(disk); elect() < f.lanes[0].signed.bytes() {
			t.Errorf("a station with %s disk was sent %d bytes", name, f.lineBytes)
		}
	}
}

func TestANewLeaderBooksTheNearestCutoffFirst(t *testing.T) {
	f := crowd(t, func(now int64) []*msg.Contact {
		return []*msg.Contact{{Satellite: 7, Start: now + 300, End: now + 400}, {Satellite: 3, Start: now + 600, End: now + 700}}
	})
	f.Booker = Booker{}
	if f.startRound(0, f.View); !slices.Equal(f.Booker.round[:3], []int{7, 3, 0}) {
		t.Errorf("the satellites go in the order %v", f.Booker.round)
	}
}

// BenchmarkOneMoreOrder times the leader and the station, from an order's grant until the station has its segment.
func BenchmarkOneMoreOrder(b *testing.B) {
	forms := map[string]func(*flood){
		"whole":             func(f *flood) { f.aimed = true },
		"patched":           func(f *flood) { f.aimed = true; f.reconnect() },
		"patched in blocks": upgraded,
	}
	for _, form := range slices.Sorted(maps.Keys(forms)) {
		b.Run(form, func(b *testing.B) {
			f := crowdWith(b, noContacts, forms[form])
			f.lineBytes, f.atStation = 0, 0
			for b.Loop() {
				b.StopTimer()
				f.admit()
				f.tick()
				f.elapsed += time.Hour
				b.StartTimer()
				f.round()
			}
			b.ReportMetric(float64(f.lineBytes/b.N), "line-B/op")
			b.ReportMetric(float64(f.atStation)/float64(b.N), "station-ns/op")
		})
	}
}
