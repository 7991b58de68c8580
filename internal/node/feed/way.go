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
	// wayKeptFor outlasts the gaps in a backlog that its sender spreads.
	wayKeptFor = 500 * time.Millisecond
	// Claims may have the way for longestWay, and a quarter of the time on top of that.
	// So no flood of them can stop the rest.
	longestWay = 8 * time.Second
	yieldFor   = 50 * time.Millisecond

	// farBehind tells a log that was cut off from one with a burst, whose deeds orders wait for.
	farBehind = 10 * time.Second
	// A short backlog of authority never yields: this many notices, and an eighth as many again each second.
	unyieldingNotices = 2048
)

// A rightOfWay lets a backlog of claims go before a long one of authority. Partners' orders
// are promised within 10 s. Their deeds cost several times as much, and a late one
// costs only the use of what it brings. Votes and certificates can't wait, and overtake.
type rightOfWay struct {
	notices  *rate.Limiter
	claiming func() // may be nil

	mu       sync.Mutex
	until    time.Time
	patience *rate.Limiter // in microseconds
}

func newRightOfWay() *rightOfWay {
	return &rightOfWay{
		notices:  rate.NewLimiter(unyieldingNotices/8, unyieldingNotices),
		patience: rate.NewLimiter(rate.Limit(time.Second.Microseconds()/4), int(longestWay.Microseconds())),
	}
}

// claim says that a backlog of claims is being taken in.
func (w *rightOfWay) claim(now time.Time) {
	if w.claiming != nil {
		w.claiming()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	until := now.Add(wayKeptFor)
	if more := min(until.Sub(w.until), wayKeptFor); more > 0 && w.patience.AllowN(now, int(more.Microseconds())) {
		w.until = until
	}
}

func (w *rightOfWay) claimed(now time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return now.Before(w.until)
}

// admits reports whether some notices may go on now, of a log that we last had all of at some time.
func (w *rightOfWay) admits(now, asOf time.Time, notices int) bool {
	return now.Sub(asOf) < farBehind || w.notices.AllowN(now, notices) || !w.claimed(now)
}

// A yieldingFS holds the mirror's compactions back while claims have the way. They are a fifth of
// a backlog's cost. Pebble has no switch for that, but it says what each new file is for.
type yieldingFS struct {
	vfs.FS
	way *rightOfWay
}

func (fs yieldingFS) Unwrap() vfs.FS { return fs.FS }

func (fs yieldingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	for category == "pebble-compaction" && fs.way.claimed(time.Now()) {
		time.Sleep(yieldFor)
	}
	return fs.FS.Create(name, category)
}
