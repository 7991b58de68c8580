package ledger_test

import (
	"errors"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// recoverSite stands for a ledger that is rebuilt from its keepers' log. That gives the same records, as package node's tests show.
func (w *world) recoverSite(n int, from *store.Memory) {
	w.restore(n, from)
	w.must(w.do(n, ledger.NewSite(ledger.SiteAfter(ledger.Archive{Reader: from}.Ballot().Site, 7))).Err)
}

func (w *world) headOfCopy(n int) *msg.Signed {
	_, head := ledger.Archive{Reader: w.nations[n].store}.Piece(n, 0, 1<<30, 1<<30)
	return chain.SignHead(w.charter.Fingerprint(), head, w.keys.Nations[n])
}

func TestACutOffNationGrantsAgainFromItsKeepersLog(t *testing.T) {
	w := newWorld(t)
	w.order(0, w.inHour(1, 1))
	w.recoverSite(0, w.nations[0].store)
	w.wait(w.now + hourS)
	r := w.inHour(5, 1)
	r.Id = "next"
	if got := w.do(0, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: r}}}); got.Order.GetStart() == 0 {
		t.Errorf("an order on its own quota got %v", got.Err)
	}
}

func TestAnOrderForLaterRunsThoughItsNationLostItsDisks(t *testing.T) {
	w := newWorld(t)
	o := w.order(0, w.inHour(10, 1))
	w.recoverSite(0, w.nations[0].store)
	for w.now < o.Start+hourS {
		w.passes(0)
		w.wait(w.now + hourS)
	}
	w.passes(0)
	if o = w.orders(0)[0]; o.State != msg.State_EXECUTED {
		t.Errorf("the nation was back ten hours before its window, and it is %s %s", o.State.Word(), o.Reason.Word())
	}
}

func TestPartnersTransferQuotaThoughTheirWitnessLostItsDisks(t *testing.T) {
	w := newWorld(t)
	w.order(0, w.inHour(1, 1))
	w.recoverSite(0, w.nations[0].store)
	hour := w.start/hourS + 10
	w.must(w.give(1, &ledger.Give{Id: "gift", Receiver: 2, Hour: hour, EnergyJ: 1}).Err)
	w.must(w.hear(2, 1, false))
	if gainedJ := w.nations[2].Book().Balance(0, hour, 2).EnergyJ - w.charter.Share(0, 2).EnergyJ; gainedJ != 1 {
		t.Fatalf("the deed brought %d J", gainedJ)
	}
}

func TestTheLaterOfTwoSitesGoesOnAndItsSegmentsOutrankTheOthers(t *testing.T) {
	w := newWorld(t)
	show := func(head *msg.Signed) { w.do(0, &ledger.Command{Does: &ledger.Command_OwnHead{OwnHead: head}}) }
	kept := w.nations[0].store.Clone()
	w.order(0, w.inHour(1, 1)) // which no quorum gets
	w.wait(w.now + hourS)
	first, firstHead := w.nations[0], w.headOfCopy(0)
	w.now -= hourS / 2
	w.recoverSite(0, kept)
	if show(firstHead); w.nations[0].Halted() != "" || w.nations[0].Revision() <= first.Revision() {
		t.Errorf("the later site has revision %d to the other's %d, and its halt is %q", w.nations[0].Revision(), first.Revision(), w.nations[0].Halted())
	}
	secondHead := w.headOfCopy(0)
	w.now += hourS / 2
	w.nations[0] = first
	if show(secondHead); !first.Restored() {
		t.Error("the earlier site still books segments")
	}
}

// A recovery gets back only what moved the log of changes. A partner that held more of a nation's logs would halt it.
func TestNoPublishedLogGrowsUnlessTheLogOfChangesDoes(t *testing.T) {
	w := newWorld(t)
	ends := func() (published, changes uint64) {
		for _, kind := range []msg.Log{msg.Log_AUTHORITY, msg.Log_CLAIMS} {
			end, _ := chain.Log{Kind: kind}.End(w.nations[0].store)
			published += end
		}
		changes, _ = ledger.ChangeLog(0).End(w.nations[0].store)
		return published, changes
	}
	w.order(0, w.inHour(2, 1))
	w.must(w.give(1, &ledger.Give{Id: "gift", Receiver: 0, Hour: w.start/hourS + 10, EnergyJ: 1}).Err)
	steps := []func(){func() { w.must(w.hear(0, 1, false)) }}
	for range 12 {
		steps = append(steps, func() { w.wait(w.now + hourS/3) }, func() { w.downlink(0, w.uplink(0, w.sign(0, w.nations[0].Draft(0, w.contact())))) })
	}
	for i, step := range steps {
		published, changes := ends()
		step()
		if nowPublished, nowChanges := ends(); nowPublished > published && nowChanges == changes {
			t.Errorf("step %d published an entry that no keeper must have", i)
		}
	}
	if o := w.orders(0)[0]; o.State != msg.State_EXECUTED {
		t.Errorf("the order is %s", o.State.Word())
	}
}

// The gate then stays shut, so replicas that a recovery has replaced answer no read, though they are asked for no write.
func TestTheLossOfAQuorumIsItselfAChange(t *testing.T) {
	w := newWorld(t)
	tick := func(missing ...int32) (end uint64) {
		w.do(0, &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{Copy: &ledger.CopyProgress{Missing: missing}}}})
		end, _ = ledger.ChangeLog(0).End(w.nations[0].store)
		return end
	}
	if before, lost, still := tick(), tick(0), tick(0); lost != before+1 || still != lost {
		t.Errorf("the log of changes ended at %d, %d and %d", before, lost, still)
	}
}

func TestALedgerThatARecoveryHasReplacedTellsOfNoOrderUntilItAsksForANewLife(t *testing.T) {
	w := newWorld(t)
	o := w.order(0, w.inHour(1, 1))
	end, _ := ledger.ChangeLog(0).End(w.nations[0].store)
	w.do(0, &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{Copy: &ledger.CopyProgress{Position: end}}}})
	first := w.nations[0]
	w.recoverSite(0, first.store.Clone())
	head := w.headOfCopy(0)
	w.nations[0] = first
	w.do(0, &ledger.Command{Does: &ledger.Command_OwnHead{OwnHead: head}})
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Recover{Recover: &ledger.Recover{Step: new(ledger.Recover_ReadFrom)}}}).Err)
	tells := func() (repeat, read error) {
		return w.do(0, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: o.Request}}}).Err,
			ledger.Archive{Reader: w.nations[0].store}.CheckNotReplaced()
	}
	if repeat, read := tells(); w.nations[0].AwaitsCopy() || !errors.Is(repeat, ledger.ErrHalted) || !errors.Is(read, ledger.ErrHalted) {
		t.Errorf("a repeat got %v, and a read %v", repeat, read)
	}
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Recover{Recover: &ledger.Recover{Step: &ledger.Recover_Ask{Ask: 7}}}}).Err)
	if repeat, read := tells(); repeat != nil || read != nil {
		t.Errorf("once it had asked, a repeat got %v, and a read %v", repeat, read)
	}
}
