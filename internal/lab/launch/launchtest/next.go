package launchtest

import (
	"fmt"

	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/release"
)

// MoreNotice is a new rule that keeps every promise, so a drill can be upgraded to it: a grant counts
// on no contact whose cutoff is within half a minute of the soonest. Ledgers that went by it at
// different moments would place some orders differently.
var MoreNotice = Edit{
	File: "internal/rules/ledger/place.go", Old: "l.soonest()+l.delayS",
	New: fmt.Sprintf("l.soonest()+l.delayS+map[bool]int64{true: 30}[l.Rules() == %d]", release.Version+1),
}

// NextRelease makes a version with some new rule, which also moves a record of the ledger's and
// renames one on a satellite's disk.
func NextRelease(rule Edit) []Edit {
	next := release.Version + 1
	return []Edit{
		{File: "internal/world/release/release.go", Old: fmt.Sprint("const Version = ", release.Version), New: fmt.Sprint("const Version = ", next)},
		rule,
		{File: "internal/rules/ledger/outages.go", Old: "(outagesKey", New: "(l.outagesKey()"},
		{File: "internal/rules/ledger/outages.go", New: fmt.Sprintf(`
			func (l *Ledger) outagesKey() []byte { if l.Rules() == %d { return []byte("~outages") }; return outagesKey }
			func init() { migrations[%[1]d] = func(l *Ledger) { l.store.Delete(outagesKey); l.setOutages(l.outages) } }`, next)},
		{File: "internal/rules/onboard/disk.go", Old: fmt.Sprintf("%q", onboard.DiskFormat), New: `"satellite next"`},
		{File: "internal/rules/onboard/disk.go", Old: `"hardware"`, New: `"battery"`},
		{File: "internal/rules/onboard/disk.go", New: fmt.Sprintf(`
			func init() { DiskMigrations[%q] = func(d map[string][]byte) error { d["battery"] = d["hardware"]; delete(d, "hardware"); return nil } }`, onboard.DiskFormat)},
	}
}
