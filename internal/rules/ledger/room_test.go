package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func TestWaitingDeedsFillOnlyTheirGiversRoomAndOnlyUntilTheirHoursPass(t *testing.T) {
	const diskBytes = 1 << 30
	s := newSiege(t, 48)
	missing := make([]*msg.DeedID, escrow.MaxDeeds*len(s.Charter().Nations))
	for i := range missing {
		missing[i] = &msg.DeedID{Giver: 1}
	}
	for slot := int32(0); s.RoomToHear(2, diskBytes) == nil; slot++ {
		if slot == 48 {
			t.Fatal("there is still room")
		}
		for range 32 {
			s.deed(&msg.Deed{Satellite: slot, Hour: s.hour + 2, FundedBy: missing})
		}
		s.must(s.hear())
	}
	s.must(s.RoomToHear(1, diskBytes))
	if len(s.Lacking()) > 0 {
		t.Error("it could bring more as the answer to a fetch")
	}
	if s.reload(s.Charter()); !errors.Is(s.RoomToHear(2, diskBytes), ledger.ErrNoRoom) {
		t.Error("a restart made room")
	}
	s.now += 4 * hourS
	s.tick()
	s.must(s.RoomToHear(2, diskBytes))
}

func TestAPartnersLogFillsOnlyItsOwnPartOfTheDiskUntilItIsForgotten(t *testing.T) {
	const diskBytes = 1 << 20
	s := newSiege(t, 1)
	for range 4 {
		authority(2).Append(s.theirs, make([]byte, diskBytes/4))
	}
	s.must(s.hear())
	s.must(s.RoomToHear(1, diskBytes))
	s.must(s.RoomToHear(2, 2*diskBytes))
	for day := range 8 {
		if s.reload(s.Charter()); !errors.Is(s.RoomToHear(2, diskBytes), ledger.ErrNoRoom) {
			t.Fatalf("there is room on day %d", day)
		}
		s.now += dayS
		s.tick()
	}
	s.must(s.RoomToHear(2, diskBytes))
}

func TestABorrowerOfScrapsUsesUpOnlyItsOwnRoom(t *testing.T) {
	s := newSiege(t, 24)
	var err error
	for slot := 0; err == nil; slot++ {
		if slot == 24*70 {
			t.Fatal("there is still room")
		}
		loan := &ledger.Give{Receiver: 2, Satellite: int32(slot % 24), Hour: s.hour + 1 + int64(slot/24)}
		for second := loan.Hour * hourS; second < (loan.Hour+1)*hourS; second += 2 {
			loan.Time = append(loan.Time, &msg.Span{Start: second, End: second + 1})
		}
		err = s.give(loan).Err
	}
	if s.reload(s.Charter()); !errors.Is(err, ledger.ErrNoRoom) || s.RoomToGive(2) == nil {
		t.Fatalf("the last loan failed with %v, and after a restart: %v", err, s.RoomToGive(2))
	}
	s.must(s.give(&ledger.Give{Receiver: 1, Hour: s.hour + 1, EnergyJ: 1}).Err)
	s.must(s.RoomToHear(0, 1)) // as its partners would judge its deeds
}

func TestATokenFillsOnlyItsOwnRoomWithOrdersThatUseNoQuota(t *testing.T) {
	for _, cancels := range []bool{false, true} {
		s := newSiege(t, 1)
		ledger.TakeTokensRoom(s.Ledger, 64<<10)
		order := func(by string, i int, fits bool) ledger.Result {
			r := &ledger.Request{Id: fmt.Sprint(by, i), DurationS: 1, EnergyJ: 1}
			if !fits {
				r.EnergyJ = s.Charter().Satellites[0].Budget.EnergyJ
			}
			return s.submit(by, r)
		}
		var sent int
		var err error
		for ; err == nil && sent < 1000; sent++ {
			if err = order("flood", sent, cancels).Err; err == nil && cancels {
				s.must(s.do(&ledger.Command{By: "flood", Does: &ledger.Command_Cancel{Cancel: fmt.Sprint("flood", sent)}}).Err)
			}
		}
		archive := ledger.Archive{Reader: s.saved}
		if !errors.Is(err, ledger.ErrNoRoomForToken) || !strings.Contains(err.Error(), "flood") || archive.Find(fmt.Sprint("flood", sent-1)) != nil {
			t.Fatalf("after %d orders: %v", sent, err)
		}
		s.must(order("flood", 0, cancels).Err) // a retry still gets its answer
		s.must(order("other", 0, false).Err)
		if !cancels {
			s.must(order("flood", sent, true).Err)
		}
	}
}

// Nation 2 has a small deed that waits in each slot, and answers each fetch with large ones of its accomplice's.
func TestFetchedDeedsFillOnlySoMuchMemory(t *testing.T) {
	const mostBytes = nations*64<<20 + 1<<20
	w := newWorld(t)
	l, saved, number := w.nations[0].Ledger, w.nations[0].store, uint64(1)
	var scraps []*msg.Seconds
	for second := range uint32(hourS) {
		scraps = append(scraps, &msg.Seconds{OffsetS: second, LengthS: 1, Epoch: 1})
	}
	for hour := w.start / hourS; hour < w.start/hourS+72; hour++ {
		fetched := &ledger.Fetched{Checked: true}
		for range 7 {
			number++
			fetched.Deeds = append(fetched.Deeds, &msg.Signed{Body: msg.Encode(&msg.Deed{
				Id: &msg.DeedID{Giver: 1, Mandate: 1, Number: number}, After: &msg.DeedID{Giver: 1, Mandate: 1, Number: number - 1}, Hour: hour, Time: scraps,
			})})
		}
		l.Apply(saved, &ledger.Batch{Now: w.now, Commands: []*ledger.Command{{Does: &ledger.Command_Fetched{Fetched: fetched}}}})
	}
	// One liar can fill its room at every other nation, and have their deeds rest on all that.
	if bytes := l.Book().Weight(1, 0); bytes > mostBytes || bytes < (nations-1)*64<<20 {
		t.Errorf("one nation's deeds take %d MiB", bytes>>20)
	}
}

