package timekeeping

import "testing"

const frozenS = 6 * 3600

// A groundStation counts the true time, less what it has lost. Its boot is 0 while it is down.
type groundStation struct {
	boot  uint64
	lostS int64
}

// withStations is a running nation that is cut off from its partners.
func withStations(t *testing.T, stations int) *group {
	g := newGroup(t, 0, 0, 0)
	for i := range stations {
		g.stations = append(g.stations, groundStation{boot: 1, lostS: int64(1000 * i)})
	}
	g.start(0, 1, 2)
	g.wait(8)
	return g
}

// freeze stops every clock of the replicas' machines.
func (g *group) freeze(forS int64) {
	g.nowMs += forS * 1000
	for _, r := range g.replicas {
		r.startedMs, r.aheadS = r.startedMs+forS*1000, r.aheadS-forS
	}
}

// powerCut restarts all the replicas' machines, with their disks.
func (g *group) powerCut(forS int64) {
	var saved [][]Anchor
	for _, r := range g.replicas {
		saved = append(saved, r.Anchors())
	}
	g.outage(forS)
	for i, r := range g.replicas {
		r.ResumeAnchors(g.era, saved[i])
	}
}

func TestAfterAnySignOfAThawNothingIsDecidedByTheOldTime(t *testing.T) {
	for name, sign := range map[string]func(*group, *replica){
		"one station's uptime":  func(g *group, r *replica) { g.hearStation(r, 0) },
		"a station's heartbeat": func(g *group, r *replica) { r.Glimpse(g.moment(r), Source{Station: true}, g.moment(r).ClockMs+6000) },
		"a sibling's clock":     func(g *group, r *replica) { r.Glimpse(g.moment(r), Source{Index: 1}, g.nowMs) },
		"its own clock, which its siblings refute": func(g *group, r *replica) {
			g.skew(0, 0)
			g.tell(0)
			g.nowMs++
			for j, sibling := range g.replicas[1:] {
				r.HearSibling(g.moment(r), j+1, sibling.Read(g.moment(sibling)), 0)
			}
		},
	} {
		g := withStations(t, 3)
		g.nowMs += 100
		g.freeze(frozenS)
		if sign(g, g.replicas[0]); !g.tell(0).Premature {
			t.Errorf("after %s it decides by a time that is %d s old", name, g.nowMs/1000-g.tell(0).Now)
		}
		g.wait(1)
		if g.expect(0, 0); g.tell(0).Premature {
			t.Errorf("a second after %s it still waits", name)
		}
	}
}

// The thief has one station of two. It never answers, so that no hold ends early.
func TestFalseSignsOfAThawHoldANationUpOnlyOnce(t *testing.T) {
	g := withStations(t, 2)
	g.stations[1].boot = 0
	r, heldMs := g.replicas[0], 0
	for range 20 {
		for beat := range int64(4) {
			g.nowMs += 50
			r.Glimpse(g.moment(r), Source{Station: true, Index: 1}, g.nowMs+beat%2*yearS*1000)
		}
		if g.tell(0).Premature {
			heldMs += holdForMs
		}
		if g.wait(1); g.tell(0).Premature {
			t.Fatal("a hold lasts over a second")
		}
	}
	if g.expect(0, 0); heldMs != holdForMs {
		t.Errorf("it was held up for %d ms", heldMs)
	}
}

func TestANationWhoseEveryClockWasStoppedIsRightOnceItHearsItsStations(t *testing.T) {
	g := withStations(t, 3)
	g.freeze(frozenS)
	g.stations[0].boot = 0
	r := g.replicas[0]
	if g.hearStation(r, 1); !r.WantsStations(g.moment(r)) {
		t.Error("one station is hours ahead, and it doesn't ask the others")
	}
	g.hearStation(r, 2)
	if told := g.tell(0); !told.Premature && apart(told.Now, g.nowMs/1000) > 1 {
		t.Errorf("it decides by a time that is %d s old", g.nowMs/1000-told.Now)
	}
	for _, seconds := range []int64{1, 60} {
		g.wait(seconds)
		g.expect(0, 0)
	}
}

