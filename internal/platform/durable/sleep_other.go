//go:build !linux

package durable

import "time"

func sleepExactly(d time.Duration) { time.Sleep(d) }
