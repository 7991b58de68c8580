// Package release says which version of the rules and formats this program has. One number covers
// them all: the ledger's rules and records, the wire, and the signed logs. docs/upgrades.md says
// what a new one must keep to.
package release

// Name is the release as people know it, and as CHANGELOG.md lists it. Releases with the same Version
// differ in nothing that another process or a disk could notice.
const Name = "1.0.0"

// Version rises with any change to what a ledger does with a command, and with any format that the
// version before would misread.
const Version = 1

// Oldest is the version whose rules this program also runs, until its nation finishes the upgrade.
const Oldest = max(1, Version-1)

// Newest is the next version, which has promised to work with this one.
const Newest = Version + 1

// Speaks reports whether a process of some version can work with this one.
func Speaks(version int) bool { return Oldest <= version && version <= Newest }
