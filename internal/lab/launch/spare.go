package launch

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"accord.example/boreal/internal/world/charter"
)

// A Spare is all that a process or a nation needs to join the Accord later. Like the founding keys
// and addresses it follows from a Spread, so no machine has to be told of it.
type Spare struct {
	Key          ed25519.PrivateKey
	Address, API string // on one machine
	Token        string // the first token of a nation that is admitted with this key
}

// Public is the public half of its key.
func (s Spare) Public() ed25519.PublicKey { return s.Key.Public().(ed25519.PublicKey) }

// Spares returns those that Config asked for.
func (a *Accord) Spares() []Spare { return a.folder.spares }

func deriveSpares(secret string, count int) []Spare {
	spares := make([]Spare, count)
	for i := range spares {
		seed := sha256.Sum256([]byte(token(secret, fmt.Sprint("spare key ", i))))
		spares[i] = Spare{Key: ed25519.NewKeyFromSeed(seed[:]), Token: token(secret, fmt.Sprint("spare token ", i))}
	}
	return spares
}

// prepareSpares saves the spares' keys, and finds ports for those that no Spread has placed.
func (a *Accord) prepareSpares() error {
	for i, spare := range a.Spares() {
		if err := saveKeyIn(a.AddedKeysDir(), spare.Key); err != nil {
			return err
		}
		if spare.Address == "" {
			ports, err := a.ports.findFree(2)
			if err != nil {
				return err
			}
			a.folder.spares[i].Address, a.folder.spares[i].API = loopback(ports[0]), loopback(ports[1])
		}
	}
	return nil
}

// AddMandateKey puts a key where a nation's replicas look for those of its later mandates.
func (a *Accord) AddMandateKey(nation int, key ed25519.PrivateKey) error {
	return saveKeyIn(a.MandateKeysDir(nation), key)
}

func saveKeyIn(dir string, key ed25519.PrivateKey) error {
	err := os.MkdirAll(dir, 0o700)
	return errors.Join(err, charter.SaveKey(filepath.Join(dir, fmt.Sprintf("%x.key", key.Public().(ed25519.PublicKey)[:8])), key))
}
