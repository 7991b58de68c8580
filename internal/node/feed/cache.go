package feed

import (
	"slices"
	"sync"
	"time"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/world/msg"
)

// sharedChunkTTL is long enough for all the streams that one heartbeat wakes, and far shorter than the
// time between heartbeats.
const sharedChunkTTL = heartbeatEvery / 8

// A sharedChunk is the next signed chunk of one of our own logs, for all the readers that have the log
// up to the same position. Most readers are at its end and are woken together, so one read and one
// signature serve them all.
type sharedChunk struct {
	once    sync.Once
	chunk   *msg.Chunk // nil if the replica has no state to read
	end     uint64     // of the log
	current bool
}

// A chunkCache keeps the shared chunks of one log for a moment.
type chunkCache struct {
	mu         sync.Mutex
	byPosition map[uint64]*sharedChunk // by how far their readers have the log
	begun      time.Time
	grown      <-chan struct{} // closed if the log has had urgent news since

	// backlog has the chunks that stop short of the log's end. They carry no timestamp, so they can be
	// kept for longer. After a cut, every partner's replica wants the same ones.
	backlog ttlCache[uint64, *sharedChunk]
}

// get returns the chunk that follows a position, which may not have been built yet. It never returns one
// from before the growth that woke the reader, since that would lack the new entries.
func (p *chunkCache) get(now time.Time, grown <-chan struct{}, after uint64) *sharedChunk {
	if e, ok := p.backlog.get(now, after); ok {
		return e
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if grown != p.grown || now.Sub(p.begun) > sharedChunkTTL {
		p.byPosition, p.begun, p.grown = map[uint64]*sharedChunk{}, now, grown
	}
	if p.byPosition[after] == nil {
		p.byPosition[after] = new(sharedChunk)
	}
	return p.byPosition[after]
}

// buildChunk reads and signs a shared chunk. It checks a reader's unknown heads against the same
// snapshot.
func (f *Feed) buildChunk(e *sharedChunk, log chain.Log, unknown unknownHeads, after uint64) {
	// Read first, so that a pause can only make the stamp older than the truth.
	wallMs := time.Now().UnixMilli()
	if e.current = f.config.Current(); !e.current {
		wallMs = 0
	}
	f.view(log, func(r store.Reader) {
		c := f.charter.Get() // only now, so that it is no older than the state
		unknown.dropKnown(r, c)
		e.chunk = log.Publish(r, c, f.config.Key(c), after, wallMs)
		e.end, _ = log.End(r)
		e.end += log.Offset(c)
	})
	if entries := uint64(len(e.chunk.GetEntries())); entries > 0 && after+entries < e.end {
		f.chunkCaches[log.Kind].backlog.put(time.Now(), after, e)
	}
}

const (
	// ttlCacheEntries is enough for a few readers at different places in a backlog, and takes some 10
	// MB.
	ttlCacheEntries = 24
	ttlCacheTTL     = 2 * maxBacklogSpread
)

// A ttlCache keeps the last few results of costly work on large chunks, each for ttlCacheTTL.
type ttlCache[K comparable, V any] struct {
	mu      sync.Mutex
	entries []ttlEntry[K, V] // the oldest first
}

type ttlEntry[K comparable, V any] struct {
	at    time.Time
	key   K
	value V
}

func (m *ttlCache[K, V]) put(now time.Time, key K, value V) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.entries = append(m.entries, ttlEntry[K, V]{now, key, value}); len(m.entries) > ttlCacheEntries {
		m.entries = slices.Delete(m.entries, 0, 1)
	}
}

func (m *ttlCache[K, V]) get(now time.Time, key K) (value V, ok bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.entries = slices.DeleteFunc(m.entries, func(n ttlEntry[K, V]) bool { return now.Sub(n.at) > ttlCacheTTL })
	for _, n := range m.entries {
		if n.key == key {
			return n.value, true
		}
	}
	return value, false
}
