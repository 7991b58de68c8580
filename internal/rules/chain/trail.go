package chain

import (
	"crypto/ed25519"
	"slices"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// mostTrailChunks bounds a Trail's memory. Full chunks would be 16 GiB.
const mostTrailChunks = 1 << 16

// A Trail is the hashes at which some chunks ended, each of which followed on from the one before. It keeps no entries.
type Trail struct{ ends []link }

// Add reports whether a chunk follows on from the trail, and there is room to note it.
func (t *Trail) Add(chunk *msg.Chunk) bool {
	if !t.Empty() && !t.leadsTo(chunk) || len(t.ends) == mostTrailChunks {
		return false
	}
	t.ends = append(t.ends, before(chunk).then(chunk.Entries...))
	return true
}

// Empty reports whether no chunk has been added.
func (t *Trail) Empty() bool { return len(t.ends) == 0 }

// Has reports whether a chunk ends at one of the trail's hashes.
func (t *Trail) Has(chunk *msg.Chunk) bool {
	return slices.Contains(t.ends, before(chunk).then(chunk.Entries...))
}

func (t *Trail) leadsTo(chunk *msg.Chunk) bool { return t.ends[len(t.ends)-1] == before(chunk) }

// Vouches reports whether a chunk bears its owner's voice and follows on from a trail,
// whose chunks' entries are then the owner's whatever signed their heads.
func (l Log) Vouches(c *charter.Charter, chunk *msg.Chunk, earlier *Trail, voice ...ed25519.PublicKey) bool {
	if earlier.Empty() || !earlier.leadsTo(chunk) {
		return false
	}
	e, err := l.verify(c, chunk, 0)
	return err == nil && msg.Endorsed(e.Head.Endorsements, voice)
}
