package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/platform/bubble"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
)

// stationState is what a replica's ledger has of a station.
func stationState(n *Node, station int) (state health.State) {
	n.look(func(l *ledger.Ledger) {
		if l.Reachable(station) {
			state = health.Up
		} else if l.Lost(station) {
			state = health.Down
		}
	})
	return state
}

func (a *virtualAccord) wantStation(want health.State, after time.Duration) {
	a.Helper()
	if time.Sleep(after); stationState(a.nodes[0][0], 1) != want {
		a.Fatalf("after %v the partner's station is %v, not %v", after, stationState(a.nodes[0][0], 1), want)
	}
}

func TestAStationIsDownWithinTwoSecondsOfAnyCut(t *testing.T) {
	inVirtualTime(t, 2, 1, func(a *virtualAccord) {
		for _, ways := range [][]links.Way{links.Around([]int{0}, 2), {{From: 0, To: 1}}, {{From: 1, To: 0}}} {
			for _, lasts := range []time.Duration{5 * time.Second, health.HangUpAfter + 5*time.Second} {
				a.wantStation(health.Up, 5130*time.Millisecond)
				heal := a.fault(a.Cut(ways, links.Silent))
				a.wantStation(health.Down, 1900*time.Millisecond)
				a.wantStation(health.Down, lasts)
				heal()
				a.wantStation(health.Up, 1500*time.Millisecond)
			}
		}
	})
}

func TestALeaderThatLosesItsLinksAbroadGivesUpNobodyThatASiblingReaches(t *testing.T) {
	inVirtualTime(t, 2, 3, func(a *virtualAccord) {
		leader := leaderOf(a.T, a.nodes[0])
		for _, loser := range []*Node{leader, a.nodes[0][(leader.config.Replica+1)%3]} {
			a.hosts[loser].lost.Store(a.Proxy(0))
			for range 100 {
				if time.Sleep(tickInterval); stationState(leader, 1) == health.Down || leader.Partners()[1].State == health.Down {
					a.Fatalf("the station is %v, and the partner %v", stationState(leader, 1), leader.Partners()[1].State)
				}
			}
			a.wantStation(health.Up, 0)
			if p, age := leader.Partners()[1], time.Since(leader.feed.Partner(1).Authority.AsOf); p.State != health.Up || p.Mirror != health.Up || age > 2*time.Second {
				a.Fatalf("the partner is %+v, and its authority %v old", p, age)
			}
		}
		detours := func() (counts [2]int) {
			families, err := leader.Metrics().Gather()
			a.must(err)
			for _, family := range families {
				if i := slices.Index([]string{"boreal_station_detours", "boreal_partner_detours"}, family.GetName()); i >= 0 {
					counts[i] = int(family.Metric[0].Gauge.GetValue())
				}
			}
			return counts
		}
		during := detours()
		a.hosts[leader].lost.Store("")
		if a.wantStation(health.Up, health.HangUpAfter); during != [2]int{1, 1} || detours() != [2]int{} {
			a.Errorf("it counted %v detours, and %v once its link was back", during, detours())
		}
		if leaderOf(a.T, a.nodes[0]) != leader {
			a.Error("the lead has moved")
		}
	})
}

func TestALinkOfFiveSecondsComesBackAfterALongCut(t *testing.T) {
	const roundTrip = 5 * time.Second
	inVirtualTime(t, 2, 1, func(a *virtualAccord) {
		heal := a.fault(a.Cut(links.Around([]int{0}, 2), links.Reset))
		a.fault(a.Slow(links.Around([]int{0}, 2), links.Conditions{RTT: roundTrip}))
		a.wantStation(health.Down, 5*time.Second)
		heal()
		time.Sleep(6 * roundTrip)
		for range 100 {
			a.wantStation(health.Up, 300*time.Millisecond)
			if p := a.nodes[0][0].Partners()[1]; p.State != health.Up || p.Mirror != health.Up {
				a.Fatalf("the partner is %+v", p)
			}
		}
	})
}

// A termRig is a leader of three stations, without lines. It must be used in virtual time.
type termRig struct {
	*stations
	lastStart int64 // which the stations name
}

// tickFor hears some stations before each tick. It returns the last tick, and for how long each station was Unknown.
func (w termRig) tickFor(lasts, interval time.Duration, heard ...int) (last *ledger.Tick, unknown [3]time.Duration) {
	for range lasts / interval {
		time.Sleep(interval)
		for _, station := range heard {
			w.lines[station].hear(&wire.FromStation{About: &wire.FromStation_Heartbeat{}, LastStart: w.lastStart * int64(station)}, nil)
		}
		last = w.newTick()
		for _, station := range last.UnknownStations {
			unknown[station] += interval
		}
	}
	return last, unknown
}

// watching starts a term some time after a leader whose last tick was the given one.
func watching(t *testing.T, last *ledger.Tick, gap time.Duration, test func(*testing.T, termRig)) {
	n, apply := firstOfThreeNations(t)
	n.config.Clock = clock.Fixed(clock.Setting{Mission: n.charter.Start.Add(gap)})
	last.NoticeS, last.Probed = leastNoticeS, true
	apply(&ledger.Command{Does: &ledger.Command_Tick{Tick: last}})
	bubble.Test(t, func(t *testing.T) {
		s := newStations(n)
		n.look(s.inherit)
		test(t, termRig{stations: s})
	})
}

