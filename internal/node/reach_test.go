package node

import (
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
)

func referenceNode(t *testing.T) *Node { return referenceNodeOf(t, 1) }

func referenceNodeOf(t *testing.T, satellites int) *Node {
	c, _, err := charter.Reference(charter.Size{Nations: 7, Stations: 60, Satellites: satellites})
	if err != nil {
		t.Fatal(err)
	}
	return &Node{charter: c}
}

// Whatever part of the Accord each replica reaches, no chain of hand-overs leads back to its start.
func TestTheLeadNeverGoesRoundInACircle(t *testing.T) {
	n := referenceNodeOf(t, 6)
	all := map[reach]bool{}
	for stations := range int32(61) {
		for partners := range int32(7) {
			for keyless := range int32(7) {
				all[n.reachOf(&wire.Reached{Stations: stations, Partners: partners, Keyless: keyless})] = true
			}
		}
	}
	for a := range all {
		if a.beats(a) {
			t.Errorf("%v beats itself", a)
		}
		for b := range all {
			for c := range all {
				if a.beats(b) && b.beats(c) && !a.beats(c) {
					t.Errorf("%v beats %v, which beats %v, but the first does not beat the last", a, b, c)
				}
			}
		}
	}
}

func TestWhenALeaderMakesWay(t *testing.T) {
	n := referenceNode(t)
	for name, c := range map[string]struct {
		leader, sibling [3]int32 // stations, partners, and satellites without a key
		makesWay        bool
	}{
		"it reaches no station":                               {[3]int32{0, 6}, [3]int32{9, 0}, true},
		"it reaches only its own stations":                    {[3]int32{9, 0}, [3]int32{60, 6}, true},
		"it reaches no partner, and a station shuns siblings": {[3]int32{60, 0}, [3]int32{59, 6}, true},
		"it reaches too few witnesses":                        {[3]int32{60, 3}, [3]int32{60, 4}, true},
		"it lacks the key":                                    {[3]int32{60, 6, 1}, [3]int32{9, 0}, true},
		"all lack the key":                                    {[3]int32{60, 6, 1}, [3]int32{60, 6, 1}, false},
		"only a sibling that reaches no station has the key":  {[3]int32{9, 0, 1}, [3]int32{0, 6}, false},
		"it has nothing, and its sibling should not lead":     {[3]int32{0, 0, 1}, [3]int32{}, false},
		"all are cut off alike":                               {[3]int32{9, 0}, [3]int32{9, 0}, false},
		"a nation and all its stations answer only followers": {[3]int32{51, 5}, [3]int32{60, 6}, false},
	} {
		leader := n.reachOf(&wire.Reached{Stations: c.leader[0], Partners: c.leader[1], Keyless: c.leader[2]})
		if got := n.reachOf(&wire.Reached{Stations: c.sibling[0], Partners: c.sibling[1], Keyless: c.sibling[2]}).beats(leader); got != c.makesWay {
			t.Errorf("%s: it makes way: %v", name, got)
		}
	}
}

func TestALeaderThatLacksAFewKeysGivesUpNoMorePassesThanItGains(t *testing.T) {
	n := referenceNodeOf(t, 240)
	for name, c := range map[string]struct {
		keyless, stations, partners int32 // of the leader, which reaches everybody, and then of its sibling
		makesWay                    bool
	}{
		"one key, and the sibling reaches only its own stations": {1, 9, 0, false},
		"one key, and the sibling reaches half of the stations":  {1, 30, 0, true},
		"half of the keys": {120, 9, 0, true},
	} {
		leader := n.reachOf(&wire.Reached{Stations: 60, Partners: 6, Keyless: c.keyless})
		if got := n.reachOf(&wire.Reached{Stations: c.stations, Partners: c.partners}).beats(leader); got != c.makesWay {
			t.Errorf("%s: it makes way: %v", name, got)
		}
	}
}

func TestALeaderThatLosesEveryStationGivesASiblingTimeBeforeItSaysSo(t *testing.T) {
	n := referenceNode(t)
	n.vigil = newVigil(len(n.charter.Nations), 0, func(int) bool { return false })
	c := newStations(n)
	c.began = c.began.Add(-time.Hour)
	c.lines[0].lastHeard = time.Now().Add(time.Hour) // however slowly this test runs
	if tick := c.newTick(); !tick.Surveyed || len(tick.Unreachable) != len(c.lines)-1 {
		t.Errorf("with one station left, as after a cut, it reports %v", tick)
	}
	c.lines[0].lastHeard = time.Time{}
	for range makeWayWithin / tickInterval {
		if c.newTick().Surveyed {
			t.Fatal("orders would be refused while a sibling may be about to take over")
		}
	}
	if !c.newTick().Surveyed {
		t.Error("orders would go on being granted, with no station to take them up")
	}
}

// Only its siblings can say whether the nation is cut off, or just this replica. None has been asked.
func TestALeaderThatLosesTheForeignStationsRefusesNothingThatASiblingCouldSendUp(t *testing.T) {
	n := referenceNode(t)
	n.vigil = newVigil(len(n.charter.Nations), 0, func(int) bool { return false })
	c := newStations(n)
	c.began = c.began.Add(-time.Hour)
	for station, line := range c.lines {
		if n.charter.Stations[station].Nation == 0 {
			line.lastHeard = time.Now().Add(time.Hour)
		}
	}
	if tick := c.newTick(); !tick.Surveyed || len(tick.Unreachable) == 0 {
		t.Error("orders would be granted that count on stations which nobody may reach")
	} else if !slices.Equal(tick.Doubted, tick.Unreachable) {
		t.Errorf("orders would be refused for want of %d stations that a sibling may reach", len(tick.Unreachable))
	}
	if c.unbeaten.Store(new(some)); len(c.newTick().Doubted) > 0 {
		t.Error("no order can be refused, though no sibling does better")
	}
}

// One station is dead, and a partner's are heard so seldom that they always seem about to go. The
// leader still reaches enough, so it has nothing to ask its siblings.
func TestStationsThatAreSlowToSpeakDoNotHoldUpRefusalsForEver(t *testing.T) {
	n := referenceNode(t)
	n.vigil = newVigil(len(n.charter.Nations), 0, func(int) bool { return false })
	c := newStations(n)
	c.began = c.began.Add(-time.Hour)
	c.lines[0].lastHeard = time.Now().Add(time.Hour)
	for range time.Minute / tickInterval {
		for _, line := range c.lines[2:] {
			line.lastHeard = time.Now().Add(-unreachableAfter / 2)
		}
		if tick := c.newTick(); tick.Surveyed && len(tick.Doubted) == 0 {
			return
		}
	}
	t.Error("after a minute, no order can be refused or queued")
}

// The liar is all that there is to reach, and always answers every replica but the leader.
func TestALiarMovesTheLeadOnlyAFewTimesAnHour(t *testing.T) {
	var holdOffs [3]holdOff
	leader, moves, start := 0, 0, time.Now()
	for now := start; now.Sub(start) < 24*time.Hour; now = now.Add(probeEvery) {
		for sibling := range holdOffs {
			if sibling != leader && !holdOffs[sibling].lasts(now) {
				holdOffs[leader].begin(now)
				leader, moves = sibling, moves+1
				break
			}
		}
	}
	if moves > 3*24 {
		t.Errorf("the lead moved %d times in a day", moves)
	}
}
