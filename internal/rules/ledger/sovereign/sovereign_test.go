package sovereign_test

import (
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/sovereign"
	"accord.example/boreal/internal/world/charter"
)

func newCharter(t *testing.T, size charter.Size) *charter.Charter {
	c, _, err := charter.Reference(size)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestALoanCountsFewerThan64SatellitesOfAnyFleet(t *testing.T) {
	for _, satellites := range []int{1, 6, 75, 77, 240, 5000} {
		c := newCharter(t, charter.Size{Satellites: satellites})
		groups, ofKind := sovereign.NewGroups(c.Satellites), map[charter.Kind]int{}
		for _, model := range c.Satellites {
			ofKind[model.Kind]++
		}
		for satellite, model := range c.Satellites {
			counted, itself := 0, false
			groups.Room(c, escrow.Slot{Satellite: satellite}, 0, nil, func(slot escrow.Slot) sovereign.Count {
				if c.Satellites[slot.Satellite].Kind != model.Kind || groups[slot.Satellite][0] != groups[satellite][0] {
					t.Fatalf("of %d, satellite %d counts %d, which is of another kind or group", satellites, satellite, slot.Satellite)
				}
				counted, itself = counted+1, itself || slot.Satellite == satellite
				return sovereign.CountOf(&model, escrow.Bundle{}, escrow.Bundle{})
			})
			if !itself || counted >= 64 || counted < min(32, ofKind[model.Kind]) {
				t.Fatalf("of %d, satellite %d counts %d, and itself: %t", satellites, satellite, counted, itself)
			}
		}
	}
}

func TestAHomeHalfIsAboutHalfOfEveryShareAndNoneOfTheBorrowers(t *testing.T) {
	c := newCharter(t, charter.Size{Nations: 7, Satellites: 48, Shares: []int64{1, 2, 40, 60, 80, 100, 117}})
	book := escrow.NewBook(c, nil)
	for nation := range c.Nations {
		var dealtS, homeS int64
		for i := range 48 * 24 {
			slot := escrow.Slot{Satellite: i % 48, Hour: c.Start.Unix()/escrow.HourS + int64(i/48)}
			dealt := book.Dealt(slot, nation)
			dealtS, homeS = dealtS+dealt.Len(), homeS+dealt.Intersect(sovereign.HomeTime(c, slot, (nation+1)%7)).Len()
			if own := dealt.Intersect(sovereign.HomeTime(c, slot, nation)); len(own) > 0 {
				t.Fatalf("nation %d may not have back its own %v", nation, own)
			}
		}
		if homeS < dealtS*4/10 || homeS > dealtS*6/10 {
			t.Errorf("nation %d has %d s at home, of %d", nation, homeS, dealtS)
		}
	}
}
