// Package compat applies each entry of a nation's Raft log under the rules that it was proposed under, or not at all.
//
// The log holds commands, and the state is saved without a sync. So orders that were acknowledged are placed again
// after a crash, and by any replica that lags. Other rules could give them other windows. The log is therefore cut
// into stretches of one version:
//
//	batches of 41 ... Drain ... (batches that do nothing) ... Upgrade to 42 ... batches of 42
//
// The old program applies all up to the Drain, and the new one all from there on. Version 40 has no Drain. Its
// stretch ends at the Upgrade, and v40 is a copy of its rules, cut down to Load and Apply, which nobody may edit.
// It is the only such copy that any release needs.
package compat

import (
	"cmp"
	"errors"
	"fmt"

	v40 "accord.example/boreal/internal/compat/v40/ledger"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/release"
)

// frozenVersion is that of v40. Its batches don't say so.
const frozenVersion = 40

// ErrNotDrained means that the log may have entries that only an earlier release can apply.
var ErrNotDrained = errors.New(`the ledger is an earlier release's, and was not drained: ` +
	`run "boreal upgrade apply" if most of the nation's replicas still serve, and otherwise start them with that release first`)

// An Entry is one of the log, of any version.
type Entry struct {
	*ledger.Batch
	data []byte
}

// Decode reads an entry, and keeps its bytes.
func Decode(data []byte) (Entry, error) {
	e := Entry{new(ledger.Batch), data}
	err := e.UnmarshalVT(data)
	e.Version = cmp.Or(e.Version, frozenVersion)
	return e, err
}

// An Applier chooses the rules for each entry.
type Applier struct {
	charter *charter.Charter
	nation  int
	stage   *ledger.Stage // replaced, and never changed
	frozen  *v40.Ledger   // loaded by the first entry that needs it
}

// Load reads a store. The ledger is nil unless the stage is open.
func Load(c *charter.Charter, nation int, r store.Reader) (a *Applier, l *ledger.Ledger, err error) {
	a = &Applier{charter: c, nation: nation, stage: ledger.ReadStage(r)}
	if a.stage.Open() {
		l, err = ledger.Load(c, nation, r)
		return a, l, err
	}
	err = cmp.Or(ledger.CheckVersion(a.stage.Version), ledger.ReadTotals(r).CheckOwner(c, nation))
	if err == nil && !a.stage.Drained {
		err = checkRules(a.stage.Version)
	}
	return a, nil, err
}

// checkRules fails unless this program can apply the batches of a version.
func checkRules(version uint32) error {
	err := ledger.CheckVersion(version)
	if err == nil && version != release.Ledger && version != frozenVersion {
		return ErrNotDrained
	}
	return err
}

// Stage says which batches the store takes now.
func (a *Applier) Stage() *ledger.Stage { return a.stage }

// Apply carries out an entry. It takes the ledger that Load or the last Apply returned. The outcome is nil unless
// that ledger applied the entry's commands. After an error, the writes to s must be dropped.
func (a *Applier) Apply(s store.Store, l *ledger.Ledger, e Entry) (_ *ledger.Ledger, outcome *ledger.Outcome, err error) {
	stage := a.stage
	switch {
	case e.Upgrade != nil:
		stopped := stage.Drained || stage.Version == frozenVersion
		if !stopped || e.Upgrade.Drains != stage.Drains || e.Version < stage.Version {
			return l, nil, nil
		}
		l, err = a.upgrade(s, e.Version)
	case stage.Drained || stage.Version != 0 && e.Version != stage.Version:
		return l, nil, nil
	case e.Version != release.Ledger:
		if err = checkRules(e.Version); err == nil {
			l, err = nil, a.applyFrozen(s, e.data)
		}
	case e.Drain != nil:
		if e.Drain.Drains == stage.Drains {
			l.Drain(s, e.Drain.By)
			l = nil
		}
	default:
		if outcome = l.Apply(s, e.Batch); stage.Version != 0 {
			return l, outcome, nil
		}
	}
	a.stage = ledger.ReadStage(s)
	return l, outcome, err
}

func (a *Applier) upgrade(s store.Store, version uint32) (*ledger.Ledger, error) {
	if err := checkRules(version); err != nil {
		return nil, err
	}
	a.frozen = nil
	ledger.Migrate(a.charter, a.nation, s)
	return ledger.Load(a.charter, a.nation, s)
}

func (a *Applier) applyFrozen(s store.Store, data []byte) (err error) {
	if a.frozen == nil {
		if a.frozen, err = v40.Load(a.charter, a.nation, s); err != nil {
			return err
		}
	}
	batch := new(v40.Batch)
	if err := batch.UnmarshalVT(data); err != nil {
		return fmt.Errorf("a committed entry is damaged: %w", err)
	}
	a.frozen.Apply(s, batch)
	return nil
}
