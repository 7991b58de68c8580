package main

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// ballastBytes is allocated and never touched, so that the collector lets that much
// more garbage gather. A small heap would be collected many times a second under
// load, while a higher GOGC would multiply a large one.
const ballastBytes = 96 << 20

// garbageBytes is as much garbage as a replica can afford, if it is to stay well under 1 GiB.
// Without cgo, Pebble's caches lie in the heap, and bring what is live to half of that.
const garbageBytes = 192 << 20

// spareBytes is by how much a large heap falls short of doubling.
const spareBytes = 256 << 20

// garbagePercent is the GOGC for a live heap. A small heap may double, as is Go's habit. A very
// large one nearly may too, since under a fixed limit it would be collected without rest.
func garbagePercent(liveBytes uint64) int {
	if liveBytes <= garbageBytes {
		return 100
	}
	return int(100 * max(garbageBytes, liveBytes-min(liveBytes, spareBytes)) / liveBytes)
}

// limitGarbage keeps to garbagePercent until ctx ends, unless the operator has set GOGC.
func limitGarbage(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	live, percent := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}, 100
	for looks := time.Tick(250 * time.Millisecond); ; {
		select {
		case <-looks:
		case <-ctx.Done():
			return
		}
		metrics.Read(live)
		if fitting := garbagePercent(live[0].Value.Uint64()); fitting != percent {
			percent = fitting
			debug.SetGCPercent(percent) // it stops the world for a moment
		}
	}
}
