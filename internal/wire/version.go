package wire

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"
)

// Version names all that processes send each other: the services, the signed
// records and the commands in a nation's Raft log. It rises only for a change
// that an older program would misread. Each side states it in its certificate,
// so two that differ part at the handshake, before either can act on a word.
const Version = "10"

// ErrVersion means that a peer's program speaks another Version.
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
	if theirs == Version {
		return nil
	}
	err := fmt.Errorf("%w: %v speaks %.20q and this program speaks %q; upgrade the older one", ErrVersion, peer, theirs, Version)
	v.mu.Lock()
	defer v.mu.Unlock()
	if time.Since(v.logged[peer]) > time.Minute {
		v.logged[peer] = time.Now()
		slog.Error("a peer is turned away", "error", err)
	}
	return err
}
