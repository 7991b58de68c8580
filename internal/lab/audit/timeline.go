package audit

import (
	"cmp"
	"runtime"
	"sort"
	"sync"
	"sync/atomic"
	"time"
)

// A timeline is a value that changes with the wall clock. Its first step is from -never.
type timeline[T any] []step[T]

type step[T any] struct {
	from  time.Duration
	value T
}

func byTime[T any](a, b step[T]) int { return cmp.Compare(a.from, b.from) }

func startingAs[T any](value T) timeline[T] { return timeline[T]{{-never, value}} }

// set changes the value from a moment on, which must not be before the last change.
func (l *timeline[T]) set(from time.Duration, value T) {
	if last := &(*l)[len(*l)-1]; last.from == from {
		last.value = value
	} else {
		*l = append(*l, step[T]{from, value})
	}
}

func (l timeline[T]) index(t time.Duration) int {
	return sort.Search(len(l), func(i int) bool { return l[i].from > t }) - 1
}

func (l timeline[T]) at(t time.Duration) T { return l[l.index(t)].value }

func (l timeline[T]) last() T { return l[len(l)-1].value }

// during returns the steps that were in force at some moment of a span, its ends included.
func (l timeline[T]) during(s span) []step[T] { return l[l.index(s.from) : l.index(s.to)+1] }

// memo returns a function that works each value out once. It is safe for concurrent use.
func memo[K comparable, V any](work func(K) V) func(K) V {
	var known sync.Map
	return func(key K) V {
		once, ok := known.Load(key)
		if !ok {
			once, _ = known.LoadOrStore(key, sync.OnceValue(func() V { return work(key) }))
		}
		return once.(func() V)()
	}
}

// inParallel calls do with each number below n, on all cores.
func inParallel(n int, do func(i int)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				do(i)
			}
		})
	}
	workers.Wait()
}
