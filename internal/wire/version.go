package wire

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"strings"
	"sync"
	"time"

	"accord.example/boreal/internal/world/release"
)

// Each side states its version in its certificate. So two programs that are too far apart fail the
// handshake, before either acts on a message.
var ownVersion = strconv.Itoa(release.Version)

// ErrVersion means that a peer's program is more than one version from this one.
var ErrVersion = errors.New("unknown wire version")

// A versionCheck turns away peers of distant versions. It also logs that, since
// callers take any failure to connect for a cut, and try again in silence.
type versionCheck struct {
	mu     sync.Mutex
	logged map[Identity]time.Time // guarded by mu
}

// check fails if a peer's version is too far from ours. The peer must have a certificate.
func (v *versionCheck) check(peer Identity, state tls.ConnectionState) error {
	theirs := strings.Join(state.PeerCertificates[0].Subject.OrganizationalUnit, ",")
	if version, err := strconv.Atoi(theirs); err == nil && release.Speaks(version) {
		return nil
	}
	err := fmt.Errorf("%w: %v speaks %.20q and this program speaks %q; upgrade the older one", ErrVersion, peer, theirs, ownVersion)
	v.mu.Lock()
	defer v.mu.Unlock()
	if time.Since(v.logged[peer]) > time.Minute {
		v.logged[peer] = time.Now()
		slog.Error("a peer is turned away", "error", err)
	}
	return err
}
