package sim

import (
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"reflect"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/world/msg"
)

const newSeeds = 300

func long() bool { return os.Getenv("BOREAL_LONG") == "1" }

func play(t *testing.T, run func(uint64, io.Writer) *Result, first uint64, count int) (tally map[string]int) {
	tally = map[string]int{}
	for result := range EachSeed(t.Context(), first, count, func(seed uint64) *Result { return run(seed, nil) }) {
		for what, count := range result.Tally {
			tally[what] += count
		}
		if len(result.Failures) > 0 {
			t.Errorf("%s: %s\nreplay it with: %s", result.Failures[0].Check, result.Failures[0].What, result.Replay())
		}
	}
	return tally
}

func TestAFewSeeds(t *testing.T) { play(t, Run, 1, 12) }

func TestAFewSeedsOnThePhysicalFleet(t *testing.T) { play(t, RunPhysical, 1, 8) }

func TestNewSeedsOnThePhysicalFleet(t *testing.T) {
	if !long() {
		t.Skip("it takes minutes; set BOREAL_LONG=1")
	}
	tally := play(t, RunPhysical, uint64(rand.Uint32()), newSeeds)
	for _, what := range []string{
		"orders executed on borrowed quota", "orders refused no_light", "orders refused blackout", "orders expired blackout", "orders expired new_orbit",
		"orders expired out_of_view", "false flight notices", "flight notices refused", "appointments of pilots heard", "stale commands refused",
	} {
		if tally[what] == 0 {
			t.Errorf("there were no %s", what)
		}
	}
}

// TestNewSeeds also makes sure that the runs still reach what they are meant to try.
func TestNewSeeds(t *testing.T) {
	if !long() {
		t.Skip("it takes minutes; set BOREAL_LONG=1")
	}
	tally := play(t, Run, uint64(rand.Uint32()), newSeeds)
	for _, what := range []string{
		"orders executed on borrowed quota", "orders cancelled", "orders expired no_record", "orders expired revoked",
		"orders expired not_holder", "deeds fallen", "deeds void", "stale commands refused", "segments cut short", "chunks relayed",
		"restored nations halted", "batches lost before commit", "answers lost after commit", "satellites back with an old disk", "stations back with an empty disk",
		"satellites hoodwinked", "satellites with their disks swapped", "clocks wrong in turn", "satellites wiped and behind", "times set by an administrator",
	} {
		if tally[what] == 0 {
			t.Errorf("there were no %s", what)
		}
	}
}

