package control

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// everyday is what a typical order takes, by kind of satellite.
var everyday = [...]struct {
	shortestS, longestS int64
	perS                charter.Budget
}{
	charter.Imaging: {2, 8, charter.Budget{EnergyJ: 200, StorageMB: 100}},
	charter.Relay:   {10, 60, charter.Budget{EnergyJ: 50, StorageMB: 5}},
}

// A raid is what nations 1 and 2 do to some hours of nation 0.
type raid struct {
	*accord
	victim *member
	slots  []escrow.Slot
	ahead  bool // it says that no order waits
	asked  int
}

var endless = charter.Budget{EnergyJ: 1 << 30, StorageMB: 1 << 30}

// take asks for some quota, as each raider in turn, and reports whether the floor allowed it.
func (r *raid) take(slot escrow.Slot, b escrow.Bundle) bool {
	r.asked++
	ask := &msg.Ask{Wants: []*msg.Want{{
		Satellite: int32(slot.Satellite), Hour: slot.Hour, Time: lending.Spans(b.Time), EnergyJ: b.Budget.EnergyJ, StorageMb: b.Budget.StorageMB,
		Ahead: r.ahead,
	}}}
	commands, err := r.victim.broker.Lend(r.victim.view(), 1+r.asked%2, ask)
	r.must(err)
	return commands[0] == nil || r.victim.commit(commands[0]).Err == nil
}

func (r *raid) free(slot escrow.Slot) escrow.Bundle {
	return r.victim.ledger.Free(slot.Satellite, slot.Hour)
}

// seconds takes each satellite's seconds whole, or else run by run.
func (r *raid) seconds() {
	for _, slot := range r.slots {
		if free := r.free(slot); !r.take(slot, escrow.Bundle{Time: free.Time}) {
			for _, run := range free.Time {
				r.take(slot, escrow.Bundle{Time: escrow.Runs{run}})
			}
		}
	}
}

// budgets takes each satellite's in ever smaller bites.
func (r *raid) budgets(of charter.Budget) {
	for _, slot := range r.slots {
		for bite := escrow.Min(r.free(slot).Budget, of); bite != (charter.Budget{}); bite = escrow.Scale(bite, 1, 2) {
			r.take(slot, escrow.Bundle{Budget: bite})
		}
	}
}

func (r *raid) everything() {
	for _, slot := range r.slots {
		r.take(slot, escrow.Bundle{Time: escrow.Runs{escrow.Hour(slot.Hour)}, Budget: endless})
	}
	r.budgets(endless)
	r.seconds()
}

// chop cuts the victim's runs into pieces, of a length that depends on the kind of satellite.
func (r *raid) chop(piecesS ...int64) {
	for _, slot := range r.slots {
		pieceS := piecesS[r.charter.Satellites[slot.Satellite].Kind]
		var cuts escrow.Runs
		for _, run := range r.free(slot).Time {
			for at := run.Start + pieceS; at < run.End; at += pieceS + 1 {
				cuts.Add(escrow.Run{Start: at, End: at + 1})
			}
		}
		if !r.take(slot, escrow.Bundle{Time: cuts}) {
			for _, cut := range cuts {
				r.take(slot, escrow.Bundle{Time: escrow.Runs{cut}})
			}
		}
	}
}

// favour has the raid come last to the satellites that rank highest, and so leave those.
func (r *raid) favour(rank func(satellite int) int64) {
	slices.SortStableFunc(r.slots, func(a, b escrow.Slot) int { return int(rank(a.Satellite) - rank(b.Satellite)) })
}

func (m *member) firstChance(satellite int) int64 { return m.ledger.Earliest(satellite) }

