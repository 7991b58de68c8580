package wire

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// TLS has a server exchange keys and sign before it learns who is calling. So a member sends a
// ticket as the server's name: a word that only the two can work out, from their keys in the charter.
// Callers without one share a small allowance of handshakes.
//
// A ticket proves nothing, since it can be overheard. The handshake alone says who a caller is.

// Strangers get a few handshakes, so that a wrong key or version can still be told from a cut.
const strangersAtOnce, strangersEachSecond = 100, 20

var errTooManyStrangers = errors.New("too many callers have come without a ticket")

// A turnstile decides, from a caller's first message, whether it gets a handshake.
type turnstile struct {
	endpoint  *Endpoint
	strangers *rate.Limiter
	tickets   sync.Map // by caller and key; each is worked out once, whoever asks
}

func (t *turnstile) pass(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if t.hasTicket(hello.ServerName) {
		// On a slow link the hello has used up much of the time, and a whole round trip is still to come.
		return nil, hello.Conn.SetDeadline(time.Now().Add(roundTripWithin))
	}
	if t.strangers.Allow() {
		return nil, nil
	}
	return nil, errTooManyStrangers
}

func (t *turnstile) hasTicket(shown string) bool {
	var named Identity
	if _, err := fmt.Sscanf(shown, "t%d-%d-%d-", &named.Role, &named.Nation, &named.Index); err != nil {
		return false
	}
	caller, err := lookUp(t.endpoint.Charter(), named)
	if err != nil {
		return false
	}
	holder := [2]any{caller.Identity, string(caller.key)}
	ticket, known := t.tickets.Load(holder)
	if !known {
		ticket = t.endpoint.ticket(caller.Identity, caller.key)
		t.tickets.Store(holder, ticket)
	}
	return hmac.Equal([]byte(shown), []byte(ticket.(string)))
}

// ticket returns the one for calls by either this process or the holder of a key, to the other. It is
// empty if that key is of no use.
func (e *Endpoint) ticket(caller Identity, other ed25519.PublicKey) string {
	secret, err := sharedSecret(e.key, other)
	if err != nil {
		return ""
	}
	name := fmt.Sprintf("t%d-%d-%d-", caller.Role, caller.Nation, caller.Index)
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte("boreal ticket " + name))
	return fmt.Sprintf("%s%x", name, mac.Sum(nil)[:16])
}

// sharedSecret is X25519 on two Ed25519 keys, by the map u = (1+y)/(1-y) of RFC 7748.
func sharedSecret(own ed25519.PrivateKey, other ed25519.PublicKey) ([]byte, error) {
	scalar := sha512.Sum512(own.Seed())
	private, err := ecdh.X25519().NewPrivateKey(scalar[:32])
	if err != nil {
		return nil, err
	}
	digits, one := slices.Clone(other), big.NewInt(1)
	slices.Reverse(digits)
	y := new(big.Int).SetBytes(digits)
	y.SetBit(y, 255, 0) // the sign of x
	prime := new(big.Int).Sub(new(big.Int).Lsh(one, 255), big.NewInt(19))
	u := new(big.Int).ModInverse(new(big.Int).Sub(one, y), prime)
	if u == nil {
		return nil, errors.New("the key is the curve's neutral point")
	}
	digits = u.Mod(u.Mul(u, y.Add(y, one)), prime).FillBytes(make([]byte, 32))
	slices.Reverse(digits)
	public, err := ecdh.X25519().NewPublicKey(digits)
	if err != nil {
		return nil, err
	}
	return private.ECDH(public)
}
