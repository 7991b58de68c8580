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
}

var bugs = []bug{{
	name: "refund on timeout", file: "ledger/tick.go",
	old: "l.book.Forget(oldest)",
	new: `book := escrow.NewBook(l.charter, l.mandates)
		book.KeepFor(l.self)
		for _, slot := range l.book.Slots() {
			for _, d := range l.book.Deeds(slot.Satellite, slot.Hour) {
				if d.ID.Giver != l.self || !l.InTransit(d) {
					book.Add(d)
				}
			}
			l.lanes[slot.Satellite].forgetFree(slot.Hour)
		}
		l.book = book
		l.book.Forget(oldest)`,
	foundBy: []string{"quota_is_conserved", "no_overlap", "transfers_are_whole"},
}, {
	name: "no epoch check", file: "escrow/book.go",
	old: "if t.Epoch > stretch.Epoch {", new: "if false {",
	foundBy: []string{"stale_never_runs"},
}, {
	name: "answer before commit", file: "ledger/ledger.go",
	old: "l.store, l.outcome, l.copier.nonce = s, outcome, batch.Nonce",
	// Each batch reaches the disk only when the next one comes.
	new: `if ahead, ok := unsaved.Load(l); ok {
			*s.(*store.Memory) = *ahead.(*store.Memory)
		}
		s = s.(*store.Memory).Clone()
		unsaved.Store(l, s)
		l.store, l.outcome, l.copier.nonce = s, outcome, batch.Nonce`,
	foundBy: []string{"saved_orders_survive"},
}, {
	name: "expire a sealed order locally", file: "ledger/tick.go",
	old: "work -= l.retire(ln, work)",
	new: `for _, serial := range ln.serials(escrow.Run{End: l.Now() - 600}, tickOrders, booking.unconfirmed) {
			o := l.order(serial)
			o.Reason = msg.Reason_NO_PASS
			l.move(o, msg.State_EXPIRED, new(Event))
		}
		work -= l.retire(ln, work)`,
	foundBy: []string{"endings_are_true"},
}, {
	name: "credit twice", file: "escrow/page.go",
	old: "receiver.credits, d.unspent = Plus(receiver.credits, d.paid()), d.Budget",
	new: `receiver.credits, d.unspent = Plus(receiver.credits, d.paid()), d.Budget
		if d.ID.Number%5 == 0 {
			receiver.credits = Plus(receiver.credits, d.Budget)
		}`,
	foundBy: []string{"quota_is_conserved", "within_quota", "transfers_are_whole"},
}, {
	name: "a bystander's book drops a deed", file: "ledger/deeds.go",
	old: "case d.Hour < l.hour()-1:\n", new: "case d.Hour < l.hour()-1 || d.Receiver != l.self && d.ID.Number%5 == 0:\n",
	foundBy: []string{"books_agree"},
}, {
	name: "no safe mode", file: "onboard/command.go",
	old: "o.Start <= max(c.bootedAt, sender.earlierBootsTo)", new: "false",
	foundBy: []string{"endings_are_true", "runs_once"},
}, {
	name: "a frozen satellite's late run is plainly executed", file: "ledger/timing.go",
	old: " || latest > r.Start+t.toleranceS:", new: ":",
	foundBy: []string{"endings_are_true"},
}, {
	name: "a satellite trusts its clock", file: "onboard/execute.go",
	old: " || !c.vouchedFor(o)", new: "",
	foundBy: []string{"runs_once"},
}, {
	name: "an old disk's refusal is believed", file: "ledger/receipts.go",
	old: "*receipt.EndedBy != ln.FormerBoot", new: "false",
	foundBy: []string{"endings_are_true"},
}, {
	name: "a receipt is known by its serial alone", file: "ledger/receipts.go",
	old: "o.Start != receipt.Start || o.aheadS() != receipt.AheadS", new: "false",
	foundBy: []string{"endings_are_true"},
}, {
	name: "nothing is sent again after a boot", file: "ledger/receipts.go",
	old: "return b.state == msg.State_ON_BOARD }", new: "return false }",
	foundBy: []string{"grants_run"},
}, {
	name: "an old boot is believed", file: "ledger/receipts.go",
	old: "if current || started(receipt) {", new: "if true {",
	foundBy: []string{"on_board_is_true"},
}, {
	name: "an old boot's certificates are counted on", file: "ledger/segment.go",
	old: "msg.MaxSegmentBytes/2), held)", new: "msg.MaxSegmentBytes/2), append(held, report.CertificatesHeld...))",
	foundBy: []string{"safe_mode_restores_rulings"},
}, {
	name: "a partner's proof of a lost ledger is ignored", file: "ledger/halt.go",
	old: "kind).Lost(l.store, l.charter, head,", new: "kind).Lost(l.store, l.charter, nil,",
	foundBy: []string{"lost_ledger_halts"},
}, {
	name: "a partner's blackouts are ignored", file: "ledger/closures.go",
	old: "l.setClosures(nation, kept)", new: "_ = kept",
	foundBy: []string{"blackouts_hold", "outages_hold"},
}, {
	name: "a restart forgets the lane's count", file: "ledger/ledger.go",
	old: "l.touchAll()", new: "l.lanes[0].LastNumber = 0; l.touchAll()",
	foundBy: []string{"replicas_agree"},
}}

