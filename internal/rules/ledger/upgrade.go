package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/release"
)

// Raft replicates commands and not their results, so every replica must run the same rules. A release that changes
// one keeps the old rule too, and chooses between them by Rules. The switch is itself a command, which is proposed
// only once every replica's program can follow it.

// migrations has, by version, the function that brings the records up to it. Each runs within one command, so a large
// change must be spread over later ticks.
var migrations = map[uint32]func(*Ledger){}

// Rules is the version that the ledger goes by, or 0 before its first batch.
func (l *Ledger) Rules() uint32 { return l.totals.Version }

func runs(version uint32) bool { return release.Oldest <= version && version <= release.Version }

func versionError(version uint32) error {
	return fmt.Errorf("the ledger goes by version %d, and this program runs only %d to %d; upgrade one version at a time, and never go back once that is finished",
		version, release.Oldest, release.Version)
}

func (l *Ledger) useVersion(version uint32) {
	if !runs(version) {
		panic(versionError(version)) // going on would make this replica diverge from the others
	}
	l.totals.Version = version
}

func (l *Ledger) upgrade(to uint32, by string) {
	if to != l.Rules()+1 {
		return // a repeat
	}
	l.useVersion(to)
	if migrate := migrations[to]; migrate != nil {
		migrate(l)
	}
	l.note(by, "upgrade", "finished the upgrade to version %d", to)
}

// These bound what one checksum reads. Each goes on where the last stopped.
const checksumRecords, checksumBytes = 256, 256 << 10

// checksum lets replicas tell whether they still agree. It is taken once a mission minute, and includes the one
// before, so a difference never goes away. The logs' hashes cover every grant, change of state and deed at once. The
// rest of the store is covered a part at a time.
func (l *Ledger) checksum() {
	t := l.totals
	if l.Now()/60 == t.ChecksumMinute {
		return
	}
	sum := sha256.New()
	add := func(field []byte) {
		sum.Write(binary.AppendUvarint(nil, uint64(len(field))))
		sum.Write(field)
	}
	add(msg.Encode(t))
	for _, log := range []msg.Log{msg.Log_AUTHORITY, msg.Log_CLAIMS} {
		_, hash := logOf(l.self, log).End(l.store)
		add(hash)
	}
	from, records, bytes := t.ChecksumFrom, 0, 0
	if t.ChecksumFrom = nil; len(from) == 0 {
		from = []byte{1} // the keys before are Raft's
	}
	for k, value := range l.store.Scan(from, []byte{0xff}) {
		if records == checksumRecords || bytes > checksumBytes {
			t.ChecksumFrom = slices.Clone(k)
			break
		}
		add(k)
		add(value)
		records, bytes = records+1, bytes+len(value)
	}
	t.Checksum, t.ChecksumMinute = sum.Sum(nil), l.Now()/60
	l.outcome.Checksum = t.Checksum
}
