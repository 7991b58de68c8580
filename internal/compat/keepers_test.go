package compat_test

import (
	"encoding/json"
	"testing"

	oldcharter "accord.example/boreal/internal/compat/v44/charter"
	oldmsg "accord.example/boreal/internal/compat/v44/msg"
	oldroster "accord.example/boreal/internal/compat/v44/roster"
	"accord.example/boreal/internal/lab/rostertest"
	"accord.example/boreal/internal/rules/roster"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A process that refused it would never hear of the nation's later keys.
func TestTheLastReleaseTakesARosterThatAddsAStationWithNoAntenna(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	c, keys, err := charter.Reference(charter.Size{Nations: 2, Stations: 2, Satellites: 1})
	must(err)
	nation := rostertest.New(t, c, keys, 0)
	change := nation.NewStation("Annex")
	change.GetStation().Site = roster.KeeperSite("Annex")
	chain, old, offered := nation.Make(change), new(oldcharter.Charter), new(oldmsg.RosterChain)
	if now := nation.Set.Charter(); now.Station(2).Name != "Annex" || now.CountStations() != 2 || !nation.Set.InForce(change) {
		t.Errorf("this release lists it as %+v", now.Station(2))
	}
	text, err := json.Marshal(c)
	must(err)
	must(json.Unmarshal(text, old))
	must(offered.UnmarshalVT(msg.Encode(chain)))
	if rosters, err := oldroster.Founding(old).Merge(offered); err != nil || len(rosters.Changes(0)) != 1 {
		t.Errorf("the last release refuses it: %v", err)
	}
}
