package sim

import (
	"testing"

	"accord.example/boreal/internal/lab/seeds"
)

func TestPromisedLoansAreSafeFromLiarsAndNewLives(t *testing.T) {
	if !long() {
		play(t, firstTreacherousSeed, 2)
		return
	}
	tally := play(t, firstTreacherousSeed+seeds.OfTree(t), 40)
	for _, what := range []string{"orders that waited for a loan", "rivals of promised deeds countersigned", "new lives", "forgeries taken as hearsay"} {
		if tally[what] == 0 {
			t.Errorf("there were no %s", what)
		}
	}
}

// loanBugs are hunted in treacherous runs.
var loanBugs = []bug{{
	name: "a promised deed is taken for one that counts", file: "control/collector.go",
	old:     "	return nil\n}\n\nfunc (c *collector) forget",
	new:     "d := *promised\nd.Signed = &msg.Signed{Body: d.Signed.Body, Signature: d.Signed.Signature, Countersignatures: d.Signed.Signature}\nreturn &d\n}\n\nfunc (c *collector) forget",
	foundBy: []string{"promises_hold"},
}, {
	name: "a witness signs rivals", file: "ledger/witness/record.go",
	old: "!recorded && binary.BigEndian.Uint64(value) < d.Number", new: "false",
	foundBy: []string{"one_chain"},
}, {
	name: "hearsay is never checked", file: "ledger/hearsay.go",
	old: "if len(forged) > 0 {", new: "if false {",
	foundBy: []string{"no_forged_credit", "forgeries_are_dropped"},
}, {
	name: "hearsay may stay unconfirmed", file: "ledger/mismatches.go",
	old: "looks[d] > mismatchLooks || number == beyondNews", new: "false",
	foundBy: []string{"forgeries_are_dropped"},
}}
