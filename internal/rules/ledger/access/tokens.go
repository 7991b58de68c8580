// Package access is the part of a nation's ledger that says who may write to it, and which writes have ended.
//
// It promises that a revoked token stays revoked, that neither its name nor its secret is used again, and that
// no secret is stored, only its hash. It remembers how each write ended, so that the ledger can refuse a late copy.
//
// tokens.go has the tokens, bootstrap.go the one that a replica is started with, and writes.go the ids of writes.
package access

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"iter"
	"maps"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger/input"
	"accord.example/boreal/internal/rules/ledger/keyspace"
	"accord.example/boreal/internal/world/msg"
)

// Its part of the ledger's store.
const (
	tokenPrefix   = 'k' // name: Token
	writtenPrefix = '!' // 0, a write's id: Written. The settled time at which it ended, its id: nothing
)

const (
	maxLiveTokens = 10_000
	// A revoked token is kept for good, so that neither its name nor its secret comes back. This bounds how fast those pile up.
	maxTokensADay = 2 * maxLiveTokens
	dayS          = 24 * 60 * 60
)

// Tokens finds a token, revoked or not, by the SHA-256 of its secret.
type Tokens map[[sha256.Size]byte]*Token

// A Keyring is a nation's tokens.
type Keyring struct {
	tokens  Tokens
	revoked map[string]bool // by name, for every token
}

// Changes are what one call did to a Keyring.
type Changes struct {
	Saved []*Token
	Notes []string // for the audit trail
}

func (c *Changes) note(format string, args ...any) {
	c.Notes = append(c.Notes, fmt.Sprintf(format, args...))
}

// Load reads the tokens from a store, which may be empty.
func Load(r store.Reader) *Keyring {
	k := &Keyring{Tokens{}, map[string]bool{}}
	for t := range Stored(r) {
		k.tokens[[sha256.Size]byte(t.Hash)], k.revoked[t.Name] = t, t.Revoked
	}
	return k
}

// Stored yields a store's tokens, in the order of their names.
func Stored(r store.Reader) iter.Seq[*Token] {
	return keyspace.Records[Token](keyspace.Scan(r, tokenPrefix))
}

// Find returns a store's token with a name, or nil.
func Find(r store.Reader, name string) *Token {
	if value, ok := r.Get(keyspace.Named(tokenPrefix, name)); ok {
		return keyspace.Decode(value, new(Token))
	}
	return nil
}

// Put writes a token to a store, with no check. A Keyring sees it only when it is next loaded.
func Put(s store.Store, t *Token) { s.Set(keyspace.Named(tokenPrefix, t.Name), msg.Encode(t)) }

// Tokens returns all the tokens. The map is replaced, never changed, so it may be kept and read at any time.
func (k *Keyring) Tokens() Tokens { return k.tokens }

// Revoked reports whether the token with a name is.
func (k *Keyring) Revoked(name string) bool { return k.revoked[name] }

// Add makes a token at the request of another, its maker. A repeat changes nothing. If timed is false, the replicas have not agreed on
// the time, and now may be too early. A token that comes revoked is a bootstrap token, which is thereby revoked.
func (k *Keyring) Add(s store.Store, t *Token, maker string, now int64, timed bool) (c Changes, err error) {
	if t.Revoked {
		return k.revokeBootstrap(s, t, now)
	}
	if err := input.CheckName("name", t.Name); err != nil {
		return c, err
	}
	if earlier := Find(s, t.Name); earlier != nil {
		if earlier.Role == t.Role && earlier.CancelsOnlyOwn == t.CancelsOnlyOwn && earlier.RoutineOnly == t.RoutineOnly && bytes.Equal(earlier.Hash, t.Hash) {
			return c, nil
		}
		return c, fmt.Errorf("token %q: %w", t.Name, input.ErrConflict)
	}
	switch live, today := k.count(now); {
	case t.Role < Token_READ || t.Role > Token_ADMINISTER:
		return c, input.Invalid("role", "give read, task or administer")
	case len(t.Hash) != sha256.Size || k.tokens[[sha256.Size]byte(t.Hash)] != nil:
		return c, input.Invalid("secret", "each token needs one of its own")
	case live >= maxLiveTokens:
		return c, input.Invalid("name", "the nation already has %d live tokens; revoke one", maxLiveTokens)
	case today >= maxTokensADay:
		return c, input.Invalid("name", "the nation has made %d tokens in the last day; try later", maxTokensADay)
	}
	k.save(s, &c, &Token{Name: t.Name, Role: t.Role, Hash: t.Hash, Created: now, MadeBy: maker, Undated: !timed, CancelsOnlyOwn: t.CancelsOnlyOwn, RoutineOnly: t.RoutineOnly})
	c.note("made %q, with the role %s", t.Name, bytes.ToLower([]byte(t.Role.String())))
	return c, nil
}

