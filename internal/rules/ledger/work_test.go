package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/antenna"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A siege is one ledger among seven nations that share one imager. Its partners' logs hold
// whatever a test puts there, and each nation has as many short contacts as a timetable may.
type siege struct {
	*ledger.Ledger
	world  *world
	store  *store.Memory
	logs   *store.Memory
	deeds  map[int]uint64 // by giver: how many
	last   map[[2]int64]*msg.DeedID
	hour   int64         // the first
	sent   []*msg.Signed // partners' deeds that the ledger has yet to collect
	orders int
}

const siegeHours = 72

func newSiege(t failer) *siege {
	c, keys, err := charter.Reference(charter.Size{Stations: 7, Satellites: 2})
	w := &world{t: t, charter: c, keys: keys}
	w.must(err)
	c.UplinkBitS = 2000
	w.must(keys.SignAll(c))
	w.accord, w.now = c.Fingerprint(), c.Start.Unix()
	s := &siege{world: w, store: store.NewMemory(), logs: store.NewMemory(), deeds: map[int]uint64{}, last: map[[2]int64]*msg.DeedID{}, hour: w.now / hourS}
	s.Ledger = w.load(0, s.store)
	for n := range c.Nations {
		for hour := s.hour; hour <= s.hour+siegeHours; hour++ {
			var contacts []antenna.Contact
			for start := hour*hourS + int64(n)*100; start < (hour+1)*hourS; start += 1380 {
				contacts = append(contacts, antenna.Contact{Station: n, Start: start, End: start + 180})
			}
			if timetable := antenna.Timetable(hour, contacts); n == 0 {
				s.do(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: timetable}})
			} else {
				authority(n).Append(s.logs, msg.Encode(&msg.Notice{About: &msg.Notice_Timetable{Timetable: timetable}}))
			}
		}
	}
	s.hear()
	s.tick()
	return s
}

func (s *siege) do(command *ledger.Command) ledger.Result {
	outcome := s.Apply(s.store, &ledger.Batch{Now: s.world.now, Commands: []*ledger.Command{command}})
	if outcome.Results[0].Err != nil || len(outcome.Incidents) > 0 {
		s.world.t.Fatalf("%v %v", outcome.Results[0].Err, outcome.Incidents)
	}
	return outcome.Results[0]
}

func (s *siege) tick() {
	s.do(&ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: 5, Surveyed: true}}})
}

func (s *siege) hearings(n int) (commands []*ledger.Command) {
	for after, _ := authority(n).End(s.store); ; {
		chunk := authority(n).Publish(s.logs, s.Charter(), s.world.keys.Nations[n], after, 0)
		if len(chunk.Entries) == 0 {
			return commands
		}
		commands = append(commands, &ledger.Command{Does: &ledger.Command_Hear{Hear: &ledger.Hear{Nation: int32(n), Chunk: chunk, Checked: true}}})
		after += uint64(len(chunk.Entries))
	}
}

func (s *siege) hear() {
	for n := 1; n < len(s.Charter().Nations); n++ {
		for _, command := range s.hearings(n) {
			s.do(command)
		}
	}
	for len(s.sent) > 0 {
		s.do(s.collection())
	}
}

// collection returns the largest command that a leader would make of the next deeds.
func (s *siege) collection() *ledger.Command {
	some := min(len(s.sent), 512)
	collect := &ledger.Collect{Grounds: s.sent[:some]}
	s.sent = s.sent[some:]
	return &ledger.Command{Does: &ledger.Command_Collect{Collect: collect}}
}

// deed numbers a loan and sends it. Its signature is never checked.
func (s *siege) deed(giver int, d *msg.Deed) *msg.DeedID {
	s.deeds[giver]++
	chain := [2]int64{int64(giver), d.Hour}
	d.Id, d.After, d.Loan = &msg.DeedID{Giver: int32(giver), Mandate: 1, Number: s.deeds[giver]}, s.last[chain], true
	s.last[chain] = d.Id
	s.sent = append(s.sent, &msg.Signed{Body: msg.Encode(d), Signature: make([]byte, 64)})
	return d.Id
}

// scraps has nation 2 borrow all of the nation's seconds, and give back every other one. It does
// so after many deeds with long lists of credits, so that no contact has room for the proof.
func (s *siege) scraps(hours int64) {
	for hour := s.hour; hour < s.hour+hours; hour++ {
		own := s.Free(0, hour).Time
		lent := s.do(&ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Id: fmt.Sprint(hour), Receiver: 2, Hour: hour, Seconds: own.Len()}}}).Deed
		credits := []*msg.DeedID{{Mandate: 1, Number: lent.ID.Number}}
		for range 100 {
			credits = append(credits, s.deed(1, &msg.Deed{Receiver: 2, Hour: hour, EnergyJ: 1}))
		}
		for range 100 {
			s.deed(2, &msg.Deed{Hour: hour, EnergyJ: 1, FundedBy: credits})
		}
		back := &msg.Deed{Hour: hour, FundedBy: credits}
		for run := range s.Book().Tenures(0, escrow.Hour(hour)) {
			for second := run.Start; second < run.End && run.Holder == 2; second += 2 {
				back.Time = append(back.Time, &msg.Seconds{OffsetS: uint32(second % hourS), LengthS: 1, Epoch: run.Epoch + 1})
			}
		}
		s.deed(2, back)
	}
}

// loans has every partner lend the nation fifty small loans, as for orders with exact ranges.
func (s *siege) loans(hour int64) {
	for n := 1; n < len(s.Charter().Nations); n++ {
		for _, run := range s.Book().Held(0, hour, n)[:25] {
			for start := run.Start; start < min(run.Start+10, run.End-3); start += 5 {
				s.deed(n, &msg.Deed{Hour: hour, EnergyJ: 600 + start%50, StorageMb: 300, Time: []*msg.Seconds{{OffsetS: uint32(start % hourS), LengthS: 3, Epoch: 1}}})
			}
		}
		s.do(&ledger.Command{Does: &ledger.Command_Settle{Settle: &ledger.Settle{Asked: []*ledger.Asked{{Lender: int32(n), Hour: hour}}}}})
	}
	s.hear()
}

