package timekeeping

import (
	"slices"
	"testing"
)

const (
	began   = 1_800_000_000
	nations = 7
	dayS    = 86_400
	yearS   = 365 * dayS
)

// A group is one nation's replicas at real speed, and what its partners say.
type group struct {
	*testing.T
	nowMs            int64
	replicas         []*replica
	partners         []int64 // how far ahead each that is heard says that it is
	theirClockErrorS int64
	stations         []groundStation
	ledgerS          int64
	era              uint64
}

type replica struct {
	*Keeper            // nil while it is down
	startedMs          int64
	aheadS, steadyLagS int64 // of its machine's clock, and its monotonic one
}

// newGroup starts replicas whose clocks are so far ahead.
func newGroup(t *testing.T, aheadS ...int64) *group {
	g := &group{T: t, nowMs: began * 1000, ledgerS: began, theirClockErrorS: UnknownS}
	for i, s := range aheadS {
		g.replicas = append(g.replicas, &replica{aheadS: s})
		g.replicas[i].Keeper, g.replicas[i].startedMs = New(len(aheadS), nations, 0), g.nowMs
	}
	return g
}

func running(t *testing.T) *group {
	g := newGroup(t, 0, 0, 0)
	g.wait(5)
	return g
}

func (g *group) start(replicas ...int) {
	for _, i := range replicas {
		g.replicas[i].Keeper, g.replicas[i].startedMs = New(len(g.replicas), nations, len(g.stations)), g.nowMs
	}
}

func (g *group) kill(replicas ...int) {
	for _, i := range replicas {
		g.replicas[i].Keeper = nil
	}
}

func (g *group) skew(aheadS int64, replicas ...int) {
	for _, i := range replicas {
		g.replicas[i].aheadS = aheadS
	}
}

func (g *group) moment(r *replica) Moment {
	return Moment{
		UptimeMs: g.nowMs - r.startedMs, ClockMs: g.nowMs + r.aheadS*1000, SteadyMs: g.nowMs - r.startedMs - r.steadyLagS*1000,
		Speed: 1, LedgerS: g.ledgerS, Era: g.era, CharterS: began,
	}
}

func (g *group) tell(i int) Time { return g.replicas[i].Tell(g.moment(g.replicas[i])) }

// wait lets the replicas compare their clocks, and each date a batch, four times a second.
func (g *group) wait(seconds int64) {
	for range 4 * seconds {
		g.nowMs += 250
		for i, r := range g.replicas {
			if r.Keeper == nil {
				continue
			}
			for j, sibling := range g.replicas {
				if j != i && sibling.Keeper != nil {
					r.HearSibling(g.moment(r), j, sibling.Read(g.moment(sibling)), 0)
				}
			}
			for nation, aheadS := range g.partners {
				r.HearPartner(g.moment(r), nation+1, g.nowMs+aheadS*1000, g.nowMs+(aheadS+g.theirClockErrorS)*1000, 0)
			}
			for station := range g.stations {
				g.hearStation(r, station)
			}
			g.ledgerS = max(g.ledgerS, g.tell(i).Now)
		}
	}
}

func (g *group) hearStation(r *replica, i int) {
	r.HearStation(g.moment(r), i, Count{g.stations[i].boot, g.nowMs - g.stations[i].lostS*1000, 1}, 0)
}

// outage keeps all the replicas down for a time, and restarts their machines.
func (g *group) outage(seconds int64) {
	g.nowMs += seconds * 1000
	g.start(0, 1, 2)
}

// expect wants the ledger, and each replica that is up, to be so far ahead of the truth.
func (g *group) expect(aheadS, clockErrorS int64) {
	g.Helper()
	want := g.nowMs/1000 + aheadS
	for i, r := range g.replicas {
		if r.Keeper == nil {
			continue
		}
		if told := g.tell(i); apart(told.Now, want) > 1 || apart(g.ledgerS, want) > 1 || told.ClockErrorS < clockErrorS || told.ClockErrorS > clockErrorS+6 {
			g.Errorf("replica %d is %d s ahead with a doubt of %d s, and the ledger %d s; want %d and %d",
				i, told.Now-g.nowMs/1000, told.ClockErrorS, g.ledgerS-g.nowMs/1000, aheadS, clockErrorS)
		}
	}
}

func times(count int, aheadS int64) []int64 { return slices.Repeat([]int64{aheadS}, count) }

func apart(a, b int64) int64 { return max(a-b, b-a) }
