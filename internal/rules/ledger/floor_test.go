package ledger_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/rules/ledger/sovereign"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A lenderLedger is one nation's ledger with several satellites of each kind, all of which pass over its station every hour.
type lenderLedger struct {
	t *testing.T
	*ledger.Ledger
	store    *store.Memory
	now      int64
	hour     escrow.Run // that is borrowed
	requests int
}

func newLender(t *testing.T, hoursAhead int64) *lenderLedger { return newLenderOf(t, 12, hoursAhead) }

func newLenderOf(t *testing.T, satellites int, hoursAhead int64) *lenderLedger {
	c, _, err := charter.Reference(charter.Size{Nations: 7, Stations: 7, Satellites: satellites})
	if err != nil {
		t.Fatal(err)
	}
	f := &lenderLedger{t: t, store: store.NewMemory(), now: c.Start.Unix(), hour: escrow.Hour(c.Start.Unix()/hourS + hoursAhead)}
	if f.Ledger, err = ledger.Load(c, 0, f.store); err != nil {
		t.Fatal(err)
	}
	for hour := f.now / hourS; hour*hourS < f.hour.End; hour++ {
		timetable := &msg.Timetable{Hour: hour}
		for satellite := range int32(len(c.Satellites)) {
			timetable.Contacts = append(timetable.Contacts, &msg.Contact{Satellite: satellite, Start: hour*hourS + 600, End: hour*hourS + 1200})
		}
		f.do(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: timetable}})
	}
	return f
}

func (f *lenderLedger) do(command *ledger.Command) ledger.Result {
	result := f.Apply(f.store, &ledger.Batch{Now: f.now, Commands: []*ledger.Command{command}}).Results[0]
	if err := result.Err; err != nil && !errors.Is(err, sovereign.ErrFloor) && !errors.Is(err, ledger.ErrNotFree) {
		f.t.Fatal(err)
	}
	return result
}

func (f *lenderLedger) lend(satellite int, g *ledger.Give) error {
	g.Receiver, g.Satellite, g.Hour, g.KeepFloor = 1, int32(satellite), f.hour.Start/hourS, g.Id == ""
	return f.do(&ledger.Command{Does: &ledger.Command_Give{Give: g}}).Err
}

func (f *lenderLedger) survey(satellite int) error {
	return f.Survey(1, escrow.Slot{Satellite: satellite, Hour: f.hour.Start / hourS})
}

// room places orders on the satellites of a kind until no more fit, and counts them.
func (f *lenderLedger) room(kind charter.Kind, durationS int64, perS charter.Budget) (placed int) {
	for satellite, model := range f.Charter().Satellites {
		for ; model.Kind == kind; placed++ {
			f.requests++
			request := &ledger.Request{
				Id: fmt.Sprint(f.requests), Satellite: int32(satellite), NotBefore: f.hour.Start, NotAfter: f.hour.End, DurationS: durationS,
				EnergyJ: durationS * perS.EnergyJ, StorageMb: durationS * perS.StorageMB, Acknowledge: ledger.Request_IN_TURN,
			}
			if f.do(&ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request}}}).Order.Start == 0 {
				break
			}
		}
	}
	return placed
}

