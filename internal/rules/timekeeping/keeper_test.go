package timekeeping

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTheTrueTimeIsWithinTheDoubt(t *testing.T) {
	for name, c := range map[string]struct {
		replicas          int
		aheadS            []int64 // of each sibling that has been heard
		lagS, clockErrorS int64
	}{
		"one behind, of three":     {3, []int64{-900, 0}, 0, 0},
		"one ahead, of three":      {3, []int64{900, 0}, 0, 0},
		"one behind, one unheard":  {3, []int64{-900}, 900, 900},
		"one ahead, one unheard":   {3, []int64{900}, 0, 900},
		"two behind, two unheard":  {5, []int64{-900, -600}, 900, 900},
		"one each way, one silent": {5, []int64{-900, 0, 900}, 0, 0},
	} {
		k, m := New(c.replicas, nations, 0), Moment{UptimeMs: siblingFreshMs, ClockMs: began * 1000, Speed: 1, CharterS: began}
		for i, aheadS := range c.aheadS {
			k.HearSibling(m, i+1, Reading{ClockMs: m.ClockMs + aheadS*1000, Speed: 1}, 0)
		}
		if told := k.Tell(m); began-told.Now != c.lagS || told.ClockErrorS != c.clockErrorS {
			t.Errorf("%s: it lags %d s with a doubt of %d s, want %d and %d", name, began-told.Now, told.ClockErrorS, c.lagS, c.clockErrorS)
		}
	}
}

func TestClocksThatGoWrongInTurnMakeNoMajority(t *testing.T) {
	for _, aheadS := range []int64{-3000, dayS} {
		g := running(t)
		g.partners = times(nations-1, aheadS) // they would confirm a majority of the clocks
		g.skew(aheadS, 0)
		g.wait(2)
		g.kill(0)
		g.wait(2)
		g.skew(aheadS, 1)
		g.wait(2)
		g.expect(0, max(aheadS, 0))
		if clocks := g.tell(2).Clocks; clocks != 0 {
			t.Errorf("a dead replica's clock makes a majority for a time that is %d s ahead", clocks-g.nowMs/1000)
		}
		g.start(1)
		g.wait(2)
		g.expect(0, max(aheadS, 0))
	}
}

func TestABadTimeServerMovesNothingThroughARollingRestart(t *testing.T) {
	for _, partners := range [][]int64{nil, times(6, 0), slices.Concat(times(3, yearS), times(3, 0))} {
		for _, aheadS := range []int64{-3000, yearS} {
			g := running(t)
			g.partners = partners
			g.skew(aheadS, 0, 1, 2)
			for i := range g.replicas {
				g.start(i)
				g.wait(3)
				g.expect(0, max(aheadS, 0))
			}
			if clockS := g.tell(0).LeadS; clockS != aheadS {
				t.Errorf("the alarm says that the machine is %d s ahead, want %d", clockS, aheadS)
			}
			g.skew(0, 0, 1, 2)
			g.wait(1)
			g.expect(0, 0)
		}
	}
}

// A frozen virtual machine's monotonic clock stands still, so to it the true time is a leap.
func TestATrueLeapNeedsASecondOpinion(t *testing.T) {
	suspended := func(replicas ...int) *group {
		g := running(t)
		g.nowMs += dayS * 1000
		for _, i := range replicas {
			g.replicas[i].steadyLagS = dayS
		}
		g.wait(2)
		return g
	}
	suspended(0, 1).expect(0, 0)

	g := suspended(0, 1, 2)
	g.expect(-dayS, dayS)
	g.partners = times(4, 0)
	g.wait(1)
	g.expect(0, 0)

	g = suspended(0, 1, 2)
	g.ledgerS, g.era = g.tell(0).Clocks, 1
	g.wait(1)
	g.expect(0, 0)
}

func TestOnlyAnAdministratorSetsTheTimeBack(t *testing.T) {
	g := newGroup(t, yearS, yearS, yearS)
	g.wait(4)
	g.skew(0, 0, 1, 2)
	g.partners = times(nations-1, 0)
	g.wait(20)
	g.expect(yearS, 0)
	g.outage(0)
	g.wait(20)
	g.expect(yearS, UnknownS)

	g.partners = times(nations/2, yearS)
	g.wait(partnerFreshMs / 1000)
	g.ledgerS, g.era = g.tell(0).Clocks, 1
	g.wait(1)
	g.expect(0, 0)
}

func TestPartnersAloneMoveNothingAndStopNothing(t *testing.T) {
	for _, aheadS := range []int64{-yearS, -2 * dayS, yearS} {
		for liars := range nations {
			g := running(t)
			g.partners = times(liars, aheadS)
			clockErrorS := int64(0)
			if liars > nations/2 {
				clockErrorS = max(aheadS, 0)
			}
			g.wait(3)
			g.expect(0, clockErrorS)
			g.outage(3 * dayS)
			g.wait(1 + 3)                               // a cold start asks around for 3 s
			if liars > nations/2 && aheadS == -2*dayS { // which can't be told from a bad time server, and expires nothing
				g.expect(aheadS, -aheadS)
			} else {
				g.expect(0, clockErrorS)
			}
		}
	}
}

