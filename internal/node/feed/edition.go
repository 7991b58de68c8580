package feed

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/world/msg"
)

// editionLife is long enough for the streams that one beat wakes, and far shorter than a beat.
const editionLife = heartbeatEvery / 8

// An edition is the next signed chunk of one of our own logs, for all the readers that have the log
// up to the same position. Most readers are at its end and are woken together, so one read and one
// signature serve them all.
type edition struct {
	begun   atomic.Bool
	written chan struct{}
	chunk   *msg.Chunk // nil if the replica has no state to read
	end     uint64     // of the log
	current bool
}

func newEdition() *edition { return &edition{written: make(chan struct{})} }

// once has the first reader write the edition, and the others wait for that.
func (e *edition) once(write func()) {
	if !e.begun.Swap(true) {
		write()
		close(e.written)
	}
	<-e.written
}

// repeatFor is how long a heartbeat is sent again as it is, which spares each reader the check of a signature.
// A repeat shows life only on the owner's own connection, so there are none while a link seems to be cut.
const repeatFor = 5 * heartbeatEvery / 2

type signedHeartbeat struct {
	chunk *msg.Chunk
	at    time.Time
}

func (f *Feed) hearsAllDirectly() bool {
	return !slices.ContainsFunc(f.partners(), func(nation int) bool { return !f.direct(nation) })
}

// A press holds the editions of a log for a moment.
type press struct {
	mu       sync.Mutex
	editions map[uint64]*edition // by the place of their readers
	begun    time.Time
	grown    <-chan struct{} // closed if the log has had urgent news since

	signed atomic.Pointer[signedHeartbeat] // the last
	safe   atomic.Uint64                   // an end of the log that may be told

	// backIssues are editions that stop short of the log's end. They carry no time, so they can be
	// kept for longer. After a cut, every partner's replica wants the same ones.
	backIssues shortMemory[uint64, *edition]
}

// share returns the edition that follows a position, which may have yet to be written. It never
// returns one from before the last news that woke the reader, since that would lack the news.
func (p *press) share(now time.Time, grown <-chan struct{}, after uint64) *edition {
	if e, ok := p.backIssues.recall(now, after); ok {
		return e
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if grown != p.grown || now.Sub(p.begun) > editionLife {
		p.editions, p.begun, p.grown = map[uint64]*edition{}, now, grown
	}
	if p.editions[after] == nil {
		p.editions[after] = newEdition()
	}
	return p.editions[after]
}

// write reads and signs an edition, and settles a reader's unmatched heads by the same state.
func (f *Feed) write(e *edition, log chain.Log, shown unmatchedHeads, after uint64) {
	// Read first, so that a pause can only make the stamp older than the truth.
	wallMs := time.Now().UnixMilli()
	var lagMs uint32
	if e.current = f.config.Current(); e.current {
		lagMs = uint32(max(wallMs-f.config.Confirmed().UnixMilli(), 0))
	} else {
		wallMs = 0
	}
	f.view(log, func(r store.Reader) {
		shown.settle(r, f.config.Charter, f.voice(log))
		e.end, _ = log.End(r)
		signed, isHeartbeat := &f.presses[log.Kind].signed, e.current && after == e.end
		if last := signed.Load(); isHeartbeat && last != nil && last.chunk.After == after && time.Since(last.at) < repeatFor && f.hearsAllDirectly() {
			e.chunk = last.chunk
			return
		}
		e.chunk = log.PublishLagging(r, f.config.Charter, f.config.Key, after, wallMs, lagMs, f.config.Voicing.Own()...)
		if isHeartbeat && e.chunk != nil {
			signed.Store(&signedHeartbeat{e.chunk, time.Now()})
		}
	})
	if entries := uint64(len(e.chunk.GetEntries())); entries > 0 && after+entries < e.end {
		f.presses[log.Kind].backIssues.note(time.Now(), after, e)
	}
}

const (
	// mostRemembered chunks are a few readers' places in a backlog, and some 10 MB.
	mostRemembered = 24
	rememberFor    = 2 * longestSpread
)

// A shortMemory keeps the last few results of work on large chunks.
type shortMemory[K comparable, V any] struct {
	mu    sync.Mutex
	notes []note[K, V] // the oldest first
}

type note[K comparable, V any] struct {
	at    time.Time
	key   K
	value V
}

func (m *shortMemory[K, V]) note(now time.Time, key K, value V) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.notes = append(m.notes, note[K, V]{now, key, value}); len(m.notes) > mostRemembered {
		m.notes = slices.Delete(m.notes, 0, 1)
	}
}

func (m *shortMemory[K, V]) recall(now time.Time, key K) (value V, ok bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.notes = slices.DeleteFunc(m.notes, func(n note[K, V]) bool { return now.Sub(n.at) > rememberFor })
	for _, n := range m.notes {
		if n.key == key {
			return n.value, true
		}
	}
	return value, false
}
