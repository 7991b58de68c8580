package msg

import (
	"bytes"
	"crypto/ed25519"
	"testing"
)

func TestARememberedSignatureVouchesForNothingElse(t *testing.T) {
	private := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	digest := bytes.Repeat([]byte{7}, 32)
	parts := [][]byte{private.Public().(ed25519.PublicKey), digest, ed25519.Sign(private, digest)}
	for p, part := range parts {
		for i := range part {
			if !verify(parts[0], parts[1], parts[2]) {
				t.Fatal("the good signature is refused")
			}
			part[i] ^= 1
			for range 2 {
				if verify(parts[0], parts[1], parts[2]) {
					t.Fatalf("it passes with byte %d of part %d changed", i, p)
				}
			}
			part[i] ^= 1
		}
	}
	if verify(parts[0], append(parts[2][63:], digest...), parts[2][:63]) {
		t.Error("it passes with a byte moved from the signature to the digest")
	}
}
