package access

// A replica is started with a bootstrap secret, with which an administrator makes the nation's first tokens.
// That secret is in a file and not in the store, so revoking it, and restoring a backup, need rules of their own.

import (
	"crypto/sha256"
	"fmt"
	"strings"
)

// Bootstrap is what people call the token that a replica is started with.
const Bootstrap = "bootstrap"

// BootstrapToken is in the ledger only once it is revoked. Its name ends in a part of its
// hash, so that revoking one leaves the next alone: a new one is always a way back in.
func BootstrapToken(secret string) *Token {
	hash := sha256.Sum256([]byte(secret))
	name := fmt.Sprintf("%s#%x", Bootstrap, hash[:8])
	if markBytes := len(markOf(0)); strings.HasPrefix(secret, "restored-") && len(secret) > markBytes {
		name += fmt.Sprintf("#%x", secret[:markBytes])
	}
	return &Token{Name: name, Role: Token_ADMINISTER, Hash: hash[:]}
}

func markOf(random uint64) string { return fmt.Sprintf("restored-%016x-", random) }

// Bootstraps says which bootstrap secrets work, if they aren't revoked. A backup can't know which were
// revoked after it. So a restore draws a Mark, with which no earlier secret begins, and later ones must.
type Bootstraps struct {
	Mark string
	Kept string // the name of an earlier one, on the operator's word that it wasn't revoked
}

// NewBootstraps returns the rule of a restore. It bars every bootstrap secret so far but kept, which may be empty.
func NewBootstraps(random uint64, kept string) Bootstraps {
	b := Bootstraps{Mark: markOf(random)}
	if kept != "" {
		b.Kept = BootstrapToken(kept).Name
	}
	return b
}

// Bars reports whether a token's name is that of a bootstrap secret from before the last restore.
func (b Bootstraps) Bars(name string) bool {
	return b.Mark != "" && Shown(name) == Bootstrap && name != b.Kept && !strings.HasSuffix(name, fmt.Sprintf("#%x", b.Mark))
}

// Shown is a token's name as it is shown and recorded.
func Shown(name string) string {
	shown, _, _ := strings.Cut(name, "#")
	return shown
}
