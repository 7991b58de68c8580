package mirror

import (
	"iter"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/msg"
)

// A standing is a claim's state in the low four bits, its doubt above them, and at the top whether it is stranded.
type standing = byte

// lacked marks a claim that the mirror doesn't have.
const lacked standing = 0

const stranded standing = 1 << 7

func standingOf(c *msg.Claim) standing {
	s := standing(c.State) | standing(c.Doubt)<<4
	if c.Stranded {
		s |= stranded
	}
	return s
}

func stateOf(s standing) msg.State { return msg.State(s & 15) }
func doubtOf(s standing) msg.Doubt { return msg.Doubt(s &^ stranded >> 4) }

// states are the standings of one page of serials.
type states [pageSerials]standing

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

// mostPages of states stay in memory for each nation, which is under 1 MiB.
const mostPages = 8192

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

// set returns the standing that a claim had.
func (c *pageCache) set(r store.Reader, n nation, serial uint64, to standing) (was standing) {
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
	was, page.states[serial%pageSerials] = page.states[serial%pageSerials], to
	return was
}

func (c *pageCache) save(s store.Store, n nation) {
	slices.Sort(c.changed)
	for _, number := range c.changed {
		n.setStates(s, number, &c.pages[number].states)
		c.pages[number].changed, c.end = false, max(c.end, number+1)
	}
	if c.changed = nil; len(c.pages) > mostPages {
		clear(c.pages)
	}
}

// mostSkippedPages is the longest gap that a scan steps across. Beginning a new scan takes about as
// long.
const mostSkippedPages = 128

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

func (s *stateScan) of(serial uint64) standing {
	page := serial / pageSerials
	if s.next == nil || page > s.page+mostSkippedPages {
		s.close()
		s.next, s.stop = iter.Pull2(s.saved.Scan(s.nation.key(partStates, page), s.nation.key(partStates+1)))
		s.step()
	}
	for s.page < page {
		s.step()
	}
	if s.page > page {
		return lacked
	}
	return s.states[serial%pageSerials]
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