func TestNoRaidLeavesANationLessThanItsFloor(t *testing.T) {
	every := func(f *lenderLedger, strideS, lengthS int64) (spans []*msg.Span) {
		for start := f.hour.Start; start+lengthS <= f.hour.End; start += strideS {
			spans = append(spans, &msg.Span{Start: start, End: start + lengthS})
		}
		return spans
	}
	// Each raid is made on every satellite, in ever smaller bites.
	for name, raid := range map[string]func(f *lenderLedger, satellite int, bite int64) *ledger.Give{
		"seconds": func(f *lenderLedger, _ int, bite int64) *ledger.Give { return &ledger.Give{Seconds: hourS / bite} },
		"energy": func(f *lenderLedger, satellite int, bite int64) *ledger.Give {
			return &ledger.Give{EnergyJ: f.Charter().Share(satellite, 0).EnergyJ / bite}
		},
		"energy here and storage there": func(f *lenderLedger, satellite int, bite int64) *ledger.Give {
			share, odd := f.Charter().Share(satellite, 0), int64(satellite%2)
			return &ledger.Give{EnergyJ: odd * share.EnergyJ / bite, StorageMb: (1 - odd) * share.StorageMB / bite}
		},
		"single seconds that break up the runs": func(f *lenderLedger, _ int, bite int64) *ledger.Give {
			return &ledger.Give{Time: every(f, 4+bite, 1)}
		},
	} {
		for hoursAhead, part := range map[int64]int{3: 4, 8: 2} {
			for kind, durationS := range map[charter.Kind]int64{charter.Imaging: 6, charter.Relay: 15} {
				perS := map[charter.Kind]charter.Budget{charter.Imaging: {EnergyJ: 200, StorageMB: 100}, charter.Relay: {EnergyJ: 50, StorageMB: 5}}[kind]
				raided := newLender(t, hoursAhead)
				for bite := int64(1); bite <= 64; bite *= 2 {
					for satellite := range raided.Charter().Satellites {
						_ = raided.lend(satellite, raid(raided, satellite, bite))
					}
					raided.now += 70 // so that some loans go by a saved count, and some by a new one
				}
				if left, all := raided.room(kind, durationS, perS), newLender(t, hoursAhead).room(kind, durationS, perS); all == 0 || left < all/part {
					t.Errorf("%s, %d hours ahead: room is left for %d of %d orders of kind %v", name, hoursAhead, left, all, kind)
				}
			}
		}
	}
}

// The imagers make three groups.
func TestARaidOnSeveralGroupsLeavesTheFloorOfTheWholeFleet(t *testing.T) {
	const satellites = 120
	f, perS := newLenderOf(t, satellites, 3), charter.Budget{EnergyJ: 200, StorageMB: 100}
	for bite := int64(1); bite <= 64; bite *= 2 {
		for satellite := range satellites {
			_ = f.lend(satellite, &ledger.Give{EnergyJ: f.Charter().Share(satellite, 0).EnergyJ / bite})
		}
	}
	if left, all := f.room(charter.Imaging, 6, perS), newLenderOf(t, satellites, 3).room(charter.Imaging, 6, perS); left < all/4 || left > all/3 {
		t.Errorf("room is left for %d of %d orders", left, all)
	}
}

// Half of the imagers' lanes are past the hour. That leaves less to keep, and no less to be kept.
func TestTheFloorIsAPartOfTheWholeShareThoughSomeIsOutOfReach(t *testing.T) {
	f, perS := newLender(t, 3), charter.Budget{EnergyJ: 200, StorageMB: 100}
	for satellite := range int32(5) {
		request := &ledger.Request{Id: fmt.Sprint("later", satellite), Satellite: satellite, NotBefore: f.hour.End, DurationS: 1}
		f.do(&ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request}}})
	}
	for bite := int64(1); bite <= 64; bite *= 2 {
		for satellite := range f.Charter().Satellites {
			_ = f.lend(satellite, &ledger.Give{EnergyJ: f.Charter().Share(satellite, 0).EnergyJ / bite})
		}
	}
	if left, all := f.room(charter.Imaging, 6, perS), newLender(t, 3).room(charter.Imaging, 6, perS); left < all/4 {
		t.Errorf("room is left for %d of %d orders", left, all)
	}
}

func TestACrisisCanHaveAllOfOneSatelliteAndAPersonCanGiveTheFloor(t *testing.T) {
	f := newLender(t, 8)
	all := func(satellite int, id string) error {
		free := f.Free(satellite, f.hour.Start/hourS)
		return f.lend(satellite, &ledger.Give{Id: id, Seconds: free.Time.Len(), EnergyJ: free.Budget.EnergyJ, StorageMb: free.Budget.StorageMB})
	}
	satellite := 0
	for ; all(satellite, "") == nil; satellite++ {
	}
	if err := all(satellite, ""); satellite != 5 || !errors.Is(err, sovereign.ErrFloor) {
		t.Fatalf("it lent %d of 10 imagers whole, and then said: %v", satellite, err)
	}
	if err := all(satellite, "by-hand"); err != nil {
		t.Error(err)
	}
}

