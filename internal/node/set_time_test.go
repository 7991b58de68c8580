package node

import (
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// All clocks are right. But a satellite knows of a setting that the ledger has lost, and takes no command until that is made up for.
func TestAHaltedNationCanSetATimeThatIsRight(t *testing.T) {
	group, _ := startGroup(t)
	n := leaderOf(t, group)
	setTime := func() (era uint64) {
		until(t, "the time is set", func() bool {
			return !n.time.tell().Disputed && n.SetTime(t.Context(), n.config.Clock.Now(), "a test", "") == nil
		})
		return n.machine.dated.Load().era
	}
	before := setTime()
	report := &msg.Report{Era: before + 2, EraMandate: escrow.FirstMandate}
	until(t, "the nation halts", func() bool {
		_, err := n.Do(t.Context(), &ledger.Command{Does: &ledger.Command_Downlink{Downlink: &ledger.Downlink{Report: report, Pass: new(ledger.Pass)}}})
		return err == nil && n.Status().Halted != ""
	})
	if setTime() <= before {
		t.Error("the time was not set")
	}

	until(t, "the halt is overruled", func() bool {
		_, err := n.Do(t.Context(), &ledger.Command{Does: &ledger.Command_Overrule{Overrule: "a test"}})
		return err == nil
	})
	for range 2 { // the second is one too many
		if era := setTime(); era != report.Era {
			t.Errorf("after the overruling the era is %d, and the satellite's %d", era, report.Era)
		}
	}
}