func TestPlantedBugsAreFound(t *testing.T) {
	if !long() {
		t.Skip("each bug needs a build of its own; set BOREAL_LONG=1")
	}
	for seeds, some := range plantedBugs {
		for _, b := range some {
			t.Run(b.name, func(t *testing.T) {
				t.Parallel()
				output, _ := b.hunt(t, seeds, newSeeds)
				found := regexp.MustCompile(`found by seed \d+: \w+`).Find(output)
				if found == nil {
					t.Fatalf("none of %v found it:\n%s", b.foundBy, output)
				}
				t.Logf("%s", found)
			})
		}
	}
}

// plantedBugs has them all, by the seeds in which they are hunted.
var plantedBugs = map[series][]bug{{1, 1}: bugs, {firstTreacherousSeed, 1}: loanBugs, hurriedSeeds: hurriedBugs, campaignSeeds: campaignBugs}

// hunt runs TestHunt with the bug in it. It takes two cores, since a hunt plays four seeds ahead for every core that it has.
func (b bug) hunt(t *testing.T, seeds series, count int) (output []byte, err error) {
	return exec.CommandContext(t.Context(), "go", "test", "-overlay", b.plant(t), "-vet=off", "-count=1", "-cpu=2", "-timeout=0", "-run", "^TestHunt$", "-args",
		"-hunt", strings.Join(b.foundBy, ","), fmt.Sprint("-hunt-from=", seeds.first), fmt.Sprint("-hunt-stride=", seeds.stride), fmt.Sprint("-hunt-seeds=", count)).CombinedOutput()
}

// restless tries every lane that rests, and panics if that finds work.
var restless = bug{
	file: "ledger/tick.go",
	old:  "if l.Now() < ln.rest.until && ln.rest.basis == basis {",
	new: `if l.Now() < ln.rest.until && ln.rest.basis == basis {
		if l.seal(ln, maxTime, 1)+l.acknowledgeDue(ln, 1)+l.retire(ln, 1) > 0 {
			panic("a resting lane had work")
		}`,
	foundBy: []string{"no_panic"},
}

func TestRestingLanesMissNoWork(t *testing.T) {
	if !long() {
		t.Skip("it needs a build of its own; set BOREAL_LONG=1")
	}
	t.Parallel()
	if output, err := restless.hunt(t, series{firstMixedSeed, 1}, 30); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

func TestEveryPlantedBugStillHasItsLine(t *testing.T) {
	restless.plant(t)
	for _, some := range plantedBugs {
		for _, b := range some {
			b.plant(t)
		}
	}
}

// plant writes the changed file, and returns the path of its overlay.
func (b bug) plant(t *testing.T) string {
	original, err := filepath.Abs(filepath.Join("..", "..", "rules", b.file))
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

var hunt = flag.String("hunt", "", "run seeds until one of these checks, joined by commas, fails")
var huntFrom = flag.Uint64("hunt-from", 1, "the first of those seeds")
var huntStride = flag.Uint64("hunt-stride", 1, "how far apart they are")
var huntSeeds = flag.Int("hunt-seeds", newSeeds, "how many they are at most")

// TestHunt is the half of TestPlantedBugsAreFound that runs with the bug in it.
func TestHunt(t *testing.T) {
	if *hunt == "" {
		t.Skip("TestPlantedBugsAreFound runs it")
	}
	for result := range runEvery(t.Context(), *huntFrom, *huntStride, *huntSeeds) {
		for _, f := range result.Failures {
			if slices.Contains(strings.Split(*hunt, ","), f.Check) {
				t.Fatalf("found by seed %d: %s: %s", result.Seed, f.Check, f.What)
			}
		}
	}
}
