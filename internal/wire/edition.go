package wire

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/time/rate"

	"accord.example/boreal/internal/platform/durable"
	"accord.example/boreal/internal/rules/chartersync"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A nation could sign any number of rosters, and each would be sent round the Accord. So after a burst,
// only one of its rosters is accepted in each rosterEvery. Nothing is lost by that: only the newest
// matters, and peers offer it until it is accepted.
const (
	rosterBurst = 8
	rosterEvery = 10 * time.Second
)

// A connection is an open connection to or from a member.
type connection struct {
	peer    member // as it was when the connection was made
	name    string // that a caller gave
	dialled bool
	raw     net.Conn
}

// Charter returns the newest edition that this process has heard of.
func (e *Endpoint) Charter() *charter.Charter { return e.charter.Get() }

// FollowCharter calls do with the present edition, and with each newer one, until ctx ends.
func (e *Endpoint) FollowCharter(ctx context.Context, do func(*charter.Charter)) {
	e.charter.Follow(ctx, do)
}

// Learn takes in whatever another edition has that the endpoint's lacks. It waits for no peer.
func (e *Endpoint) Learn(c *charter.Charter) error {
	return e.learn(chartersync.Since(c, chartersync.MarkOf(e.Charter()), math.MaxInt), nil)
}

// GuardOwnRoster makes a replica or a station ignore a roster of its own nation that comes from a caller
// for whom distrusts returns true. Otherwise a thief with the keys of one replica's machine could set a
// nation's own processes against each other. Call it before serving.
func (e *Endpoint) GuardOwnRoster(distrusts func(caller Identity) bool) { e.distrusts = distrusts }

// DoubtsSiblingsKey reports whether the address of one of the nation's replicas has answered with
// another key than the one that is still listed for it.
func (e *Endpoint) DoubtsSiblingsKey() bool {
	refused := e.refusedSibling.Load()
	if refused == nil {
		return false
	}
	listed, err := lookUp(e.Charter(), refused.Identity)
	return err == nil && listed.key.Equal(refused.key)
}

// PersistTo takes in the changes that a file has, and from now on saves them there. The process carries
// on without a file that is lost or damaged, since it will be briefed again. Call it before serving.
func (e *Endpoint) PersistTo(path string) {
	changes := new(msg.Changes)
	if saved, err := os.ReadFile(path); err == nil && changes.UnmarshalVT(saved) == nil {
		_ = e.learn(changes, nil) // it keeps what is good
	}
	e.path = path
}

// wantsRoster reports whether to accept a roster from a caller. The learning mutex must be held.
func (e *Endpoint) wantsRoster(caller Identity, c *charter.Charter, r *msg.Roster) bool {
	if e.distrusts != nil && int(r.Nation) == e.self.Nation && e.distrusts(caller) || !chartersync.Credible(c, r) {
		return false
	}
	// Each key has a rate limit of its own, so that a thief can't use up its successor's.
	signer := [2]int{int(r.Nation), int(r.Generation)}
	if e.rosterLimiters[signer] == nil {
		e.rosterLimiters[signer] = rate.NewLimiter(rate.Every(rosterEvery), rosterBurst)
	}
	return e.rosterLimiters[signer].Allow()
}

func (e *Endpoint) learn(changes *msg.Changes, wanted func(*charter.Charter, *msg.Roster) bool) error {
	e.learning.Lock()
	defer e.learning.Unlock()
	c, refused := chartersync.Follow(e.Charter(), changes, wanted)
	if c == e.Charter() {
		return refused
	}
	if err := e.adopt(c); err != nil {
		return err
	}
	if me, err := lookUp(c, e.Self()); err != nil || !me.key.Equal(e.self.key) {
		slog.Warn("this process has been retired or has had its key replaced, and others will refuse it", "process", e.Self().String())
	}
	for _, peer := range e.prune() {
		e.briefSoon(peer, e.spreadFor(peer))
	}
	if e.path != "" {
		if err := errors.Join(os.MkdirAll(filepath.Dir(e.path), 0o700), durable.Replace(e.path, msg.Encode(chartersync.All(c)), 0o600)); err != nil {
			slog.Error("the charter's changes are not saved", "error", err)
		}
	}
	return refused
}

// adopt switches to an edition, and only then puts its mark in the certificate that peers see.
func (e *Endpoint) adopt(c *charter.Charter) error {
	e.charter.Set(c)
	if c == c.Founding() {
		return nil
	}
	marked, err := selfSigned(e.key, e.self.String(), ownVersion, nil, markExtensionOf(c))
	if err == nil {
		e.marked.Store(&marked)
	}
	return err
}

func (e *Endpoint) ownCertificate() *tls.Certificate {
	if marked := e.marked.Load(); marked != nil {
		return marked
	}
	return &e.certificate
}

// validIn reports whether the peer still has the same key and address in an edition.
func (c *connection) validIn(in *charter.Charter) bool {
	if !c.dialled {
		caller, known := holderOf(in, c.peer.key, c.name)
		return known && caller == c.peer.Identity
	}
	now, err := lookUp(in, c.peer.Identity)
	return err == nil && now.key.Equal(c.peer.key) && now.address == c.peer.address
}

// prune closes the connections that are no longer valid, and returns the peers that the remaining
// outgoing ones lead to.
func (e *Endpoint) prune() (dialled []Identity) {
	e.mu.Lock()
	defer e.mu.Unlock()
	seen := map[Identity]bool{}
	for c := range e.connections {
		if !c.validIn(e.Charter()) {
			c.raw.Close() // its reader then closes the rest
		} else if c.dialled && !seen[c.peer.Identity] {
			seen[c.peer.Identity], dialled = true, append(dialled, c.peer.Identity)
		}
	}
	return dialled
}

// track registers a connection, so that it is closed once it is no longer valid. That may be at once.
func (e *Endpoint) track(c *connection) (forget func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.connections[c] = struct{}{}; e.Charter() != e.Charter().Founding() && !c.validIn(e.Charter()) {
		c.raw.Close()
	}
	return func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		delete(e.connections, c)
	}
}
