package ledger

import (
	"bytes"
	"errors"
	"fmt"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger/access"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/release"
)

// migrations has, by version, what brings a store of the version before up to it. None is ever removed. They run in order,
// in one entry of the log and before Load, so the ledger that they get has only its charter, self, totals and store.
var migrations = map[uint32][]func(l *Ledger){
	41: {doubtLaunches, beginCopy},
	43: {dropPhantoms, copySettings},
	44: {planRecopy, proveEarlierChanges},
	45: {dropEarmarks},
}

const upgradePrefix = 'z' // "stage": Stage; "checksum": the last Checksum; "digest"; nation: the wire version that it reads

// DigestKey holds the digest of the log, which package compat keeps.
var DigestKey = nameKey(upgradePrefix, "digest")

// TotalsKey is the one that ReadTotals reads.
func TotalsKey() []byte { return totalsKey }

// ReadTotals returns the totals of a store of this version or an earlier one. They are nil if it is empty.
func ReadTotals(r store.Reader) *Totals {
	if value, ok := r.Get(totalsKey); ok {
		return decode(value, new(Totals))
	}
	return nil
}

// CheckOwner fails unless the totals are those of a nation under a charter.
func (t *Totals) CheckOwner(c *charter.Charter, nation int) error {
	if fingerprint := c.Fingerprint(); !bytes.Equal(t.Charter, fingerprint[:]) || int(t.Nation) != nation {
		return errors.New("the ledger belongs to another nation or charter; check the data folder")
	}
	return nil
}

// CheckVersion fails unless this program can load or migrate a ledger of some version.
func CheckVersion(version uint32) error {
	switch {
	case version > release.Ledger:
		return fmt.Errorf("the ledger is of version %d, and this program knows only up to %d: install the later release", version, release.Ledger)
	case version < release.OldestLedger:
		return fmt.Errorf("the ledger is of version %d, and no release has opened one before %d: run the build that wrote it", version, release.OldestLedger)
	}
	return nil
}

// ReadStage returns the stage of a store of any version.
func ReadStage(r store.Reader) *Stage {
	value, _ := r.Get(nameKey(upgradePrefix, "stage"))
	stage := decode(value, new(Stage))
	stage.Version = ReadTotals(r).GetVersion()
	return stage
}

func saveStage(s store.Store, drained bool, drains uint64) {
	s.Set(nameKey(upgradePrefix, "stage"), msg.Encode(&Stage{Drained: drained, Drains: drains}))
}

// Open reports whether this program's ledger takes batches at this stage.
func (s *Stage) Open() bool {
	return !s.GetDrained() && (s.GetVersion() == 0 || s.GetVersion() == release.Ledger)
}

// Drain marks the store as drained. The caller must apply no batch until it has called Migrate.
func (l *Ledger) Drain(s store.Store, by string) {
	l.store = s
	l.note(access.Shown(by), "upgrade", "stopped at version %d, for the replicas to restart", l.totals.Version)
	s.Set(totalsKey, msg.Encode(l.totals))
	saveStage(s, true, ReadStage(s).Drains+1)
	l.store = nil
}

// Migrate brings a store up to this version, unless it is there, and ends its drain.
func Migrate(c *charter.Charter, nation int, s store.Store) {
	l := &Ledger{charter: c, self: nation, totals: ReadTotals(s), store: s}
	for l.totals.Version < release.Ledger {
		l.totals.Version++
		for _, migrate := range migrations[l.totals.Version] {
			migrate(l)
		}
	}
	sayWire(s, nation)
	l.note("", "upgrade", "went on at version %d", l.totals.Version)
	s.Set(totalsKey, msg.Encode(l.totals))
	saveStage(s, false, ReadStage(s).Drains)
}

// admitBackup readies a backup of an earlier release for its Upgrade. No log comes with it, so it is as good as drained.
func admitBackup(s store.Store) error {
	stage := ReadStage(s)
	if stage.Version < release.Ledger {
		saveStage(s, true, stage.Drains)
	}
	return CheckVersion(stage.Version)
}
