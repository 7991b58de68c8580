package node

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// deliverLostDeed gives nation 1 a deed of nation 0's, which is then as if its disks had gone back to before the debit.
func (a *virtualAccord) deliverLostDeed() {
	hour := a.charter.Start.Unix()/escrow.HourS + 10
	body := msg.Encode(&msg.Deed{Id: &msg.DeedID{Mandate: 1, Number: 1}, Receiver: 1, Hour: hour, EnergyJ: 1000})
	fetched := &ledger.Fetched{Deeds: []*msg.Signed{escrow.SignAsAll(a.charter, a.keys, 0, a.keys.Nations[0], body)}}
	_, err := a.nodes[1][0].Do(a.Context(), &ledger.Command{Does: &ledger.Command_Fetched{Fetched: fetched}})
	a.must(err)
}

func TestALenderThatHasLostADeliveredDeedHaltsBeforeItAnswersAnything(t *testing.T) {
	inVirtualTime(t, 3, 1, func(a *virtualAccord) {
		start := a.stop(0, 0)
		a.deliverLostDeed()
		lender := start()
		if <-lender.copy.Checked(); !lender.halted() {
			a.Error("its start has ended, and it would grant")
		}
	})
}

func TestALenderThatStartsInACutHaltsOnceItHearsItsBorrower(t *testing.T) {
	inVirtualTime(t, 3, 1, func(a *virtualAccord) {
		start, heal := a.stop(0, 0), a.fault(a.Cut(links.Around([]int{1}, 3), links.Silent))
		a.deliverLostDeed()
		lender := start()
		if time.Sleep(5 * time.Second); !lender.checked() || lender.halted() {
			a.Fatalf("with no trace within reach, its status is %+v", lender.Status())
		}
		heal()
		if time.Sleep(5 * time.Second); !lender.halted() {
			a.Error("it goes on")
		}
	})
}

func TestALenderThatRestartsWithAllItsDeedsGoesOn(t *testing.T) {
	inVirtualTime(t, 2, 1, func(a *virtualAccord) {
		a.borrow(10)
		lender := a.stop(1, 0)()
		if time.Sleep(5 * time.Second); !lender.checked() || lender.halted() {
			a.Errorf("its status is %+v", lender.Status())
		}
	})
}

// The receiver, which is one of two witnesses, is gone for good. Only the third nation has the countersigned deed.
func TestALenderFetchesItsPendingDeedFromAThirdNation(t *testing.T) {
	inVirtualTime(t, 3, 1, func(a *virtualAccord) {
		a.stop(1, 0)
		lender, give := a.nodes[0][0], &ledger.Give{Receiver: 1, Hour: a.charter.Start.Unix()/escrow.HourS + 10, EnergyJ: 1000}
		lent, err := lender.Do(a.Context(), &ledger.Command{Does: &ledger.Command_Give{Give: give}})
		a.must(err)
		fetched := &ledger.Fetched{Deeds: []*msg.Signed{escrow.SignAsAll(a.charter, a.keys, 0, a.keys.Nations[0], lent.Deed.Signed.Body)}}
		_, err = a.nodes[2][0].Do(a.Context(), &ledger.Command{Does: &ledger.Command_Fetched{Fetched: fetched}})
		a.must(err)
		time.Sleep(10 * time.Second)
		lender.look(func(l *ledger.Ledger) {
			if !l.HasDeed(lent.Deed.Slot(), lent.Deed.ID) {
				a.Error("a deed that counts is still pending at its giver")
			}
		})
	})
}

func TestALenderThatGoesBackPastItsLastLoanHaltsEvenInACut(t *testing.T) {
	inVirtualTime(t, 2, 1, func(a *virtualAccord) {
		lender := a.nodes[1][0]
		old := lender.config
		old.Dir = a.TempDir()
		time.Sleep(clock.UntilBeat(time.Second, 0) + time.Second + time.Millisecond) // just after the copy has gone out
		synctest.Wait()
		a.must(os.CopyFS(old.Dir, os.DirFS(lender.config.Dir)))
		a.borrow(10)
		a.stop(1, 0)
		a.fault(a.Cut(links.Around([]int{1}, 2), links.Silent))
		lender = a.run(a.hosts[lender], old)
		if time.Sleep(10 * time.Second); !lender.halted() && lender.CheckCorroborated() == nil {
			a.Error("it would grant what it has lent")
		}
	})
}
