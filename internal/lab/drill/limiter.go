package drill

import "sync"

// A callLimiter makes a nation's calls, only so many at a time. The rest wait in a list, where a backlog of any size
// costs the drill nothing.
type callLimiter struct {
	mu      sync.Mutex
	free    int
	backlog []func(heldBack bool)
}

func (l *callLimiter) start(calls *sync.WaitGroup, call func(heldBack bool)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.free == 0 {
		l.backlog = append(l.backlog, call)
		return
	}
	l.free--
	calls.Go(func() {
		call(false)
		for call = l.next(); call != nil; call = l.next() {
			call(true)
		}
	})
}

func (l *callLimiter) next() (call func(heldBack bool)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.backlog) == 0 {
		l.free++
		return nil
	}
	call, l.backlog = l.backlog[0], l.backlog[1:]
	return call
}
