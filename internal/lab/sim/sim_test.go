package sim

import (
	"maps"
	"os"
	"reflect"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/seeds"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/world/msg"
)

const newSeeds = 300

func long() bool { return os.Getenv("BOREAL_LONG") == "1" }

func play(t *testing.T, first uint64, count int) (tally map[string]int) {
	return series{first, 1}.play(t, count)
}

// A series is the seeds from a first one on, some stride apart.
type series struct{ first, stride uint64 }

// These series have only runs of one kind, as kinds.go picks them.
var hurriedSeeds, campaignSeeds, smallShareSeeds = series{firstMixedSeed, 3}, series{firstMixedSeed + 1, 28}, series{firstMixedSeed + 4, 11}

func (s series) play(t *testing.T, count int) (tally map[string]int) {
	tally = map[string]int{}
	for result := range runEvery(t.Context(), s.first, s.stride, count) {
		for what, count := range result.Tally {
			tally[what] += count
		}
		if len(result.Failures) > 0 {
			t.Errorf("%s: %s\nreplay it with: %s\nand pin it in TestSeedsThatShowedBugs", result.Failures[0].Check, result.Failures[0].What, result.Replay())
		}
	}
	if idle := tally[noGrantUntilMended]; idle > count/newSeeds { // bad luck does that to one run in 20,000
		t.Errorf("%d of %d runs granted nothing while their faults lasted, and so show little", idle, count)
	}
	return tally
}

func TestAFewSeeds(t *testing.T) { play(t, 1, 12) }

func TestAFewSeedsOfThePhysicalFleet(t *testing.T) {
	for i := range uint64(3) {
		play(t, 1_000_002+4*i, 1)
	}
}

// This seed showed bug 627.
func TestAReturnArrivesAfterLinksThatFailedOneWay(t *testing.T) { play(t, 730051605, 1) }

// Every seed that has ever failed is pinned here for good. A change of rules gives it another run, so an open bug needs a test of its own.
func TestSeedsThatShowedBugs(t *testing.T) {
	for bug, seed := range map[string]uint64{"1060": 6112255, "1061": 6113680, "1120": 2313295029, "1121": 7100400, "1124": 7501835, "1240": 60007056, "1241": 60007665, "1375": 71002420, "1376": 71008666, "1485": 86000239, "1500": 90006966, "1500 again": 90010732} {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			play(t, seed, 1)
		})
	}
}

// This seed showed bug 1125.
func TestAnOrderThatBorrowsASecondAtATimeIsAnsweredInTenSeconds(t *testing.T) {
	play(t, 7517355, 1)
}

// TestNewSeeds also makes sure that the runs still reach what they are meant to try.
func TestNewSeeds(t *testing.T) {
	if !long() {
		t.Skip("it takes minutes; set BOREAL_LONG=1")
	}
	const moreSeeds, mostSeeds = 50, 2000
	first, played := seeds.OfTree(t), uint64(newSeeds)
	tally := play(t, first, newSeeds)
	for _, what := range []string{
		"orders executed on borrowed quota", "orders cancelled", "orders expired no_record", "orders expired revoked",
		"deliveries by witnesses", "deeds stalled", "deeds pending at the end", "deeds countersigned under a later mandate", "deeds applied by a fetch",
		"changes of leader while orders waited", "orders passed while sealed", "orders passed while on_board",
		"replaced orders cancelled", "scenes covered", "orders of all-or-nothing batches on borrowed quota",
		"orders expired blackout", "orders expired station_outage", "orders expired new_orbit", "hours replanned",
		"stale commands refused", "segments cut short", "chunks relayed", "assents to rulings", "orders run under a new key",
		"restored nations halted", "batches lost before commit", "answers lost after commit", "satellites back with an old disk", "stations back with an empty disk",
		"orders refused no_light", "orders executed time_unsure", "satellites hoodwinked", "satellites with their disks swapped",
	} {
		// The rarest comes only about ten times in 500 seeds, and several at once, so the first ones may well lack it.
		for ; tally[what] == 0 && played < mostSeeds; played += moreSeeds {
			for what, count := range play(t, first+played, moreSeeds) {
				tally[what] += count
			}
		}
		if tally[what] == 0 {
			t.Errorf("there were no %s", what)
		}
	}
}

func TestASeedAlwaysGivesTheSameRun(t *testing.T) {
	for seed := range uint64(2) {
		a, b := Run(seed, nil), Run(seed, nil)
		if a.Digest != b.Digest || !maps.Equal(a.Tally, b.Tally) || !reflect.DeepEqual(a.Failures, b.Failures) {
			t.Errorf("seed %d gave\n%v\nand then\n%v", seed, a, b)
		}
	}
}

// A link that flaps may be whole whenever it is tried, and still carry nothing.
func TestNewsGoesRoundALinkThatOnlyLooksWhole(t *testing.T) {
	for seed := range uint64(8) {
		w := newWorld(seed, nil)
		if w.found(); len(w.nations) < 3 {
			continue
		}
		owner, observer, claims := w.nations[0], w.nations[1], feed{0, msg.Log_CLAIMS}
		observer.down = true
		chain.Log(claims).Append(owner.disk, msg.Encode(new(msg.Claims)))
		w.runUntil(settling)
		observer.down = false
		for range 3 {
			w.links[0][1].cut = 0
			observer.follow(claims)
			w.links[0][1].cut = 1
			w.runUntil(w.now + claimsPause - time.Millisecond)
			w.now += time.Millisecond
		}
		if observer.position(claims) != 1 {
			t.Errorf("seed %d: after three tries the news has not come through a third nation", seed)
		}
	}
}

// About one seed in three has a deed that meets a revocation.
func TestAllBooksAgreeAndAddUpAfterARevocation(t *testing.T) {
	if !long() {
		t.Skip("TestAFewSeeds has the first of these; set BOREAL_LONG=1")
	}
	if play(t, 0, 60)["deeds countersigned under a later mandate"] == 0 {
		t.Error("no revocation caught a deed pending")
	}
}