// The gift would go back, or fall with its giver, and leave the nation nothing. So only the gift itself may be lent on.
func TestAPartnersGiftDoesNotStandInForTheFloor(t *testing.T) {
	w := newWorld(t)
	hour, share := w.now/hourS+3, w.charter.Share(0, 0)
	lend := func(energyJ int64) ledger.Result {
		return w.give(0, &ledger.Give{Receiver: 2, Hour: hour, EnergyJ: energyJ, KeepFloor: true})
	}
	w.must(w.give(1, &ledger.Give{Hour: hour, Seconds: hourS, EnergyJ: share.EnergyJ, StorageMb: share.StorageMB}).Err)
	w.must(w.hear(0, 1, false))
	if err := lend(2 * share.EnergyJ).Err; !errors.Is(err, sovereign.ErrFloor) {
		t.Errorf("a loan of the gift and all its own energy: %v", err)
	}
	w.must(lend(share.EnergyJ / 2).Err)
	if r := lend(share.EnergyJ / 2); r.Err != nil || r.Deed.PassedOn.EnergyJ != share.EnergyJ/2 {
		t.Fatalf("a loan beyond its floor must come wholly out of the gift: %+v, %v", r.Deed, r.Err)
	}
	w.must(w.give(0, &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: share.EnergyJ, Back: true, KeepFloor: true}).Err)
	if err, free := lend(share.EnergyJ/2).Err, w.nations[0].FreeBudget(0, hour); !errors.Is(err, sovereign.ErrFloor) || free.EnergyJ != share.EnergyJ/2 {
		t.Errorf("a loan of the rest of its own energy got %v, and left %d J", err, free.EnergyJ)
	}
	w.compareTwins()
}

// A replica that has just started has no counts cached, and must judge a loan as the others do.
func TestTheFloorsCachedCountsFollowOrdersCancellationsAndLoans(t *testing.T) {
	random, f, binding := rand.New(rand.NewPCG(1, 0)), newLender(t, 3), 0
	for step := range 300 {
		satellite := random.IntN(len(f.Charter().Satellites))
		switch energyJ := random.Int64N(f.Charter().Share(satellite, 0).EnergyJ / 2); random.IntN(4) {
		case 0:
			_ = f.lend(satellite, &ledger.Give{Seconds: 20, EnergyJ: energyJ})
		case 1:
			f.Apply(f.store, &ledger.Batch{Now: f.now, Commands: []*ledger.Command{{Does: &ledger.Command_Cancel{Cancel: fmt.Sprint(random.IntN(step + 1))}}}})
		default:
			f.do(&ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: &ledger.Request{
				Id: fmt.Sprint(step), Satellite: int32(satellite), NotBefore: f.hour.Start - 5 + random.Int64N(hourS), DurationS: 4, EnergyJ: energyJ,
				Acknowledge: []ledger.Request_Acknowledge{ledger.Request_NOW, ledger.Request_IN_TURN}[min(random.IntN(8), 1)],
			}}}})
		}
		f.now += 10
		_ = f.lend(satellite, &ledger.Give{EnergyJ: 1}) // which fills the cache, where a survey only reads it
		restarted, err := *f, error(nil)
		restarted.store = f.store.Clone()
		if restarted.Ledger, err = ledger.Load(f.Charter(), 0, restarted.store); err != nil {
			t.Fatal(err)
		}
		restarted.Apply(restarted.store, &ledger.Batch{Now: f.now}) // it lends nothing before it has been told the time
		got, want := f.survey(satellite), restarted.survey(satellite)
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("step %d: the headroom is %#v, and after a restart %#v", step, got, want)
		} else if got != nil {
			binding++
		}
	}
	if binding < 50 {
		t.Errorf("the floor bound only %d times", binding)
	}
}

