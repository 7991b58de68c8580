package roster_test

import (
	"math"
	"testing"

	"accord.example/boreal/internal/lab/rostertest"
	"accord.example/boreal/internal/rules/roster"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func TestTheFleetsChangesTravelWithTheRostersButNotToWire11(t *testing.T) {
	c, keys, err := charter.Reference(charter.Size{Nations: 4, Stations: 4, Satellites: 2})
	if err != nil {
		t.Fatal(err)
	}
	founding := roster.Founding(c)
	changed, _ := founding.Merge(rostertest.AddSatellite(c, keys))
	told, _ := founding.Merge(changed.Since(founding)...)
	saved, _ := founding.MergeEncoded(msg.Encode(&msg.Rosters{Chains: told.All()}))
	if len(saved.Charter().Satellites) != 3 || saved.Digest() != changed.Digest() {
		t.Errorf("the saved set has %d satellites", len(saved.Charter().Satellites))
	}
	heads := founding.Heads()
	if heads[0].NextFleetChange = 0; len(changed.News(heads, 0, math.MaxInt)) > 0 {
		t.Error("a process of wire 11 would be told for ever")
	}
}
