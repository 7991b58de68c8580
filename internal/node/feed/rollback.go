package feed

import (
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

// A Standing says whether a nation's ledger is known to be an old copy, which must publish nothing.
// An entry that a partner took from an old copy would be missing from the newer disks, and would
// make them halt if they were put back.
type Standing int32

const (
	// Sound means that the nation publishes, except to a partner that shows it entries which this
	// replica lacks.
	Sound Standing = iota
	// Halted means that it publishes nothing.
	Halted
	// Overruled means that it publishes whatever partners show, since an administrator has called
	// their evidence forged.
	Overruled
)

var errMayBeOld = status.Error(codes.Unavailable, "this replica lacks entries that its nation has signed")

// unknownHeads are heads of our own logs that one partner has shown, and that this replica has not yet
// found in those logs. Either the replica is behind, or the nation's disks were rolled back.
type unknownHeads map[chain.Log]*msg.Signed

func newUnknownHeads(log chain.Log, cursor *wire.Cursor) unknownHeads {
	return unknownHeads{log: cursor.Head, otherLog(log): cursor.OtherHead}
}

// dropKnown drops the heads that the log turns out to have.
func (d unknownHeads) dropKnown(r store.Reader, c *charter.Charter) {
	maps.DeleteFunc(d, func(log chain.Log, head *msg.Signed) bool { return head == nil || !log.Lost(r, c, head) })
}

// maySend hands any unknown heads to the ledger to judge, and reports whether the partner may be sent
// signed chunks meanwhile. If this replica is merely behind, the partner turns to another.
func (f *Feed) maySend(d unknownHeads) bool {
	standing := f.config.Standing()
	if standing == Halted {
		return false
	}
	for log, head := range d {
		if f.state(log).headCheckDue(time.Now()) {
			f.config.CheckOwnHead(log, head)
		}
	}
	return len(d) == 0 || standing == Overruled
}

// otherLog returns the same nation's other log.
func otherLog(log chain.Log) chain.Log {
	return chain.Log{Nation: log.Nation, Kind: msg.Log_AUTHORITY + msg.Log_CLAIMS - log.Kind}
}
