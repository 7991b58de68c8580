package replica

import (
	"sync"

	"accord.example/boreal/internal/platform/clock"
)

// A queue passes work from one goroutine to another, and never blocks its writer. So the loop and a worker can each
// feed the other without a deadlock. It has no bound of its own, and is only for work that is bounded before it gets here.
type queue[T any] struct {
	filled clock.Bell // rings after each put

	mu    sync.Mutex // guards items
	items []T
}

func newQueue[T any]() *queue[T] { return &queue[T]{filled: clock.NewBell()} }

func (q *queue[T]) put(item T) {
	q.mu.Lock()
	q.items = append(q.items, item)
	q.mu.Unlock()
	q.filled.Ring()
}

func (q *queue[T]) take() []T {
	q.mu.Lock()
	defer q.mu.Unlock()
	items := q.items
	q.items = nil
	return items
}
