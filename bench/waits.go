package main

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"time"
)

// forever is the wait of an order that got no answer.
const forever = time.Duration(math.MaxInt64)

type waits []time.Duration

// foreverMs stands for an endless wait in JSON, as in a drill's report.
const foreverMs = 1e9

// ms is the wait that the given part of all are within, or 0 if there are none.
func (w waits) ms(part float64) float64 {
	if len(w) == 0 {
		return 0
	}
	slices.Sort(w)
	wait := w[int(math.Ceil(part*float64(len(w))))-1]
	return min(float64(wait.Microseconds())/1000, foreverMs)
}

func (w waits) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"n": len(w), "p50": w.ms(0.5), "p99": w.ms(0.99), "max": w.ms(1)})
}

func (w waits) String() string {
	if len(w) == 0 {
		return "none"
	}
	at := func(part float64) string {
		if w.ms(part) == foreverMs {
			return "for ever"
		}
		return fmt.Sprintf("%.1f ms", w.ms(part))
	}
	return fmt.Sprintf("n %d, p50 %s, p99 %s, max %s", len(w), at(0.5), at(0.99), at(1))
}
