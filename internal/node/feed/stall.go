package feed

import (
	"sync"
	"time"

	"accord.example/boreal/internal/platform/store"
)

const (
	stallBeat = 250 * time.Millisecond
	// A write to the mirror waits for no disk, so it takes milliseconds. Once none has ended for
	// lagsAfter, the mirror may lack more than the last moment's news.
	lagsAfter = 2 * time.Second
	// catchesUpWithin is the time to take in what came meanwhile, or to find that it is a backlog.
	catchesUpWithin = time.Second
	// hangsAfter is the time within which partners' orders are promised.
	hangsAfter = 10 * time.Second
)

// A stallDetector notices a mirror whose writes don't end. Any write that does end clears it, so a
// slow mirror is not taken for one that hangs. It counts its own beats, so a pause of the whole
// process adds nothing.
type stallDetector struct {
	mu      sync.Mutex
	writing int
	stood   time.Duration // with writes under way, since one last ended
	lagLeft time.Duration
}

// watch wraps the function through which the mirror writes.
func (d *stallDetector) watch(save func(func(store.Store))) func(func(store.Store)) {
	return func(write func(store.Store)) {
		d.begin()
		defer d.end()
		save(write)
	}
}

func (d *stallDetector) begin() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.writing++
}

func (d *stallDetector) end() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.writing, d.stood = d.writing-1, 0
}

// beat must be called every stallBeat. It reports whether the mirror has just been found to hang.
func (d *stallDetector) beat() (found bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.writing > 0 {
		d.stood += stallBeat
	}
	if d.lagLeft = max(d.lagLeft-stallBeat, 0); d.stood >= lagsAfter {
		d.lagLeft = catchesUpWithin
	}
	return d.stood == hangsAfter
}

func (d *stallDetector) lags() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.lagLeft > 0
}

func (d *stallDetector) hangs() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.stood >= hangsAfter
}

func (f *Feed) checkWrites() {
	if f.keeper.stall.beat() {
		f.config.Log.Error("the mirror's writes hang, so this replica sees no new orders of partners; check its disk")
	}
}