// bait has both raiders answer the victim's small asks with their whole share of every other satellite.
func (r *raid) bait() {
	for _, raider := range r.members[1:] {
		settle := new(ledger.Settle)
		for _, slot := range r.slots {
			if free := raider.ledger.Free(slot.Satellite, slot.Hour); slot.Satellite%2 == 0 {
				settle.Deeds = append(settle.Deeds, raider.forge(uint64(len(settle.Deeds)+1), 0, slot, free))
				settle.Asked = append(settle.Asked, &ledger.Asked{Lender: int32(raider.nation), Satellite: int32(slot.Satellite), Hour: slot.Hour})
			}
		}
		r.victim.commit(&ledger.Command{Does: &ledger.Command_Settle{Settle: settle}})
	}
}

// forge signs a loan that the nation's own ledger knows nothing of.
func (m *member) forge(number uint64, receiver int, slot escrow.Slot, gift escrow.Bundle) *msg.Signed {
	d, err := m.ledger.Book().DraftLoan(escrow.DeedID{Giver: m.nation, Mandate: escrow.FirstMandate, Number: number}, receiver, slot, gift, charter.Budget{})
	m.must(err)
	return msg.Accord(m.charter.Fingerprint()).SignBody(m.keys.Nations[m.nation], new(msg.Deed), d.Signed.Body)
}

// room places typical orders in an hour, on a copy of the nation, until one fits no satellite of
// its kind. It returns how many did. With no duration, they take all the lengths in turn.
func (m *member) room(kind charter.Kind, hour, durationS int64) (placed int64) {
	m, typical := m.restarted(), everyday[kind]
	full := map[int64]int{} // by duration: the satellites before this one have no room
	for ; ; placed++ {
		const stride = 31 // shares no factor with the number of lengths
		r := &ledger.Request{
			Id: fmt.Sprint(placed), NotBefore: hour * hourS, NotAfter: (hour + 1) * hourS, Acknowledge: ledger.Request_IN_TURN,
			DurationS: cmp.Or(durationS, typical.shortestS+placed*stride%(typical.longestS-typical.shortestS+1)),
		}
		r.EnergyJ, r.StorageMb = r.DurationS*typical.perS.EnergyJ, r.DurationS*typical.perS.StorageMB
		for ; ; full[r.DurationS]++ {
			if r.Satellite = int32(full[r.DurationS]); int(r.Satellite) == len(m.charter.Satellites) {
				return placed
			}
			if m.charter.Satellites[r.Satellite].Kind == kind && m.ledger.Place(r, nil).Reason == msg.Reason_NO_REASON {
				break
			}
		}
		m.must(m.submit(&ledger.Submit{Request: r}).Err)
	}
}

var raids = map[string]func(*raid){
	"everything":             (*raid).everything,
	"seconds without energy": (*raid).seconds,
	"energy without seconds": func(r *raid) { r.budgets(charter.Budget{EnergyJ: endless.EnergyJ}) },
	"seconds here, storage there": func(r *raid) {
		all := r.slots
		r.slots = slices.DeleteFunc(slices.Clone(all), func(slot escrow.Slot) bool { return slot.Satellite%2 == 0 })
		r.seconds()
		r.slots = all
		r.budgets(charter.Budget{StorageMB: endless.StorageMB})
	},
	"a little everywhere": func(r *raid) {
		for range 24 {
			for _, slot := range r.slots {
				r.take(slot, escrow.Bundle{Budget: escrow.Scale(r.charter.Share(slot.Satellite, 0, 0), 1, 29)})
			}
		}
		r.everything()
	},
	"every other second":      func(r *raid) { r.chop(1, 1); r.everything() },
	"scraps of odd lengths":   func(r *raid) { r.chop(8, 60); r.chop(5, 35); r.seconds() },
	"leaving the unreachable": func(r *raid) { r.favour(r.victim.firstChance); r.everything() },
	"while its stations are down": func(r *raid) {
		var all []int32
		for station := range r.charter.Stations {
			all = append(all, int32(station))
		}
		survey := func(down []int32) {
			r.victim.commit(&ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{Surveyed: true, Unreachable: down}}})
		}
		r.favour(r.victim.firstChance)
		survey(all)
		r.everything()
		survey(nil)
	},
	"leaving passed lanes": func(r *raid) { r.favour(r.victim.ledger.LaneEnd); r.everything() },
	"with loans that go back": func(r *raid) {
		r.bait()
		for _, slot := range r.slots {
			r.take(slot, escrow.Bundle{Time: r.members[0].ledger.Free(slot.Satellite, slot.Hour).Time, Budget: r.charter.Share(slot.Satellite, 0, 0)})
		}
		for _, slot := range r.slots {
			for _, back := range r.victim.view().Returns(slot, r.victim.view().HasBudget) {
				r.victim.commit(&ledger.Command{Does: &ledger.Command_Give{Give: back}})
			}
		}
	},
}

