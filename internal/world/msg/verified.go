package msg

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"sync/atomic"
)

// verified remembers recent good signatures, each as a hash of its key, digest and bytes. A process meets
// the same one when it proposes a record, when it applies it, and from each partner that relays it.
// A check costs 50 µs, and a lookup under one. No answer depends on what the table holds.
var verified [1 << 14]atomic.Pointer[[sha256.Size]byte]

func verify(key ed25519.PublicKey, digest, signature []byte) bool {
	if len(key) != ed25519.PublicKeySize || len(signature) != ed25519.SignatureSize {
		return false
	}
	all := make([]byte, 0, ed25519.PublicKeySize+ed25519.SignatureSize+sha256.Size)
	sum := sha256.Sum256(append(append(append(all, key...), signature...), digest...))
	slot := &verified[int(binary.LittleEndian.Uint16(sum[:]))%len(verified)]
	if known := slot.Load(); known != nil && *known == sum {
		return true
	}
	if !ed25519.Verify(key, digest, signature) {
		return false
	}
	slot.Store(new(sum))
	return true
}
