package msg

import (
	"crypto/ecdh"
	"crypto/hpke"
	"fmt"
)

// targetsInfo keeps these ciphertexts apart from any other use of the key.
var targetsInfo = []byte("boreal targets 1")

// SealTargets encrypts targets to a satellite's X25519 seal key, so that the
// stations that carry them can't read them. No targets take no bytes.
func SealTargets(satelliteSealKey []byte, t *Targets) ([]byte, error) {
	if len(t.GetTargets()) == 0 {
		return nil, nil
	}
	key, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(satelliteSealKey)
	if err != nil {
		return nil, fmt.Errorf("the satellite's seal key: %w", err)
	}
	return hpke.Seal(key, hpke.HKDFSHA256(), hpke.AES128GCM(), targetsInfo, Encode(t))
}

// OpenTargets is the inverse of SealTargets.
func OpenTargets(satelliteKey *ecdh.PrivateKey, sealed []byte) (*Targets, error) {
	t := new(Targets)
	if len(sealed) == 0 {
		return t, nil
	}
	key, err := hpke.NewDHKEMPrivateKey(satelliteKey)
	if err != nil {
		return nil, fmt.Errorf("the satellite's seal key: %w", err)
	}
	plain, err := hpke.Open(key, hpke.HKDFSHA256(), hpke.AES128GCM(), targetsInfo, sealed)
	if err != nil {
		return nil, fmt.Errorf("can't decrypt the targets: %w", err)
	}
	if err := t.UnmarshalVT(plain); err != nil {
		return nil, fmt.Errorf("malformed Targets: %w", err)
	}
	return t, nil
}
