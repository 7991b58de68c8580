package timekeeping

import (
	"testing"

	"accord.example/boreal/internal/platform/knownbug"
)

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

func TestANationWhoseEveryClockWasStoppedDecidesNothingByTheOldTime(t *testing.T) {
	if knownbug.Open(t, 173, `it decides by a time that is 21600 s old`) {
		return
	}
	g := withStations(t, 3)
	g.freeze(frozenS)
	if told := g.tell(0); told.Now != 0 && !told.Premature && apart(told.Now, g.nowMs/1000) > 1 {
		t.Errorf("it decides by a time that is %d s old", g.nowMs/1000-told.Now)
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
				g.stations, g.partners, g.theirDoubtS = stations, times(c.partners, 0), 0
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