func TestASeedAlwaysGivesTheSameRun(t *testing.T) {
	for seed, run := range []func(uint64, io.Writer) *Result{Run, Run, RunPhysical} {
		a, b := run(uint64(seed), nil), run(uint64(seed), nil)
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

// Any change of the rules gives a seed another run, so this goes on until one has ordered a scene again.
func TestAFewSeedsWithCampaigns(t *testing.T) {
	if !long() {
		t.Skip("two cores have no time for every kind of seed; set BOREAL_LONG=1")
	}
	const few, most = 6, 60
	for played := uint64(0); played < most; played += few {
		if play(t, Run, FirstCampaignSeed+played, few)["scenes covered at a later try"] > 0 {
			return
		}
	}
	t.Error("no scene was ordered again")
}

func TestNewSeedsWithCampaigns(t *testing.T) {
	if !long() {
		t.Skip("it takes minutes; set BOREAL_LONG=1")
	}
	tally := play(t, Run, FirstCampaignSeed+uint64(rand.Uint32()), newSeeds)
	for _, what := range []string{"scenes covered", "scenes covered at a later try", "scenes with no record", "late orders for scenes turned away"} {
		if t.Log(tally[what], what); tally[what] == 0 {
			t.Errorf("there were no %s", what)
		}
	}
}

func TestAFewSeedsWithAmendments(t *testing.T) {
	if !long() {
		t.Skip("two cores have no time for every kind of seed; set BOREAL_LONG=1")
	}
	if play(t, Run, FirstAmendmentSeed, 6)["rulings"] == 0 {
		t.Error("no amendment carried")
	}
}

func TestAFewSeedsWithRecovery(t *testing.T) {
	if !long() {
		t.Skip("two cores have no time for every kind of seed; set BOREAL_LONG=1")
	}
	if play(t, Run, FirstRecoverySeed, 8)["ledgers lost"] == 0 {
		t.Error("no ledger was lost")
	}
}

func TestAFewSeedsWithRosters(t *testing.T) {
	if !long() {
		t.Skip("two cores have no time for every kind of seed; set BOREAL_LONG=1")
	}
	if tally := play(t, Run, FirstRosterSeed, 6); tally["stations added"] == 0 || tally["replicas' keys replaced"] == 0 {
		t.Error("no station was added")
	}
}

func TestAFewSeedsWithGrowth(t *testing.T) {
	if !long() {
		t.Skip("two cores have no time for every kind of seed; set BOREAL_LONG=1")
	}
	tally := play(t, Run, FirstGrowthSeed, 6)
	if tally["changes: add_satellite"] == 0 || tally["changes: admit_nation"] == 0 {
		t.Error("no satellite was added, or no nation admitted")
	}
}

// The next release starts its ledgers at this one's rules, so nations go by different rules until each has finished.
func TestNewSeedsWithGrowthAndAnUpgrade(t *testing.T) {
	if !long() {
		t.Skip("it takes minutes; set BOREAL_LONG=1")
	}
	next := launchtest.Patched(t, launchtest.NextRelease(launchtest.MoreNotice)...)
	said, err := exec.Command(next, "simulate", "--seed", fmt.Sprint(FirstGrowthSeed+uint64(rand.Uint32())), "--seeds", fmt.Sprint(newSeeds)).CombinedOutput()
	if err != nil {
		t.Fatalf("%v; replay a seed with the program that `make next` builds\n%s", err, said)
	}
	for _, what := range []string{"upgrades finished", "add_satellite", "retire_satellite", "admit_nation", "orders expired retired", "stations added", "stations retired"} {
		if !strings.Contains(string(said), what) {
			t.Errorf("there were no %s", what)
		}
	}
}

func TestAFewSeedsWithGifts(t *testing.T) {
	if !long() {
		t.Skip("two cores have no time for every kind of seed; set BOREAL_LONG=1")
	}
	if play(t, Run, FirstGiftSeed, 6)["orders executed on a given share"] == 0 {
		t.Error("no order ran on a share that was given")
	}
}

func TestNewSeedsWithGifts(t *testing.T) {
	if !long() {
		t.Skip("it takes minutes; set BOREAL_LONG=1")
	}
	tally := play(t, Run, FirstGiftSeed+uint64(rand.Uint32()), newSeeds)
	for _, what := range []string{"gifts carried", "signatures refused for a conflict", "orders executed on a loan of a given share"} {
		if t.Log(tally[what], what); tally[what] == 0 {
			t.Errorf("there were no %s", what)
		}
	}
}

func TestNewSeedsWithAmendments(t *testing.T) {
	if !long() {
		t.Skip("it takes minutes; set BOREAL_LONG=1")
	}
	tally := play(t, Run, FirstAmendmentSeed+uint64(rand.Uint32()), newSeeds)
	for _, what := range []string{"rulings", "seconds in a later ballot", "signatures refused for a conflict", "orders expired revoked"} {
		if t.Log(tally[what], what); tally[what] == 0 {
			t.Errorf("there were no %s", what)
		}
	}
}

func TestNewSeedsWithRecovery(t *testing.T) {
	if !long() {
		t.Skip("it takes minutes; set BOREAL_LONG=1")
	}
	tally := play(t, Run, FirstRecoverySeed+uint64(rand.Uint32()), newSeeds)
	for _, what := range []string{
		"old sites alive", "restores from nothing", "new lives' orders on loans", "new lives' orders on proof",
		"orders of a backup executed ", "orders of a backup expired revoked", "orders of a backup expired no_record",
	} {
		if t.Log(tally[what], what); tally[what] == 0 {
			t.Errorf("there were no %s", what)
		}
	}
}