func TestARoomIsFullForAsLongAsTheRetentionThatIsInForce(t *testing.T) {
	for _, days := range []struct{ was, is int64 }{{3650, 10}, {10, 20}} {
		s := newSiege(t, 1)
		retain := func(days int64) {
			s.must(s.do(&ledger.Command{Does: &ledger.Command_Policy{Policy: &ledger.Policy{RetentionS: days * dayS}}}).Err)
		}
		retain(days.was)
		s.deed(&msg.Deed{Hour: s.hour, EnergyJ: 1})
		s.must(s.hear())
		retain(days.is)
		for day := int64(1); day <= days.is+5; day++ {
			s.now += dayS
			s.tick()
			if full := s.RoomToHear(2, 1) != nil; !full && day <= days.is || full && day == days.is+5 {
				t.Fatalf("%+v: on day %d, the deed is counted: %v", days, day, full)
			}
		}
	}
}

// In journal/scale.md, each of three hungry nations had some 1,100 deeds an hour from each lender.
func TestALongCrisisInALargeAccordUsesUpNoRoom(t *testing.T) {
	c, _, err := charter.Reference(charter.Size{Nations: 32, Satellites: 250})
	if err != nil {
		t.Fatal(err)
	}
	s := &siege{T: t, saved: store.NewMemory(), now: c.Start.Unix()}
	s.reload(c)
	s.tick()
	for i := range int64(3 * 1100 * 12) {
		s.now = c.Start.Unix() + i*hourS/(3*1100)
		if err := s.give(&ledger.Give{Receiver: int32(1 + i%3), Satellite: int32(i % 250), Hour: s.now/hourS + 12, EnergyJ: 1}).Err; err != nil {
			t.Fatalf("in hour %d: %v", (s.now-c.Start.Unix())/hourS, err)
		}
	}
}

func TestANewKeyBringsARoomThatTheThiefHasNotFilled(t *testing.T) {
	w := newWorld(t)
	w.must(w.give(0, &ledger.Give{Receiver: 1, Hour: w.start / hourS, EnergyJ: 1}).Err)
	w.must(w.hear(1, 0, false))
	var diskBytes int64
	for w.nations[1].RoomToHear(0, diskBytes+1) != nil {
		diskBytes++
	}
	w.carry(w.motion(msg.Motion_REVOKE, 0))
	if w.nations[1].RoomToHear(0, diskBytes) == nil {
		t.Error("a revocation made room")
	}
	w.carry(w.motion(msg.Motion_GRANT, 0))
	w.must(w.nations[1].RoomToHear(0, diskBytes))
}

// The thief has filled nation 0's room at nation 2. The nation's deed under its new key then waits there for nation 1's.
func TestANewKeysRoomServesForFetchingToo(t *testing.T) {
	w := newWorld(t)
	w.replaceKey()
	l, saved, hour := w.nations[2].Ledger, w.nations[2].store, w.start/hourS
	var scraps []*msg.Seconds
	for second := range uint32(hourS) {
		scraps = append(scraps, &msg.Seconds{OffsetS: second, LengthS: 1, Epoch: 1})
	}
	take := func(d *msg.Deed) {
		d.FundedBy, d.Receiver = []*msg.DeedID{{Giver: 1, Mandate: 1, Number: 1}}, 2
		fetched := &ledger.Fetched{Checked: true, Deeds: []*msg.Signed{{Body: msg.Encode(d)}}}
		l.Apply(saved, &ledger.Batch{Now: w.now, Commands: []*ledger.Command{{Does: &ledger.Command_Fetched{Fetched: fetched}}}})
	}
	for i := range int64(150) {
		take(&msg.Deed{Id: &msg.DeedID{Mandate: 1, Number: uint64(i + 1)}, Hour: hour + 1 + i%70, Time: scraps})
	}
	take(&msg.Deed{Id: &msg.DeedID{Mandate: 2, Number: 1}, Hour: hour, EnergyJ: 1})
	w.must(l.RoomToHear(0, 1<<30))
	if l.Book().Weight(0, 2) < 64<<20 || !slices.Contains(l.Lacking(), ledger.Lack{Slot: escrow.Slot{Hour: hour}}) {
		t.Errorf("with %d MiB of its deeds, the nation's log is read, but nothing is fetched for it", l.Book().Weight(0, 2)>>20)
	}
}

func TestAPartnersWordOnArrivalsIsKeptOnlyForHoursThatCanHaveDeeds(t *testing.T) {
	s := newSiege(t, 1)
	s.now += 400 * dayS
	s.tick()
	now := s.now / hourS
	for hour, want := range map[int64]bool{s.hour: false, now: true, now + 500: false} {
		heard := &msg.Heard{Arrivals: []*msg.Arrival{{Hour: hour, Deed: 1}}}
		authority(2).Append(s.theirs, msg.Encode(&msg.Notice{About: &msg.Notice_Heard{Heard: heard}}))
		s.must(s.hear())
		if kept := !(ledger.Archive{Reader: s.saved}).InTransit(&escrow.Deed{ID: escrow.DeedID{Number: 1}, Receiver: 2, Hour: hour}); kept != want {
			t.Errorf("its word on hour %+d is kept: %t", hour-now, kept)
		}
	}
}
