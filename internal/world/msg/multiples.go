package msg

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"slices"
	"sync"
	"sync/atomic"

	"filippo.io/edwards25519"
)

// Nearly every signature that a replica checks is by one of a few nations' keys, and a deed has five. Most of a check
// goes on doubling two points that are the same each time: the key and the curve's base. Tables of their multiples save that.
// The equation and the encodings that are accepted are exactly crypto/ed25519's, so a satellite, which makes no tables, never disagrees.
// Everything here is public, so nothing needs to take constant time.

const (
	digitBits = 7
	digits    = (253 + digitBits) / digitBits // of a scalar, with room for a carry
	mostDigit = 1 << (digitBits - 1)
)

// multiples has, for each place and each digit from 1 up, what that digit contributes to a multiple of one point. It takes 370 KiB.
type multiples [digits][mostDigit]edwards25519.Point

func multiplesOf(point *edwards25519.Point) *multiples {
	m, unit := new(multiples), new(edwards25519.Point).Set(point)
	for place := range m {
		m[place][0].Set(unit)
		for i := 1; i < mostDigit; i++ {
			m[place][i].Add(&m[place][i-1], unit)
		}
		unit.Double(&m[place][mostDigit-1])
	}
	return m
}

// addTo adds a multiple of the point to a sum. Digits above mostDigit are taken as negative, with a carry.
func (m *multiples) addTo(sum *edwards25519.Point, times *edwards25519.Scalar) {
	var scalar [34]byte
	copy(scalar[:], times.Bytes())
	carry := 0
	for place := range m {
		at, shift := place*digitBits/8, place*digitBits%8
		digit := carry + (int(scalar[at])|int(scalar[at+1])<<8)>>shift&(2*mostDigit-1)
		if carry = 0; digit > mostDigit {
			digit, carry = digit-2*mostDigit, 1
		}
		if digit > 0 {
			sum.Add(sum, &m[place][digit-1])
		} else if digit < 0 {
			sum.Subtract(sum, &m[place][-digit-1])
		}
	}
}

var baseMultiples = sync.OnceValue(func() *multiples { return multiplesOf(edwards25519.NewGeneratorPoint()) })

// tableFor returns the multiples of a key's negative, or nil if the key is no point.
func tableFor(key ed25519.PublicKey) *multiples {
	point, err := new(edwards25519.Point).SetBytes(key)
	if err != nil {
		return nil
	}
	return multiplesOf(point.Negate(point))
}

// verifies is ed25519.Verify, given the key's table (RFC 8032, section 5.1.7, without the cofactor).
func (m *multiples) verifies(key ed25519.PublicKey, message, signature []byte) bool {
	s, err := edwards25519.NewScalar().SetCanonicalBytes(signature[32:])
	if err != nil {
		return false
	}
	hash := sha512.Sum512(slices.Concat(signature[:32], []byte(key), message))
	k, _ := edwards25519.NewScalar().SetUniformBytes(hash[:]) // fails only for another length
	r := edwards25519.NewIdentityPoint()
	baseMultiples().addTo(r, s)
	m.addTo(r, k)
	return bytes.Equal(r.Bytes(), signature[:32])
}

const (
	// A table costs as much as some thirty checks, and a key gets one after tableAfter.
	tableAfter = 1024
	// mostTables take 23 MiB. When there are as many, or mostCounted keys, all begin again.
	mostTables, mostCounted = 64, 1 << 14
)

// keyTables has the tables of the keys that are checked most. No answer depends on what it holds.
type keyTables struct {
	mu     sync.Mutex
	checks map[[ed25519.PublicKeySize]byte]int
	tables map[[ed25519.PublicKeySize]byte]*multiples
}

// of counts a check, and returns the key's table if it has one.
func (all *keyTables) of(key ed25519.PublicKey) *multiples {
	all.mu.Lock()
	defer all.mu.Unlock()
	name := [ed25519.PublicKeySize]byte(key)
	if table := all.tables[name]; table != nil {
		return table
	}
	if all.checks == nil || len(all.checks) == mostCounted {
		all.checks, all.tables = map[[ed25519.PublicKeySize]byte]int{}, map[[ed25519.PublicKeySize]byte]*multiples{}
	}
	if all.checks[name]++; all.checks[name] == tableAfter {
		if len(all.tables) == mostTables {
			clear(all.checks)
			clear(all.tables)
		}
		all.tables[name] = tableFor(key)
	}
	return all.tables[name]
}

// busyKeys is nil unless KeepKeyTables has been called.
var busyKeys atomic.Pointer[keyTables]

// KeepKeyTables has the process check signatures over twice as fast, for up to 24 MiB. A replica calls it.
// Satellites and stations don't, since they check few and one machine may run hundreds. See journal/a-quicker-return.md.
func KeepKeyTables() { busyKeys.CompareAndSwap(nil, new(keyTables)) }

func verifyAfresh(key ed25519.PublicKey, message, signature []byte) bool {
	if all := busyKeys.Load(); all != nil {
		if table := all.of(key); table != nil {
			return table.verifies(key, message, signature)
		}
	}
	return ed25519.Verify(key, message, signature)
}
