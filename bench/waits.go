package main

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// forever is the wait of an order that got no answer.
const forever = time.Duration(math.MaxInt64)

type waits []time.Duration

func (w waits) String() string {
	if len(w) == 0 {
		return "none"
	}
	slices.Sort(w)
	at := func(part float64) string {
		wait := w[int(math.Ceil(part*float64(len(w))))-1]
		if wait == forever {
			return "for ever"
		}
		return fmt.Sprintf("%.1f ms", wait.Seconds()*1000)
	}
	return fmt.Sprintf("n %d, p50 %s, p99 %s, max %s", len(w), at(0.5), at(0.99), at(1))
}
