package sim

import (
	"math/rand/v2"
	"testing"
)

func TestPromisedLoansAreSafeFromLiarsAndNewLives(t *testing.T) {
	if !long() {
		play(t, firstTreacherousSeed, 2)
		return
	}
	tally := play(t, firstTreacherousSeed+uint64(rand.Uint32()), 40)
	for _, what := range []string{"orders granted on a promise", "rivals of promised deeds countersigned", "new lives"} {
		if tally[what] == 0 {
			t.Errorf("there were no %s", what)
		}
	}
}

// earmarkBugs are hunted in treacherous runs.
var earmarkBugs = []bug{{
	name: "an earmark bars nothing", file: "ledger/witness.go",
	old: " && l.earmarks.holder(w.Giver, d) == escrow.Nobody", new: "",
	foundBy: []string{"promises_hold"},
}, {
	name: "a yes counts whatever it lists", file: "control/holder.go",
	old: "!slices.ContainsFunc(yes.Recorded, unknown)", new: "unknown != nil",
	foundBy: []string{"promises_hold"},
}, {
	name: "an earmark is released while an order awaits its deed", file: "control/holder.go",
	old: "		if listed[from].Earmark == nil {\n", new: "		if h.earmarks[from] == nil {\ncontinue\n}\nif listed[from].Earmark == nil {\n",
	foundBy: []string{"promises_hold"},
}, {
	name: "a witness goes by the word that came last", file: "ledger/earmarks.go",
	old: "(last.GetVoice() != voice ||", new: "(true ||",
	foundBy: []string{"promises_hold"},
}, {
	name: "testimony leaves earmarks out", file: "ledger/testimony.go",
	old: " && l.outlivesMandate(s)", new: " && false",
	foundBy: []string{"promises_hold"},
}}
