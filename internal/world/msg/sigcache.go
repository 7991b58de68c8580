package msg

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"sync/atomic"
)

// ownSignatures caches the hashes of signatures that this process has lately made, each with its key and digest. A
// newer one replaces an older. It is nil unless CacheOwnSignatures is called.
var ownSignatures atomic.Pointer[[1 << 18]atomic.Pointer[[sha256.Size]byte]]

// CacheOwnSignatures lets Open skip the arithmetic for a signature that this very process made, with that key and for
// those bytes. Open's answers stay the same, since such a signature is good and any other is checked in full. It is
// for a process that plays all parties, as the simulator does.
func CacheOwnSignatures() {
	if ownSignatures.Load() == nil {
		ownSignatures.CompareAndSwap(nil, new([1 << 18]atomic.Pointer[[sha256.Size]byte]))
	}
}

func sign(key ed25519.PrivateKey, digest []byte) []byte {
	signature := ed25519.Sign(key, digest)
	if place, hash := cacheSlot(key.Public().(ed25519.PublicKey), digest, signature); place != nil {
		place.Store(new(hash))
	}
	return signature
}

func verify(key ed25519.PublicKey, digest, signature []byte) bool {
	if len(key) != ed25519.PublicKeySize {
		return false
	}
	if place, hash := cacheSlot(key, digest, signature); place != nil {
		if own := place.Load(); own != nil && *own == hash {
			return true
		}
	}
	return ed25519.Verify(key, digest, signature)
}

// cacheSlot returns a signature's hash, and its slot in the cache, or nil if there is no cache.
func cacheSlot(key ed25519.PublicKey, digest, signature []byte) (place *atomic.Pointer[[sha256.Size]byte], hash [sha256.Size]byte) {
	table := ownSignatures.Load()
	if table == nil {
		return nil, hash
	}
	hash = sha256.Sum256(append(append(append(make([]byte, 0, 128), key...), digest...), signature...))
	return &table[binary.BigEndian.Uint32(hash[:])%uint32(len(table))], hash
}
