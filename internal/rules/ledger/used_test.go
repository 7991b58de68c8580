package ledger_test

import (
	"errors"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/msg"
)

func TestAnOwnerAndItsPartnersCountTheSameUseInEveryHour(t *testing.T) {
	w := newWorld(t)
	w.pass(0)
	first := w.now / hourS
	turn := (first + 5) * hourS
	for lender := 1; lender < len(w.nations); lender++ {
		w.give(lender, &ledger.Give{Hour: first + 4, Time: []*msg.Span{{Start: turn - 5, End: turn}}})
		w.give(lender, &ledger.Give{Hour: first + 5, Time: []*msg.Span{{Start: turn, End: turn + 5}}})
		w.must(w.hear(0, lender, false))
	}
	w.order(0, &ledger.Request{DurationS: 2, EnergyJ: 10})
	w.pass(0)
	w.wait(w.now + 2*hourS)
	w.pass(0)
	w.order(0, &ledger.Request{DurationS: 5, EnergyJ: 100, StorageMb: 7, NotBefore: turn - 2, NotAfter: turn + 3})

	saved := store.NewMemory()
	m := mirror.New(w.charter, saved, func(write func(store.Store)) { write(saved) })
	_, refused, err := m.Accept(0, chain.Log{Kind: msg.Log_CLAIMS}.Publish(w.nations[0].store, w.charter, w.keys.Nations[0], 0, 1<<20))
	w.must(errors.Join(refused, err))
	for hour := first; hour < first+7; hour++ {
		var own mirror.Use
		for _, o := range w.orders(0) {
			seconds, budget := o.Used(w.charter, escrow.Hour(hour))
			own = mirror.Use{Seconds: own.Seconds + seconds, EnergyJ: own.EnergyJ + budget.EnergyJ, StorageMB: own.StorageMB + budget.StorageMB}
		}
		if seen := m.Total(0, nil, hour, hour+1); seen != own {
			t.Errorf("in hour %d its owner counts %v, and partners %v", hour-first, own, seen)
		}
	}
	if all := m.Total(0, new(0), first, first+7); all != (mirror.Use{Seconds: 7, EnergyJ: 110, StorageMB: 7}) {
		t.Errorf("partners count %v of %v", all, w.orders(0))
	}
}

func TestNoOrderIsForgottenInAnHourThatIsSaidToBeKept(t *testing.T) {
	w := newWorld(t)
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Policy{Policy: &ledger.Policy{RetentionS: dayS}}}).Err)
	w.pass(0)
	o := w.order(0, &ledger.Request{DurationS: 1, NotBefore: w.now + w.charter.HorizonS - 600})
	w.wait(o.Start - hourS)
	for len(w.orders(0)) > 0 {
		if w.now > o.Start+2*dayS {
			t.Fatalf("%v is never forgotten", w.orders(0))
		}
		w.pass(0)
		w.wait(w.now + 600)
	}
	if kept := w.nations[0].KeptFrom(); kept <= o.Start || kept > w.now-dayS+2*hourS {
		t.Errorf("at %s, hours are kept from %s, and an order of %s is gone", w.clock(w.now), w.clock(kept), w.clock(o.Start))
	}
}