func (m *member) raid(hours ...int64) *raid {
	r := &raid{accord: m.accord, victim: m.restarted()}
	for satellite := range m.charter.Satellites {
		for _, ahead := range hours {
			r.slots = append(r.slots, escrow.Slot{Satellite: satellite, Hour: m.hour(ahead)})
		}
	}
	return r
}

// The judge knows nothing of the floor's counts. It places orders on the victim, which has only
// its own stations, and on a copy that lent nothing.
func TestNoRaidLeavesANationLessThanItsFloor(t *testing.T) {
	sizes := map[string]charter.Size{
		"seven nations":      {Stations: 14, Satellites: 18},
		"the smallest share": {Nations: 4, Shares: []int64{1, 9, 5, 5}, Stations: 8, Satellites: 18},
		"too few antennas":   {Nations: 32, Stations: 32, Satellites: 72, Antennas: 1},
	}
	durationsS := [...][]int64{charter.Imaging: {0, 3, 6, 8}, charter.Relay: {0, 10, 36, 60}}
	hours := []int64{1, 7}
	if os.Getenv("BOREAL_LONG") == "1" {
		sizes["the reference"], sizes["32 nations"] = charter.Size{}, charter.Size{Nations: 32}
		durationsS[charter.Imaging], hours = []int64{0, 2, 3, 4, 5, 6, 7, 8}, []int64{0, 1, 2, 6, 7, 71}
	}
	for name, size := range sizes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := newAccord(t, size, 3)
			a.mission += 600
			untouched := a.members[0]
			for satellite := 0; satellite < len(a.charter.Satellites); satellite += 5 { // these lanes pass the first hours
				r := &ledger.Request{Id: fmt.Sprint("far-", satellite), Satellite: int32(satellite), NotBefore: a.hour(7)*hourS + 1800, DurationS: 2, Acknowledge: ledger.Request_NOW}
				a.must(untouched.submit(&ledger.Submit{Request: r}).Err)
			}
			began, controls := a.mission, map[[4]int64]int64{}
			for name, attack := range raids {
				a.mission = began
				r := untouched.raid(hours...)
				attack(r)
				least := map[bool]float64{false: 4, true: 4} // part of the floor, by whether the orders are mixed
				for _, ahead := range hours {
					oneIn := map[bool]int64{false: 4, true: 2}[a.hour(ahead)*hourS > a.mission+6*hourS]
					for kind, durations := range durationsS {
						for _, durationS := range durations {
							room := func(m *member) int64 { return m.room(charter.Kind(kind), a.hour(ahead), durationS) }
							key, mixed := [4]int64{a.mission, ahead, int64(kind), durationS}, durationS == 0
							if _, known := controls[key]; !known {
								controls[key] = room(untouched)
							}
							left, owed := room(r.victim), controls[key]
							if owed > 0 {
								least[mixed] = min(least[mixed], float64(left*oneIn)/float64(owed))
							}
							if mixed { // how those pack depends on their order, which the floor can't know
								owed = owed*95/100 - oneIn
							}
							if left*oneIn < owed {
								t.Errorf("%s: hour %d has room for %d of %d orders of %d s, kind %d", name, ahead, left, controls[key], durationS, kind)
							}
						}
					}
				}
				t.Logf("%s: at the least %.2f of the floor is left, and %.2f in mixed orders", name, least[false], least[true])
			}
		})
	}
}

