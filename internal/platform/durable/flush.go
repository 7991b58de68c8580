package durable

import (
	"runtime"
	"syscall"
	"time"
)

// flushDelay is zero except in a trial.
var flushDelay time.Duration

// DelayFlushes makes every later flush of this process take longer, as on a slower disk. None may be under way.
func DelayFlushes(by time.Duration) { flushDelay = by }

// Delay takes the time that a trial adds to so many fsyncs that a library makes out of Sync's reach. Like those, it keeps its processor.
func Delay(fsyncs int) { delay(fsyncs, false) }

func delay(fsyncs int, yields bool) {
	if flushDelay > 0 {
		sleepExactly(time.Duration(fsyncs)*flushDelay, yields)
	}
}

// A File is an *os.File, or has one's methods.
type File interface {
	syscall.Conn
	Name() string
	Sync() error
}

// Sync is file.Sync, with a trial's delay. The process's other goroutines run meanwhile, however few threads it has.
func Sync(file File) error {
	delay(1, shouldYield())
	return fsync(file, false)
}

// SyncData is Sync, but need not save the file's dates.
func SyncData(file File) error {
	delay(1, shouldYield())
	return fsync(file, true)
}

// shouldYield reports whether two flushes at once could take all the process's processors. With more than that, a flush keeps its own:
// in a busy replica it would otherwise have to queue for one afterwards, and every commit with it.
func shouldYield() bool { return runtime.GOMAXPROCS(0) <= 2 }
