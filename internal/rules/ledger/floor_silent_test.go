package ledger_test

import (
	"errors"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/rules/ledger/sovereign"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func TestASilentSatelliteGivesNoRoomTowardsTheFloor(t *testing.T) {
	c, _, err := charter.Reference(charter.Size{Nations: 2, Stations: 2, Satellites: 3})
	if err != nil {
		t.Fatal(err)
	}
	f := &lenderLedger{t: t, store: store.NewMemory(), now: c.Start.Unix(), hour: escrow.Hour(c.Start.Unix()/hourS + 1)}
	if f.Ledger, err = ledger.Load(c, 0, f.store); err != nil {
		t.Fatal(err)
	}
	timetable := &msg.Timetable{Hour: f.now / hourS}
	var missed []*flight.PassOutcome
	for i, satellite := range []int32{1, 1, 1, 0, 0, 0, 1} {
		start := f.now + 300 + 400*int64(i)
		timetable.Contacts = append(timetable.Contacts, &msg.Contact{Satellite: satellite, Start: start, End: start + 300})
		missed = append(missed, &flight.PassOutcome{Satellite: satellite, Start: start})
	}
	f.do(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: timetable}})
	if err := f.survey(0); err != nil {
		t.Fatalf("with two imagers in reach, it keeps some of one: %v", err)
	}
	f.now = timetable.Contacts[1].End
	if f.do(&ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{Passes: missed[:2]}}}); !f.Silent(1) {
		t.Fatal("it is not silent after two contacts")
	}
	if err := f.survey(0); !errors.Is(err, sovereign.ErrFloor) {
		t.Errorf("it would lend all of the only imager that answers: %v", err)
	}
	if err := f.survey(1); err != nil {
		t.Errorf("it would not lend all of the silent one: %v", err)
	}

	// Its own antennas may be at fault. With both imagers silent, the floor is as it was with neither.
	f.now = timetable.Contacts[4].End
	if f.do(&ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{Passes: missed[3:5]}}}); !f.Silent(0) {
		t.Fatal("the other is not silent after two contacts")
	}
	if err := f.lend(0, &ledger.Give{EnergyJ: c.Share(0, 0).EnergyJ}); err != nil {
		t.Errorf("with all silent, it keeps more than its floor: %v", err)
	}
	if err := f.survey(1); !errors.Is(err, sovereign.ErrFloor) {
		t.Errorf("with all silent, it keeps no floor: %v", err)
	}
}
