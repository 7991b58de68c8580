package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/lab/rostertest"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/world/msg"
)

func TestSettingTheTimeBackKeepsTheRostersAndTheFleet(t *testing.T) {
	for name, removes := range map[string]bool{"an added satellite": false, "and a removed station": true} {
		t.Run(name, func(t *testing.T) {
			w := justAdded(t)
			if removes {
				w.must(w.takeRoster(0, rostertest.New(t, w.charter, w.keys, 1).Make(rostertest.Removal(1))))
			}
			w.leap(0, 2*hourS)
			w.must(w.setTime(0))
			w.expectFleet(0, "new")
		})
	}
}

func TestALedgerThatHadASatelliteTwiceOpensAfterItsUpgrade(t *testing.T) {
	w := justAdded(t)
	n, phantom, start := w.nations[0], w.firstAdded()+1, w.now+hourS
	var err error
	n.Ledger, err = ledger.Load(n.Charter(), 0, n.store) // as ledger 42 did
	w.must(err)
	replan := &msg.Replan{Hour: start / hourS, Satellite: phantom, Contacts: []*msg.Contact{{Satellite: phantom, Start: start, End: start + 200}}}
	results := n.Apply(n.store, &ledger.Batch{Now: w.now, Commands: []*ledger.Command{
		{Does: &ledger.Command_Replans{Replans: &msg.Replans{Replans: []*msg.Replan{replan}}}},
		{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: &ledger.Request{Id: "a", Satellite: phantom, DurationS: 1}}}},
		{Does: &ledger.Command_Give{Give: &ledger.Give{Id: "gift", Receiver: 1, Satellite: phantom, Hour: start/hourS + 9, EnergyJ: 1}}},
		{Does: &ledger.Command_Close{Close: &flight.Close{Subject: phantom, Start: start + 20*hourS}}},
	}}).Results
	granted := results[1].Order
	if granted.GetStart() == 0 || results[2].Deed == nil || results[3].Err != nil {
		t.Fatalf("the results are %v", results)
	}
	totals := ledger.ReadTotals(n.store)
	totals.Version = 42
	n.store.Set([]byte("T"), msg.Encode(totals))

	ledger.Migrate(w.charter, 0, n.store)
	w.restore(0, n.store)
	w.expectFleet(0, "new")
	w.wait(w.now + 25*hourS) // when all that is in force is published again
	w.expectStanding(granted, msg.State_EXPIRED, msg.Reason_NO_PASS)
}

func TestAClosureAtATimeThatIsAheadErasesNoOther(t *testing.T) {
	w := fourUpgraded(t)
	closeDay := func(day int64) {
		w.must(w.close(0, &flight.Close{Start: w.start + day*24*hourS, End: w.start + (day*24+1)*hourS}))
	}
	closeDay(1)
	w.leap(0, 3*24*hourS)
	closeDay(5)
	closeDay(6)
	w.must(w.reopen(0, &flight.Reopen{At: w.start + 6*24*hourS}))
	w.must(w.setTime(0))
	if standing := w.nations[0].Closures(msg.Closures_BLACKOUTS); len(standing) != 2 {
		t.Errorf("the blackouts are %v", standing)
	}
}
