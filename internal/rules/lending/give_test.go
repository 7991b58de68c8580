package lending_test

import (
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/world/msg"
)

// Nation 1 alone has anything left. It expects to need it all, and has said so.
func TestAWaitingOrderOutranksALendersForecast(t *testing.T) {
	a := newAccord(t)
	for nation := 2; nation < len(a.Nations); nation++ {
		a.Submit(nation, a.Request(1, shareJ))
	}
	for range 20 {
		a.Submit(1, a.Request(5, 1000))
	}
	for range 36 {
		a.Submit(0, a.Request(5, 1000))
	}
	a.lookAhead(0)
	r := a.Request(5, a.FreeJ(0)+a.FreeJ(1))
	if a.deliver(0, a.asksFor(0, r)); !a.Submit(0, r) {
		t.Errorf("it was refused, and the lender has %d J free", a.FreeJ(1))
	}
}

// The lender has only a little above its floor. It can't spare a whole lot, or the seconds around the window.
func TestTheFloorWithholdsTheExtrasBeforeWhatAnOrderNeeds(t *testing.T) {
	a := newAccordOf(t, 2)
	share, hour := a.Charter.Share(0, 1), escrow.Hour(a.Slot.Hour)
	for satellite := range int32(len(a.Charter.Satellites)) {
		energyJ := share.EnergyJ
		if satellite == 0 {
			continue
		}
		for ; energyJ > 1000; energyJ /= 2 {
			a.Give(1, []*ledger.Give{{Satellite: satellite, Hour: a.Slot.Hour, EnergyJ: energyJ / 2, Time: []*msg.Span{{Start: hour.Start, End: hour.End}}, KeepFloor: true}})
		}
	}
	for beforeJ := int64(0); a.FreeJ(1) != beforeJ; {
		beforeJ = a.FreeJ(1)
		a.Give(1, []*ledger.Give{{Hour: a.Slot.Hour, EnergyJ: 4000, KeepFloor: true}})
	}
	a.Nations[1].Memory = lending.NewMemory(a.Charter)
	hadJ := a.FreeJ(1)
	a.deliver(0, map[int]*msg.Ask{1: {Wants: []*msg.Want{{Hour: a.Slot.Hour, EnergyJ: 1}}}})
	if lentJ := hadJ - a.FreeJ(1); lentJ != 1 {
		t.Errorf("of %d J, it lent %d for an order that lacks 1", hadJ, lentJ)
	}
}

// Such a deed is never pleaded for, so it is never marked as stalled.
func TestNoBorrowerWaitsForADeedThatItsGiverCannotSign(t *testing.T) {
	a := newAccordOf(t, 3)
	lender := a.Nations[1]
	grant := func(mandate uint32, key []byte) {
		motion, certificate := &msg.Motion{Kind: msg.Motion_GRANT, Nation: 1, Mandate: mandate, Key: key}, new(msg.Certificate)
		for voter, key := range a.Keys.Nations {
			certificate.Votes = append(certificate.Votes, msg.Accord(a.Charter.Fingerprint()).Sign(key, &msg.Vote{Motion: motion, Voter: int32(voter)}))
		}
		a.Apply(1, &ledger.Command{Does: &ledger.Command_Certificate{Certificate: certificate}})
	}
	hold := func(keys ...[]byte) {
		a.Apply(1, &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{Keys: keys}}})
	}
	want := func(last uint64, when string) {
		if got := lender.LastGiven(a.Slot); got != last {
			t.Errorf("%s, a borrower waits for deed %d, not %d", when, got, last)
		}
	}
	gift := &ledger.Give{Receiver: 2, Hour: a.Slot.Hour, EnergyJ: 1}
	a.Give(1, []*ledger.Give{gift})
	a.Apply(1, &ledger.Command{Does: &ledger.Command_Give{Give: gift}})
	want(2, "while it can be signed")
	key := a.Charter.Nations[2].Key // any that is not the lender's own
	grant(2, key)
	want(1, "without the key to plead with")
	hold(key)
	want(2, "with that key")
}

// The second deed is under a later mandate, whose key is there. But it comes after the first, and so is never pleaded for.
func TestNoBorrowerWaitsForADeedBehindOneThatCannotBeSigned(t *testing.T) {
	a := newAccordOf(t, 3)
	lost, kept := a.Charter.Nations[0].Key, a.Charter.Nations[2].Key // any that are not the lender's own
	hold := func(keys ...[]byte) {
		a.Apply(1, &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{Keys: keys}}})
	}
	for i, key := range [][]byte{lost, kept} {
		motion, certificate := &msg.Motion{Kind: msg.Motion_GRANT, Nation: 1, Mandate: uint32(2 + i), Key: key, Continues: []uint32{1}}, new(msg.Certificate)
		for voter, key := range a.Keys.Nations {
			certificate.Votes = append(certificate.Votes, msg.Accord(a.Charter.Fingerprint()).Sign(key, &msg.Vote{Motion: motion, Voter: int32(voter)}))
		}
		a.Apply(1, &ledger.Command{Does: &ledger.Command_Certificate{Certificate: certificate}})
		hold(lost, kept)
		a.Apply(1, &ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Receiver: 2, Hour: a.Slot.Hour, EnergyJ: 1}}})
	}
	if got := a.Nations[1].LastGiven(a.Slot); got != 2 {
		t.Errorf("with both keys, a borrower waits for deed %d, not 2", got)
	}
	hold(kept)
	if got := a.Nations[1].LastGiven(a.Slot); got != 0 {
		t.Errorf("without the first deed's key, a borrower waits for deed %d", got)
	}
}

func TestAReceiversWordIsNotFirmWhileOurStalledDeedMayReachIt(t *testing.T) {
	a := newAccordOf(t, 3)
	a.Apply(1, &ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Receiver: 2, Hour: a.Slot.Hour, EnergyJ: 1}}})
	a.Apply(1, &ledger.Command{Does: &ledger.Command_Publish{Publish: &ledger.Publish{Stalled: []uint64{1}}}})
	giver, from := a.Nations[1], lending.Source{Lender: 2, Slot: a.Slot}
	if stalled, standing := giver.Ledger.Stalled(a.Slot), giver.Standing(from, lending.NewQuote(new(msg.Spare), a.Slot.Hour)); !stalled || standing == lending.Firm {
		t.Errorf("that the deed is stalled is %v, and the receiver's word is %v", stalled, standing)
	}
}
