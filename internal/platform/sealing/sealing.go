// Package sealing derives ciphers from signing keys, so that there is no further key to keep.
package sealing

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
)

// Cipher returns the cipher for one purpose. It draws its own nonces.
func Cipher(key ed25519.PrivateKey, salt []byte, purpose string) cipher.AEAD {
	// None of these fails with these sizes.
	secret, _ := hkdf.Key(sha256.New, key.Seed(), salt, purpose, 32)
	block, _ := aes.NewCipher(secret)
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}
