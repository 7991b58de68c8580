package sim

import (
	"testing"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func TestAMissingRulingIsExcusedOnlyIfALostLedgerLetItClose(t *testing.T) {
	const holder, subject, bystander = 0, 1, 2
	for name, c := range map[string]struct {
		lost            []int
		closed, excused bool
	}{
		"closed, and its holder lost a ledger":  {[]int{holder}, true, true},
		"closed, and its subject lost a ledger": {[]int{subject}, true, true},
		"closed, and a bystander lost a ledger": {[]int{bystander}, true, false},
		"closed, and no ledger was lost":        {nil, true, false},
		"open, though both lost a ledger":       {[]int{holder, subject}, false, false},
	} {
		w := newWorld(1, nil)
		w.found()
		for _, nation := range c.lost {
			w.record.Lives = append(w.record.Lives, record.Life{Nation: nation, BegunBy: 1})
		}
		// The motion is of the first electorate, which two changes close.
		known := w.nations[holder].twin.Mandates().Charter()
		known.FormerElectorates = []charter.Electorate{nil}
		if c.closed {
			known.FormerElectorates = append(known.FormerElectorates, nil)
		}
		s := w.satellites[0]
		s.boot = onboard.Launch + 1
		s.knownAtBoot = [][]*escrow.Ruling{holder: {{Motion: &msg.Motion{Kind: msg.Motion_REVOKE, Nation: subject, Mandate: escrow.FirstMandate, Reason: "never sent up"}}}}
		if s.requireRulingsOf(holder, escrow.FirstMandate); (len(w.Failures) == 0) != c.excused {
			t.Errorf("%s: the failures are %v", name, w.Failures)
		}
	}
}
