package durable

import (
	"os"
	"time"
)

// flushDelay is zero except in a trial.
var flushDelay time.Duration

// DelayFlushes makes every later Flush of this process take longer, as on a slower disk. None may be under way.
func DelayFlushes(by time.Duration) { flushDelay = by }

// Delay takes the time that a trial adds to so many fsyncs. It is for those that a library makes out of Flush's reach.
func Delay(fsyncs int) {
	if flushDelay > 0 {
		sleepExactly(time.Duration(fsyncs) * flushDelay)
	}
}

// Flush runs one fsync of a replica or a station.
func Flush(sync func() error) error {
	Delay(1)
	return sync()
}

// Sync is file.Sync, by way of Flush.
func Sync(file *os.File) error { return Flush(file.Sync) }
