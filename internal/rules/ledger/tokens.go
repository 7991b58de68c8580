package ledger

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/msg"
)

const (
	maxLiveTokens = 10_000
	// A revoked token is kept for good, so that neither its name nor its secret comes back. This bounds how fast those pile up.
	maxTokensADay = 2 * maxLiveTokens
	// nextLife stands for the mandate of the life that will follow a restore.
	nextLife = math.MaxUint32
)

// Tokens finds a token, revoked or not, by the SHA-256 of its secret.
type Tokens map[[sha256.Size]byte]*Token

// Tokens returns the nation's tokens. The map is replaced, never changed, so it
// may be kept and read at any time.
func (l *Ledger) Tokens() Tokens { return l.tokens }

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
	kept string // the name of an earlier one, on the operator's word that it wasn't revoked
}

// Bootstraps returns the rule of the last restore, if there was one.
func (l *Ledger) Bootstraps() Bootstraps {
	return Bootstraps{l.totals.BootstrapMark, l.totals.BootstrapKept}
}

// Bars reports whether a token's name is that of a bootstrap secret from before the last restore.
func (b Bootstraps) Bars(name string) bool {
	return b.Mark != "" && Shown(name) == Bootstrap && name != b.kept && !strings.HasSuffix(name, fmt.Sprintf("#%x", b.Mark))
}

// EndBootstraps follows MarkRestored. It bars every bootstrap secret so far but kept, and returns the mark of later ones.
func EndBootstraps(s store.Store, random uint64, kept string) (mark string) {
	value, _ := s.Get(totalsKey)
	totals := decode(value, new(Totals))
	totals.BootstrapMark, totals.BootstrapKept, totals.BootstrapLife = markOf(random), "", nextLife
	if kept != "" {
		totals.BootstrapKept = BootstrapToken(kept).Name
	}
	s.Set(totalsKey, msg.Encode(totals))
	return totals.BootstrapMark
}

// Shown is a token's name as it is shown and recorded.
func Shown(name string) string {
	shown, _, _ := strings.Cut(name, "#")
	return shown
}

func (l *Ledger) loadTokens(r store.Reader) {
	l.tokens, l.revoked = Tokens{}, map[string]bool{}
	for _, value := range scan(r, tokenPrefix) {
		t := decode(value, new(Token))
		l.tokens[[sha256.Size]byte(t.Hash)], l.revoked[t.Name] = t, t.Revoked
	}
}

func (l *Ledger) addToken(t *Token, maker string) error {
	by := Shown(maker)
	if t.Revoked {
		return l.revokeBootstrap(t, by)
	}
	if err := checkName("name", t.Name); err != nil {
		return err
	}
	if value, ok := l.store.Get(nameKey(tokenPrefix, t.Name)); ok {
		if earlier := decode(value, new(Token)); earlier.Role == t.Role && earlier.CancelsOnlyOwn == t.CancelsOnlyOwn && bytes.Equal(earlier.Hash, t.Hash) {
			return nil
		}
		return fmt.Errorf("token %q: %w", t.Name, ErrConflict)
	}
	switch live, today := l.countTokens(); {
	case t.Role < Token_READ || t.Role > Token_ADMINISTER:
		return invalid("role", "give read, task or administer")
	case len(t.Hash) != sha256.Size || l.tokens[[sha256.Size]byte(t.Hash)] != nil:
		return invalid("secret", "each token needs one of its own")
	case live >= maxLiveTokens:
		return invalid("name", "the nation already has %d live tokens; revoke one", maxLiveTokens)
	case today >= maxTokensADay:
		return invalid("name", "the nation has made %d tokens in the last day; try later", maxTokensADay)
	}
	l.saveToken(&Token{Name: t.Name, Role: t.Role, Hash: t.Hash, Created: l.Now(), MadeBy: maker, Undated: !l.timed, CancelsOnlyOwn: t.CancelsOnlyOwn})
	l.note(by, "token", "made %q, with the role %s", t.Name, bytes.ToLower([]byte(t.Role.String())))
	return nil
}

