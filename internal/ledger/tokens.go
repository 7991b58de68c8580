package ledger

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"accord.example/boreal/internal/msg"
	"accord.example/boreal/internal/store"
)

const maxTokens = 10_000

// Tokens finds a token, revoked or not, by the SHA-256 of its secret.
type Tokens map[[sha256.Size]byte]*Token

// Tokens returns the nation's tokens. The map is replaced, never changed, so it
// may be kept and read at any time.
func (l *Ledger) Tokens() Tokens { return l.tokens }

func (l *Ledger) loadTokens(r store.Reader) {
	l.tokens, l.revoked = Tokens{}, map[string]bool{}
	for _, value := range scan(r, tokenPrefix) {
		t := decode(value, new(Token))
		l.tokens[[sha256.Size]byte(t.Hash)], l.revoked[t.Name] = t, t.Revoked
	}
}

func (l *Ledger) addToken(t *Token, by string) error {
	if err := checkName("name", t.Name); err != nil {
		return err
	}
	if value, ok := l.store.Get(nameKey(tokenPrefix, t.Name)); ok {
		if earlier := decode(value, new(Token)); earlier.Role == t.Role && bytes.Equal(earlier.Hash, t.Hash) {
			return nil
		}
		return fmt.Errorf("token %q: %w", t.Name, ErrConflict)
	}
	switch {
	case t.Role < Token_READ || t.Role > Token_ADMINISTER:
		return invalid("role", "give read, task or administer")
	case len(t.Hash) != sha256.Size || l.tokens[[sha256.Size]byte(t.Hash)] != nil:
		return invalid("secret", "each token needs one of its own")
	case len(l.tokens) >= maxTokens:
		return invalid("name", "the nation already has %d tokens", maxTokens)
	}
	l.saveToken(&Token{Name: t.Name, Role: t.Role, Hash: t.Hash, Created: l.Now()})
	l.note(by, "token", "made %q, with the role %s", t.Name, bytes.ToLower([]byte(t.Role.String())))
	return nil
}

func (l *Ledger) revokeToken(name, by string) error {
	value, ok := l.store.Get(nameKey(tokenPrefix, name))
	if !ok {
		return fmt.Errorf("token %q: %w", name, ErrNotFound)
	}
	if t := decode(value, new(Token)); !t.Revoked {
		t.Revoked = true
		l.saveToken(t)
		l.note(by, "token", "revoked %q", name)
	}
	return nil
}

// revokeTokens changes only the store.
func (l *Ledger) revokeTokens() {
	for _, t := range slices.Collect(records[Token](scan(l.store, tokenPrefix))) {
		t.Revoked = true
		l.store.Set(nameKey(tokenPrefix, t.Name), msg.Encode(t))
	}
}

func (l *Ledger) saveToken(t *Token) {
	l.store.Set(nameKey(tokenPrefix, t.Name), msg.Encode(t))
	l.tokens = maps.Clone(l.tokens)
	l.tokens[[sha256.Size]byte(t.Hash)], l.revoked[t.Name] = t, t.Revoked
}
