package feed

import (
	"crypto/ed25519"
	"maps"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A Standing says whether a nation's ledger may be an old copy, which must publish nothing.
// An entry that a partner took from an old copy would be missing from the newer disks, and would
// make them halt if they were put back.
type Standing int32

const (
	// Sound means that the nation publishes, except to a partner that shows it entries which this
	// replica lacks.
	Sound Standing = iota
	// Halted means that it publishes nothing.
	Halted
)

var errMayBeOld = status.Error(codes.Unavailable, "this replica lacks entries that its nation has signed")

// unmatchedHeads are the heads of our own logs that one partner has shown, and that this
// replica has not yet found in them.
type unmatchedHeads map[chain.Log]*msg.Signed

func newUnmatchedHeads(log chain.Log, cursor *wire.Cursor) unmatchedHeads {
	return unmatchedHeads{log: cursor.Head, other(log): cursor.OtherHead}
}

// settle drops the heads that the log turns out to have.
func (d unmatchedHeads) settle(r store.Reader, c *charter.Charter, voice []ed25519.PublicKey) {
	maps.DeleteFunc(d, func(log chain.Log, head *msg.Signed) bool { return head == nil || !log.Lost(r, c, head, voice...) })
}

// maySend hands any unmatched heads to the ledger to judge, and reports whether the partner may be sent
// signed chunks meanwhile. If this replica is merely behind, the partner turns to another.
func (f *Feed) maySend(d unmatchedHeads) bool {
	for log, head := range d {
		if f.track(log).suspicionDue(time.Now()) {
			f.config.Suspect(log, head)
		}
	}
	return f.config.Standing() == Sound && len(d) == 0
}

// other returns the same nation's other log.
func other(log chain.Log) chain.Log {
	return chain.Log{Nation: log.Nation, Kind: msg.Log_AUTHORITY + msg.Log_CLAIMS - log.Kind}
}
