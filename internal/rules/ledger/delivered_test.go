package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// Witnesses deliver nation 0's deed to nation 1, which gives its quota back before nation 0 has published it.
func TestQuotaThatComesBackBeforeItsGiverHasPublishedCountsOnceThatHas(t *testing.T) {
	fetch := func(w *world) {
		for _, lack := range w.nations[0].Lacking() {
			deeds := w.nations[lack.Giver].DeedsFor(0, lack.Satellite, w.nations[0].Holds(lack.Slot))
			w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Fetched{Fetched: &ledger.Fetched{Deeds: deeds}}}).Err)
		}
	}
	for name, publish := range map[string]func(*world){
		"by its plea":       func(w *world) { w.plead(0) },
		"from its receiver": fetch,
		"during a leap": func(w *world) {
			w.leap(0, 6*hourS)
			w.plead(0)
			w.must(w.setTime(0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			hour, shareJ := w.start/hourS+2, w.charter.Share(0, 0).EnergyJ
			lent := w.do(0, &ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: 1000}}})
			fetched := &ledger.Fetched{Deeds: []*msg.Signed{w.collude(0, lent.Deed.Signed.Body)}}
			w.must(w.do(1, &ledger.Command{Does: &ledger.Command_Fetched{Fetched: fetched}}).Err)
			back := w.give(1, &ledger.Give{Id: "back", Hour: hour, EnergyJ: w.charter.Share(0, 1).EnergyJ + 600})
			w.must(w.hear(0, 1, false))
			if freeJ := w.nations[0].FreeBudget(0, hour).EnergyJ; freeJ != shareJ-1000 || len(w.nations[0].Pending()) != 1 {
				t.Errorf("nation 0 would grant %d J that it can't prove on board", freeJ-shareJ+1000)
			}
			w.compareTwins()

			publish(w)
			for _, l := range []*ledger.Ledger{w.nations[0].Ledger, w.load(0, w.nations[0].store)} {
				if freeJ := l.FreeBudget(0, hour).EnergyJ; freeJ != shareJ-1000+back.Deed.Budget.EnergyJ || len(l.Pending())+len(l.Lacking()) > 0 {
					t.Errorf("nation 0 has %d J; pending: %v; lacking: %v", freeJ, l.Pending(), l.Lacking())
				}
			}
			w.must(w.hear(1, 0, false))
			if times := w.timesListed(0, back.Deed.Signed); times != 1 || w.archive(1).InTransit(back.Deed) {
				t.Errorf("the return is listed %d times, or is still in transit", times)
			}
			w.compareTwins()
		})
	}
}

// Nation 0's ledger has lost a deed that witnesses had delivered to nation 1.
func TestEveryNationLearnsOfADeedThatItsGiverLostBeforePublishing(t *testing.T) {
	w := newWorld(t)
	hour := w.start/hourS + 2
	lost := w.collude(0, msg.Encode(&msg.Deed{Id: &msg.DeedID{Mandate: 1, Number: 1}, Receiver: 1, Hour: hour, EnergyJ: 1000}))
	take := func(n int, deeds ...*msg.Signed) {
		w.must(w.do(n, &ledger.Command{Does: &ledger.Command_Fetched{Fetched: &ledger.Fetched{Deeds: deeds}}}).Err)
	}
	take(1, lost)
	head := w.copyOf(0).head
	head.Position++
	lostHead := chain.SignHead(w.accord, head, w.keys.Nations[0])
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_OwnHead{OwnHead: lostHead}}).Err)
	w.newLife(0)
	w.must(w.hear(2, 1, false))
	w.fetchUnseen(2, 1)
	if len(w.nations[2].Book().Deeds(0, hour)) != len(w.nations[1].Book().Deeds(0, hour)) {
		t.Error("nation 2 lacks the deed")
	}
}

// Nation 0 misses the countersignatures of its deed. Nation 1 is delivered them, passes the deed to nation 2, and then loses
// its ledger. It can neither give the deed back nor sign again, and among three nations a deed needs both witnesses.
func TestAGiverGetsItsDeedFromAThirdNationOnceTheReceiverHasLostIt(t *testing.T) {
	stall := func(w *world) {
		w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Publish{Publish: &ledger.Publish{Stalled: []uint64{1}}}}).Err)
	}
	for name, before := range map[string]func(*world){
		"it has heard of the arrival": func(w *world) { w.must(w.hear(0, 1, false)); stall(w) },
		"it never hears of that":      stall,
		"the hour is long over":       func(w *world) { stall(w); w.wait(w.start + 6*hourS) },
		"it may not plead":            func(w *world) { w.carry(w.motion(msg.Motion_REVOKE, 0)) },
	} {
		t.Run(name, func(t *testing.T) {
			w := acquainted(t)
			hour, backup := w.start/hourS+2, w.nations[1].store.Clone()
			lent := w.do(0, &ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: 1000}}}).Deed
			w.handDeeds(1, w.collude(0, lent.Signed.Body))
			w.hearBorrower(2)
			before(w)
			w.restoreMarked(1, backup)
			if len(w.nations[0].Pending()) != 1 || w.timesListed(2, lent.Signed) != 1 {
				t.Fatal("the deed is not with the third nation alone")
			}

			for _, lack := range w.nations[0].Stuck() {
				partner := w.nations[lack.Giver]
				w.handDeeds(0, partner.AnswerFetch(partner.store, 0, lack.Satellite, w.nations[0].Holds(lack.Slot))...)
			}
			if giver := w.nations[0]; len(giver.Pending())+len(giver.Stuck()) > 0 {
				t.Errorf("a deed that counts is still pending at its giver, which asks for %v", giver.Stuck())
			}
		})
	}
}

func TestAHaltedGiverSeeksNoStuckDeed(t *testing.T) {
	w := acquainted(t)
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Receiver: 1, Hour: w.start/hourS + 2, EnergyJ: 1000}}}).Err)
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Publish{Publish: &ledger.Publish{Stalled: []uint64{1}}}}).Err)
	before := w.nations[0].Stuck()
	if w.restoreMarked(0, w.nations[0].store.Clone()); len(before) != 2 || len(w.nations[0].Stuck()) > 0 {
		t.Errorf("it asks for %v, and after its halt for %v", before, w.nations[0].Stuck())
	}
}
