package station

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"accord.example/boreal/internal/lab/seeds"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// The contact carries 400,000 bytes: 200,000 for nation 0, and 100,000 each for the others.
const start, cutoff, end = 3000, 2910, 3114

var timetable = &msg.Timetable{Contacts: []*msg.Contact{{Start: start, End: end}}}

func draftCharter(t testing.TB) *charter.Charter {
	c, err := charter.Draft(charter.Size{Nations: 3, Stations: 3, Satellites: 6, Shares: []int64{2, 1, 1}})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func scheduled(t *testing.T) *Planner {
	p := NewPlanner(draftCharter(t), 0, 0, nil)
	expect(t, p.Timetable(0, timetable), nil)
	return p
}

func booking(version uint64, bytes int) *wire.Booking {
	return &wire.Booking{ContactStart: start, Version: version, Segment: &msg.Signed{Body: make([]byte, bytes)}}
}

func expect(t *testing.T, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

// expectSealed takes each plan as nation/version for what is in it, then "late" if it is.
func expectSealed(t *testing.T, p *Planner, now int64, want string) {
	t.Helper()
	var got [][]string
	for _, plan := range p.Seal(now) {
		var words []string
		for _, b := range plan.In {
			words = append(words, fmt.Sprintf("%d/%d", b.Nation, b.Version))
		}
		if plan.Late {
			words = append(words, "late")
		}
		got = append(got, words)
	}
	if fmt.Sprint(got) != want {
		t.Fatalf("at %d it sealed %v, want %s", now, got, want)
	}
}

func TestTheCutoffSealsTheNewestVersionsAndWaitsForNobody(t *testing.T) {
	p := NewPlanner(draftCharter(t), 0, 0, nil)
	expect(t, p.Book(0, 1, booking(2, 100)), nil)
	expect(t, p.Timetable(0, timetable), nil)
	expect(t, p.Book(0, 1, booking(1, 100)), nil)
	expect(t, p.Book(0, 0, booking(1, 100)), nil)
	expect(t, p.Book(0, 0, booking(7, 200)), nil)
	if next, _ := p.Next(); next != cutoff {
		t.Fatalf("the next cutoff is %d, want %d", next, cutoff)
	}
	expectSealed(t, p, cutoff-1, "[]")
	expectSealed(t, p, cutoff, "[[1/2 0/7]]")
	expect(t, p.Book(cutoff, 2, booking(1, 100)), ErrTooLate)
	expect(t, p.Timetable(cutoff, timetable), nil)
	expectSealed(t, p, start, "[]")
}

func TestAPlanThatAWrongClockSealedEarlyIsOpenedAgain(t *testing.T) {
	p := scheduled(t)
	expect(t, p.Book(0, 0, booking(1, 100)), nil)
	expectSealed(t, p, cutoff, "[[0/1]]")
	const setRightTo = cutoff - 2000
	expectSealed(t, p, setRightTo, "[]")
	expect(t, p.Book(setRightTo, 0, booking(2, 100)), nil)
	if next, _ := p.Next(); next != cutoff {
		t.Fatalf("the next cutoff is %d, want %d", next, cutoff)
	}
	expectSealed(t, p, cutoff, "[[0/2]]")
}

func TestLeftoversGoToTheLeastGreedy(t *testing.T) {
	p := scheduled(t)
	expect(t, p.Book(0, 1, booking(1, 190_000)), nil)
	expect(t, p.Book(0, 0, booking(1, 210_000)), nil)
	expect(t, p.Book(0, 2, booking(1, 1000)), nil)
	expectSealed(t, p, cutoff, "[[2/1 0/1]]")

	// Each may reply with its share of the 189,000 bytes that are left.
	reply := func(now int64, nation, bytes int) error {
		defer p.NextReply(timetable.Contacts[0])
		return p.Reply(now, timetable.Contacts[0], nation, booking(0, bytes).Segment)
	}
	expect(t, reply(start-1, 1, 1), ErrNoContact)
	expect(t, reply(start, 1, 47_250), nil)
	expect(t, reply(start, 1, 1), ErrNoRoom)
	expect(t, reply(start, 2, 47_250), nil)
}

func TestAShareIsSafeFromOtherOwners(t *testing.T) {
	c := draftCharter(t)
	seeds.Check(t, func(t *rapid.T) {
		bookings := map[int]*wire.Booking{}
		for nation := range 3 {
			bookings[nation] = booking(1, 1000*rapid.IntRange(1, 450).Draw(t, "kilobytes"))
		}
		plan := deal(c, timetable.Contacts[0], bookings, false)
		var total int64
		for _, b := range plan.In {
			total += b.bytes()
		}
		fitsShare := func(b Booked) bool { return b.bytes() <= 100_000*c.Nations[b.Nation].Share }
		if total > 400_000 || len(plan.In)+len(plan.Out) != 3 || slices.ContainsFunc(plan.Out, fitsShare) {
			t.Fatalf("%d bytes go up in %d segments, and %d are left out", total, len(plan.In), len(plan.Out))
		}
	})
}

func TestAFloodOfBookingsFillsOnlyItsOwnersRoom(t *testing.T) {
	p := scheduled(t)
	for i := range int64(maxBookings + 1) {
		b := booking(1, 1)
		b.ContactStart = end + i
		if err := p.Book(0, 1, b); (i == maxBookings) != errors.Is(err, ErrNoRoom) {
			t.Fatalf("booking %d: %v", i, err)
		}
	}
	expect(t, p.Book(0, 2, booking(1, 100)), nil)
	expectSealed(t, p, cutoff, "[[2/1]]")
	if p.Seal(24 * hourS); len(p.slots) != 0 || p.waiting[1] != (load{}) {
		t.Errorf("a day later it still has %d slots, and nation 1 has %v", len(p.slots), p.waiting[1])
	}
}

func TestAStationThatWasDownSealsLate(t *testing.T) {
	before := scheduled(t)
	expect(t, before.Book(0, 1, booking(1, 100)), nil)
	disk := before.Unsaved()

	kept := NewPlanner(before.charter, 0, start, disk)
	kept.Excuse(start)
	expectSealed(t, kept, start, "[[1/1 late]]")
	expect(t, kept.Book(start, 2, booking(1, 200)), nil)
	expectSealed(t, kept, start, "[[1/1 2/1 late]]")

	empty := NewPlanner(before.charter, 0, start, nil)
	expect(t, empty.Timetable(start, timetable), nil)
	expectSealed(t, empty, start, "[[late]]")
	expect(t, empty.Book(start, 1, booking(1, 100)), nil)
	expectSealed(t, empty, start, "[[1/1 late]]")

	old := NewPlanner(before.charter, 0, 24*hourS, disk)
	maps.Copy(disk, old.Unsaved())
	if maps.DeleteFunc(disk, func(_ string, value []byte) bool { return value == nil }); len(disk) != 0 {
		t.Errorf("%d records that are of no use stay on the disk", len(disk))
	}
}

// FuzzOwner checks that nothing which nation 1 sends, or the disk holds in its
// name, keeps nation 2 out of a plan.
func FuzzOwner(f *testing.F) {
	c := draftCharter(f)
	f.Add(msg.Encode(booking(1, 10)), msg.Encode(timetable))
	f.Add(msg.Encode(&wire.Booking{Satellite: -1, ContactStart: -1 << 63}), msg.Encode(&msg.Contact{Start: -1 << 63, End: 1<<63 - 1}))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		p := NewPlanner(c, 0, 0, map[string][]byte{bookingPrefix + "1/": first, "contact/": second})
		b, other := new(wire.Booking), new(msg.Timetable)
		if b.UnmarshalVT(first) == nil {
			_ = p.Book(0, 1, b)
		}
		if other.UnmarshalVT(second) == nil {
			_ = p.Timetable(0, other)
		}
		expect(t, p.Timetable(0, timetable), nil)
		expect(t, p.Book(0, 2, booking(1, 100_000)), nil)
		plans := p.Seal(cutoff)
		if len(plans) != 1 || !slices.ContainsFunc(describe(plans[0].In), func(s LoggedSegment) bool { return s.Nation == 2 }) {
			t.Fatalf("nation 2 is not in %v", plans)
		}
	})
}

