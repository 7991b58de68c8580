package wire

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"accord.example/boreal/internal/platform/durable"
	"accord.example/boreal/internal/rules/roster"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A directory is the rosters that a process has heard of, and its open connections, which last only while those list their keys and addresses.
type directory struct {
	path     string     // where the rosters are saved, if anywhere
	learning sync.Mutex // one change at a time
	futile   sync.Map   // by Identity, a time; see futileFor
	// moved is set once a roster has given this replica another address than it started with. Another process may have run there,
	// so this one stays out until it has started again, even if the address comes back.
	moved atomic.Bool
	// writing is set while a save waits for the disk.
	writing atomic.Bool

	toSave  atomic.Pointer[roster.Set]
	stuckAt atomic.Pointer[roster.Set] // what a restart would find, while saves fail
	saving  sync.Mutex                 // guards saved and retry
	saved   *roster.Set
	retry   *time.Timer

	mu      sync.Mutex // guards the rest. Whoever sees a roster finds the connections that it ends closed
	rosters *roster.Set
	open    map[*connection]bool
	telling map[Identity]bool // see spread
}

// A connection is one to or from a member, after its handshake.
type connection struct {
	net.Conn
	directory  *directory
	raw        net.Conn // unlike TLS, it closes without waiting to write
	peer       Identity
	key        ed25519.PublicKey
	path       Path // nil unless this process dialled
	closed     context.Context
	noteClosed context.CancelFunc
	heads      []*msg.RosterHead // that the peer is known to have. Guarded by the directory's mu
}

func (c *connection) Close() error {
	c.directory.mu.Lock()
	delete(c.directory.open, c)
	c.directory.mu.Unlock()
	c.noteClosed()
	return c.Conn.Close()
}

// savedPrefix begins the name of each file of rosters in a data folder.
const savedPrefix = "rosters-"

// load takes in the saved rosters. A file that is lost or damaged is done without, since the next handshake brings them again.
// They win against a rival in the charter's file, which can only have been signed by hand after an old version.
func (d *directory) load(c *charter.Charter) {
	saved, err := os.ReadFile(d.path)
	if err != nil {
		return
	}
	heard, err := roster.Founding(c).MergeEncoded(saved)
	if err != nil {
		slog.Warn("some saved rosters are left out", "file", d.path, "error", err)
	}
	if d.rosters, err = heard.Merge(d.rosters.All()...); err != nil {
		slog.Warn("a roster in the charter's file is left out", "error", err)
	}
}

// WithSavedRosters adds to some rosters what the processes of a data folder have heard.
func WithSavedRosters(rosters *roster.Set, dir string) (*roster.Set, error) {
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		if !strings.HasPrefix(file.Name(), savedPrefix) {
			continue
		}
		saved, err := os.ReadFile(filepath.Join(dir, file.Name()))
		if err == nil {
			rosters, err = rosters.MergeEncoded(saved)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", filepath.Join(dir, file.Name()), err)
		}
	}
	return rosters, nil
}

// saveAgainAfter is the pause after a save that failed.
const saveAgainAfter = time.Second

// save writes the newest rosters to the disk, and keeps trying until that has worked.
func (d *directory) save() {
	if d.path == "" {
		return
	}
	d.saving.Lock()
	defer d.saving.Unlock()
	d.writing.Store(true)
	defer d.writing.Store(false)
	newest := d.toSave.Load()
	err := errors.Join(durable.MkdirAll(filepath.Dir(d.path), 0o700), durable.Replace(d.path, msg.Encode(&msg.Rosters{Chains: newest.All()}), 0o600))
	if d.retry != nil {
		d.retry.Stop()
	}
	if err == nil {
		d.saved = newest
		d.stuckAt.Store(nil)
		return
	}
	if d.stuckAt.Swap(d.saved) == nil {
		slog.Error("the rosters are not saved, and a restart would forget them; trying again", "error", err)
	}
	d.retry = time.AfterFunc(saveAgainAfter, d.save)
}

// confirmed returns the rosters that this process tells others that it has. It claims none that it has failed to save.
func (e *Endpoint) confirmed() *roster.Set { return cmp.Or(e.directory.stuckAt.Load(), e.Rosters()) }

// Rosters returns the newest that this process has heard of.
func (e *Endpoint) Rosters() *roster.Set {
	e.directory.mu.Lock()
	defer e.directory.mu.Unlock()
	return e.directory.rosters
}

// Charter returns the charter as those rosters have changed it.
func (e *Endpoint) Charter() *charter.Charter { return e.Rosters().Charter() }

// Replaced reports whether the rosters have put another process in this one's place: by a new key, or a replica by a new address.
func (e *Endpoint) Replaced() bool {
	return e.directory.moved.Load() || !lists(e.Charter(), e.Self(), e.self.key)
}

// Moved reports whether the rosters now give this process another address than it started with.
func (e *Endpoint) Moved() bool {
	listed, _ := lookUp(e.Charter(), e.Self())
	return listed.address != e.self.address
}

// hasMoved reports whether later rosters have given a process another address, if only for a while.
func hasMoved(id Identity, before, after *roster.Set) bool {
	was, _ := lookUp(before.Charter(), id) // one that isn't listed has no address
	now, _ := lookUp(after.Charter(), id)
	if id.Role != Replica || now.address != was.address {
		return now.address != was.address
	}
	known, all := before.History(id.Nation, id.Index), after.History(id.Nation, id.Index)
	return slices.ContainsFunc(all[min(len(known), len(all)):], func(r charter.Replica) bool { return r.Address != was.address })
}

// Learn takes in what is news among some rosters, closes the connections of the processes that they replace, and has peers told.
// It waits for no peer. The error says why some were left out.
func (e *Endpoint) Learn(chains ...*msg.RosterChain) (refused error) {
	if len(chains) == 0 {
		return nil
	}
	d := &e.directory
	d.learning.Lock()
	defer d.learning.Unlock()
	before := e.Rosters()
	next, refused := before.Merge(chains...)
	if next == before {
		return refused
	}
	// A replica must remember a sibling's new key before it works with that sibling (spec/replace.pml). Others wait for no disk.
	if d.toSave.Store(next); e.self.Role == Replica {
		d.save()
	} else {
		go d.save()
	}
	defer e.warnIfReplaced()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.rosters = next
	if e.self.Role == Replica && hasMoved(e.Self(), before, next) {
		d.moved.Store(true)
	}
	for c := range d.open {
		if d.allows(c) && !hasMoved(c.peer, before, next) {
			e.spread(c)
		} else {
			c.raw.Close() // its reader then closes the rest
			delete(d.open, c)
		}
	}
	return refused
}

func (e *Endpoint) warnIfReplaced() {
	if e.Replaced() {
		slog.Error("the nation's roster has replaced this process: stop it, or start it again with its new key or address", "process", e.Self().String())
	}
}

// allows needs mu. A replica that has moved still has its key, so it must keep quiet by itself. Its handshakes pass the roster on.
func (d *directory) allows(c *connection) bool {
	return lists(d.rosters.Charter(), c.peer, c.key) && (c.path == nil || !d.moved.Load())
}

// track reports whether the rosters allow a connection. If so, it is closed once they no longer do.
func (e *Endpoint) track(c *connection) bool {
	d := &e.directory
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.allows(c) {
		return false
	}
	c.closed, c.noteClosed = context.WithCancel(context.Background())
	c.directory, d.open[c] = d, true
	e.spread(c)
	return true
}
