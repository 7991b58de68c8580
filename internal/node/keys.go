package node

import (
	"crypto/ed25519"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"accord.example/boreal/internal/world/charter"
)

// A keyring holds the keys of the nation's mandates. It reads its folder again
// when it lacks one, so a new key needs no restart.
type keyring struct {
	dir string

	mu       sync.Mutex
	keys     map[string]ed25519.PrivateKey // by public key
	lastRead time.Time
}

func newKeyring(nationKey ed25519.PrivateKey, dir string) *keyring {
	k := &keyring{dir: dir, keys: map[string]ed25519.PrivateKey{}}
	k.add(nationKey)
	return k
}

func (k *keyring) add(key ed25519.PrivateKey) { k.keys[string(key.Public().(ed25519.PublicKey))] = key }

func (k *keyring) find(public ed25519.PublicKey) (ed25519.PrivateKey, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.keys[string(public)] == nil && k.dir != "" && time.Since(k.lastRead) > time.Second {
		k.lastRead = time.Now()
		paths, _ := filepath.Glob(filepath.Join(k.dir, "*.key"))
		for _, path := range paths {
			if key, err := charter.LoadKey(path); err == nil {
				k.add(key)
			}
		}
	}
	if key := k.keys[string(public)]; key != nil {
		return key, nil
	}
	return nil, fmt.Errorf("one of the nation's keys (%x) is missing: put it in the --mandate-keys folder, readable only by its owner", public)
}