func TestTheFloorKeepsNoMoreThanItMust(t *testing.T) {
	a := newAccord(t, charter.Size{Stations: 14, Satellites: 48}, 3)
	a.mission += 600
	check := func(what string, r *raid, ahead, wantPercent int64) {
		t.Helper()
		r.everything()
		room := func(m *member) int64 { return m.room(charter.Imaging, a.hour(ahead), 5) }
		if percent := 100 * room(r.victim) / room(a.members[0]); percent < wantPercent || percent > wantPercent+1 {
			t.Errorf("%s, the nation has room for %d%% of its orders, want %d%%", what, percent, wantPercent)
		}
	}
	check("six hours ahead", a.members[0].raid(6), 6, 25)

	guesses := a.members[0].raid(4)
	guesses.ahead = true
	check("after asks that no order waits for", guesses, 4, 50)
	guesses.ahead = false
	check("after asks that orders wait for", guesses, 4, 25)

	busy := a.members[0].raid(5)
	for i := range int32(4 * 36) { // its whole share of a tenth of the imagers
		r := &ledger.Request{Id: fmt.Sprint("own-", i), Satellite: i % 4, NotBefore: a.hour(5) * hourS, DurationS: 5, EnergyJ: 1000, StorageMb: 500}
		a.must(busy.victim.submit(&ledger.Submit{Request: r}).Err)
	}
	busy.slots = busy.slots[4:]
	check("with a tenth granted", busy, 5, 15)

	slow := a.members[0].raid(5)
	all := slow.slots
	for slow.slots = range slices.Chunk(all, 8) {
		slow.everything()
		slow.victim, a.mission = slow.victim.restarted(), a.mission+59
	}
	slow.slots = all
	check("after a raid that spans recounts and restarts", slow, 5, 25)

	far := a.members[0].raid(7)
	check("seven hours ahead", far, 7, 50)
	a.mission += hourS
	check("when that hour has come within six", far, 7, 25)
}

func TestTheFloorIsNotMadeOfSatellitesOnWhichTheNationIsRevoked(t *testing.T) {
	a := newAccord(t, charter.Size{Nations: 3, Stations: 6, Satellites: 12}, 3)
	a.revoke(&msg.Motion{Nation: 0, Mandate: escrow.FirstMandate, Satellites: []int32{7, 8, 9}}, 1, 2)
	r := a.members[0].raid(4)
	r.everything()
	if left, had := r.victim.room(charter.Imaging, a.hour(4), 5), a.members[0].room(charter.Imaging, a.hour(4), 5); 4*left < had || had != 7*84 {
		t.Errorf("it has room for %d of %d orders", left, had)
	}
}

func TestAnAdministratorsGiftMayGoBelowTheFloorAndIsCounted(t *testing.T) {
	a := newAccord(t, charter.Size{Nations: 3, Stations: 6, Satellites: 3}, 3)
	r, share := a.members[0].raid(4), a.charter.Share(0, 0, 0)
	r.take(r.slots[0], escrow.Bundle{Budget: charter.Budget{EnergyJ: 1}}) // so that it has counted
	for _, slot := range r.slots[:2] {
		gift := &ledger.Give{Id: fmt.Sprint(slot), Receiver: 1, Satellite: int32(slot.Satellite), Hour: slot.Hour, EnergyJ: share.EnergyJ - 10_000}
		a.must(r.victim.commit(&ledger.Command{Does: &ledger.Command_Give{Give: gift}}).Err)
	}
	if r.take(r.slots[0], escrow.Bundle{Budget: charter.Budget{EnergyJ: 2000}}) {
		t.Error("the nation lent more, though it is below its floor")
	}
}
