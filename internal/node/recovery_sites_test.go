package node

import (
	"context"
	"errors"
	"testing"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
)

// The recovered ledger lacks the debit, and would spend that quota again. Halting opens the earlier replica's gate.
func TestReplacedReplicasPassOnNoGiftThatTheirKeepersLack(t *testing.T) {
	inDisaster(t, func(d *disaster) {
		old, bar := d.fenced()
		time.Sleep(5 * time.Second)
		bar(0, 1, 2)
		soon, cancel := context.WithTimeout(d.Context(), time.Second)
		defer cancel()
		gift := &ledger.Give{Id: "gift", Receiver: 1, Hour: d.charter.Start.Unix()/escrow.HourS + 20, EnergyJ: 1000}
		old.duties.do(soon, &ledger.Command{Does: &ledger.Command_Give{Give: gift}})
		n := d.recovered(d.elsewhere())
		bar()
		until(d.T, "the earlier replica halts", old.Halted)
		time.Sleep(30 * time.Second)
		var pending int
		old.look(func(l *ledger.Ledger) { pending = len(l.Pending()) })
		if received, _ := d.deedsOf(0, 1); pending != 1 || received != 0 {
			d.Errorf("the earlier replica has %d deeds that no witness has countersigned, and the partner has %d", pending, received)
		}
		if _, err := old.Watch(d.Context(), false, func(ledger.Archive) error { return nil }); !errors.Is(err, ledger.ErrHalted) {
			d.Errorf("a watch at the earlier replica got %v", err)
		}
		d.expectAll(n)
	})
}

// An operator runs the recovery on every replica's machine. Only the last one's claim stands.
func TestOfSeveralRecoveredDisksTheLastIsChosen(t *testing.T) {
	inVirtualTimeWith(t, 2, 3, 6, func(a *virtualAccord) {
		d := &disaster{virtualAccord: a, granted: map[string]int64{}}
		for range 2 {
			d.mustGrant(a.nodes[0][0])
			time.Sleep(5 * time.Second)
			var starts []func() *Node
			for i := range a.nodes[0] {
				starts = append(starts, a.stop(0, i))
			}
			for _, n := range a.nodes[0] {
				n.config.Dir = t.TempDir()
				_, err := Recover(a.Context(), n.config)
				a.must(err)
			}
			for _, start := range starts {
				start()
			}
			d.mustGrant(a.nodes[0][0])
			d.expectAll(a.nodes[0][0])
		}
	})
}

func TestARecoveredLedgerDoesNotSayThatItsKeepersHaveItsLog(t *testing.T) {
	inDisaster(t, func(d *disaster) {
		time.Sleep(5 * time.Second)
		if !d.nodes[0][0].Keepers().Survey.Find(d.keepers[0]).Rebuilds {
			d.Fatal("the keeper never had the log")
		}
		d.stop(0, 0)
		on, config := d.elsewhere()
		_, err := Recover(d.Context(), config)
		d.must(err)
		for _, stop := range d.stopStations {
			stop()
		}
		n := d.run(on, config)
		time.Sleep(100 * ms)
		if n.Keepers().Survey.Find(d.keepers[0]).Rebuilds {
			d.Error("it repeats the earlier replicas' survey")
		}
	})
}
