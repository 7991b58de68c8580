package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// The lender has made another deed under the lost one's number, which no witness will sign.
func TestALenderHaltsOnALostDeedWhoseNumberItHasUsedAgain(t *testing.T) {
	w := acquainted(t)
	hour, old := w.start/hourS+2, w.nations[0].store.Clone()
	w.deliverLoan(&ledger.Give{Hour: hour, EnergyJ: 1000})
	w.restore(0, old)
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: 7}}}).Err)
	if w.hearBorrower(0); w.nations[0].Halted() == "" {
		t.Error("it goes on")
	}
}

func TestAPartnersWordOfADeedHaltsNobody(t *testing.T) {
	w := acquainted(t)
	hour := w.start/hourS + 2
	given := w.deliverLoan(&ledger.Give{Hour: hour, EnergyJ: 1000})
	body := msg.Encode(&msg.Deed{Id: &msg.DeedID{Mandate: 1, Number: 9}, Receiver: 1, Hour: hour + 1, EnergyJ: 1000})
	forged := escrow.SignAsAll(w.charter, w.keys, 0, w.keys.Nations[1], body)
	w.must(w.do(1, &ledger.Command{Does: &ledger.Command_Fetched{Fetched: &ledger.Fetched{Deeds: []*msg.Signed{forged}, Checked: true}}}).Err)

	w.hearBorrower(0)
	if len(w.nations[0].Lacking()) != 1 {
		t.Errorf("it asks for %v", w.nations[0].Lacking())
	}
	w.handDeeds(0, given, forged, &msg.Signed{Body: []byte("junk")})
	w.wait((hour + 3) * hourS)
	w.handDeeds(0, given) // which its book has forgotten
	if why := w.nations[0].Halted(); why != "" {
		t.Error(why)
	}
}

func TestAFormerLifesDeedHaltsNoNewLife(t *testing.T) {
	w := acquainted(t)
	old := w.nations[0].store.Clone()
	w.deliverLoan(&ledger.Give{Hour: w.start/hourS + 20, EnergyJ: 1000})
	w.restore(0, old)
	shown := w.nations[1].NewestDeeds(0)
	if w.handDeeds(0, shown...); w.nations[0].Halted() == "" {
		t.Fatal("the old ledger goes on")
	}
	w.newLife(0)
	w.hearBorrower(0)
	if w.handDeeds(0, shown...); w.nations[0].Halted() != "" {
		t.Error(w.nations[0].Halted())
	}
}
