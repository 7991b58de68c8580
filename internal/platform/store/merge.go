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
	comesFirst := func(a, b T) bool {
		if backward {
			return serial(a) > serial(b)
		}
		return serial(a) < serial(b)
	}
	return func(yield func(T) bool) {
		next, stop := iter.Pull(left)
		defer stop()
		fromLeft, ok := next()
		for fromRight := range right {
			for ; ok && !comesFirst(fromRight, fromLeft); fromLeft, ok = next() {
				// If both have the serial, the one from the right stands for it.
				if comesFirst(fromLeft, fromRight) && !yield(fromLeft) {
					return
				}
			}
			if !yield(fromRight) {
				return
			}
		}
		for ok && yield(fromLeft) {
			fromLeft, ok = next()
		}
	}
}
