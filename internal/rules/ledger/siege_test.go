package ledger_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A siege is nation 0's ledger, and nation 2's log with whatever a test puts there.
type siege struct {
	*ledger.Ledger
	*testing.T
	keys          *charter.Keyring
	saved, theirs *store.Memory
	now, hour     int64
	deeds         uint64
	incidents     []ledger.Incident
}

func newSiege(t *testing.T, satellites int) *siege {
	c, keys, err := charter.Reference(charter.Size{Satellites: satellites})
	if err != nil {
		t.Fatal(err)
	}
	s := &siege{T: t, keys: keys, saved: store.NewMemory(), theirs: store.NewMemory(), now: c.Start.Unix(), hour: c.Start.Unix() / hourS}
	s.reload(c)
	s.tick()
	for hour := s.hour; hour <= s.hour+72; hour++ {
		contacts := []*msg.Contact{{Start: hour*hourS + 300, End: hour*hourS + 310}}
		s.must(s.do(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: hour, Contacts: contacts}}}).Err)
	}
	return s
}

func (s *siege) must(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

func (s *siege) reload(c *charter.Charter) {
	var err error
	s.Ledger, err = ledger.Load(c, 0, s.saved)
	s.must(err)
}

func (s *siege) do(command *ledger.Command) ledger.Result {
	outcome := s.Apply(s.saved, &ledger.Batch{Now: s.now, Commands: []*ledger.Command{command}})
	s.incidents = append(s.incidents, outcome.Incidents...)
	return outcome.Results[0]
}

func (s *siege) tick() {
	s.do(&ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: 5, Probed: true}}})
}

func (s *siege) give(g *ledger.Give) ledger.Result {
	return s.do(&ledger.Command{Does: &ledger.Command_Give{Give: g}})
}

func (s *siege) submit(by string, r *ledger.Request) ledger.Result {
	return s.do(&ledger.Command{By: by, Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: r}}})
}

func (s *siege) deed(d *msg.Deed) *msg.DeedID {
	s.deeds++
	d.Id = &msg.DeedID{Giver: 2, Mandate: escrow.FirstMandate, Number: s.deeds}
	signed := msg.Accord(s.Charter().Fingerprint()).Sign(s.keys.Nations[2], d)
	authority(2).Append(s.theirs, msg.Encode(&msg.Notice{About: &msg.Notice_Deed{Deed: signed}}))
	return d.Id
}

// hear takes in nation 2's log, up to the first chunk that is refused.
func (s *siege) hear() error {
	for {
		after, _ := authority(2).End(s.saved)
		chunk := authority(2).Publish(s.theirs, s.Charter(), s.keys.Nations[2], after, 0)
		if len(chunk.Entries) == 0 {
			return nil
		}
		if err := s.do(&ledger.Command{Does: &ledger.Command_Hear{Hear: &ledger.Hear{Nation: 2, Chunk: chunk, Checked: true}}}).Err; err != nil {
			return err
		}
	}
}

// tinyContacts has nation 2 publish some contacts of one second in each hour.
func (s *siege) tinyContacts(each int64) {
	var stations []int32
	for i, station := range s.Charter().Stations {
		if station.Nation == 2 {
			stations = append(stations, int32(i))
		}
	}
	for hour := s.hour; hour <= s.hour+73; hour++ {
		fake := &msg.Timetable{Hour: hour}
		for i := range each {
			start := hour*hourS + i*hourS/each
			fake.Contacts = append(fake.Contacts, &msg.Contact{Station: stations[int(i)%len(stations)], Start: start, End: start + 1})
		}
		authority(2).Append(s.theirs, msg.Encode(&msg.Notice{About: &msg.Notice_Timetable{Timetable: fake}}))
	}
}

