package booking

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func noContacts(int64) []*msg.Contact { return nil }

// A flood is a leader whose segment for a partner's station has 4,000 orders. Its clock stands still
// unless a test moves it, so the usual pace sends nothing twice.
type flood struct {
	*testing.T
	Booker
	View
	keys    *charter.Keyring
	saved   store.Store
	now     int64
	elapsed time.Duration
	last    *ledger.Order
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

func (f *flood) apply(command *ledger.Command) ledger.Result {
	return f.Ledger.Apply(f.saved, &ledger.Batch{Now: f.now, Commands: []*ledger.Command{command}}).Results[0]
}

func (f *flood) tick(backlogged []int32) {
	f.apply(&ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: 5, Backlogged: backlogged}}})
}

func (f *flood) do(command *ledger.Command) {
	if err := f.apply(command).Err; err != nil {
		f.Fatal(err)
	}
	f.tick(nil)
}

// admit sends a request, or by default the next of the flood.
func (f *flood) admit(r *ledger.Request) ledger.Result {
	r = cmp.Or(r, &ledger.Request{Id: fmt.Sprint(f.last.GetSerial()), DurationS: 1, Acknowledge: ledger.Request_NOW})
	result := f.apply(&ledger.Command{Does: &ledger.Command_Admit{Admit: &ledger.Admit{Request: r}}})
	if !errors.Is(result.Err, ledger.ErrBacklogged) {
		if f.last = result.Order; f.last.GetStart() == 0 {
			f.Fatalf("order %s got %+v", r.Id, result)
		}
	}
	return result
}

// send gives the booker its turn. It says how many bytes the station was sent, and whether the last order was among them.
func (f *flood) send() (bytes int, sent bool) {
	f.tick(nil)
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

// order grants one more order and sends it, with the ledger told of no backlog.
func (f *flood) order() (bytes int, sent bool) {
	f.admit(nil)
	return f.send()
}

func crowd(t *testing.T, own func(now int64) []*msg.Contact) *flood {
	c, keys, err := charter.Reference(charter.Size{Nations: 2, Stations: 2, Satellites: 2})
	if err != nil {
		t.Fatal(err)
	}
	now := c.Start.Unix()
	f := &flood{T: t, View: View{Streams: []uint64{0, 1}}, keys: keys, saved: store.NewMemory(), now: now}
	if f.Ledger, err = ledger.Load(c, 0, f.saved); err != nil {
		t.Fatal(err)
	}
	f.do(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: now / escrow.HourS, Contacts: own(now)}}})
	f.do(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: now/escrow.HourS + 2}}})
	log, theirs := chain.Log{Nation: 1, Kind: msg.Log_AUTHORITY}, store.NewMemory()
	timetable := &msg.Timetable{Hour: now / escrow.HourS, Contacts: []*msg.Contact{{Station: 1, Start: now + 1200, End: now + 1800}}}
	log.Append(theirs, msg.Encode(&msg.Notice{About: &msg.Notice_Timetable{Timetable: timetable}}))
	f.do(&ledger.Command{Does: &ledger.Command_Hear{Hear: &ledger.Hear{Nation: 1, Chunk: log.Publish(theirs, c, keys.Nations[1], 0, 0)}}})

	for range many - 1 {
		f.admit(nil)
		f.tick(nil)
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
	if most := rushBytesAtOnce + largest; total > most {
		t.Errorf("%d bytes were sent, and the budget was %d", total, most)
	}
}

// The same flood, with the ledger told of the backlog. The desk sends an order that was held back again every tick.
func TestEveryOrderOfAFloodIsSentAtOnceToItsOnlyStation(t *testing.T) {
	const tick = 100 * time.Millisecond
	f := crowd(t, noContacts)
	held, longest := 0, time.Duration(0)
	for i := range 200 {
		began := f.elapsed
		for f.tick(f.Backlogged(f.elapsed)); errors.Is(f.admit(nil).Err, ledger.ErrBacklogged); f.tick(f.Backlogged(f.elapsed)) {
			held, f.elapsed = held+1, f.elapsed+tick
		}
		if _, sent := f.send(); !sent {
			t.Fatalf("order %d has not been sent to the station", i)
		}
		longest = max(longest, f.elapsed-began)
	}
	if held == 0 || longest > time.Second {
		t.Errorf("orders were held back %d times, for up to %v", held, longest)
	}
}

func TestABacklogHoldsBackOnlyNewOrdersThatNeedAPartnersStation(t *testing.T) {
	f := crowd(t, noContacts)
	for range 20 {
		f.order()
	}
	f.do(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{
		Hour: f.now/escrow.HourS + 12, Contacts: []*msg.Contact{{Start: f.now + 12*escrow.HourS, End: f.now + 12*escrow.HourS + 600}},
	}}})
	if got := f.Backlogged(0); !slices.Equal(got, []int32{0}) {
		t.Fatalf("satellites %v are backlogged", got)
	}
	f.tick(f.Backlogged(0))
	if again := f.admit(f.last.Request); again.Err != nil {
		t.Errorf("an order that was saved now gets %v", again.Err)
	}
	if soon := f.admit(&ledger.Request{Id: "soon", NotAfter: f.now + 12*escrow.HourS, DurationS: 1}); !errors.Is(soon.Err, ledger.ErrBacklogged) {
		t.Errorf("an order before the nation's own contact gets %v", soon)
	}
	if later := f.admit(&ledger.Request{Id: "later", DurationS: 1}); later.Order.GetStart() == 0 {
		t.Errorf("an order that can wait for that contact gets %v", later)
	}
}

func TestASegmentOfACrisisIsBackloggedOnlyOnceItsTurnIsLate(t *testing.T) {
	f := crowd(t, noContacts)
	f.rushPaid = time.Minute // by other satellites
	f.elapsed = f.lanes[0].refreshAt - longestPace
	if _, sent := f.order(); sent {
		t.Fatal("the order was rushed")
	}
	if got := f.Backlogged(f.elapsed + mostWait - 1); got != nil {
		t.Errorf("at first, satellites %v are backlogged", got)
	}
	if got := f.Backlogged(f.elapsed + mostWait); !slices.Equal(got, []int32{0}) {
		t.Errorf("once it is late, satellites %v are backlogged", got)
	}
}
