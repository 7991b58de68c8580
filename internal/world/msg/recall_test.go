package msg

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"testing"
)

func TestRecallingOwnSignaturesLetsNoForgeryPass(t *testing.T) {
	key, other := ed25519.NewKeyFromSeed(make([]byte, 32)), ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32))
	var accord Accord
	earlier := accord.Sign(key, &Head{Position: 3})
	CacheOwnSignatures()
	t.Cleanup(func() { ownSignatures.Store(nil) })
	one, two := accord.Sign(key, &Head{Position: 1}), accord.Sign(key, &Head{Position: 2})
	for name, c := range map[string]struct {
		accord Accord
		signed *Signed
		key    ed25519.PrivateKey
		want   error
	}{
		"one that is recalled": {accord, one, key, nil},
		"one that is not":      {accord, earlier, key, nil},
		"another body":         {accord, &Signed{Body: two.Body, Signature: one.Signature}, key, ErrForged},
		"no signature":         {accord, &Signed{Body: one.Body}, key, ErrForged},
		"another key":          {accord, one, other, ErrForged},
		"another Accord":       {Accord{1}, one, key, ErrForged},
	} {
		err := c.accord.Open(c.signed, new(Head), func() (ed25519.PublicKey, error) { return c.key.Public().(ed25519.PublicKey), nil })
		if !errors.Is(err, c.want) {
			t.Errorf("%s: %v, want %v", name, err, c.want)
		}
	}
}
