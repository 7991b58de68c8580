package ledger_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"accord.example/boreal/internal/charter"
	"accord.example/boreal/internal/escrow"
	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/msg"
	"accord.example/boreal/internal/store"
)

func TestWaitingDeedsFillOnlyTheirGiversRoomAndOnlyUntilTheirHoursPass(t *testing.T) {
	const diskBytes = 1 << 30
	s := newSiege(t, 24)
	missing := make([]*msg.DeedID, escrow.MaxDeeds*len(s.Charter().Nations))
	for slot := int32(0); s.RoomToHear(2, diskBytes) == nil; slot++ {
		if slot == 24 {
			t.Fatal("there is still room")
		}
		for range 64 {
			s.deed(&msg.Deed{Satellite: slot, Hour: s.hour + 2, FundedBy: missing})
		}
		s.must(s.hear())
	}
	s.must(s.RoomToHear(1, diskBytes))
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

// In docs/scale.md, each of three hungry nations had some 1,100 deeds an hour from each lender.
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
	w.carry(w.motion(msg.Motion_REVOKE, 1, 0))
	if w.nations[1].RoomToHear(0, diskBytes) == nil {
		t.Error("a revocation made room")
	}
	w.carry(w.motion(msg.Motion_GRANT, 1, 0))
	w.must(w.nations[1].RoomToHear(0, diskBytes))
}
