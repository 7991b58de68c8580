package reunion

import (
	"math/rand/v2"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// These are about what the large drill makes during its cut.
const (
	cutS          = 3 * escrow.HourS
	routineGrants = 19_000 // of each nation
	hotGrants     = 56_000 // more, of each hungry one
	loans         = 320_000
	hotSatellites = 250
	hungry        = 6 // nations, from 1 on
)

var life = []msg.State{msg.State_STATE_UNKNOWN, msg.State_ACCEPTED, msg.State_SEALED, msg.State_ON_BOARD, msg.State_EXECUTED}

// writeClaims appends a nation's grants, each in its four states. Commits come
// nearly as often as changes, so an entry has only a claim or two.
func writeClaims(s store.Store, c *charter.Charter, nation, percent int) {
	grants := routineGrants
	if 1 <= nation && nation <= hungry {
		grants += hotGrants
	}
	routine := routineGrants * percent / 100
	grants = grants * percent / 100
	log, lag := chain.Log{Nation: nation, Kind: msg.Log_CLAIMS}, grants/8
	var entry []*msg.Claim
	for tick := range grants + len(life)*lag {
		for step := 1; step < len(life); step++ {
			number := tick - (step-1)*lag
			if number < 0 || number >= grants {
				continue
			}
			random := rand.New(rand.NewPCG(uint64(nation), uint64(number)))
			satellites, aheadS := len(c.Satellites), int64(24*escrow.HourS)
			if random.IntN(grants) >= routine {
				satellites, aheadS = hotSatellites, 3*escrow.HourS
			}
			entry = append(entry, &msg.Claim{
				Order: uint64(3*number + 1), Satellite: int32(random.IntN(satellites)), // the serials between were refused
				Start: c.Start.Unix() + int64(number*cutS/grants) + random.Int64N(aheadS), DurationS: 2 + random.Int64N(7),
				EnergyJ: random.Int64N(1600), StorageMb: random.Int64N(800), Was: life[step-1], State: life[step],
			})
			if len(entry) > (tick+step)%2 {
				log.AppendClaims(s, entry)
				entry = nil
			}
		}
	}
	log.AppendClaims(s, entry)
}

// writeBookings appends a partner's part of some open orders: a half for the first, then a sixth, a twelfth and so on.
func writeBookings(s store.Store, c *charter.Charter, nation, booked int) {
	const firstSerial, perEntry = 3*(routineGrants+hotGrants) + 1, 8
	random, nations := rand.New(rand.NewPCG(uint64(nation), 0)), len(c.Nations)
	for i := 0; i < booked*nations/(nations-1)/(nation*(nation+1)); i += perEntry {
		entry := make([]*msg.Claim, perEntry)
		for j := range entry {
			entry[j] = &msg.Claim{
				Order: uint64(firstSerial + i + j), Satellite: int32(random.IntN(len(c.Satellites))), Start: bookedStart(c, random),
				DurationS: 2 + random.Int64N(7), EnergyJ: random.Int64N(1600), StorageMb: random.Int64N(800), State: msg.State_HELD,
			}
		}
		chain.Log{Nation: nation, Kind: msg.Log_CLAIMS}.AppendClaims(s, entry)
	}
}

func bookedStart(c *charter.Charter, random *rand.Rand) int64 {
	return c.Start.Unix() + cutS + random.Int64N(c.HorizonS)
}

// draftNotices returns what each nation publishes as authority, with deeds unsigned. Partners
// lend to the hungry, who give some back, so that deeds in one log rest on those in another.
func draftNotices(c *charter.Charter, percent, booked int) (notices [][]*msg.Notice, lastDeeds []uint64, err error) {
	notices, lastDeeds = make([][]*msg.Notice, len(c.Nations)), make([]uint64, len(c.Nations))
	book, random := escrow.NewBook(c, escrow.NewMandates(c)), rand.New(rand.NewPCG(1, 2))
	give := func(giver, receiver int, slot escrow.Slot, gift escrow.Bundle) error {
		lastDeeds[giver]++
		deed, err := book.Draft(escrow.DeedID{Giver: giver, Mandate: escrow.FirstMandate, Number: lastDeeds[giver]}, receiver, slot, gift, charter.Budget{})
		if err != nil {
			return err
		}
		notices[giver] = append(notices[giver], &msg.Notice{About: &msg.Notice_Deed{Deed: deed.Signed}})
		if random.IntN(3) == 0 {
			heard := &msg.Heard{Arrivals: []*msg.Arrival{{Giver: int32(giver), Satellite: int32(slot.Satellite), Hour: slot.Hour, Deed: lastDeeds[giver]}}}
			notices[receiver] = append(notices[receiver], &msg.Notice{About: &msg.Notice_Heard{Heard: heard}})
		}
		_, err = book.Add(deed)
		return err
	}
	for i := 0; i < booked/20 && err == nil; i++ {
		slot := escrow.Slot{Satellite: random.IntN(len(c.Satellites)), Hour: bookedStart(c, random) / escrow.HourS}
		err = give(hungry+1+random.IntN(len(c.Nations)-hungry-1), 1+random.IntN(hungry), slot, escrow.Bundle{Budget: charter.Budget{EnergyJ: 100, StorageMB: 50}})
	}
	for i := 0; i < loans*percent/100 && err == nil; i++ {
		lender, borrower := hungry+1+random.IntN(len(c.Nations)-hungry-1), 1+random.IntN(hungry)
		at := c.Start.Unix() + int64(i*cutS/loans) + random.Int64N(3*escrow.HourS)
		slot := escrow.Slot{Satellite: random.IntN(hotSatellites), Hour: at / escrow.HourS}
		gift := escrow.Bundle{Budget: charter.Budget{EnergyJ: 100, StorageMB: 50}}
		if held := book.Held(slot.Satellite, slot.Hour, lender); len(held) > 0 {
			gift.Time = held[:1]
		}
		if err = give(lender, borrower, slot, gift); err == nil && i%5 < 2 {
			err = give(borrower, lender, slot, gift)
		}
	}
	return notices, lastDeeds, err
}
