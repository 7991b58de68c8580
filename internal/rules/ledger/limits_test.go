package ledger_test

// These tests show limits that follow from neither physics nor the brief, and so are open bugs.

import (
	"testing"

	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/msg"
)

// awayFor has only nation 1 go on for some days.
func (w *world) awayFor(days int) {
	for range 4 * days {
		w.now += dayS / 4
		w.tick(1)
	}
	w.tick(0)
}

func TestANationThatWasLongAwayGetsEveryOrderThatItsPartnerKeeps(t *testing.T) {
	if knownbug.Open(t, 983, `after 10 days its owner lists the order, and the partner does not`) {
		return
	}
	for _, days := range []int{3, 10} {
		w := newWorld(t)
		o := w.order(1, w.inHour(1, 1))
		w.passes(1)
		w.wait(o.Start + hourS)
		w.passes(1)
		w.awayFor(days)
		saved := store.NewMemory()
		m := mirror.New(w.charter, saved, func(write func(store.Store)) { write(saved) })
		claims := chain.Log{Nation: 1, Kind: msg.Log_CLAIMS}
		_, refused, err := m.Accept(1, claims.Publish(w.nations[1].store, w.charter, w.keys.Nations[1], 0, 0))
		w.must(refused)
		w.must(err)
		if _, shown := m.Claim(1, o.Serial); !shown && len(w.orders(1)) == 1 {
			t.Fatalf("after %d days its owner lists the order, and the partner does not", days)
		}
	}
}

func TestADeedToANationThatWasLongAwayEndsItsTransit(t *testing.T) {
	if knownbug.Open(t, 983, `after 10 days .* the deed is still in transit`) {
		return
	}
	for _, days := range []int{3, 10} {
		w := newWorld(t)
		gift := w.give(1, &ledger.Give{Id: "gift", Hour: w.now/hourS + 1, EnergyJ: 1})
		w.must(gift.Err)
		w.awayFor(days)
		w.must(w.hear(0, 1, false))
		w.awayFor(5)
		if w.must(w.hear(1, 0, false)); w.archive(1).InTransit(gift.Deed) {
			t.Fatalf("after %d days away and 5 in touch, the deed is still in transit", days)
		}
	}
}

// A halted nation confirms no setting of the time, so the newer disks lack nothing that was confirmed.
func TestATimeThatWasSetInAHaltDoesNotHaltTheNewerDisks(t *testing.T) {
	for _, set := range []bool{false, true} {
		w := newWorld(t)
		old := w.nations[0].store.Clone()
		w.must(w.give(0, &ledger.Give{Receiver: 1, Hour: w.now/hourS + 2, EnergyJ: 1}).Err)
		w.must(w.hear(1, 0, false))
		newer := w.nations[0].store.Clone()
		w.restore(0, old)
		if w.showHead(0, 1); w.nations[0].Halted() == "" {
			t.Fatal("the old disks did not halt")
		}
		if w.wait(w.now + 60); set {
			w.must(w.setTime(0))
		}
		// It still answers a satellite that calls in a partner's contact.
		w.reboot(w.disk)
		if report := w.uplink(0, w.sign(1, w.nations[1].Draft(0, w.contact()))); w.downlink(0, report) {
			w.uplink(0, w.sign(0, w.nations[0].Answer(report, w.contact())))
		}
		w.restore(0, newer)
		if w.passes(0); w.nations[0].Halted() != "" {
			t.Fatalf("time set: %t; the newer disks halt: %s", set, w.nations[0].Halted())
		}
	}
}
