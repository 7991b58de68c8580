package sim

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// A bug is a change to a file of the real rules, and the checks of which one must
// find it. It exists only in a build of its own, through the compiler's overlay.
type bug struct {
	name, file, old, new string
	foundBy              []string
	firstSeed            uint64 // default 1
	physical             bool
}

var bugs = []bug{{
	name: "refund on timeout", file: "rules/ledger/tick.go",
	old: "l.book.Forget(oldest)",
	new: `book := escrow.NewBook(l.charter, l.mandates)
		book.KeepFor(l.self)
		for _, slot := range l.book.Slots() {
			for _, d := range l.book.Deeds(slot.Satellite, slot.Hour) {
				if d.ID.Giver != l.self || d.ID.Number < l.LastDeed() {
					book.Add(d)
				}
			}
			l.lanes[slot.Satellite].forgetFree(slot.Hour)
		}
		l.book = book
		l.book.Forget(oldest)`,
	foundBy: []string{"quota_is_conserved", "no_overlap", "transfers_are_whole"},
}, {
	name: "no epoch check", file: "rules/escrow/book.go",
	old: "if t.Epoch > stretch.Epoch {", new: "if false {",
	foundBy: []string{"stale_never_runs"},
}, {
	name: "answer before commit", file: "rules/ledger/ledger.go",
	old: "l.store, l.outcome, l.wallMs = s, outcome, batch.WallMs",
	// Each batch reaches the disk only when the next one comes.
	new: `if ahead, ok := unsaved.Load(l); ok {
			*s.(*store.Memory) = *ahead.(*store.Memory)
		}
		s = s.(*store.Memory).Clone()
		unsaved.Store(l, s)
		l.store, l.outcome, l.wallMs = s, outcome, batch.WallMs`,
	foundBy: []string{"saved_orders_survive"},
}, {
	name: "expire a sealed order locally", file: "rules/ledger/tick.go",
	old: "work -= l.retire(ln, work)",
	new: `for _, serial := range ln.serials(escrow.Run{End: l.Now() - 600}, tickOrders, booking.unconfirmed) {
			o := l.order(serial)
			o.Reason = msg.Reason_NO_PASS
			l.move(o, msg.State_EXPIRED, new(Event))
		}
		work -= l.retire(ln, work)`,
	foundBy: []string{"endings_are_true"},
}, {
	name: "credit twice", file: "rules/ledger/deeds.go",
	old: "applied, err := l.book.Add(d)",
	new: `applied, err := l.book.Add(d)
		if again := *d; d.Receiver == l.self && d.ID.Number%5 == 0 {
			again.ID.Mandate, again.After, again.Time = 99, escrow.DeedID{}, nil
			l.book.Add(&again)
		}`,
	foundBy: []string{"quota_is_conserved", "within_quota", "transfers_are_whole"},
}, {
	name: "no safe mode", file: "rules/onboard/command.go",
	old: "c.boot != Launch && o.Start <= max(c.bootedAt, sender.earlierBootsTo)", new: "false",
	foundBy: []string{"endings_are_true", "runs_once"},
}, {
	name: "a satellite trusts its clock", file: "rules/onboard/execute.go",
	old: " || !c.vouchedFor(o)", new: "",
	foundBy: []string{"runs_once"},
}, {
	name: "a dead replica's clock counts for ever, and jumps are followed", file: "rules/timekeeping/keeper.go",
	old: "k.steer(m, shown.earliest, agreed, kept)",
	new: `ever := []int64{m.ClockMs}
		for _, s := range k.siblings {
			if s.ClockMs != 0 {
				ever = append(ever, s.ClockMs+m.SteadyMs-s.steadyMs)
			}
		}
		if len(ever) >= majority {
			return Time{Now: spanOf(ever, majority).earliest / 1000, Era: m.Era}
		}`,
	foundBy: []string{"endings_are_true", "runs_once"},
}, {
	name: "an old disk's refusal is believed", file: "rules/ledger/receipts.go",
	old: "*receipt.EndedBy != ln.FormerBoot", new: "false",
	foundBy: []string{"endings_are_true"},
}, {
	name: "a receipt is known by its serial alone", file: "rules/ledger/receipts.go",
	old: "o.Start != receipt.Start || o.aheadS() != receipt.AheadS", new: "false",
	foundBy: []string{"endings_are_true"},
}, {
	name: "nothing is sent again after a boot", file: "rules/ledger/receipts.go",
	old: "return b.state == msg.State_ON_BOARD }", new: "return false }",
	foundBy: []string{"grants_run"},
}, {
	name: "an old boot is believed", file: "rules/ledger/receipts.go",
	old: "if current && l.believes(report, receipt) || receipt.State == msg.State_EXECUTED {", new: "if true {",
	foundBy: []string{"on_board_is_true"},
}, {
	name: "an old boot's certificates are counted on", file: "rules/ledger/segment.go",
	old: "l.roomBytes(ln.satellite, c), has)", new: "l.roomBytes(ln.satellite, c), onBoard{append(has.rulings, report.CertificatesHeld...), has.lacking, has.edition})",
	foundBy: []string{"safe_mode_restores_rulings"},
}, {
	name: "a partner's proof of a lost ledger is ignored", file: "rules/ledger/halt.go",
	old: ".Lost(l.store, l.charter, head)", new: ".Lost(l.store, l.charter, nil)",
	foundBy: []string{"lost_ledger_halts"},
}, {
	name: "a scene with no record is ordered again", file: "rules/ledger/scenes.go",
	old: ", o.Reason == msg.Reason_NO_RECORD:", new: ":",
	foundBy: []string{"scenes_run_once"}, firstSeed: FirstCampaignSeed,
}, {
	name: "a paused leader's order for a scene is taken", file: "rules/ledger/scenes.go",
	old:     "c == nil || c.Cancelled || r.Scene.Scene >= c.Progress.Opened || l.tooLate(r, r.NotAfter) {\n\t\treturn ErrSceneNotPending",
	new:     "c == nil || c.Cancelled {\n\t\treturn nil",
	foundBy: []string{"scenes_run_once", "cancelled_orders_nothing"}, firstSeed: FirstCampaignSeed,
}, {
	name: "a giver spends what it has pledged", file: "rules/ledger/shares.go",
	old: "if pledged == nil {", new: "if true {",
	foundBy: []string{"quota_is_conserved", "within_quota", "no_overlap", "transfers_are_whole"}, firstSeed: FirstGiftSeed,
}, {
	name: "a giver pledges what it has granted or lent", file: "rules/ledger/shares.go",
	old: "firstHour = max(firstHour, l.firstUntouchedHour(l.satellitesOf(gift)))", new: "",
	foundBy: []string{"within_quota", "no_overlap", "transfers_are_whole"}, firstSeed: FirstGiftSeed,
}, {
	name: "a satellite takes no notice of gifts", file: "rules/onboard/edition.go",
	old: "c.book = escrow.NewBook(next, c.mandates)", new: "c.book = escrow.NewBook(next.Founding(), c.mandates)",
	foundBy: []string{"grants_run", "endings_are_true"}, firstSeed: FirstGiftSeed + 1,
}, {
	name: "a new life spends what its former life may have lent", file: "rules/ledger/life.go",
	old: " || l.mandates.Frozen(l.self, slot)", new: "",
	foundBy: []string{"quota_is_conserved", "no_overlap", "new_lives_hold"}, firstSeed: FirstRecoverySeed,
}, {
	name: "a restart forgets the lane's count", file: "rules/ledger/ledger.go",
	old: "l.loadCampaigns(r)", new: "l.loadCampaigns(r); l.lanes[0].LastNumber = 0",
	foundBy: []string{"replicas_agree"},
}, {
	name: "a satellite doesn't look where it is", file: "rules/onboard/execute.go",
	old: "c.config.Flight(o.Start)", new: "c.config.Flight(0)",
	foundBy: []string{"targets_in_view"}, physical: true,
}, {
	name: "a satellite ignores blackouts", file: "rules/onboard/execute.go",
	old: "if c.closed(o) {", new: "if false {",
	foundBy: []string{"blackouts_hold"}, physical: true,
}, {
	name: "a ledger ignores blackouts", file: "rules/ledger/lane.go",
	old: "free.usable = free.usable.Minus(closed)", new: "",
	foundBy: []string{"blackouts_hold"}, physical: true,
}, {
	name: "a ledger leaves no time to slew", file: "rules/ledger/lane.go",
	old: "slewS: satellites[i].SlewS, ", new: "",
	foundBy: []string{"time_to_slew"}, physical: true,
}, {
	name: "the ground forgets the sun", file: "world/imaging/imaging.go",
	old: "o = orbit.Sunlit(o, s.LonDeg, s.LatDeg, s.MinSunDeg+MarginDeg)", new: "",
	foundBy: []string{"targets_are_lit"}, physical: true,
}, {
	name: "anyone may sign a flight notice", file: "rules/pilot/notice.go",
	old: "mandates *escrow.Mandates) error {", new: "mandates *escrow.Mandates) error { if n != nil { return nil }",
	foundBy: []string{"endings_are_true", "targets_in_view"}, physical: true,
}}