// Two of three are removed, and later one is added.
func TestTheStationsThatARosterListsTellOfAFreeze(t *testing.T) {
	g := withStations(t, 3)
	change := func(stations []groundStation, former ...int) {
		g.stations = stations
		for _, r := range g.replicas {
			r.ChangeStations(former)
		}
	}
	change(g.stations[2:], 2)
	change(append(g.stations, groundStation{boot: 7, lostS: 50}), 0, -1)
	g.wait(8)
	g.freeze(frozenS)
	g.wait(2)
	g.expect(0, 0)
}

func TestStationsEndTheDoubtThatALeapBrings(t *testing.T) {
	for _, stations := range []int{1, 3} {
		g := withStations(t, stations)
		if g.skew(yearS, 0, 1, 2); !g.tell(0).Premature {
			t.Error("what the stations said before the leap refutes it")
		}
		g.wait(1)
		if g.expect(0, 0); g.tell(0).Premature {
			t.Error("it still waits")
		}
	}
}

func TestStationsThatRestartedHideNoFreeze(t *testing.T) {
	g := withStations(t, 3)
	g.freeze(frozenS)
	g.skew(0, 0, 1, 2)
	g.stations[0].boot, g.stations[1].boot = 2, 2
	g.wait(30)
	g.expect(-frozenS, frozenS)
}

func TestAnOnlyStationConfirmsAThawButMovesNothingAlone(t *testing.T) {
	g := withStations(t, 1)
	g.freeze(frozenS)
	g.wait(10)
	g.expect(-frozenS, 0)
	g.skew(0, 0, 1, 2)
	g.wait(1)
	g.expect(0, 0)
}

func TestNeitherLyingNorFrozenStationsMoveTheTime(t *testing.T) {
	for name, lostS := range map[string][4]int64{"half lie": {-yearS, -yearS}, "all were frozen": {60, 60, 60, 60}} {
		t.Run(name, func(t *testing.T) {
			g := withStations(t, 4)
			for i := range g.stations {
				g.stations[i].lostS += lostS[i]
			}
			g.wait(10)
			g.expect(0, 0)
		})
	}
}

func TestAColdStartUnderABadTimeServerAsksStationsAndPartners(t *testing.T) {
	for name, c := range map[string]struct{ stations, partners int }{"stations": {3, 0}, "partners": {0, 4}, "both": {3, 6}} {
		for _, offS := range []int64{yearS, -1800, -yearS} {
			if offS < 0 && c.stations == 0 {
				continue // partners put no time forward
			}
			t.Run(name, func(t *testing.T) {
				g := withStations(t, c.stations)
				g.powerCut(3600)
				g.skew(offS, 0, 1, 2)
				stations, before := g.stations, g.ledgerS
				g.stations = nil
				if g.wait(2); g.ledgerS != before {
					t.Error("it decided before anyone could answer")
				}
				g.stations, g.partners, g.theirClockErrorS = stations, times(c.partners, 0), 0
				g.wait(10)
				g.expect(0, 0)
			})
		}
	}
}

func TestAColdStartThatHearsOnlyAMinorityBelievesItsMachines(t *testing.T) {
	g := withStations(t, 3)
	g.powerCut(3600)
	g.stations, g.partners = []groundStation{{boot: 1, lostS: -yearS}}, times(3, yearS)
	g.wait(1 + stationsForMs/1000)
	g.expect(0, 0)
}

func TestStationsUndoNoSettingOfTheTime(t *testing.T) {
	g := withStations(t, 3)
	g.skew(-dayS, 0, 1, 2)
	g.wait(5)
	g.era, g.ledgerS = 1, g.ledgerS-dayS
	g.wait(10)
	g.expect(-dayS, 0)
}

func TestWhatStationsSaidMovesNoClockThatATrialHasStopped(t *testing.T) {
	g := withStations(t, 3)
	r := g.replicas[0]
	m := g.moment(r)
	m.UptimeMs, m.Speed = m.UptimeMs+10_000, 0
	if r.Tell(m); r.Read(m).KeptMs != g.nowMs {
		t.Errorf("it has gone on by %d ms", r.Read(m).KeptMs-g.nowMs)
	}
}

func TestAColdStartWaitsForSlowStationsThoughItsLogIsNotYetReplayed(t *testing.T) {
	g := withStations(t, 3)
	g.powerCut(3600)
	g.skew(yearS, 0, 1, 2)
	stations := g.stations
	g.stations, g.ledgerS = nil, 0
	g.wait(20)
	g.stations = stations
	g.wait(5)
	g.expect(0, 0)
}

