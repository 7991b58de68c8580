package ledger

// Nations upgrade when they like, so a partner's log may hold a kind of notice that this program doesn't know. To skip
// it could lose a revocation. The log is paused before it instead, until this nation has upgraded too. An honest
// nation doesn't cause that: each publishes the wire version that it reads, and none publishes a new kind until AllRead.

import (
	"encoding/binary"
	"errors"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/release"
)

// ErrUnknownNotice means that a partner's log can't be followed any further by this program.
var ErrUnknownNotice = errors.New("its log has a kind of notice that this program does not know, and is paused there: upgrade this nation")

// CheckKnown fails if a chunk of an authority log has a notice of a later release's kind.
func CheckKnown(chunk *msg.Chunk) error {
	for _, entry := range chunk.GetEntries() {
		if msg.HasUnknownField(entry, (*msg.Notice)(nil)) {
			return ErrUnknownNotice
		}
	}
	return nil
}

func wireKey(nation int) []byte { return key(upgradePrefix, uint64(nation)) }

// WireOf returns the newest wire version that a nation has said it reads, and at least the oldest that passes the handshake.
func WireOf(r store.Reader, nation int) uint32 {
	value, _ := r.Get(wireKey(nation))
	said, _ := binary.Uvarint(value)
	return max(uint32(said), release.OldestWire)
}

// AllRead reports whether every nation has said that it reads the records of a wire version.
func AllRead(r store.Reader, c *charter.Charter, wire uint32) bool {
	for nation := range c.Nations {
		if WireOf(r, nation) < wire {
			return false
		}
	}
	return true
}

func saveWire(s store.Store, nation int, wire uint32) {
	s.Set(wireKey(nation), binary.AppendUvarint(nil, uint64(wire)))
}

// sayWire publishes the wire version that the nation reads.
func sayWire(s store.Store, self int) {
	saveWire(s, self, release.Wire)
	logOf(self, msg.Log_AUTHORITY).Append(s, msg.Encode(&msg.Notice{About: &msg.Notice_Wire{Wire: release.Wire}}))
}
