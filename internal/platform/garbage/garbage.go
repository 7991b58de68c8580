// Package garbage paces Go's collector. A replica's heap may be a few megabytes or several hundred.
//
// By default Go collects whenever the heap has doubled. Under load that collects a small heap
// many times a second, and it lets a large one take far more memory than it needs. So a replica
// allows as much garbage as it makes in a few seconds, within bounds.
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
	sampleEvery  = 500 * time.Millisecond
	collectEvery = 5 * time.Second
	minPercent   = 50
	// maxGarbageBytes is as much garbage as a replica can have, if it is to stay well under
	// 1 GiB. Without cgo, Pebble's caches lie in the heap, and what is live can be half of that.
	maxGarbageBytes = 192 << 20
	// spareBytes is by how much a very large heap falls short of doubling.
	spareBytes = 256 << 20
)

// percentFor is the GOGC for a live heap, given the garbage that is made in collectEvery. A very
// large heap may nearly double, since under a fixed limit it would be collected without rest.
func percentFor(liveBytes, garbageBytes uint64) int {
	liveBytes = max(liveBytes, 4<<20) // as the collector takes it
	most := max(maxGarbageBytes, liveBytes-min(liveBytes, spareBytes))
	return int(100 * min(max(garbageBytes, liveBytes*minPercent/100), most) / liveBytes)
}

// Limit keeps GOGC suited to the heap and the load until ctx ends, unless the operator has set it.
func Limit(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	var allocated [collectEvery / sampleEvery]uint64 // at the last few samples
	sample, percent := 0, 100
	clock.Every(ctx, sampleEvery, func() {
		metrics.Read(heap)
		oldest, now := &allocated[sample%len(allocated)], heap[1].Value.Uint64()
		// Each change stops the world for a moment, so small ones are not made.
		if fitting := percentFor(heap[0].Value.Uint64(), now-*oldest); 5*fitting > 6*percent || 6*fitting < 5*percent {
			percent = fitting
			debug.SetGCPercent(percent)
		}
		*oldest, sample = now, sample+1
	})
}

// KeepHeapSmall suits the collector to a satellite or a station, of which one machine may run hundreds.
// Each has about a megabyte live and makes little garbage, yet Go would let its heap reach four.
// Call it once the charter is read, since it also gives back the memory which that took.
func KeepHeapSmall() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(25)
	}
	debug.FreeOSMemory()
}