func TestAColdStartWaitsForNoStationThatHasRestarted(t *testing.T) {
	g := withStations(t, 3)
	g.powerCut(3600)
	g.stations = []groundStation{{boot: 2}, {boot: 2}}
	g.wait(4)
	g.expect(0, 0)
}

// hasGap reports whether any replica tells its ledger of a step since some time that nothing has measured.
func (g *group) hasGap(sinceS int64) (found bool) {
	for i := range g.replicas {
		told := g.tell(i)
		found = found || told.CountedFrom-told.BridgedS > sinceS
	}
	return found
}

func TestAnOutageThatStationsHaveMeasuredLeavesNoGap(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(*group)
		gap   bool
	}{
		"a power cut":            {fault: func(g *group) { g.powerCut(3600) }},
		"and clocks behind":      {fault: func(g *group) { g.powerCut(3600); g.skew(-1800, 0, 1, 2) }},
		"a freeze":               {fault: func(g *group) { g.freeze(frozenS) }},
		"one station restarts":   {fault: func(g *group) { g.powerCut(3600); g.stations[0].boot++ }},
		"most stations restart":  {fault: func(g *group) { g.powerCut(3600); g.stations[0].boot, g.stations[1].boot = 2, 2 }, gap: true},
		"clocks beyond stations": {fault: func(g *group) { g.powerCut(3600); g.skew(1800, 0, 1, 2) }, gap: true},
		"partners answer first": {fault: func(g *group) {
			g.powerCut(3600)
			stations := g.stations
			g.stations, g.partners = nil, times(6, 0)
			g.wait(2)
			g.stations = stations
		}},
	} {
		t.Run(name, func(t *testing.T) {
			g := withStations(t, 3)
			beforeS := g.ledgerS
			c.fault(g)
			g.wait(10)
			if g.expect(0, 0); g.hasGap(beforeS) != c.gap || g.tell(0).CountedFrom < beforeS+3600 {
				t.Errorf("it tells %+v, after a fault at %d", g.tell(0), beforeS)
			}
		})
	}
}

// The nation believes clocks that are ahead while its stations are out of reach, and satellites count on from that time.
func TestStationsMeasureNoOutageOfATimeThatTheyNeverSaw(t *testing.T) {
	g := withStations(t, 3)
	stations := g.stations
	g.powerCut(60)
	g.skew(600, 0, 1, 2)
	g.stations = nil
	g.wait(5 + stationsForMs/1000)
	g.expect(600, 0)
	beforeS := g.ledgerS
	g.stations = stations
	g.powerCut(3600)
	g.skew(0, 0, 1, 2)
	g.wait(10)
	if g.expect(0, 0); !g.hasGap(beforeS) {
		t.Error("it has lost ten minutes, and tells of no gap")
	}
	beforeS = g.ledgerS
	g.powerCut(3600)
	if g.wait(10); g.hasGap(beforeS) {
		t.Error("the stations have seen its time now, and still measure nothing")
	}
}

// The nation has lost its disks, and its new machines' clocks are 40 days ahead. Its partners answer after 2 s.
func TestALedgerThatIsFoundedLateAsksItsPartnersBeforeItBelievesItsMachines(t *testing.T) {
	g := newGroup(t, 40*dayS, 40*dayS, 40*dayS)
	g.ledgerS = 0
	if g.wait(2); g.ledgerS != 0 {
		t.Error("it decided before anyone could answer")
	}
	g.partners, g.theirClockErrorS = times(4, 0), 0
	g.wait(10)
	g.expect(0, 0)
}

func TestANationThatIsFoundedWithItsAccordWaitsForNobody(t *testing.T) {
	g := newGroup(t, 0, 0, 0)
	g.ledgerS = 0
	g.wait(1)
	g.expect(0, 0)
}

func TestAColdStartTakesItsOwnPauseForNoStationsSilence(t *testing.T) {
	g := withStations(t, 3)
	g.powerCut(3600)
	g.skew(yearS, 0, 1, 2)
	g.stations = nil
	g.wait(2)
	r := g.replicas[0]
	m := g.moment(r)
	m.UptimeMs, m.ClockMs = m.UptimeMs+2*stationsForMs, m.ClockMs+2*stationsForMs
	if !r.startCold(m, span{m.ClockMs, m.ClockMs}) {
		t.Error("it believes its machine")
	}
}
