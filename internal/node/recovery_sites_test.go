package node

import (
	"context"
	"errors"
	"fmt"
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

// Each site is lost as soon as it has granted, before it could send a base. At first one keeper lacks the end of the log.
// After the first recovery only that keeper and one other answer.
func TestARecoveredNationCanBeRecoveredAgainAtOnce(t *testing.T) {
	for _, lost := range []int{1, 2} {
		t.Run(fmt.Sprint("without keeper ", lost), func(t *testing.T) {
			inDisaster(t, func(d *disaster) {
				n := d.nodes[0][0]
				time.Sleep(3 * time.Second)
				d.stopStations[d.keepers[0]]()
				d.mustGrant(n)
				d.stops[n]()
				d.startStation(int(d.keepers[0]))
				for site := range 3 {
					n = d.recovered(d.elsewhere())
					if d.stops[n](); site == 0 {
						d.stopStations[d.keepers[lost]]()
					}
				}
			})
		})
	}
}

// The other two replicas copy the recovered disk, and any of the three may lead first.
func TestTheKeepersFirstBaseLeadsThroughEveryRecovery(t *testing.T) {
	inVirtualTimeWith(t, 2, 3, 6, func(a *virtualAccord) {
		d := &disaster{virtualAccord: a, granted: map[string]int64{}}
		d.mustGrant(a.nodes[0][0])
		time.Sleep(5 * time.Second)
		entries := 0
		for recovering := range a.nodes[0] {
			var starts []func() *Node
			for i, n := range a.nodes[0] {
				starts = append(starts, a.stop(0, i))
				n.config.Dir = t.TempDir()
			}
			result, err := Recover(a.Context(), a.nodes[0][recovering].config)
			if a.must(err); result.Entries <= entries {
				t.Errorf("it applied %d entries, after %d the last time", result.Entries, entries)
			}
			for _, start := range starts {
				start()
			}
			d.mustGrant(a.nodes[0][0])
			d.expectAll(a.nodes[0][0])
			time.Sleep(5 * time.Second)
			verified, err := a.nodes[0][0].VerifyKeepers(a.Context())
			if a.must(err); int(verified.Entries) <= result.Entries {
				t.Errorf("the keepers have had another base: %+v", verified)
			}
			entries = result.Entries
		}
	})
}
