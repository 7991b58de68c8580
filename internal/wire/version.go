package wire

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"accord.example/boreal/internal/world/release"
)

// versions is the range of wire versions that this program works with. Each side states its range in its
// certificate, so two that have no version in common part at the handshake, before either can act on a word.
var versions = fmt.Sprintf("%d-%d", release.OldestWire, release.Wire)

// sharedVersion reads a peer's range, and returns the newest version that both work with, or 0. Programs before
// version 11 state only one number, and so have none.
func sharedVersion(theirs string) int {
	var oldest, newest int
	if _, err := fmt.Sscanf(theirs, "%d-%d", &oldest, &newest); err != nil || max(oldest, release.OldestWire) > min(newest, release.Wire) {
		return 0
	}
	return min(newest, release.Wire)
}

// ErrVersion means that a peer's program has no wire version in common with this one.
var ErrVersion = errors.New("unknown wire version")

// A versionCheck turns away peers of other versions. It also logs that, since
// callers take any failure to connect for a cut, and try again in silence.
type versionCheck struct {
	mu     sync.Mutex
	logged map[Identity]time.Time // guarded by mu
}

// admit is for a peer that has a certificate.
func (v *versionCheck) admit(peer Identity, state tls.ConnectionState) error {
	theirs := strings.Join(state.PeerCertificates[0].Subject.OrganizationalUnit, ",")
	if sharedVersion(theirs) != 0 {
		return nil
	}
	err := fmt.Errorf("%w: %v speaks %.20q and this program speaks %q; upgrade the older one", ErrVersion, peer, theirs, versions)
	v.mu.Lock()
	defer v.mu.Unlock()
	if time.Since(v.logged[peer]) > time.Minute {
		v.logged[peer] = time.Now()
		slog.Error("a peer is turned away", "error", err)
	}
	return err
}
