// Package garbage tunes Go's collector for a replica, whose heap may be a few megabytes or
// several hundred.
//
// By default Go collects whenever the heap has doubled. Under load that collects a small heap
// many times a second, and it lets a large one take far more memory than it needs. Ballast
// cures the first, and Limit the second.
package garbage

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"accord.example/boreal/internal/platform/clock"
)

const (
	ballastBytes = 96 << 20
	// affordableBytes is as much garbage as a replica can have, if it is to stay well under
	// 1 GiB. Without cgo, Pebble's caches lie in the heap, and what is live can be half of that.
	affordableBytes = 192 << 20
	// spareBytes is by how much a very large heap falls short of doubling.
	spareBytes = 256 << 20
)

// Ballast returns memory for the caller to keep alive and never touch. It takes no real
// memory, but the collector counts it as live, and so lets that much more garbage gather.
// A higher GOGC would do the same for a small heap, but would multiply a large one.
func Ballast() []byte { return make([]byte, ballastBytes) }

// percentFor is the GOGC for a live heap. A small heap may double, and a middling one may
// grow by affordableBytes. A very large one may nearly double again, since under a fixed
// limit it would be collected without rest.
func percentFor(liveBytes uint64) int {
	if liveBytes <= affordableBytes {
		return 100
	}
	return int(100 * max(affordableBytes, liveBytes-min(liveBytes, spareBytes)) / liveBytes)
}

// Limit keeps GOGC suited to the live heap until ctx ends, unless the operator has set it.
func Limit(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	live, percent := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}, 100
	clock.Every(ctx, 250*time.Millisecond, func() {
		metrics.Read(live)
		if fitting := percentFor(live[0].Value.Uint64()); fitting != percent {
			percent = fitting
			debug.SetGCPercent(percent) // it stops the world for a moment
		}
	})
}