func (s *siege) order(r *ledger.Request) *ledger.Order {
	s.orders++
	r.Id, r.Acknowledge = fmt.Sprint(s.orders), ledger.Request_IN_TURN
	return s.do(&ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: r}}}).Order
}

// queue saves orders that wait for more energy than the nation has, and then lets partners do
// their worst. Each retry of those orders then tries every contact of the next three days.
func (s *siege) queue(orders int) {
	for range orders {
		s.order(&ledger.Request{DurationS: 1, EnergyJ: s.Charter().Share(0, 0, 0).EnergyJ + 50, Queue: true})
	}
	s.scraps(siegeHours)
}

// Allocations stand for work here, because they are the same on any machine, however busy.
func TestATickTriesOnlyAFewCostlyOrdersAndStillGoesRoundTheQueue(t *testing.T) {
	const costly = 30
	s := newSiege(t)
	s.queue(costly)
	last := s.order(&ledger.Request{NotAfter: s.world.now + hourS, DurationS: 1, Queue: true, EnergyJ: 100_000})
	if last.State != msg.State_QUEUED {
		t.Fatalf("the last order is %v %v", last.State, last.Reason)
	}
	s.hear()
	one := testing.AllocsPerRun(1, func() { s.Place(ledger.Archive{Reader: s.store}.Find("1").Request, nil) })
	if tick := testing.AllocsPerRun(1, s.tick); tick > 4*one {
		t.Errorf("a tick did %.0f times the work of one order", tick/one)
	}
	s.world.now += hourS
	for range costly + 1 {
		s.tick()
	}
	if _, _, queued := s.Counts(); queued != costly {
		t.Errorf("%d orders are queued; want the last to have expired, and no other", queued)
	}
}

func BenchmarkUnderSiege(b *testing.B) {
	s := newSiege(b)
	s.scraps(siegeHours)
	b.Run("hearing", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			fresh := newSiege(b)
			fresh.scraps(4)
			chunk := fresh.collection()
			b.StartTimer()
			fresh.do(chunk)
		}
	})
	s.hear()
	b.Run("order", func(b *testing.B) {
		for b.Loop() {
			if o := s.order(&ledger.Request{DurationS: 1, EnergyJ: s.Charter().Share(0, 0, 0).EnergyJ + 50}); o.Start != 0 {
				b.Fatal("it was granted")
			}
		}
	})
	b.Run("certificates", func(b *testing.B) {
		vote := s.world.accord.Sign(s.world.keys.Nations[2], &msg.Vote{Voter: 2, Motion: &msg.Motion{Mandate: 1}})
		notice := msg.Encode(&msg.Notice{About: &msg.Notice_Certificate{Certificate: &msg.Certificate{Votes: slices.Repeat([]*msg.Signed{vote}, 14)}}})
		for b.Loop() {
			for range 200 {
				authority(2).Append(s.logs, notice)
			}
			b.StopTimer()
			commands := s.hearings(2)
			for _, command := range commands {
				command.GetHear().Screened = ledger.Screen(s.Charter(), s.Mandates(), 2, command.GetHear().Chunk)
			}
			b.StartTimer()
			s.Apply(s.store, &ledger.Batch{Now: s.world.now, Commands: commands})
		}
	})
	s = newSiege(b)
	s.queue(300)
	s.hear()
	b.Run("tick", func(b *testing.B) {
		for b.Loop() {
			s.tick()
		}
	})
}

// An honest hour with 300 loans, most of which the nation's orders have used.
func BenchmarkAmongManyLoans(b *testing.B) {
	s := newSiege(b)
	hour := s.hour + 2
	s.loans(hour)
	request := func() *ledger.Request {
		return &ledger.Request{NotBefore: hour * hourS, NotAfter: (hour + 1) * hourS, DurationS: 3, EnergyJ: 600, StorageMb: 300}
	}
	for s.order(request()).Start != 0 {
	}
	b.Logf("%d deeds, %d orders", len(s.Book().Deeds(0, hour)), s.orders-1)
	slot, claimed := escrow.Slot{Hour: hour}, s.Claimed(0, hour)
	small := request()
	small.EnergyJ, small.StorageMb = 0, 0
	for name, work := range map[string]func(){
		"place": func() { s.Place(small, nil) },
		"held":  func() { s.Book().Held(0, hour, 0) },
		"free":  func() { s.Free(0, hour) },
		"proof": func() { s.Book().Proof(0, slot, claimed.Time, s.Book().Backing(0, slot, claimed.Budget), nil) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				work()
			}
		})
	}
}

// A ruling bears on every order that is not sealed yet.
func BenchmarkRulingAmongManyOrders(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		s := newSiege(b)
		for i := range int64(30_000) {
			s.order(&ledger.Request{NotBefore: s.world.now + (6+i%64)*hourS, DurationS: 1})
		}
		certificate := new(msg.Certificate)
		for voter := range s.Charter().Majority() {
			vote := &msg.Vote{Motion: &msg.Motion{Kind: msg.Motion_REVOKE, Nation: 6, Mandate: 1}, Voter: int32(voter), LastHour: s.hour + siegeHours}
			certificate.Votes = append(certificate.Votes, s.world.accord.Sign(s.world.keys.Nations[voter], vote))
		}
		b.StartTimer()
		s.do(&ledger.Command{Does: &ledger.Command_Certificate{Certificate: certificate}})
	}
}
