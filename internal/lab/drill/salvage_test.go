package drill

import (
	"cmp"
	"path/filepath"
	"strings"
	"testing"

	"accord.example/boreal/internal/compat/fixture"
	"accord.example/boreal/internal/node"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
)

// Nation 0's last half hour is only in its logs. A disk may lack what was committed without it, so each order must be on two.
func TestARestoreFromAFolderHasTheOrdersInItsLog(t *testing.T) {
	const firstWithCharterCopy = 43
	for _, f := range fixture.All() {
		t.Run(f.String(), func(t *testing.T) {
			dir := t.TempDir()
			must(t, f.Unpack(dir))
			saved, err := Load(filepath.Join(dir, fixture.RecordDir))
			must(t, err)
			disks, _ := filepath.Glob(filepath.Join(dir, fixture.AccordDir, "data", "nation-0-*"))
			var charterFile string
			if f.Ledger < firstWithCharterCopy {
				charterFile = filepath.Join(dir, fixture.AccordDir, "charter.yaml")
				if _, err := node.Salvage(t.Context(), t.TempDir(), disks[0], "", "", false); !f.Drained && (err == nil || !strings.Contains(err.Error(), "--charter")) {
					t.Errorf("with no charter it got %v", err)
				}
			}
			copies := make([]int, len(saved.Record.Exchanges))
			for _, disk := range disks {
				restored := t.TempDir()
				_, err := node.Salvage(t.Context(), restored, disk, charterFile, "", false)
				must(t, err)
				must(t, replica.CheckDisk(restored, func(state store.Reader) error {
					if !ledger.ReadTotals(state).Restored {
						t.Error("the ledger is not halted")
					}
					archive, aside := ledger.Archive{Reader: state}, map[uint64]*ledger.Order{}
					for _, unproven := range archive.Unproven() { // which a new life takes, unless it has the whole copy
						for _, o := range unproven.Orders {
							aside[o.Serial] = o
						}
					}
					for i, x := range saved.Record.Exchanges {
						if x.Order == nil {
							continue
						}
						if o := cmp.Or(aside[x.Order.Serial], archive.Order(x.Order.Serial)); o.GetRequest().GetId() == x.ID && o.GetStart() == x.Order.Start {
							copies[i]++
						}
					}
					return nil
				}))
			}
			run, late := saved.Record.Run, 0
			for i, x := range saved.Record.Exchanges {
				if x.Nation != 0 || x.Order == nil || !x.Order.Granted() {
					continue
				}
				if copies[i] < 2 {
					t.Fatalf("%d of the restored ledgers have %+v", copies[i], x.Order)
				}
				if x.Answered > run.Wall(run.Began+syncedAt) {
					late++
				}
			}
			if late < 10 {
				t.Errorf("only %d grants were answered after the state was last saved", late)
			}
		})
	}
}