func TestPlantedBugsAreFound(t *testing.T) {
	if !long() {
		t.Skip("each bug needs a build of its own; set BOREAL_LONG=1")
	}
	for _, b := range bugs {
		t.Run(b.name, func(t *testing.T) {
			t.Parallel() // most of each is compiling, on one core
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", b.plant(t), "-vet=off", "-count=1",
				"-run", "^TestHunt$", "-args", "-hunt", strings.Join(b.foundBy, ","), "-from", fmt.Sprint(max(b.firstSeed, 1)), fmt.Sprint("-physical=", b.physical)).CombinedOutput()
			found := regexp.MustCompile(`found by seed \d+: \w+`).Find(output)
			if found == nil {
				t.Fatalf("none of %v found it:\n%s", b.foundBy, output)
			}
			t.Logf("%s", found)
		})
	}
}

// A rename can leave a bug with nothing to change. This says so without waiting for the long test.
func TestEveryBugCanStillBePlanted(t *testing.T) {
	for _, b := range bugs {
		t.Run(b.name, func(t *testing.T) { b.plant(t) })
	}
}

// plant writes the changed file, and returns the path of its overlay.
func (b bug) plant(t *testing.T) string {
	original, err := filepath.Abs(filepath.Join("..", "..", b.file))
	must(err)
	source, err := os.ReadFile(original)
	must(err)
	if strings.Count(string(source), b.old) != 1 {
		t.Fatalf("%s no longer has %q just once; plant the bug anew", b.file, b.old)
	}
	text := strings.Replace(string(source), b.old, b.new, 1)
	if strings.Contains(b.new, "unsaved.") {
		text = strings.Replace(text, "import (", `import ("sync"`, 1) + "var unsaved sync.Map\n"
	}
	changed, overlay := filepath.Join(t.TempDir(), "changed.go"), filepath.Join(t.TempDir(), "overlay.json")
	replace, err := json.Marshal(map[string]any{"Replace": map[string]string{original: changed}})
	must(err)
	must(os.WriteFile(changed, []byte(text), 0o600))
	must(os.WriteFile(overlay, replace, 0o600))
	return overlay
}

var (
	hunt         = flag.String("hunt", "", "run seeds until one of these checks, joined by commas, fails")
	huntFrom     = flag.Uint64("from", 1, "the first of those seeds")
	huntPhysical = flag.Bool("physical", false, "run them on the physical fleet")
)

// TestHunt is the half of TestPlantedBugsAreFound that runs with the bug in it.
// It has as many seeds as TestNewSeeds.
func TestHunt(t *testing.T) {
	if *hunt == "" {
		t.Skip("TestPlantedBugsAreFound runs it")
	}
	run := Run
	if *huntPhysical {
		run = RunPhysical
	}
	for result := range EachSeed(t.Context(), *huntFrom, newSeeds, func(seed uint64) *Result { return run(seed, nil) }) {
		for _, f := range result.Failures {
			if slices.Contains(strings.Split(*hunt, ","), f.Check) {
				t.Fatalf("found by seed %d: %s: %s", result.Seed, f.Check, f.What)
			}
		}
	}
}
