package peers

import (
	"net"
	"sync"
	"time"
)

// lingerFor is how long a connection outlasts its last user. A leader that loses its term by mishap often wins the next.
const lingerFor = 30 * time.Second

// A StationPool has the replica's own connection to each station that it uses. Every replica asks its nation's stations
// for the time. So a new leader finds those connections open, and the answers that wait for them wait for no handshake.
type StationPool struct {
	dial func(station int) (*StationConn, error)

	mu     sync.Mutex
	pooled map[int]*pooled
	closed bool
}

type pooled struct {
	conn      *StationConn // nil until it is wanted
	users     int
	idleSince time.Time
}

func (pool *StationPool) of(station int) *pooled {
	if pool.pooled[station] == nil {
		pool.pooled[station] = new(pooled)
	}
	return pool.pooled[station]
}

// Use keeps a station's connection open until lingerFor after done is called.
func (pool *StationPool) Use(station int) (done func()) {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	p := pool.of(station)
	p.users++
	return func() {
		pool.mu.Lock()
		defer pool.mu.Unlock()
		p.users, p.idleSince = p.users-1, time.Now()
	}
}

// Conn returns the connection to a station that is in Use. It connects at its first call, and the pool closes it.
func (pool *StationPool) Conn(station int) (_ *StationConn, err error) {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	p := pool.of(station)
	if pool.closed {
		return nil, net.ErrClosed
	} else if p.conn == nil {
		if p.conn, err = pool.dial(station); err != nil {
			p.conn = nil
		}
	}
	return p.conn, err
}

// Switch says that a user has left one connection to a station for a better one, or for none.
// A detour is the user's alone, and ends with its use. Any other takes the place of the pool's.
func (pool *StationPool) Switch(station int, from, to *StationConn) {
	if from.Detour {
		from.Close()
	}
	if to == nil {
		return
	}
	pool.mu.Lock()
	defer pool.mu.Unlock()
	p := pool.of(station)
	if p.close(); pool.closed {
		to.Close()
	} else if !to.Detour {
		p.conn = to
	}
}

func (p *pooled) close() {
	if p.conn != nil {
		p.conn.Close()
		p.conn = nil
	}
}

// sweep closes the connections that have lingered long enough, or all of them for good.
func (pool *StationPool) sweep(forGood bool) {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	pool.closed = forGood
	for station, p := range pool.pooled {
		if forGood || p.users == 0 && time.Since(p.idleSince) > lingerFor {
			p.close()
			delete(pool.pooled, station)
		}
	}
}
