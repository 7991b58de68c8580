//go:build !linux

package clock

import "time"

func suspended() time.Duration { return 0 }
