package control

import "cmp"

// compareWaiters gives the order of planning: urgent orders before routine ones, desks' orders before queued ones, and otherwise as they came.
func compareWaiters(v, w *waiter) int {
	switch {
	case v.request.Urgent == w.request.Urgent:
		return cmp.Or(cmp.Compare(v.serial, w.serial), cmp.Compare(v.turn, w.turn))
	case v.request.Urgent:
		return -1
	}
	return 1
}