// countTokens doesn't count as today's those that were made in a leap which has been undone.
func (l *Ledger) countTokens() (live, today int) {
	now := l.Now()
	for _, t := range l.tokens {
		if !t.Revoked {
			live++
		}
		if now-dayS < t.Created && t.Created <= now {
			today++
		}
	}
	return live, today
}

func (l *Ledger) revokeToken(name, by string) error {
	value, ok := l.store.Get(nameKey(tokenPrefix, name))
	if !ok {
		return fmt.Errorf("token %q: %w", name, ErrNotFound)
	}
	if t := decode(value, new(Token)); !t.Revoked {
		t.Revoked, t.RevokedAt = true, l.Now()
		l.saveToken(t)
		l.note(by, "token", "revoked %q", name)
	}
	return nil
}

// revokeBootstrap ignores the limits, or a thief could keep the token by making others.
func (l *Ledger) revokeBootstrap(t *Token, by string) error {
	if Shown(t.Name) != Bootstrap || len(t.Hash) != sha256.Size {
		return invalid("name", "only a bootstrap token is revoked by its hash")
	}
	if l.revoked[t.Name] {
		return nil
	}
	if same := l.tokens[[sha256.Size]byte(t.Hash)]; same != nil { // the file held another token's secret
		if err := l.revokeToken(same.Name, by); err != nil {
			return err
		}
	}
	l.saveToken(&Token{Name: t.Name, Role: t.Role, Hash: t.Hash, Created: l.Now(), Revoked: true, RevokedAt: l.Now()})
	l.note(by, "token", "revoked %q", Bootstrap)
	return nil
}

// restoreRevocation takes a revoked token from the copy. This ledger took it for live until now, so the tokens that it has made since its revocation go with it.
func (l *Ledger) restoreRevocation(read *Token) {
	if len(read.Hash) != sha256.Size || !read.Revoked {
		return
	}
	had := l.tokens[[sha256.Size]byte(read.Hash)]
	if had.GetRevoked() && had.RevokedAt <= read.RevokedAt {
		return
	}
	t := decode(msg.Encode(read), new(Token))
	if _, taken := l.revoked[t.Name]; had != nil {
		t.Name = had.Name
	} else if taken { // by another token, which must stay as it is
		t.Name += fmt.Sprintf("#%x", t.Hash)
	}
	if l.saveToken(t); had != nil || Shown(t.Name) == Bootstrap {
		l.revokeMadeBy(t.Name, t.RevokedAt)
	}
}

// revokeMadeBy revokes the tokens that one may have made since some time, and all that those have made.
func (l *Ledger) revokeMadeBy(maker string, since int64) {
	made := map[string][]*Token{}
	for t := range records[Token](scan(l.store, tokenPrefix)) {
		if t.MadeBy != maker || t.Undated || t.Created >= since {
			made[t.MadeBy] = append(made[t.MadeBy], t)
		}
	}
	for makers := []string{maker}; len(makers) > 0; makers = makers[1:] {
		for _, t := range made[makers[0]] {
			_ = l.revokeToken(t.Name, "") // it is there
			makers = append(makers, t.Name)
		}
		delete(made, makers[0])
	}
}

// restoreBootstraps takes the rule of a restore from the copy, unless the ledger knows of a later restore.
func (l *Ledger) restoreBootstraps(read *BootstrapRule) {
	if t := l.totals; read.GetLife() > t.BootstrapLife && l.ofFormerLife(read.Life) {
		t.BootstrapMark, t.BootstrapKept, t.BootstrapLife = read.Mark, read.Kept, read.Life
	}
}

// revokeTokens changes only the store.
func (l *Ledger) revokeTokens() {
	for _, t := range slices.Collect(records[Token](scan(l.store, tokenPrefix))) {
		t.Revoked = true
		l.store.Set(nameKey(tokenPrefix, t.Name), msg.Encode(t))
	}
}

func (l *Ledger) saveToken(t *Token) {
	l.copier.noteToken(t)
	l.store.Set(nameKey(tokenPrefix, t.Name), msg.Encode(t))
	l.tokens = maps.Clone(l.tokens)
	l.tokens[[sha256.Size]byte(t.Hash)], l.revoked[t.Name] = t, t.Revoked
}
