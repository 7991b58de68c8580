package msg

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
)

// A Digest names a record by its contents. It is a whole SHA-256 hash, and is never shortened:
// whoever writes two texts can make 64 bits of their hashes agree in minutes.
type Digest [sha256.Size]byte

// DigestOf hashes a record's encoding.
func DigestOf(r Record) Digest { return sha256.Sum256(Encode(r)) }

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// Compare orders digests by their bytes.
func (d Digest) Compare(other Digest) int { return bytes.Compare(d[:], other[:]) }
