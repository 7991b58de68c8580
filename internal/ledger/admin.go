package ledger

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"accord.example/boreal/internal/charter"
	"accord.example/boreal/internal/escrow"
	"accord.example/boreal/internal/msg"
	"accord.example/boreal/internal/store"
)

const (
	dayS      = 24 * escrow.HourS
	maxTokens = 10_000
)

// DefaultPolicy is a new nation's.
func DefaultPolicy() *Policy { return &Policy{RetentionS: 30 * dayS} }

// Policy returns what the administrators have set. It is replaced, never changed.
func (l *Ledger) Policy() *Policy { return l.totals.Policy }

// Terms returns on what terms a nation lends, as it last published them.
func (l *Ledger) Terms(nation int) *msg.Terms { return l.terms[nation] }

// Reserve is the energy and storage that a nation keeps free in each hour.
func (l *Ledger) Reserve(satellite, nation int) charter.Budget {
	return escrow.Scale(l.charter.Share(satellite, nation), l.terms[nation].ReservePercent, 100)
}

func (p *Policy) terms() *msg.Terms {
	return &msg.Terms{ReservePercent: p.ReservePercent, RefusedPartners: p.RefusedPartners, RefusedSatellites: p.RefusedSatellites}
}

func (l *Ledger) loadTerms(r store.Reader) {
	l.terms = slices.Repeat([]*msg.Terms{DefaultPolicy().terms()}, len(l.charter.Nations))
	for k, value := range scan(r, termsPrefix) {
		l.terms[keyNumber(k, 0)] = decode(value, new(msg.Terms))
	}
}

func (l *Ledger) setTerms(nation int, t *msg.Terms) {
	l.terms[nation] = t
	l.store.Set(key(termsPrefix, uint64(nation)), msg.Encode(t))
}

func (l *Ledger) checkTerms(p *msg.Terms) error {
	outside := func(count int) func(int32) bool {
		return func(i int32) bool { return i < 0 || int(i) >= count }
	}
	switch {
	case p.ReservePercent < 0 || p.ReservePercent > 100:
		return invalid("reserve_percent", "give 0 to 100")
	case len(p.RefusedPartners) > len(l.charter.Nations) || slices.ContainsFunc(p.RefusedPartners, outside(len(l.charter.Nations))):
		return invalid("refused_partners", "name nations of the charter")
	case len(p.RefusedSatellites) > len(l.lanes) || slices.ContainsFunc(p.RefusedSatellites, outside(len(l.lanes))):
		return invalid("refused_satellites", "name satellites of the charter")
	}
	return nil
}

func (l *Ledger) setPolicy(p *Policy, by string) error {
	if err := l.checkTerms(p.terms()); err != nil {
		return err
	}
	if p.RetentionS < dayS || p.RetentionS > 3650*dayS {
		return invalid("retention", "give a day to ten years")
	}
	if !bytes.Equal(msg.Encode(p), msg.Encode(l.totals.Policy)) {
		l.totals.Policy = p
		terms := p.terms()
		l.setTerms(l.self, terms)
		l.publish(&msg.Notice{About: &msg.Notice_Terms{Terms: terms}})
		l.note(by, "policy", "reserve %d%%, no lending to %d partners or on %d satellites, retention %d days",
			p.ReservePercent, len(p.RefusedPartners), len(p.RefusedSatellites), p.RetentionS/dayS)
	}
	return nil
}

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

func (l *Ledger) saveToken(t *Token) {
	l.store.Set(nameKey(tokenPrefix, t.Name), msg.Encode(t))
	l.tokens = maps.Clone(l.tokens)
	l.tokens[[sha256.Size]byte(t.Hash)], l.revoked[t.Name] = t, t.Revoked
}

// note adds to the audit trail. Orders need no entry: each has its own history.
func (l *Ledger) note(by, kind, format string, args ...any) {
	l.totals.Acts++
	l.store.Set(key(actPrefix, l.totals.Acts), msg.Encode(&Act{
		Number: l.totals.Acts, At: l.Now(), By: by, Kind: kind, What: fmt.Sprintf(format, args...), AfterOrder: l.totals.Orders,
	}))
}
