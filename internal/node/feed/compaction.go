package feed

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"accord.example/boreal/internal/rules/chain"
)

// behind reports whether a chunk added to our copy, and did not reach its log's end.
func behind(e *chain.Extension) bool { return e.Grows() && e.Head.WallMs == 0 }

const (
	// gateHeldFor is longer than the gaps between the chunks of a backlog.
	gateHeldFor = 500 * time.Millisecond
	// Claims may hold compactions back for gateBurst in a row, and after that for a quarter of the time.
	// So no flood of claims can stop compactions for good.
	gateBurst     = 8 * time.Second
	gatePollEvery = 50 * time.Millisecond
)

// A compactionGate delays the mirror's compactions while a backlog of claims comes in, since partners'
// orders are promised within 10 s.
type compactionGate struct {
	mu     sync.Mutex
	until  time.Time
	budget *rate.Limiter // in microseconds
}

func newCompactionGate() *compactionGate {
	return &compactionGate{
		budget: rate.NewLimiter(rate.Limit(time.Second.Microseconds()/4), int(gateBurst.Microseconds())),
	}
}

// hold closes the gate for gateHeldFor, if the budget allows.
func (w *compactionGate) hold(now time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	until := now.Add(gateHeldFor)
	if more := min(until.Sub(w.until), gateHeldFor); more > 0 && w.budget.AllowN(now, int(more.Microseconds())) {
		w.until = until
	}
}

func (w *compactionGate) held(now time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return now.Before(w.until)
}

// A gatedFS makes compactions wait at the gate. They are a fifth of a backlog's cost. Pebble can't pause
// them, but it says what each new file is for, so creating their files is what waits.
type gatedFS struct {
	vfs.FS
	gate *compactionGate
}

func (fs gatedFS) Unwrap() vfs.FS { return fs.FS }

func (fs gatedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	for category == "pebble-compaction" && fs.gate.held(time.Now()) {
		time.Sleep(gatePollEvery)
	}
	return fs.FS.Create(name, category)
}
