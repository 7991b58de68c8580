package node

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
)

// Station 1 is lost, and station 2 has named its last contact. Then the leader stands still, and wakes to read an old heartbeat.
func TestALeaderThatHasStoodStillTrustsNoOldNewsOfStations(t *testing.T) {
	n, _ := firstOfThreeNations(t)
	synctest.Test(t, func(t *testing.T) {
		n.vigil = newVigil(3, 0, func(int) bool { return true })
		c := newStations(n)
		tickFor := func(lasts time.Duration, heard ...int) (last *ledger.Tick) {
			for range lasts / tickInterval {
				time.Sleep(tickInterval)
				for _, station := range heard {
					c.lines[station].hear(&wire.FromStation{About: &wire.FromStation_Heartbeat{}, LastStart: int64(station)})
				}
				n.vigil.beat()
				last = c.newTick()
			}
			return last
		}
		if tick := tickFor(time.Minute, 0, 2); len(tick.Doubted) > 0 || tick.LastStarts == nil {
			t.Fatalf("before the pause, a tick is %v", tick)
		}
		for pause := range 20 { // more than any nation's patience
			time.Sleep(3 * time.Second)
			if tick := tickFor(tickInterval, 0, 2); !slices.Equal(tick.Doubted, []int32{1, 2}) || tick.LastStarts != nil {
				t.Fatalf("the first tick after pause %d is %v", pause, tick)
			}
		}
		if tick := tickFor(hearAgainWithin-tickInterval, 0, 2); !slices.Contains(tick.Doubted, 1) {
			t.Errorf("while the lost station may still answer, a tick is %v", tick)
		}
		if tick := tickFor(hearAgainWithin, 0, 2); len(tick.Doubted) > 0 || tick.LastStarts == nil {
			t.Errorf("once it has had its time, a tick is %v", tick)
		}
	})
}

// Station 1 is lost. Then the leader keeps ticking, but runs too seldom to finish a call.
func TestAStarvedLeaderTakesNoStationForLostThatItCouldNotCall(t *testing.T) {
	n, _ := firstOfThreeNations(t)
	synctest.Test(t, func(t *testing.T) {
		n.vigil = newVigil(3, 0, func(int) bool { return true })
		c := newStations(n)
		tickFor := func(lasts, interval time.Duration) (last *ledger.Tick) {
			for range lasts / interval {
				time.Sleep(interval)
				c.lines[0].lastHeard, c.lines[2].lastHeard = time.Now(), time.Now()
				n.vigil.beat()
				last = c.newTick()
			}
			return last
		}
		tickFor(time.Minute, tickInterval)
		if tick := tickFor(time.Second, time.Second); len(tick.Doubted) > 0 {
			t.Errorf("after one short stall, a tick is %v", tick)
		}
		tickFor(hearAgainWithin, time.Second)
		for second := range 60 {
			if tick := tickFor(time.Second, time.Second); !slices.Equal(tick.Doubted, []int32{1}) {
				t.Fatalf("%d s into being starved for long, a tick is %v", second, tick)
			}
		}
		if least := slices.Min(c.patience); least < mostPatience {
			t.Errorf("a station that falls silent now would find only %v of patience", least)
		}
		if tick := tickFor(hearAgainWithin, tickInterval); !slices.Equal(tick.Doubted, []int32{1}) {
			t.Errorf("while the lost station may still answer, a tick is %v", tick)
		}
		if tick := tickFor(starvedFor+tickInterval, tickInterval); len(tick.Doubted) > 0 {
			t.Errorf("once it has had its time, a tick is %v", tick)
		}
	})
}

// On a slow link, a call takes longer than a new leader waits before its first survey.
func TestAfterAnOutageALostStationGetsAsLongAsAnyOther(t *testing.T) {
	n, apply := firstOfThreeNations(t)
	n.config.Clock = clock.Fixed(clock.Setting{Mission: n.charter.Start.Add(6 * time.Second)})
	apply(&ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: leastNoticeS, Surveyed: true, Unreachable: []int32{1}}}})
	synctest.Test(t, func(t *testing.T) {
		n.vigil = newVigil(3, 0, func(int) bool { return true })
		c := newStations(n)
		n.look(c.inherit)
		for at := time.Duration(0); at <= unreachableAfter+hearAgainWithin; at += tickInterval {
			n.vigil.beat()
			if doubted := c.doubt([]int32{1}); (len(doubted) > 0) != (at < unreachableAfter+hearAgainWithin) {
				t.Fatalf("%v into the term, in doubt: %v", at, doubted)
			}
			time.Sleep(tickInterval)
		}
	})
}
