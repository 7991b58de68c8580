package ledger

// Package access keeps the tokens. This file joins it to the rest: the audit trail, the stations' copy, and the Totals, which hold the last restore's rule.

import (
	"math"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger/access"
	"accord.example/boreal/internal/world/msg"
)

// nextLife stands for the mandate of the life that will follow a restore.
const nextLife = math.MaxUint32

// Access returns the nation's tokens. The caller must not change them.
func (l *Ledger) Access() *access.Keyring { return l.access }

// noteTokens passes changes of the tokens on to the copy and the audit trail.
func (l *Ledger) noteTokens(by string, changes access.Changes) {
	for _, t := range changes.Saved {
		l.copier.noteToken(t)
	}
	for _, what := range changes.Notes {
		l.note(by, "token", "%s", what)
	}
}

// Bootstraps returns the rule of the last restore, if there was one.
func (l *Ledger) Bootstraps() access.Bootstraps {
	return access.Bootstraps{Mark: l.totals.BootstrapMark, Kept: l.totals.BootstrapKept}
}

// EndBootstraps follows MarkRestored. It bars every bootstrap secret so far but kept, and returns the mark of later ones.
func EndBootstraps(s store.Store, random uint64, kept string) (mark string) {
	value, _ := s.Get(totalsKey)
	totals := decode(value, new(Totals))
	rule := access.NewBootstraps(random, kept)
	totals.BootstrapMark, totals.BootstrapKept, totals.BootstrapLife = rule.Mark, rule.Kept, nextLife
	s.Set(totalsKey, msg.Encode(totals))
	return totals.BootstrapMark
}

// restoreBootstraps takes the rule of a restore from the copy, unless the ledger knows of a later restore.
func (l *Ledger) restoreBootstraps(read *BootstrapRule) {
	if t := l.totals; read.GetLife() > t.BootstrapLife && l.ofFormerLife(read.Life) {
		t.BootstrapMark, t.BootstrapKept, t.BootstrapLife = read.Mark, read.Kept, read.Life
	}
}
