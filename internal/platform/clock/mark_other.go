//go:build !linux

package clock

import "time"

func machineBoot() (id string, since time.Duration, ok bool) { return "", 0, false }
