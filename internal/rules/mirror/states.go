package mirror

import (
	"iter"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/msg"
)

// states are those of one page of serials. The unknown state marks a claim that the mirror lacks.
type states [pageSerials]byte

func (n nation) states(r store.Reader, page uint64) *states {
	saved := new(states)
	value, _ := r.Get(n.key(partStates, page))
	copy(saved[:], value)
	return saved
}

func (n nation) setStates(s store.Store, page uint64, to *states) {
	if *to == (states{}) {
		s.Delete(n.key(partStates, page))
	} else {
		s.Set(n.key(partStates, page), to[:])
	}
}

// maxPages of states stay in memory for each nation, which is under 1 MiB.
const maxPages = 8192

// A pageCache gathers the changes to a nation's states, and keeps the pages for the next ones.
type pageCache struct {
	pages   map[uint64]*cachedPage // nil until first used
	changed []uint64
	// No page from end on has been saved, so new orders cost no lookup.
	end uint64
}

type cachedPage struct {
	states
	changed bool
}

// set returns the state that a claim had.
func (c *pageCache) set(r store.Reader, n nation, serial uint64, to msg.State) (was msg.State) {
	if c.pages == nil {
		c.pages = map[uint64]*cachedPage{}
		for key := range r.ScanBack(n.key(partStates), n.key(partStates+1)) {
			c.end = lastNumber(key) + 1
			break
		}
	}
	number := serial / pageSerials
	page := c.pages[number]
	if page == nil {
		page = new(cachedPage)
		if c.pages[number] = page; number < c.end {
			page.states = *n.states(r, number)
		}
	}
	if !page.changed {
		page.changed, c.changed = true, append(c.changed, number)
	}
	was, page.states[serial%pageSerials] = msg.State(page.states[serial%pageSerials]), byte(to)
	return was
}

func (c *pageCache) save(s store.Store, n nation) {
	slices.Sort(c.changed)
	for _, number := range c.changed {
		n.setStates(s, number, &c.pages[number].states)
		c.pages[number].changed, c.end = false, max(c.end, number+1)
	}
	if c.changed = nil; len(c.pages) > maxPages {
		clear(c.pages)
	}
}

// maxSkippedPages is the longest gap that a scan steps across. Beginning a new scan takes about as
// long.
const maxSkippedPages = 128

// A stateScan gives the states of claims, which must be asked for by rising serial. It scans
// alongside a list instead of looking each one up, because a lookup gets slower as the store grows,
// and a step of a scan doesn't.
type stateScan struct {
	nation nation
	saved  store.Reader

	next   func() (key, value []byte, ok bool) // nil until the first serial
	stop   func()
	page   uint64 // the one at hand
	states states
}

func (s *stateScan) of(serial uint64) msg.State {
	page := serial / pageSerials
	if s.next == nil || page > s.page+maxSkippedPages {
		s.close()
		s.next, s.stop = iter.Pull2(s.saved.Scan(s.nation.key(partStates, page), s.nation.key(partStates+1)))
		s.step()
	}
	for s.page < page {
		s.step()
	}
	if s.page > page {
		return msg.State_STATE_UNKNOWN
	}
	return msg.State(s.states[serial%pageSerials])
}

func (s *stateScan) step() {
	s.page, s.states = lastSerial, states{} // past every page
	if key, value, ok := s.next(); ok {
		s.page = lastNumber(key)
		copy(s.states[:], value)
	}
}

func (s *stateScan) close() {
	if s.stop != nil {
		s.stop()
	}
}
