package memnet

import (
	"context"
	"net"
	"sync"
	"time"
)

// A Link is far and thin. Each direction has one queue for all connections, which is never full.
type Link struct {
	RoundTrip time.Duration
	BitsS     int

	mu      sync.Mutex
	freeAt  [2]time.Time
	longest time.Duration
	open    context.Context
	cut     func()
}

// Over returns a connection that leads to the given one across the link.
func (l *Link) Over(far net.Conn) net.Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.open == nil {
		l.open, l.cut = context.WithCancel(context.Background())
	}
	open, hangUp := context.WithCancel(l.open)
	client, near := net.Pipe()
	context.AfterFunc(open, func() { near.Close(); far.Close() })
	go func() { l.carry(open, 0, near, far); hangUp() }()
	go func() { l.carry(open, 1, far, near); hangUp() }()
	return client
}

// Break resets every connection, and empties the queues. New connections work at once.
func (l *Link) Break() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.open != nil {
		l.cut()
	}
	l.open, l.freeAt = nil, [2]time.Time{}
}

// LongestQueue returns the longest that any packet has had to wait.
func (l *Link) LongestQueue() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.longest
}

// Needs returns how long some bytes fill the link.
func (l *Link) Needs(bytes int) time.Duration {
	return time.Duration(bytes) * 8 * time.Second / time.Duration(l.BitsS)
}

func (l *Link) carry(open context.Context, way int, from, to net.Conn) {
	type packet struct {
		bytes []byte
		due   time.Time
	}
	packets := make(chan packet, 1<<13)
	go func() {
		defer close(packets)
		for open.Err() == nil {
			bytes := make([]byte, 4<<10)
			n, err := from.Read(bytes)
			if err != nil {
				return
			}
			l.mu.Lock()
			waits := max(time.Until(l.freeAt[way]), 0)
			sent := time.Now().Add(waits + l.Needs(n))
			l.freeAt[way], l.longest = sent, max(l.longest, waits)
			l.mu.Unlock()
			packets <- packet{bytes[:n], sent.Add(l.RoundTrip / 2)}
		}
	}()
	for p := range packets {
		select {
		case <-time.After(time.Until(p.due)):
			_, _ = to.Write(p.bytes) // a dead receiver just loses it
		case <-open.Done():
		}
	}
}
