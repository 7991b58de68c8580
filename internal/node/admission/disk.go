package admission

import (
	"math"
	"time"
)

const (
	// syncsPerCommit is how many fsyncs an order may wait for with no other order in its way. Its batch waits
	// for the one that is under way and then for its own, and before that it may wait as long for a batch to end.
	syncsPerCommit = 4
	// diskMemory is about how long an fsync is remembered.
	diskMemory = 2 * time.Second
)

// A diskPace is how long the log's fsyncs have lately taken. It is a mean over time and not over
// fsyncs, since more orders arrive during a long one.
type diskPace struct {
	mean time.Duration
	at   time.Time
}

func (p *diskPace) observe(now time.Time, took time.Duration) {
	weight := 1 - math.Exp(-float64(now.Sub(p.at))/float64(diskMemory))
	p.mean, p.at = p.mean+time.Duration(weight*float64(min(took, diskMemory)-p.mean)), now
}

// Synced records how long one fsync of the replica's log took.
func (q *Queue) Synced(took time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.limit.disk.observe(time.Now(), took)
}

// DiskDelay is how much of a commit's time may be due to the disk. Fewer orders would not shorten that, since any number share an fsync.
func (q *Queue) DiskDelay() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	return syncsPerCommit * q.limit.disk.mean
}
