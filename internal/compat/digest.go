package compat

// The digest of a log names one history of it. Raft's indexes and terms can't, since disks that go back use them again.

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
)

// firstDigested is the version whose first entry begins the digest. No earlier release applies that entry, so all replicas begin at the same one.
const firstDigested = 45

// Digest returns the digest of all that a store has applied.
func Digest(r store.Reader) []byte {
	digest, _ := r.Get(ledger.DigestKey)
	return bytes.Clone(digest)
}

// Extend returns a log's digest after one more entry.
func Extend(digest, entry []byte) []byte {
	sum := sha256.New()
	sum.Write(digest)
	sum.Write(entry)
	return sum.Sum(nil)
}

// BreakDigest is for a store that has been changed by something other than the log. No earlier base and log lead to it any more.
func BreakDigest(s store.Store) {
	if Digest(s) != nil {
		s.Set(ledger.DigestKey, Extend(nil, []byte(rand.Text())))
	}
}
