package node

import (
	"sync"
	"sync/atomic"

	"accord.example/boreal/internal/rules/ledger"
)

// A downlinkCache lets answers say where data is expected without waiting for the ledger's lock.
type downlinkCache struct {
	bySatellite atomic.Pointer[sync.Map] // of []ledger.Contact
	// What that is true of. The machine's mu guards both.
	of       *ledger.Ledger
	revision uint64
}

// follow empties the cache if the ledger's contacts may have changed.
func (c *downlinkCache) follow(l *ledger.Ledger) {
	if c.of != l || c.revision != l.ContactsRevision() {
		c.of, c.revision = l, l.ContactsRevision()
		c.bySatellite.Store(new(sync.Map))
	}
}

// Downlinks is the ledger's, for reading only. It seldom takes a lock.
func (n *Node) Downlinks(satellite int) (contacts []ledger.Contact) {
	cache := &n.machine.downlinks.bySatellite
	if known := cache.Load(); known != nil {
		if cached, ok := known.Load(satellite); ok {
			return cached.([]ledger.Contact)
		}
	}
	n.look(func(l *ledger.Ledger) {
		contacts = l.Downlinks(satellite)
		cache.Load().Store(satellite, contacts)
	})
	return contacts
}