// scraps has nation 2 borrow all the nation's seconds on a satellite, and give them back one by one.
// Before that it makes some wordy deeds, so that no short contact has room for the proof.
func (s *siege) scraps(wordy int) {
	for hour := s.hour; hour <= s.hour+72; hour++ {
		own := s.Free(0, hour).Time
		var credits []*msg.DeedID
		for i := range wordy + 1 {
			lent := s.give(&ledger.Give{Id: fmt.Sprint(hour, "-", i), Receiver: 2, Hour: hour, EnergyJ: 1, Seconds: s.Free(0, hour).Time.Len()})
			s.must(lent.Err)
			// Nobody checks these signatures.
			signatures := []*ledger.Signature{{Deed: lent.Deed.ID.Number, Signature: []byte{1}, Countersignatures: []byte{1}}}
			s.do(&ledger.Command{Does: &ledger.Command_Publish{Publish: &ledger.Publish{Signatures: signatures}}})
			credits = append(credits, &msg.DeedID{Mandate: escrow.FirstMandate, Number: lent.Deed.ID.Number})
		}
		var last *msg.DeedID
		for range wordy {
			last = s.deed(&msg.Deed{Hour: hour, EnergyJ: 1, After: last, FundedBy: credits})
		}
		back := &msg.Deed{Hour: hour, EnergyJ: 10, After: last, FundedBy: credits}
		for _, run := range own {
			for second := run.Start; second < run.End; second++ {
				back.Time = append(back.Time, &msg.Seconds{OffsetS: uint32(second % hourS), LengthS: 1, Epoch: 2})
			}
		}
		s.deed(back)
	}
}

// allocatedKiB stands for work, because it is the same on any machine, however busy.
func allocatedKiB(work func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return (after.TotalAlloc - before.TotalAlloc) >> 10
}

func TestScrapsAndTinyContactsDoNotStallAnOrder(t *testing.T) {
	for _, attack := range []struct{ contacts, wordy, incidents int }{{1800, 20, 1}, {4, 100, 0}} {
		s := newSiege(t, 240)
		s.tinyContacts(int64(attack.contacts))
		s.scraps(attack.wordy)
		s.must(s.hear())
		if min(len(s.incidents), 1) != attack.incidents {
			t.Errorf("%+v: the incidents are %v", attack, s.incidents)
		}
		began, request := time.Now(), &ledger.Request{Id: "x", NotBefore: (s.hour + 1) * hourS, DurationS: 1, EnergyJ: 1, Queue: true}
		if kiB := allocatedKiB(func() { s.must(s.submit("", request).Err) }); kiB > 4<<10 {
			t.Errorf("%+v: one order took %d KiB and %v", attack, kiB, time.Since(began))
		}
	}
}

func TestATickTriesOnlyAFewCostlyOrdersAndStillGoesRoundTheQueue(t *testing.T) {
	const costly = 60
	s := newSiege(t, 2)
	share := s.Charter().Share(0, 0).EnergyJ
	for i := range costly { // they wait for energy, which nation 2 then gives
		s.must(s.submit("", &ledger.Request{Id: fmt.Sprint(i), DurationS: 1, EnergyJ: share + 1, Queue: true}).Err)
	}
	s.must(s.submit("", &ledger.Request{Id: "last", DurationS: 1, EnergyJ: s.Charter().Satellites[0].Budget.EnergyJ, NotAfter: s.now + 900, Queue: true}).Err)
	s.tinyContacts(4)
	s.scraps(100)
	s.must(s.hear())
	if _, _, queued := s.Counts(); queued != costly+1 || len(s.incidents) > 0 {
		t.Fatalf("%d orders are queued, and the incidents are %v", queued, s.incidents)
	}
	s.now += 900
	for range costly {
		began := time.Now()
		if kiB := allocatedKiB(s.tick); kiB > 4<<10 {
			t.Fatalf("a tick took %d KiB and %v", kiB, time.Since(began))
		}
		if (ledger.Archive{Reader: s.saved}).Find("last").State == msg.State_EXPIRED {
			return
		}
	}
	t.Error("no tick came to the last order")
}

// Desks are turned away on that word.
func TestATickSaysWhetherItHasLeftWorkUndone(t *testing.T) {
	s := newSiege(t, 1)
	for i := range 1500 {
		s.must(s.submit("", &ledger.Request{Id: fmt.Sprint(i), NotBefore: (s.hour + 20) * hourS, DurationS: 1}).Err)
	}
	behind := func() bool {
		outcome := s.Apply(s.saved, &ledger.Batch{Now: s.now, Commands: []*ledger.Command{{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: 5}}}}})
		if !outcome.Ticked {
			t.Fatal("the tick went unnoticed")
		}
		return outcome.Behind
	}
	if behind() {
		t.Error("it is behind while nothing is due")
	}
	if s.now += 60 * hourS; !behind() {
		t.Error("it is not behind while all are due")
	}
	for ticks := 0; behind(); ticks++ {
		if ticks == 20 {
			t.Fatal("it never catches up")
		}
	}
}
