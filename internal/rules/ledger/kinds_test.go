package ledger_test

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/world/msg"
)

// fates says what becomes of each kind of state when a nation loses its disks. A kind is a prefix of the store's
// keys, by its constant's name without "Prefix" or "Kind", or a field of Totals after a dot.
var fates = map[string]string{
	"in the copy, and in settings below": `closures orbit token terms .policy .bootstrap_mark .bootstrap_kept .bootstrap_life`,
	"in the copy, or made again from the orders there": `live ended id displaced day straggler enquiry recorder usage timetable vote written
		keeperset.set campaign.area campaign.campaign campaign.ended campaign.id campaign.last campaign.pending campaign.scene draw Summary
		.lost_eras .orders .granted .scheduled_to`,
	"heard again from partners, witnesses or stations": `ruling sequence.ruling sequence.assent fleet.vote nearMiss roster deed hearsay kept heard unseenDeed
		sequence past late testimony replaceable rival newVoice .forgers .records .last_deed .said_deed .unacknowledged_revocations`,
	"heard again from satellites": `lane aboard hearing`,
	"assumed at its worst, as life.go explains": `witnessed witnessedCount testified unsigned stalled awaited asked gift lapsed
		.says_had .says_closed .leeway_s`,
	"worked out again by the leader": `keeperset.survey floor replan spoilage unseen shelved .notice_s .unreachable .unknown_stations .last_starts
		.behind .term .log_heard_at .keys .missing_keys .own_replans`,
	"confirmed to nobody yet": `waiting lastTurn unconfirmed`,
	"only about the ledger that is lost": `copy life news unproven former upgrade retried .version .charter .nation .now .revision .halted .restored .next_lane .next_queued
		.swept_through .sweep_after .kept_from_hour .era .before_setting .leapt_s .leapt_at .counted_from .gap .founded_alone .alone_since_gap .voice_shown`,
	"history, which only a backup has": `act submitted sealing .acts`,
}

func kindsOfState(t *testing.T) (kinds []string) {
	for folder, qualifier := range map[string]string{".": "", "../sequence": "sequence.", "../fleet": "fleet.", "../keeperset": "keeperset.", "../campaign": "campaign."} {
		paths, _ := filepath.Glob(filepath.Join(folder, "*.go"))
		inParts, _ := filepath.Glob(filepath.Join(folder, "*", "*.go"))
		for _, path := range append(paths, inParts...) {
			file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
			if err != nil {
				t.Fatal(err)
			}
			for node := range ast.Preorder(file) {
				if spec, ok := node.(*ast.ValueSpec); ok {
					if name, ok := strings.CutSuffix(spec.Names[0].Name, "Prefix"); ok {
						kinds = append(kinds, qualifier+name)
					} else if name, ok := strings.CutSuffix(name, "Kind"); ok && qualifier == "campaign." {
						kinds = append(kinds, qualifier+name)
					}
				}
			}
		}
	}
	fields := new(ledger.Totals).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		kinds = append(kinds, "."+string(fields.Get(i).Name()))
	}
	return kinds
}

func TestANewLifeAccountsForEveryKindOfState(t *testing.T) {
	unlisted := kindsOfState(t)
	for _, names := range fates {
		for name := range strings.FieldsSeq(names) {
			if i := slices.Index(unlisted, name); i < 0 {
				t.Errorf("%s is listed twice, or is no kind of state", name)
			} else {
				unlisted = slices.Delete(unlisted, i, i+1)
			}
		}
	}
	if len(unlisted) > 0 {
		t.Errorf("say in fates what a new life does about %v; whatever was confirmed to anyone belongs in the copy", unlisted)
	}
}

// settings has, for each that the copy holds, a first and a second change, and what the ledger then shows.
var settings = map[string]struct {
	change func(w *world, step int64)
	show   func(*ledger.Ledger) any
}{
	"policy": {
		func(w *world, step int64) {
			w.choosePolicy(&ledger.Policy{ReservePercent: 10 * step, RefusedPartners: []int32{int32(step)}, RetentionS: 100 * step * 24 * hourS})
		},
		func(l *ledger.Ledger) any { return []any{l.Policy(), l.Terms(0)} },
	},
	"acknowledging in turn": {
		func(w *world, step int64) { w.choosePolicy(&ledger.Policy{InTurn: new(step == 2)}) },
		func(l *ledger.Ledger) any { return l.Policy().GetInTurn() },
	},
	"no longer acknowledging in turn": {
		func(w *world, step int64) { w.choosePolicy(&ledger.Policy{InTurn: new(step == 1)}) },
		func(l *ledger.Ledger) any { return l.Policy().GetInTurn() },
	},
	"blackouts": {
		func(w *world, step int64) { w.must(w.close(0, &flight.Close{Reason: fmt.Sprint(step)})) },
		func(l *ledger.Ledger) any { return l.Closures(msg.Closures_BLACKOUTS) },
	},
	"a lifted outage": {
		func(w *world, step int64) {
			if w.must(w.close(0, &flight.Close{Kind: msg.Closures_OUTAGES})); step == 2 {
				w.must(w.reopen(0, &flight.Reopen{Kind: msg.Closures_OUTAGES}))
			}
		},
		func(l *ledger.Ledger) any { return l.Closures(msg.Closures_OUTAGES) },
	},
	"elements": {
		func(w *world, step int64) { w.loadOrbit(0, 30*step, false) },
		func(l *ledger.Ledger) any { return l.Orbit(0).Elements },
	},
	"revocations": {
		func(w *world, step int64) { w.revokeSecret(fmt.Sprint(step)) },
		func(l *ledger.Ledger) any { return []bool{isRevoked(l, "1"), isRevoked(l, "2")} },
	},
}

func TestANewLifeHasEverySetting(t *testing.T) {
	for name, setting := range settings {
		for _, how := range []string{"from nothing", "from a backup", "read late", "read late and backwards", "from the last day's pieces"} {
			t.Run(name+", "+how, func(t *testing.T) {
				w := acquainted(t)
				setting.change(w, 1)
				backup, stale := w.nations[0].store.Clone(), fmt.Sprint(setting.show(w.nations[0].Ledger))
				setting.change(w, 2)
				elsewhere, want := w.copyOf(0), fmt.Sprint(setting.show(w.nations[0].Ledger))
				switch w.now++; how {
				case "from the last day's pieces":
					elsewhere.pieces = nil
					w.wait(w.start + 25*hourS)
					elsewhere.catchUp(0, w.nations[0].store)
				case "read late and backwards":
					slices.Reverse(elsewhere.pieces)
				}
				if w.restoreMarked(0, backup); how == "from nothing" {
					w.restore(0, store.NewMemory())
				}
				if !strings.HasPrefix(how, "read late") {
					w.readBack(0, elsewhere)
				}
				w.newLife(0)
				w.takePieces(0, elsewhere)
				if got := fmt.Sprint(setting.show(w.nations[0].Ledger)); got != want || got == stale {
					t.Errorf("the new life has %s; the former had %s, and before that %s", got, want, stale)
				}
			})
		}
	}
}
