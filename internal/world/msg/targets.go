package msg

import (
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/sha256"
	"fmt"
)

// targetsInfo ties a ciphertext to the sender and the commands of its segment, and keeps it apart
// from any other use of the key. Otherwise whoever carried it could attach it to a command of
// their own, and have the satellite image the target for them.
func targetsInfo(s *Segment) []byte {
	digest := sha256.Sum256(Encode(s.with(s.Commands)))
	return append([]byte("boreal targets 2"), digest[:]...)
}

// SealTargets encrypts the targets of a segment's commands to a satellite's X25519 seal key, so
// that the stations that carry them can't read them. No targets take no bytes.
func SealTargets(satelliteSealKey []byte, s *Segment, t *Targets) ([]byte, error) {
	if len(t.GetTargets()) == 0 {
		return nil, nil
	}
	key, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(satelliteSealKey)
	if err != nil {
		return nil, fmt.Errorf("the satellite's seal key: %w", err)
	}
	return hpke.Seal(key, hpke.HKDFSHA256(), hpke.AES128GCM(), targetsInfo(s), Encode(t))
}

// OpenTargets decrypts a segment's targets. It fails if they were sealed for any other sender or commands.
func OpenTargets(satelliteKey *ecdh.PrivateKey, s *Segment) (*Targets, error) {
	if len(s.Targets) == 0 {
		return openBlocks(satelliteKey, s)
	}
	key, err := hpke.NewDHKEMPrivateKey(satelliteKey)
	if err != nil {
		return nil, fmt.Errorf("the satellite's seal key: %w", err)
	}
	plain, err := hpke.Open(key, hpke.HKDFSHA256(), hpke.AES128GCM(), targetsInfo(s), s.Targets)
	if err != nil {
		return nil, fmt.Errorf("can't decrypt the targets: %w", err)
	}
	t := new(Targets)
	if err := t.UnmarshalVT(plain); err != nil {
		return nil, fmt.Errorf("malformed Targets: %w", err)
	}
	return t, nil
}
