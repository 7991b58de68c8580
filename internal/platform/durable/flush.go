package durable

import (
	"os"
	"time"
)

// flushDelay is zero except in a trial. It is set before anything is opened, and never again.
var flushDelay time.Duration

// DelayFlushes makes every later Flush of this process take longer, as on a slower disk. It must come before any.
func DelayFlushes(by time.Duration) { flushDelay = by }

// Flush runs one fsync. All of a replica's and a station's go through here.
func Flush(sync func() error) error {
	if flushDelay > 0 {
		sleepExactly(flushDelay)
	}
	return sync()
}

// Sync is file.Sync, by way of Flush.
func Sync(file *os.File) error { return Flush(file.Sync) }