func TestAStationThatStaysSilentIsSoonNoLongerInDoubt(t *testing.T) {
	watching(t, new(ledger.Tick), 0, func(t *testing.T, w termRig) {
		w.tickFor(10*time.Second, tickInterval, 0, 1, 2)
		if tick, _ := w.tickFor(health.DownAfter-tickInterval, tickInterval, 0, 2); !tick.Probed || !slices.Equal(tick.Unreachable, []int32{1}) || !slices.Equal(tick.UnknownStations, []int32{1}) {
			t.Errorf("after a moment's silence, a tick is %v", tick)
		}
		if tick, unknown := w.tickFor(time.Minute, tickInterval, 0, 2); !slices.Equal(tick.Unreachable, []int32{1}) || unknown != [3]time.Duration{} {
			t.Errorf("later, stations were in doubt for %v, and a tick is %v", unknown, tick)
		}
	})
}

func TestSilenceDoesNotCountAgainstAStationWhileTheLeaderIsStarved(t *testing.T) {
	watching(t, new(ledger.Tick), 0, func(t *testing.T, w termRig) {
		w.tickFor(10*time.Second, tickInterval, 0, 1, 2)
		if tick, _ := w.tickFor(2*time.Minute, 600*time.Millisecond, 0, 2); !slices.Equal(tick.UnknownStations, []int32{1}) {
			t.Errorf("a tick is %v", tick)
		}
	})
}

func TestANewLeaderWaitsForAStationUnlessItsPredecessorHasJustGivenItUp(t *testing.T) {
	const waits = health.UnknownAtMost - tickInterval
	for gap, want := range map[time.Duration][3]time.Duration{2 * time.Second: {waits, 0, waits}, 6 * time.Second: {waits, waits, waits}} {
		watching(t, &ledger.Tick{Unreachable: []int32{1, 2}, UnknownStations: []int32{2}}, gap, func(t *testing.T, w termRig) {
			if _, unknown := w.tickFor(time.Minute, tickInterval); unknown != want {
				t.Errorf("%v after the last leader, stations were in doubt for %v", gap, unknown)
			}
		})
	}
}

// Station 1 is lost, and station 2 has named its last contact. Then the leader stands still, and wakes to read an old heartbeat.
func TestALeaderThatHasStoodStillTrustsNoOldNewsOfStations(t *testing.T) {
	watching(t, new(ledger.Tick), 0, func(t *testing.T, w termRig) {
		w.lastStart = 1
		if tick, _ := w.tickFor(time.Minute, tickInterval, 0, 2); len(tick.UnknownStations) > 0 || tick.LastStarts == nil {
			t.Fatalf("before the pause, a tick is %v", tick)
		}
		for pause := range 20 {
			time.Sleep(3 * time.Second)
			if tick, _ := w.tickFor(tickInterval, tickInterval, 0, 2); !slices.Equal(tick.UnknownStations, []int32{1, 2}) || tick.LastStarts != nil {
				t.Fatalf("the first tick after pause %d is %v", pause, tick)
			}
		}
		if tick, _ := w.tickFor(health.RedialWithin-tickInterval, tickInterval, 0, 2); !slices.Contains(tick.UnknownStations, 1) {
			t.Errorf("while the lost station may still answer, a tick is %v", tick)
		}
		if tick, _ := w.tickFor(tickInterval, tickInterval, 0, 2); len(tick.UnknownStations) > 0 || tick.LastStarts == nil {
			t.Errorf("once it has had its time, a tick is %v", tick)
		}
	})
}

// Station 1 is lost. Then the leader keeps ticking, but runs too seldom to finish a call.
func TestAStarvedLeaderTakesNoStationForLostThatItCouldNotCall(t *testing.T) {
	watching(t, new(ledger.Tick), 0, func(t *testing.T, w termRig) {
		w.tickFor(time.Minute, tickInterval, 0, 2)
		if tick, _ := w.tickFor(time.Second, time.Second, 0, 2); len(tick.UnknownStations) > 0 {
			t.Errorf("after one short stall, a tick is %v", tick)
		}
		w.tickFor(health.RedialWithin, time.Second, 0, 2)
		if _, unknown := w.tickFor(time.Minute, time.Second, 0, 2); unknown != [3]time.Duration{1: time.Minute} {
			t.Fatalf("starved for long, it had stations in doubt for %v", unknown)
		}
		if tick, _ := w.tickFor(health.RedialWithin-tickInterval, tickInterval, 0, 2); !slices.Equal(tick.UnknownStations, []int32{1}) {
			t.Errorf("while the lost station may still answer, a tick is %v", tick)
		}
		if tick, _ := w.tickFor(tickInterval, tickInterval, 0, 2); len(tick.UnknownStations) > 0 {
			t.Errorf("once it has had its time, a tick is %v", tick)
		}
	})
}

// The burst's claims and bookings take some 20 s of the link. Nothing that their queue causes may keep it long.
func TestABurstOnALinkWithADeepQueueIsSoonOver(t *testing.T) {
	inVirtualTime(t, 2, 3, func(a *virtualAccord) {
		a.fault(a.Slow(links.Around([]int{0}, 2), links.Conditions{MbitS: 0.25, OneQueue: true}))
		time.Sleep(10 * time.Second)
		n := leaderOf(a.T, a.nodes[0])
		for batch := range 50 {
			var orders []*ledger.Command
			for i := range 100 {
				request := &ledger.Request{Id: fmt.Sprint(batch, "-", i), DurationS: 1, Acknowledge: ledger.Request_NOW}
				orders = append(orders, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request}}})
			}
			results, err := n.propose(a.Context(), orders...)
			if a.must(err); batch == 0 && results[0].Order.GetStart() == 0 {
				a.Fatalf("the first order got %+v", results[0])
			}
			time.Sleep(40 * time.Millisecond)
		}
		a.wantStation(health.Up, 35*time.Second)
		if p, seen := n.Partners()[1], a.nodes[1][0].feed.Partner(0).Orders; p.State != health.Up || p.RoundTrip > time.Second || seen != 5000 {
			a.Errorf("the partner is %+v, and has seen %d orders", p, seen)
		}
	})
}
