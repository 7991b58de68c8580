package msg

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"math/big"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"pgregory.net/rapid"
)

func someBytes(t *rapid.T, length int) []byte {
	return rapid.SliceOfN(rapid.Byte(), length, length).Draw(t, "bytes")
}

func TestATableGivesEveryMultiple(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		scalar, _ := edwards25519.NewScalar().SetUniformBytes(append(someBytes(t, 32), make([]byte, 32)...))
		for range 2 {
			sum := edwards25519.NewIdentityPoint()
			if baseMultiples().addTo(sum, scalar); sum.Equal(new(edwards25519.Point).ScalarBaseMult(scalar)) != 1 {
				t.Fatalf("it is wrong for %x", scalar.Bytes())
			}
			scalar.Negate(scalar)
		}
	})
}

func TestATableAcceptsASignatureAndNoChangeOfIt(t *testing.T) {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	rapid.Check(t, func(t *rapid.T) {
		private, message := ed25519.NewKeyFromSeed(someBytes(t, 32)), someBytes(t, 32)
		key, signed := private.Public().(ed25519.PublicKey), append(ed25519.Sign(private, message), message...)
		table := tableFor(key)
		if !table.verifies(key, message, signed[:64]) {
			t.Fatal("a good signature is refused")
		}
		s := slices.Clone(signed[32:64])
		slices.Reverse(s)
		new(big.Int).Add(new(big.Int).SetBytes(s), order).FillBytes(s)
		if slices.Reverse(s); table.verifies(key, message, slices.Concat(signed[:32], s)) {
			t.Fatal("a second form of the signature is accepted")
		}
		bit := rapid.IntRange(0, 8*len(signed)-1).Draw(t, "bit")
		if signed[bit/8] ^= 1 << (bit % 8); table.verifies(key, signed[64:], signed[:64]) {
			t.Fatal("a changed signature or message is accepted")
		}
	})
}

// Implementations of Ed25519 are known to differ on points of small order, and on second encodings. A liar could use
// any difference to have the ground accept a deed that a satellite refuses.
func TestATableAgreesWithTheLibraryOnOddPoints(t *testing.T) {
	encoded, _ := hex.DecodeString("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a")
	eighth, err := new(edwards25519.Point).SetBytes(encoded)
	if err != nil {
		t.Fatal(err)
	}
	one, _ := edwards25519.NewScalar().SetCanonicalBytes(append([]byte{1}, make([]byte, 31)...))
	type oddPoint struct {
		encoded []byte
		secret  *edwards25519.Scalar
	}
	zero, ones := edwards25519.NewScalar(), bytes.Repeat([]byte{0xff}, 30)
	points := []oddPoint{ // second encodings of the identity
		{slices.Concat([]byte{0xee}, ones, []byte{0x7f}), zero}, {slices.Concat([]byte{1}, make([]byte, 30), []byte{0x80}), zero},
	}
	for small := edwards25519.NewIdentityPoint(); len(points) < 2+2*8; small.Add(small, eighth) {
		points = append(points, oddPoint{small.Bytes(), zero}, oddPoint{new(edwards25519.Point).Add(small, edwards25519.NewGeneratorPoint()).Bytes(), one})
	}
	verdicts := map[bool]int{}
	for _, key := range points {
		table := tableFor(key.encoded)
		for _, r := range points {
			for message := range byte(8) {
				hash := sha512.Sum512(slices.Concat(r.encoded, key.encoded, []byte{message}))
				k, _ := edwards25519.NewScalar().SetUniformBytes(hash[:])
				signature := slices.Concat(r.encoded, k.MultiplyAdd(k, key.secret, r.secret).Bytes())
				want := ed25519.Verify(key.encoded, []byte{message}, signature)
				if verdicts[want]++; table.verifies(key.encoded, []byte{message}, signature) != want {
					t.Fatalf("key %x, signature %x: the library says %t", key.encoded, signature, want)
				}
			}
		}
	}
	if verdicts[true] < 100 || verdicts[false] < 100 {
		t.Errorf("the verdicts were %v", verdicts)
	}
}

func TestOnlyBusyKeysGetTablesAndOnlySoMany(t *testing.T) {
	all := new(keyTables)
	for i := range byte(2 * mostTables) {
		key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{i}, 32)).Public().(ed25519.PublicKey)
		for checks := 1; checks <= tableAfter; checks++ {
			if (all.of(key) != nil) != (checks == tableAfter) || len(all.tables) > mostTables {
				t.Fatalf("after %d checks of key %d there are %d tables", checks, i, len(all.tables))
			}
		}
	}
}

func BenchmarkVerify(b *testing.B) {
	private, message := ed25519.NewKeyFromSeed(make([]byte, 32)), make([]byte, 32)
	key, signature := private.Public().(ed25519.PublicKey), ed25519.Sign(private, message)
	for name, verifies := range map[string]func(ed25519.PublicKey, []byte, []byte) bool{"library": ed25519.Verify, "table": tableFor(key).verifies} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				verifies(key, message, signature)
			}
		})
	}
}