// Each ask is for too much of everything, and takes what the floor allows of it.
func TestNoRunOfPartLoansLeavesANationLessThanItsFloor(t *testing.T) {
	for seed := range uint64(6) {
		for kind, perS := range map[charter.Kind]charter.Budget{charter.Imaging: {EnergyJ: 200, StorageMB: 100}, charter.Relay: {EnergyJ: 50, StorageMB: 5}} {
			random, f := rand.New(rand.NewPCG(seed, 0)), newLender(t, 8)
			for range 150 {
				g := &ledger.Give{EnergyJ: random.Int64N(20000), StorageMb: random.Int64N(5000)}
				for start := f.hour.Start + random.Int64N(hourS); start < f.hour.End; start += 1 + random.Int64N(200) {
					g.Time = append(g.Time, &msg.Span{Start: start, End: min(f.hour.End, start+1+random.Int64N(30))})
				}
				satellite := random.IntN(len(f.Charter().Satellites))
				if room, binds := errors.AsType[*sovereign.Headroom](f.lend(satellite, g)); binds {
					part, time := &ledger.Give{EnergyJ: min(g.EnergyJ, room.Budget.EnergyJ), StorageMb: min(g.StorageMb, room.Budget.StorageMB)}, escrow.Runs{}
					for _, span := range g.Time {
						more := slices.Clone(time)
						if more.Add(escrow.Run{Start: span.Start, End: span.End}); room.Allows(more) {
							part.Time, time = append(part.Time, span), more
						}
					}
					if err := f.lend(satellite, part); errors.Is(err, sovereign.ErrFloor) {
						t.Fatalf("seed %d: a loan within the headroom was refused", seed)
					}
				}
			}
			durationS := map[charter.Kind]int64{charter.Imaging: 2, charter.Relay: 10}[kind] + int64(seed)
			if left, all := f.room(kind, durationS, perS), newLender(t, 8).room(kind, durationS, perS); all == 0 || left < all/2 {
				t.Errorf("seed %d: room is left for %d of %d orders of %d s", seed, left, all, durationS)
			}
		}
	}
}

func TestAContactThatIsCalledOffGivesNoRoomTowardsTheFloor(t *testing.T) {
	c, _, err := charter.Reference(charter.Size{Nations: 2, Stations: 4, Satellites: 3})
	if err != nil {
		t.Fatal(err)
	}
	f := &lenderLedger{t: t, store: store.NewMemory(), now: c.Start.Unix(), hour: escrow.Hour(c.Start.Unix()/hourS + 1)}
	if f.Ledger, err = ledger.Load(c, 0, f.store); err != nil {
		t.Fatal(err)
	}
	// Before the borrowed hour, only station 2 sees satellite 1.
	for hour, contacts := range [][]*msg.Contact{{{}, {Satellite: 1, Station: 2}}, nil, {{Satellite: 1}}} {
		from := f.now + int64(hour)*hourS
		for _, contact := range contacts {
			contact.Start, contact.End = from+600, from+1200
		}
		f.do(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: from / hourS, Contacts: contacts}}})
	}
	if err := f.survey(0); err != nil {
		t.Fatalf("with two imagers in reach, it keeps some of one: %v", err)
	}
	f.do(&ledger.Command{Does: &ledger.Command_Close{Close: &flight.Close{Kind: msg.Closures_OUTAGES, Subject: 2}}})
	if err := f.survey(0); !errors.Is(err, sovereign.ErrFloor) {
		t.Errorf("it would lend all of the only imager that it can reach: %v", err)
	}
}

func TestNoFloorOrReserveIsKeptAfterARetirement(t *testing.T) {
	w := fourUpgraded(t)
	slot := escrow.Slot{Hour: w.now/hourS + 5}
	after := escrow.Run{Start: slot.Hour*hourS + 1800, End: escrow.Hour(slot.Hour).End}
	w.changeFleet(&msg.FleetChange{Number: 1, Retire: []int32{0}, RetireAt: after.Start}, 0, 1, 2)
	if room, binds := errors.AsType[*sovereign.Headroom](w.nations[0].Survey(1, slot)); !binds || len(room.Kept.Within(after)) > 0 {
		t.Errorf("its floor is %#v", room)
	}
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Policy{Policy: &ledger.Policy{ReservePercent: 25}}}).Err)
	free := w.nations[0].Free(0, slot.Hour)
	if reserved := free.Time.Minus(w.nations[0].Unreserved(0, slot, free).Time); len(reserved) == 0 || len(reserved.Within(after)) > 0 {
		t.Errorf("it reserves %v", reserved)
	}
}