func TestLargerSegmentsGoUpOnlyInWhatOthersLeave(t *testing.T) {
	offer := func(bytes, largerBytes int) *wire.Booking {
		b := booking(1, bytes)
		b.Larger = booking(1, largerBytes).Segment
		return b
	}
	p := scheduled(t)
	expect(t, p.Book(0, 0, booking(1, 50_000)), nil)
	expect(t, p.Book(0, 1, offer(90_000, 170_000)), nil)
	expect(t, p.Book(0, 2, offer(80_000, 140_000)), nil)
	var sent []string
	for _, b := range p.Seal(cutoff)[0].In {
		sent = append(sent, fmt.Sprintf("%d:%d", b.Nation, b.bytes()))
	}
	// Both larger ones would leave less than a quarter of the 400,000 bytes.
	if got, want := fmt.Sprint(sent), "[0:50000 1:90000 2:140000]"; got != want {
		t.Errorf("it sends %s, want %s", got, want)
	}
	if p.Seal(24 * hourS); p.waiting[1] != (load{}) {
		t.Errorf("a day later nation 1 is still charged %v", p.waiting[1])
	}
}

// A station that was down until after the cutoff gets its bookings one by one, and seals after
// each. Nation 2's share of the contact is 100,000 bytes.
func TestAShareIsSafeFromOtherOwnersAtAStationThatWasDown(t *testing.T) {
	greedy := booking(1, 1)
	greedy.Larger = booking(1, 300_000).Segment
	for name, c := range map[string]struct {
		first *wire.Booking // nation 0's
		bytes int           // nation 2's
	}{
		"both fill their shares":   {booking(1, 200_000), 100_000},
		"the other one wants more": {greedy, 30_000},
	} {
		p := NewPlanner(draftCharter(t), 0, cutoff+1, nil)
		expect(t, p.Timetable(cutoff+1, timetable), nil)
		expect(t, p.Book(cutoff+1, 0, c.first), nil)
		// What the first plan holds may be on the antenna before anyone else has booked.
		if bytes := p.Seal(cutoff + 1)[0].In[0].bytes(); bytes > 200_000 {
			t.Errorf("%s: nation 0 is given %d bytes, though others have yet to book", name, bytes)
		}
		err := p.Book(cutoff+1, 2, booking(1, c.bytes))
		plans := p.Seal(cutoff + 1)
		if len(plans) != 1 || !slices.ContainsFunc(plans[0].In, func(b Booked) bool { return b.Nation == 2 }) {
			t.Errorf("%s: nation 2's %d bytes don't go up: %v", name, c.bytes, err)
		}
	}
}

