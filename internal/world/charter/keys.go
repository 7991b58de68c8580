package charter

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"

	"accord.example/boreal/internal/platform/durable"
)

// A Keyring holds every private key of an Accord. Only a trial has one: real
// nations each make and keep their own.
type Keyring struct {
	Nations    []ed25519.PrivateKey
	Replicas   [][]ed25519.PrivateKey
	Stations   []ed25519.PrivateKey
	Satellites []ed25519.PrivateKey
}

// DeriveKeyring gives everything in the charter a key that follows from a
// secret, so that a trial's machines can found one Accord without talking.
func DeriveKeyring(c *Charter, secret string) *Keyring {
	mac, issued := hmac.New(sha256.New, []byte(secret)), 0
	k := &Keyring{Replicas: make([][]ed25519.PrivateKey, len(c.Nations))}
	issue := func(ring *[]ed25519.PrivateKey) ed25519.PublicKey {
		mac.Reset()
		fmt.Fprint(mac, "boreal trial key ", issued)
		issued++
		private := ed25519.NewKeyFromSeed(mac.Sum(nil))
		*ring = append(*ring, private)
		return private.Public().(ed25519.PublicKey)
	}
	for i := range c.Nations {
		c.Nations[i].Key = issue(&k.Nations)
		for j := range c.Nations[i].Replicas {
			c.Nations[i].Replicas[j].Key = issue(&k.Replicas[i])
		}
	}
	for i := range c.Stations {
		c.Stations[i].Key = issue(&k.Stations)
	}
	for i := range c.Satellites {
		c.Satellites[i].Key = issue(&k.Satellites)
		c.Satellites[i].SealKey = SealKey(k.Satellites[i]).PublicKey().Bytes()
	}
	return k
}

// SignAll validates the charter and signs it for every nation.
func (k *Keyring) SignAll(c *Charter) error {
	if err := c.Validate(); err != nil {
		return err
	}
	for nation, key := range k.Nations {
		if err := c.Sign(nation, key); err != nil {
			return err
		}
	}
	return nil
}

// NewKey makes a key pair from the system's randomness.
func NewKey() (ed25519.PublicKey, ed25519.PrivateKey) {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		panic(err) // crypto/rand never returns an error
	}
	return public, private
}

// SealKey derives the key with which a satellite opens targets from the key
// with which it signs, so that it has one secret to keep.
func SealKey(satelliteKey ed25519.PrivateKey) *ecdh.PrivateKey {
	mac := hmac.New(sha256.New, satelliteKey.Seed())
	mac.Write([]byte("boreal seal key"))
	key, err := ecdh.X25519().NewPrivateKey(mac.Sum(nil))
	if err != nil {
		panic(err) // any 32 bytes are an X25519 key
	}
	return key
}

const pemType = "PRIVATE KEY"

// SaveKey writes a key as PKCS #8 PEM that only its owner can read. It never
// replaces a file, since a lost key can't be made again.
func SaveKey(path string, key ed25519.PrivateKey) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	err = durable.Create(path, pem.EncodeToMemory(&pem.Block{Type: pemType, Bytes: der}), 0o600)
	if errors.Is(err, os.ErrExist) {
		return fmt.Errorf("%s: %w, and a key is never replaced", path, os.ErrExist)
	}
	return err
}

// LoadKey reads a key that SaveKey wrote, unless every user can get at it.
func LoadKey(path string) (ed25519.PrivateKey, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if info.Mode().Perm()&0o007 != 0 {
		return nil, fmt.Errorf("the key %s is open to every user; run `chmod 600 %[1]s`", path)
	}
	text, err := readAtMost(path, 1<<12)
	if err != nil {
		return nil, err
	}
	if bytes.HasPrefix(text, []byte{0xff, 0xfe}) || bytes.HasPrefix(text, []byte{0xfe, 0xff}) {
		return nil, fmt.Errorf("the key %s is in UTF-16; save it as plain text", path)
	}
	key, err := parseKey(bytes.TrimPrefix(text, []byte("\uFEFF")))
	if err != nil {
		return nil, fmt.Errorf("%s: %w; make one with `boreal keys new`", path, err)
	}
	return key, nil
}

func parseKey(text []byte) (ed25519.PrivateKey, error) {
	block, _ := pem.Decode(text)
	if block == nil || block.Type != pemType {
		return nil, errors.New("not a private key in PEM")
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("not a PKCS #8 key: %w", err)
	}
	key, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		return nil, errors.New("not an Ed25519 key")
	}
	return key, nil
}
