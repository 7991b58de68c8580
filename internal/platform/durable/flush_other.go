//go:build !linux

package durable

import "time"

func fsync(file File, _ bool) error { return file.Sync() }

func sleepExactly(d time.Duration, _ bool) { time.Sleep(d) }
