package feed

import (
	"time"

	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/world/msg"
)

// confirming returns a chunk of our claims with word of how far we have its reader's. That word goes
// against the reader's own backlog, so no backlog delays it.
func (f *Feed) confirming(chunk *msg.Chunk, reader int, rests bool) *msg.Chunk {
	return &msg.Chunk{
		After: chunk.After, Entries: chunk.Entries, Head: chunk.Head, Previous: chunk.Previous, Checkpoint: chunk.Checkpoint,
		Confirms: new(f.tracks[reader][msg.Log_CLAIMS].position.Load()), Rests: rests,
	}
}

// Confirmed says how far each partner that is heard directly has our claims log, by its own unsigned
// word. It reads no store.
func (f *Feed) Confirmed() map[int]uint64 {
	positions := map[int]uint64{}
	for _, nation := range f.partners() {
		track := &f.tracks[nation][msg.Log_CLAIMS]
		if position := track.confirms.Load(); position != nil && track.punctual(time.Now()) {
			positions[nation] = *position
		}
	}
	return positions
}

// OwnClaims returns the end of our claims log.
func (f *Feed) OwnClaims() uint64 {
	return f.end(chain.Log{Nation: f.self.Nation, Kind: msg.Log_CLAIMS})
}