// count doesn't count as today's those that were made in a leap which has been undone.
func (k *Keyring) count(now int64) (live, today int) {
	for _, t := range k.tokens {
		if !t.Revoked {
			live++
		}
		if now-dayS < t.Created && t.Created <= now {
			today++
		}
	}
	return live, today
}

// Revoke revokes the token with a name, for good. A repeat changes nothing.
func (k *Keyring) Revoke(s store.Store, name string, now int64) (c Changes, err error) {
	t := Find(s, name)
	if t == nil {
		return c, fmt.Errorf("token %q: %w", name, input.ErrNotFound)
	}
	if !t.Revoked {
		t.Revoked, t.RevokedAt = true, now
		k.save(s, &c, t)
		c.note("revoked %q", name)
	}
	return c, nil
}

// revokeBootstrap ignores the limits, or a thief could keep the token by making others.
func (k *Keyring) revokeBootstrap(s store.Store, t *Token, now int64) (c Changes, err error) {
	if Shown(t.Name) != Bootstrap || len(t.Hash) != sha256.Size {
		return c, input.Invalid("name", "only a bootstrap token is revoked by its hash")
	}
	if k.revoked[t.Name] {
		return c, nil
	}
	if same := k.tokens[[sha256.Size]byte(t.Hash)]; same != nil { // the file held another token's secret
		if c, err = k.Revoke(s, same.Name, now); err != nil {
			return c, err
		}
	}
	k.save(s, &c, &Token{Name: t.Name, Role: t.Role, Hash: t.Hash, Created: now, Revoked: true, RevokedAt: now})
	c.note("revoked %q", Bootstrap)
	return c, nil
}

// RestoreRevocation takes a revoked token from the stations' copy of the ledger. This ledger took it for live until now, so the tokens that it has made since its revocation go with it.
func (k *Keyring) RestoreRevocation(s store.Store, read *Token, now int64) (c Changes) {
	if len(read.Hash) != sha256.Size || !read.Revoked {
		return c
	}
	had := k.tokens[[sha256.Size]byte(read.Hash)]
	if had.GetRevoked() && had.RevokedAt <= read.RevokedAt {
		return c
	}
	t := keyspace.Decode(msg.Encode(read), new(Token))
	if _, taken := k.revoked[t.Name]; had != nil {
		t.Name = had.Name
	} else if taken { // by another token, which must stay as it is
		t.Name += fmt.Sprintf("#%x", t.Hash)
	}
	if k.save(s, &c, t); had != nil || Shown(t.Name) == Bootstrap {
		k.revokeMadeBy(s, &c, t.Name, t.RevokedAt, now)
	}
	return c
}

// revokeMadeBy revokes the tokens that one may have made since some time, and all that those have made.
func (k *Keyring) revokeMadeBy(s store.Store, c *Changes, maker string, since, now int64) {
	made := map[string][]*Token{}
	for t := range Stored(s) {
		if t.MadeBy != maker || t.Undated || t.Created >= since {
			made[t.MadeBy] = append(made[t.MadeBy], t)
		}
	}
	for makers := []string{maker}; len(makers) > 0; makers = makers[1:] {
		for _, t := range made[makers[0]] {
			more, _ := k.Revoke(s, t.Name, now) // it is there
			c.Saved, c.Notes = append(c.Saved, more.Saved...), append(c.Notes, more.Notes...)
			makers = append(makers, t.Name)
		}
		delete(made, makers[0])
	}
}

// RevokeAll revokes every token in a store that is not loaded, such as a backup.
func RevokeAll(s store.Store) {
	for _, t := range slices.Collect(Stored(s)) {
		t.Revoked = true
		Put(s, t)
	}
}

func (k *Keyring) save(s store.Store, c *Changes, t *Token) {
	c.Saved = append(c.Saved, t)
	Put(s, t)
	k.tokens = maps.Clone(k.tokens)
	k.tokens[[sha256.Size]byte(t.Hash)], k.revoked[t.Name] = t, t.Revoked
}
