package store

import "iter"

// Merge joins scans that are each in the order of a serial number, and yields
// each serial once.
func Merge[T any](lists []iter.Seq[T], backward bool, serial func(T) uint64) iter.Seq[T] {
	switch len(lists) {
	case 0:
		return func(func(T) bool) {}
	case 1:
		return lists[0]
	}
	left, right := Merge(lists[:len(lists)/2], backward, serial), Merge(lists[len(lists)/2:], backward, serial)
	return func(yield func(T) bool) {
		next, stop := iter.Pull(left)
		defer stop()
		waiting, waits := next()
		for item := range right {
			for ; waits && (serial(waiting) == serial(item) || serial(waiting) < serial(item) != backward); waiting, waits = next() {
				if serial(waiting) != serial(item) && !yield(waiting) {
					return
				}
			}
			if !yield(item) {
				return
			}
		}
		for waits && yield(waiting) {
			waiting, waits = next()
		}
	}
}