func TestAnOwnerThatBooksAgainDuringAContactGoesLast(t *testing.T) {
	p := NewPlanner(draftCharter(t), 0, start, nil)
	expect(t, p.Timetable(start, timetable), nil)
	expect(t, p.Book(start, 0, booking(1, 10)), nil)
	expect(t, p.Book(start, 2, booking(1, 100_000)), nil)
	flown, sent := newPass(p.Seal(start)[0]), map[int]*msg.Signed{}
	flown.next(sent)
	expect(t, p.Book(start, 0, booking(2, 20)), nil)
	flown.revise(p.Seal(start)[0])
	if first, second := flown.next(sent), flown.next(sent); first.WireBytes() != 100_000 || second.WireBytes() != 20 {
		t.Errorf("it sent %d bytes, and then %d", first.WireBytes(), second.WireBytes())
	}
}

func TestSettingTheClockBackRevivesNoContactThatWasWithdrawn(t *testing.T) {
	for want, withdrawn := range map[string]bool{"[[1/1]]": false, "[]": true} {
		p := NewPlanner(draftCharter(t), 0, end, scheduled(t).Unsaved())
		if withdrawn {
			expect(t, p.Timetable(end, new(msg.Timetable)), nil)
		}
		p.SetBack(0)
		expect(t, p.Book(0, 1, booking(1, 100)), nil)
		expectSealed(t, p, cutoff, want)
	}
}
