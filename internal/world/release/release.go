// Package release has the number of every format that this program stores or sends.
//
// A release opens all that earlier ones stored, and refuses what a later one did.
// docs/upgrades.md says what a change of each number takes.
package release

import (
	"runtime/debug"
	"sync"
)

const (
	// Ledger is the version of a ledger's records, and of the rules that write them. It rises with any
	// change to what a command does.
	Ledger = 45
	// OldestLedger is the first version that was released. This program migrates it, and all after it.
	OldestLedger = 40

	// Wire is the version of all that processes send each other: the services and the signed records.
	// It rises with any new kind of call or record.
	Wire = 14
	// OldestWire is the oldest version that this program works with: that of the last release.
	OldestWire = 13

	// ReplicaDisk is the version of a replica's folder. It differs from OldestReplicaDisk only in that
	// the log's entries name their rules.
	ReplicaDisk       = 6
	OldestReplicaDisk = 5
	// Backup is the version of the stream that a backup or a snapshot is. The ledger in it has its own.
	Backup = 2

	SatelliteDisk = "satellite 9"
	StationDisk   = "station 4"
	// Mirror is the layout of a replica's copy of partners' claims. One that can't be read as this is fetched again.
	Mirror = 7
	// Charter is the version of the charter, and of its deal. The nations sign it.
	Charter = 1
	// LabFolder is the version of the folder that `boreal up` keeps an Accord in.
	LabFolder = 1
)

// Commit names the source that this program was built from, with a + if that had been changed. It is
// "unknown" unless `go build` ran in a git checkout, with -buildvcs left on.
var Commit = sync.OnceValue(func() string {
	commit, changed := "unknown", ""
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			switch {
			case setting.Key == "vcs.revision":
				commit = setting.Value[:min(len(setting.Value), 12)]
			case setting.Key == "vcs.modified" && setting.Value == "true":
				changed = "+"
			}
		}
	}
	return commit + changed
})