func TestAMajorityOfTheNationsEndsTheDoubtThatALeapBrings(t *testing.T) {
	for name, c := range map[string]struct {
		partners                      int
		theirClockErrorS, clockErrorS int64
	}{
		"a majority is sure":       {nations/2 + 1, 0, 0},
		"too few are heard":        {nations / 2, 0, yearS},
		"all are in doubt as well": {nations - 1, yearS, yearS},
	} {
		t.Run(name, func(t *testing.T) {
			g := running(t)
			g.partners, g.theirClockErrorS = times(c.partners, 0), c.theirClockErrorS
			g.skew(yearS, 0, 1, 2)
			g.wait(3)
			g.expect(0, c.clockErrorS)
			if told := g.tell(0); told.LatestS < told.Now+yearS {
				t.Error("it passes on what partners said as its own word")
			}
		})
	}
}

func TestWhatPartnersSaidBeforeAFreezeEndsNoDoubt(t *testing.T) {
	g := running(t)
	g.partners, g.theirClockErrorS = times(nations-1, 0), 0
	g.wait(3)
	g.partners = nil
	g.skew(900, 0, 1, 2) // all that frozen machines can see of it
	g.wait(1)
	g.expect(0, 900)
}

func TestAMinorityOfLiarsHidesNoFreeze(t *testing.T) {
	const frozenS = 900
	for honest := range nations/2 + 1 {
		g := running(t)
		g.nowMs += frozenS * 1000
		for _, r := range g.replicas {
			r.startedMs += frozenS * 1000 // its monotonic clock stood still
		}
		g.partners, g.theirClockErrorS = append(times(nations/2, -frozenS), times(honest, 0)...), 0
		g.wait(3)
		g.expect(-frozenS, frozenS)
	}
}

func TestSlowReadingsCountWithMoreDoubt(t *testing.T) {
	const tookMs = 8000
	k, m := New(3, 1, 0), Moment{ClockMs: began * 1000, Speed: 1, LedgerS: began - dayS}
	for sibling := 1; sibling < 3; sibling++ {
		k.HearSibling(m, sibling, Reading{ClockMs: m.ClockMs - tookMs/2, Speed: 1}, tookMs)
	}
	k.Tell(m)
	if told := k.Tell(m); told.Now != began || told.ClockErrorS != tookMs/2/1000 {
		t.Errorf("it is %d s ahead with a doubt of %d s, want 0 and 4", told.Now-began, told.ClockErrorS)
	}
}

func TestAReplicaThatHearsNoSiblingAfterAStartTellsNoTime(t *testing.T) {
	g := running(t)
	g.kill(1, 2)
	g.start(0)
	if g.wait(5); g.tell(0).Now != 0 {
		t.Errorf("it tells %+v", g.tell(0))
	}
}

func TestTwoMachinesThatRestartWrongWaitForTheThirdsKeptTime(t *testing.T) {
	g := running(t)
	g.skew(yearS, 0, 1, 2)
	g.start(0, 1)
	for _, i := range []int{0, 1} { // they happen to hear each other first
		r, other := g.replicas[i], g.replicas[1-i]
		r.HearSibling(g.moment(r), 1-i, other.Read(g.moment(other)), 0)
		g.ledgerS = max(g.ledgerS, g.tell(i).Now)
	}
	g.wait(2)
	g.expect(0, yearS)
}

func TestMachinesThatAllRestartBehindOwnUpToTheDoubt(t *testing.T) {
	g := running(t)
	g.skew(-900, 0, 1, 2)
	g.outage(600)
	g.wait(20)
	g.expect(-600, UnknownS) // they are behind the ledger, which runs on
	g.skew(0, 0, 1, 2)
	g.wait(1)
	g.expect(0, 0)

	g.partners = times(4, 0)
	g.skew(-900, 0, 1, 2)
	g.outage(3600)
	g.wait(1)
	g.expect(-900, 900) // only the partners can show it
	g.skew(0, 0, 1, 2)
	g.wait(1)
	g.expect(0, 0)
}

func TestOnlyTimeThatNoMonotonicClockMeasuredIsUncounted(t *testing.T) {
	g := running(t)
	g.wait(100)
	if from := g.tell(0).CountedFrom; from > began+1 {
		t.Errorf("a replica that has run all along counts from %d s after its start", from-began)
	}
	g.outage(dayS)
	back := g.nowMs / 1000
	if g.wait(5); g.tell(0).CountedFrom < back {
		t.Errorf("it says that it has counted %d s of an outage", back-g.tell(0).CountedFrom)
	}
}

