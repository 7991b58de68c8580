package node

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A keyring holds the keys of the nation's mandates. It reads its folder again
// when it lacks one, so a new key needs no restart: at once if that key is newly needed, and then once a second.
type keyring struct {
	dir string
	log *slog.Logger

	mu       sync.Mutex
	keys     map[string]ed25519.PrivateKey // by public key
	sought   map[string]bool               // the folder has been read for these
	lastRead time.Time
	unread   error // why some of the folder could not be read then
}

func newKeyring(nationKey ed25519.PrivateKey, dir string, log *slog.Logger) *keyring {
	k := &keyring{dir: dir, log: log, keys: map[string]ed25519.PrivateKey{}, sought: map[string]bool{}}
	k.add(nationKey)
	return k
}

func (k *keyring) add(key ed25519.PrivateKey) { k.keys[string(key.Public().(ed25519.PublicKey))] = key }

func (k *keyring) find(public ed25519.PublicKey) (ed25519.PrivateKey, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.keys[string(public)] == nil && (!k.sought[string(public)] || time.Since(k.lastRead) > time.Second) {
		k.sought[string(public)] = true
		k.read()
	}
	if key := k.keys[string(public)]; key != nil {
		return key, nil
	}
	missing := fmt.Errorf("the key of the nation's mandate (%x) is missing: put it in the --mandate-keys folder, readable only by its owner", public)
	if k.unread != nil {
		return nil, fmt.Errorf("%w. Not all of that folder could be read: %s", missing, k.unread.Error())
	}
	return nil, missing
}

// read adds the keys that are in the folder. The caller holds mu.
func (k *keyring) read() {
	if k.lastRead = time.Now(); k.dir == "" {
		return
	}
	entries, unread := os.ReadDir(k.dir)
	if errors.Is(unread, fs.ErrNotExist) { // it is often made only with the first new key
		unread = nil
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".key" {
			continue
		}
		key, err := charter.LoadKey(filepath.Join(k.dir, entry.Name()))
		if unread = errors.Join(unread, err); err == nil {
			k.add(key)
		}
	}
	if unread != nil && (k.unread == nil || unread.Error() != k.unread.Error()) {
		k.log.Error("not all of the --mandate-keys folder can be read", "error", unread)
	}
	k.unread = unread
}

// findAfresh looks for a key that may have been put in the folder a moment ago. It returns nil if it is not there.
func (k *keyring) findAfresh(public ed25519.PublicKey) ed25519.PrivateKey {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.read()
	return k.keys[string(public)]
}

// PublicKeys lists the nation's charter key, and every key that the replica has found in its folder, in a fixed order.
func (n *Node) PublicKeys() (all []ed25519.PublicKey) {
	k := n.keys
	k.mu.Lock()
	defer k.mu.Unlock()
	if time.Since(k.lastRead) > time.Second {
		k.read()
	}
	for _, public := range slices.Sorted(maps.Keys(k.keys)) {
		all = append(all, ed25519.PublicKey(public))
	}
	return all
}

// findAny returns the first that it has of some keys. If there are none, it needs none.
func (k *keyring) findAny(publics []ed25519.PublicKey) (key ed25519.PrivateKey, err error) {
	for _, public := range publics {
		if key, err = k.find(public); err == nil {
			break
		}
	}
	return key, err
}

// heldKeys returns the public halves of those keys of the nation's later mandates
// that this replica has.
func (n *Node) heldKeys() (held [][]byte) {
	var needed []ed25519.PublicKey
	n.look(func(l *ledger.Ledger) {
		for _, ruling := range l.Mandates().Concerning(n.Nation()) {
			if ruling.Motion.Kind == msg.Motion_GRANT {
				needed = append(needed, ruling.Motion.Key)
			}
		}
	})
	for _, public := range needed {
		if _, err := n.keys.find(public); err == nil {
			held = append(held, public)
		}
	}
	return held
}

// keyless returns on how many satellites this replica could not sign, and the keys that it lacks there.
func (n *Node) keyless() (satellites int, missing [][]byte) {
	held := n.heldKeys()
	n.look(func(l *ledger.Ledger) { satellites, missing = l.Keyless(held) })
	return satellites, missing
}

// ownVoices returns the keys with which this replica endorses the nation's logs and votes. It takes no lock on the ledger.
func (n *Node) ownVoices() (held []ed25519.PrivateKey) {
	for _, public := range n.machine.voices.Load().Ever(n.Nation()) {
		if key, err := n.keys.find(public); err == nil {
			held = append(held, key)
		}
	}
	return held
}

func (n *Node) sign(draft ledger.Draft) (*msg.Signed, error) {
	key, err := n.keys.find(draft.Key)
	if err != nil {
		return nil, err
	}
	return draft.Sign(n.accord, n.Edition().Satellites[draft.Segment.Satellite].SealKey, key)
}
