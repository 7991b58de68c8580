package feed

import (
	"sync"
	"time"

	"accord.example/boreal/internal/chain"
	"accord.example/boreal/internal/msg"
	"accord.example/boreal/internal/store"
)

// editionLife is long enough for the streams that one beat wakes, and far shorter than a beat.
const editionLife = heartbeatEvery / 8

// An edition is the next chunk of one of our own logs, for readers who stand at one
// place. Most stand at its end, and are woken together, so it is read and signed once
// for them all.
type edition struct {
	once    sync.Once
	chunk   *msg.Chunk // nil if the replica has no state to read
	end     uint64     // of the log
	current bool
}

// A press holds the editions of a log for a moment.
type press struct {
	mu       sync.Mutex
	editions map[uint64]*edition // by the place of their readers
	begun    time.Time
	grown    <-chan struct{} // closed if the log has had urgent news since
}

// share returns the edition for a place, which may have yet to be written. None
// was begun before the last news that the reader has been told of.
func (p *press) share(now time.Time, grown <-chan struct{}, after uint64) *edition {
	p.mu.Lock()
	defer p.mu.Unlock()
	if grown != p.grown || now.Sub(p.begun) > editionLife {
		p.editions, p.begun, p.grown = map[uint64]*edition{}, now, grown
	}
	if p.editions[after] == nil {
		p.editions[after] = new(edition)
	}
	return p.editions[after]
}

// write reads and signs an edition, and settles a reader's doubts by the same state.
func (f *Feed) write(e *edition, log chain.Log, doubts doubts, after uint64) {
	// Read first, so that a pause can only make the stamp older than the truth.
	wallMs := time.Now().UnixMilli()
	if e.current = f.config.Current(); !e.current {
		wallMs = 0
	}
	f.view(log, func(r store.Reader) {
		doubts.settle(r, f.config.Charter)
		e.chunk = log.Publish(r, f.config.Charter, f.config.Key, after, wallMs)
		e.end, _ = log.End(r)
	})
}