// After a power cut a replica's copy of the ledger can be old, until it has replayed its log.
func TestALedgerThatCatchesUpLateStillShowsThatTheClocksAreBehind(t *testing.T) {
	g := running(t)
	stoppedS := g.ledgerS
	g.skew(-900, 0, 1, 2)
	g.outage(600)
	g.ledgerS -= 3600
	g.wait(1)
	g.ledgerS = stoppedS
	g.wait(20)
	g.expect(-601, UnknownS)
}

// Replicas die and return, clocks go wrong in any number, and a minority of the nations lies. All that
// holds is that some replica with a kept clock stays up.
func TestTheTimeIsRightWhileAnyReplicaStaysUp(t *testing.T) {
	for seed := range uint64(300) {
		random, g := rand.New(rand.NewPCG(seed, 0)), running(t)
		wrongS := []int64{0, 0, -3000, 900, yearS}
		for range 60 {
			i := random.IntN(3)
			switch random.IntN(4) {
			case 0:
				g.skew(wrongS[random.IntN(len(wrongS))], i)
			case 1:
				g.partners = times(random.IntN(nations/2+1), wrongS[random.IntN(len(wrongS))])
			case 2:
				if g.replicas[(i+1)%3].Keeper != nil || g.replicas[(i+2)%3].Keeper != nil {
					g.kill(i)
				}
			default:
				if g.replicas[i].Keeper == nil {
					g.start(i)
				}
			}
			g.wait(1)
			for i, r := range g.replicas {
				if r.Keeper == nil {
					continue
				}
				if told, truth := g.tell(i), g.nowMs/1000; g.ledgerS > truth || told.Now != 0 && (told.Now != truth || told.ClockErrorS < 0) {
					t.Fatalf("seed %d: at %d the ledger has %d, and replica %d tells %+v", seed, truth, g.ledgerS, i, told)
				}
			}
		}
	}
}

// Each wakes with readings from before the suspension, and finds both its own clocks far ahead of them.
func TestMachinesThatWakeTogetherDoNotPullEachOtherBack(t *testing.T) {
	g := running(t)
	g.nowMs += dayS * 1000
	for i, r := range g.replicas {
		r.startedMs += dayS * 1000
		r.steadyLagS = -dayS
		g.tell(i)
	}
	g.wait(1)
	g.expect(0, 0)
	if from := g.tell(0).CountedFrom; from > began+1 {
		t.Errorf("it counts only from %d s after its start", from-began)
	}
}

func TestReadingsFromBeforeTheTimeWasSetDoNotCount(t *testing.T) {
	g := newGroup(t, yearS, yearS, yearS)
	g.wait(3)
	g.skew(0, 0, 1, 2)
	g.ledgerS, g.era = g.nowMs/1000, 1
	if told := g.tell(0); told.Now != 0 {
		t.Errorf("it tells a time that is %d s ahead", told.Now-g.nowMs/1000)
	}
	g.wait(1)
	g.expect(0, 0)
}

func TestOneMachineWhoseClocksBothLeapMovesNothing(t *testing.T) {
	g := running(t)
	g.skew(dayS, 0)
	g.replicas[0].startedMs -= dayS * 1000 // so its siblings' readings seem stale too
	g.ledgerS = max(g.ledgerS, g.tell(0).Now)
	g.wait(1)
	g.expect(0, 0)

	g.kill(1, 2)
	if g.wait(2); g.tell(0).Now != 0 {
		t.Errorf("once it is alone, it tells %+v", g.tell(0))
	}
}

// The ledger stands still, as it does while disks hang, until the slow clocks have passed it.
func TestClocksThatWereBehindTheLedgerAreNotBelievedForOvertakingIt(t *testing.T) {
	g := running(t)
	g.skew(-900, 0, 1, 2)
	g.outage(600)
	g.wait(5)
	g.nowMs += 400_000
	g.wait(2)
	g.expect(-600, UnknownS)
}

func TestAGuessIsNotCountedFromBeforeItsOutage(t *testing.T) {
	g := running(t)
	g.wait(100)
	stoppedS := g.ledgerS
	g.skew(-900, 0, 1, 2)
	g.outage(60)
	if g.wait(5); g.tell(0).CountedFrom < stoppedS {
		t.Errorf("it says that it has counted since %d s before the outage", stoppedS-g.tell(0).CountedFrom)
	}
}

func TestANationIsAloneUnlessAMajorityGoesByItsTime(t *testing.T) {
	for agreeing := range nations {
		g := newGroup(t, 0, 0, 0)
		g.partners = append(times(agreeing, 0), times(nations-1-agreeing, 900)...)
		if g.wait(5); g.tell(0).Alone != (agreeing < 3) {
			t.Errorf("with %d partners of six at its time, it tells %+v", agreeing, g.tell(0))
		}
	}
}
