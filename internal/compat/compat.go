// Package compat applies each entry of a nation's Raft log under the rules that it was proposed under, or not at all.
//
// The log holds commands, and the state is saved without a sync. So orders that were acknowledged are placed again
// after a crash, and by any replica that lags. Other rules could give them other windows. The log is therefore cut
// into stretches of one version:
//
//	batches of 41 ... Drain ... (batches that do nothing) ... Upgrade to 42 ... batches of 42
//
// Version 40 has no Drain, and its stretch ends at the Upgrade.
//
// A release that crashed leaves a stretch for a later one to finish. So each earlier release's rules are kept, in a
// folder vN that nobody may edit. Command freeze makes them. v40 is older than that, and shares msg and charter with the present rules.
package compat

import (
	"cmp"
	"encoding/json"
	"fmt"

	v40 "accord.example/boreal/internal/compat/v40/ledger"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/release"
)

// firstVersion is that of v40. Its batches don't say so.
const firstVersion = 40

// oldRules carry out an entry of their own version that is known to act. They load the ledger when they first need it.
type oldRules = func(s store.Store, entry []byte) error

// newRules takes the charter as JSON, since each release has its own type for it.
type newRules func(charterJSON []byte, fingerprint [32]byte, nation int) (oldRules, error)

// frozenRules has every version between the first and the present. Each file vN.go adds its own.
var frozenRules = map[uint32]newRules{}

// An Entry is one of the log, of any version.
type Entry struct {
	*ledger.Batch
	data []byte
}

// Decode reads an entry, and keeps its bytes.
func Decode(data []byte) (Entry, error) {
	e := Entry{new(ledger.Batch), data}
	err := e.UnmarshalVT(data)
	e.Version = cmp.Or(e.Version, firstVersion)
	return e, err
}

// An Applier chooses the rules for each entry.
type Applier struct {
	charter *charter.Charter
	nation  int
	stage   *ledger.Stage // replaced, and never changed
	old     oldRules      // of the stage's version, once an entry has needed them
	digest  []byte        // of the log so far
}

// Load reads a store. The ledger is nil unless the stage is open.
func Load(c *charter.Charter, nation int, r store.Reader) (a *Applier, l *ledger.Ledger, err error) {
	a = &Applier{charter: c, nation: nation, stage: ledger.ReadStage(r), digest: Digest(r)}
	if a.stage.Open() {
		l, err = ledger.Load(c, nation, r)
		return a, l, err
	}
	return a, nil, Check(c, nation, r)
}

// Check fails if a store is a later release's, or another nation's.
func Check(c *charter.Charter, nation int, r store.Reader) error {
	totals := ledger.ReadTotals(r)
	if totals == nil {
		return nil
	}
	return cmp.Or(ledger.CheckVersion(totals.Version), totals.CheckOwner(c, nation))
}

// Stage says which batches the store takes now.
func (a *Applier) Stage() *ledger.Stage { return a.stage }

// Apply carries out an entry. It takes the ledger that Load or the last Apply returned. The outcome is nil unless
// that ledger applied the entry's commands. After an error, the writes to s must be dropped.
func (a *Applier) Apply(s store.Store, l *ledger.Ledger, e Entry) (_ *ledger.Ledger, outcome *ledger.Outcome, err error) {
	acts := e.actsAt(a.stage)
	// The digest comes first, since the ledger's checksums cover it, and frozen rules take theirs before they return.
	if a.stage.Version >= firstDigested || acts && e.Version >= firstDigested {
		a.digest = Extend(a.digest, e.data)
		s.Set(ledger.DigestKey, a.digest)
	}
	if !acts {
		return l, nil, nil
	}
	switch {
	case e.Version != release.Ledger:
		l, err = nil, a.applyOld(s, e)
	case e.Upgrade != nil:
		a.old = nil
		ledger.Migrate(a.charter, a.nation, s)
		l, err = ledger.Load(a.charter, a.nation, s)
	case e.Drain != nil:
		l.Drain(s, e.Drain.By)
		l = nil
	default:
		outcome = l.Apply(s, e.Batch)
	}
	if e.Upgrade != nil || e.Drain != nil || a.stage.Version == 0 {
		a.stage = ledger.ReadStage(s)
	}
	return l, outcome, err
}

// actsAt must give the same answer in every release, since their replicas can share a log.
func (e Entry) actsAt(stage *ledger.Stage) bool {
	if e.Upgrade != nil {
		return stopped(stage) && e.Upgrade.Drains == stage.Drains && e.Version >= stage.Version
	}
	return !stage.Drained && (stage.Version == 0 || e.Version == stage.Version) && (e.Drain == nil || e.Drain.Drains == stage.Drains)
}

func stopped(stage *ledger.Stage) bool { return stage.Drained || stage.Version == firstVersion }

// NextStep returns the entry that brings a ledger which is not open nearer to that. If its own release never drained it,
// that is a Drain in that release's name, which also stops any replica that still runs the release.
func NextStep(stage *ledger.Stage) *ledger.Batch {
	if stopped(stage) {
		return &ledger.Batch{Version: release.Ledger, Upgrade: &ledger.Upgrade{Drains: stage.Drains}}
	}
	return &ledger.Batch{Version: stage.Version, Drain: &ledger.Drain{Drains: stage.Drains}}
}

func (a *Applier) applyOld(s store.Store, e Entry) (err error) {
	if a.old == nil || e.Upgrade != nil {
		if a.old, err = a.loadOld(s, e.Version); err != nil {
			return err
		}
	}
	return a.old(s, e.data)
}

func (a *Applier) loadOld(r store.Reader, version uint32) (oldRules, error) {
	if err := ledger.CheckVersion(version); err != nil {
		return nil, err
	}
	if version == firstVersion {
		return a.loadFirst(r)
	}
	text, err := json.Marshal(a.charter)
	if err != nil {
		return nil, err
	}
	return frozenRules[version](text, a.charter.Fingerprint(), a.nation)
}

func (a *Applier) loadFirst(r store.Reader) (oldRules, error) {
	l, err := v40.Load(a.charter, a.nation, r)
	return func(s store.Store, entry []byte) error {
		batch := new(v40.Batch)
		if err := batch.UnmarshalVT(entry); err != nil {
			return fmt.Errorf("a committed entry is damaged: %w", err)
		}
		l.Apply(s, batch)
		return nil
	}, err
}
