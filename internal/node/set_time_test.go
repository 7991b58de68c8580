package node

import (
	"testing"

	"accord.example/boreal/internal/escrow"
	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/msg"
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
	report := &msg.Report{Era: before + 1, EraMandate: escrow.FirstMandate}
	until(t, "the nation halts", func() bool {
		_, err := n.Do(t.Context(), &ledger.Command{Does: &ledger.Command_Downlink{Downlink: &ledger.Downlink{Report: report, Pass: new(ledger.Pass)}}})
		return err == nil && n.Status().Halted != ""
	})
	if setTime() <= before {
		t.Error("the time was not set")
	}
}
