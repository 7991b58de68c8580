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
	for nation := 2; nation < len(a.nations); nation++ {
		a.submit(nation, a.request(1, shareJ))
	}
	for range 20 {
		a.submit(1, a.request(5, 1000))
	}
	for range 36 {
		a.submit(0, a.request(5, 1000))
	}
	a.lookAhead(0)
	r := a.request(5, a.freeJ(0)+a.freeJ(1))
	if a.deliver(0, a.asksFor(0, r)); !a.submit(0, r) {
		t.Errorf("it was refused, and the lender has %d J free", a.freeJ(1))
	}
}

func TestARoundTurnsToOthersWhenALenderGivesTooLittle(t *testing.T) {
	a := newAccord(t)
	r, view := a.request(5, shareJ*3/2), a.nations[0].View
	view.Declined = lending.NewDeclined()
	const generous = 6
	for range a.nations {
		round := lending.NewRound(view)
		round.Add(view.Ledger.Shortfalls(r, nil))
		for lender, ask := range round.Asks() {
			seen := view.Before(lender, ask)
			if lender == generous {
				a.deliver(0, map[int]*msg.Ask{lender: ask})
			} else {
				a.give(lender, []*ledger.Give{{Hour: a.slot.Hour, EnergyJ: 1}})
			}
			if short := view.Weigh(lender, ask, seen); short == (lender == generous) {
				t.Errorf("nation %d is said to have given too little: %t", lender, short)
			}
		}
	}
	if !a.submit(0, r) {
		t.Error("it never got to the one partner that lends")
	}
}

// The lender has only a little above its floor. It can't spare a whole lot, or the seconds around the window.
func TestTheFloorWithholdsTheExtrasBeforeWhatAnOrderNeeds(t *testing.T) {
	a := newAccordOf(t, 2)
	share, hour := a.charter.Share(0, 1), escrow.Hour(a.slot.Hour)
	for satellite := range int32(len(a.charter.Satellites)) {
		energyJ := share.EnergyJ
		if satellite == 0 {
			continue
		}
		for ; energyJ > 1000; energyJ /= 2 {
			a.give(1, []*ledger.Give{{Satellite: satellite, Hour: a.slot.Hour, EnergyJ: energyJ / 2, Time: []*msg.Span{{Start: hour.Start, End: hour.End}}, KeepFloor: true}})
		}
	}
	for beforeJ := int64(0); a.freeJ(1) != beforeJ; {
		beforeJ = a.freeJ(1)
		a.give(1, []*ledger.Give{{Hour: a.slot.Hour, EnergyJ: 4000, KeepFloor: true}})
	}
	a.nations[1].Memory = lending.NewMemory(a.charter)
	hadJ := a.freeJ(1)
	a.deliver(0, map[int]*msg.Ask{1: {Wants: []*msg.Want{{Hour: a.slot.Hour, EnergyJ: 1}}}})
	if lentJ := hadJ - a.freeJ(1); lentJ != 1 {
		t.Errorf("of %d J, it lent %d for an order that lacks 1", hadJ, lentJ)
	}
}

// crossing has nation 0 lend half its energy to nation 1, and then plan to ask for all that there is.
// The deed stays pending until the nation's next command.
func crossing(t *testing.T) (a *accord, view lending.View, r *ledger.Request, ask *msg.Ask) {
	a = newAccordOf(t, 2)
	r = a.request(5, a.freeJ(0)+a.freeJ(1))
	a.apply(0, &ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Receiver: 1, Hour: a.slot.Hour, EnergyJ: a.freeJ(0) / 2}}})
	view = a.nations[0].View
	view.Declined = lending.NewDeclined()
	return a, view, r, a.asksFor(0, r)[1]
}

// The lender answers before our deed has come. By the time that its loan is in, it has said that it has the deed.
func TestALenderIsAskedAgainIfOurLoanCrossedItsAnswer(t *testing.T) {
	a, view, r, ask := crossing(t)
	before := view.Before(1, ask)
	gifts, _ := a.nations[1].Answer(0, ask)
	a.do(0, &ledger.Command{Does: &ledger.Command_Publish{Publish: new(ledger.Publish)}})
	if a.give(1, gifts); !view.Weigh(1, ask, before) {
		t.Fatal("it gave what it did not have")
	}
	round := lending.NewRound(view)
	round.Add(view.Ledger.Shortfalls(r, nil))
	if a.deliver(0, round.Asks()); !a.submit(0, r) {
		t.Errorf("the order is refused, and the lender has %d J free", a.freeJ(1))
	}
}

func TestALendersLastAnswerWaitsForOurLoanToReachIt(t *testing.T) {
	_, view, r, ask := crossing(t)
	for len(view.Awaited(1, ask)) == 0 {
		view.Weigh(1, ask, view.Before(1, ask))
		if !view.WorthWaiting(view.Ledger.Shortfalls(r, nil)) {
			t.Fatal("the lender is given up while our deed is on its way")
		}
	}
}

// Nation 1 lends to nation 2 just before our ask comes, and borrows it back just after. No other nation has anything.
func TestWhatALenderHadPassedOnIsAskedForAgainOnceItIsBack(t *testing.T) {
	a := newAccordOf(t, 3)
	a.submit(2, a.request(1, a.freeJ(2)))
	r, view, allJ := a.request(5, a.freeJ(0)+1), a.nations[0].View, a.freeJ(1)
	view.Declined = lending.NewDeclined()
	ask := a.asksFor(0, r)[1]
	before := view.Before(1, ask)
	if a.give(1, []*ledger.Give{{Receiver: 2, Hour: a.slot.Hour, EnergyJ: allJ}}); !view.Weigh(1, ask, before) {
		t.Fatal("it gave what it did not have")
	}
	a.give(2, []*ledger.Give{{Receiver: 1, Hour: a.slot.Hour, EnergyJ: allJ}})
	if !view.WorthWaiting(view.Ledger.Shortfalls(r, nil)) {
		t.Errorf("the order is refused, and the lender has %d J free", a.freeJ(1))
	}
}

// Such a deed is never pleaded for, so it is never marked as stalled.
func TestNoBorrowerWaitsForADeedThatItsGiverCannotSign(t *testing.T) {
	a := newAccordOf(t, 3)
	lender, ask := a.nations[1], &msg.Ask{Wants: []*msg.Want{{Hour: a.slot.Hour}}}
	grant := func(mandate uint32, key []byte) {
		motion, certificate := &msg.Motion{Kind: msg.Motion_GRANT, Nation: 1, Mandate: mandate, Key: key}, new(msg.Certificate)
		for voter, key := range a.keys.Nations {
			certificate.Votes = append(certificate.Votes, msg.Accord(a.charter.Fingerprint()).Sign(key, &msg.Vote{Motion: motion, Voter: int32(voter)}))
		}
		a.apply(1, &ledger.Command{Does: &ledger.Command_Certificate{Certificate: certificate}})
	}
	hold := func(keys ...[]byte) {
		a.apply(1, &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{Keys: keys}}})
	}
	want := func(last uint64, when string) {
		if got := lender.LastGiven(ask); got != last {
			t.Errorf("%s, a borrower waits for deed %d, not %d", when, got, last)
		}
	}
	gift := &ledger.Give{Receiver: 2, Hour: a.slot.Hour, EnergyJ: 1}
	a.give(1, []*ledger.Give{gift})
	a.apply(1, &ledger.Command{Does: &ledger.Command_Give{Give: gift}})
	want(2, "while it can be signed")
	key := a.charter.Nations[2].Key // any that is not the lender's own
	grant(2, key)
	want(1, "without the key to plead with")
	hold(key)
	want(2, "with that key")
}

// The second deed is under a later mandate, whose key is there. But it comes after the first, and so is never pleaded for.
func TestNoBorrowerWaitsForADeedBehindOneThatCannotBeSigned(t *testing.T) {
	a := newAccordOf(t, 3)
	lost, kept := a.charter.Nations[0].Key, a.charter.Nations[2].Key // any that are not the lender's own
	hold := func(keys ...[]byte) {
		a.apply(1, &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{Keys: keys}}})
	}
	for i, key := range [][]byte{lost, kept} {
		motion, certificate := &msg.Motion{Kind: msg.Motion_GRANT, Nation: 1, Mandate: uint32(2 + i), Key: key, Continues: []uint32{1}}, new(msg.Certificate)
		for voter, key := range a.keys.Nations {
			certificate.Votes = append(certificate.Votes, msg.Accord(a.charter.Fingerprint()).Sign(key, &msg.Vote{Motion: motion, Voter: int32(voter)}))
		}
		a.apply(1, &ledger.Command{Does: &ledger.Command_Certificate{Certificate: certificate}})
		hold(lost, kept)
		a.apply(1, &ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Receiver: 2, Hour: a.slot.Hour, EnergyJ: 1}}})
	}
	ask := &msg.Ask{Wants: []*msg.Want{{Hour: a.slot.Hour}}}
	if got := a.nations[1].LastGiven(ask); got != 2 {
		t.Errorf("with both keys, a borrower waits for deed %d, not 2", got)
	}
	hold(kept)
	if got := a.nations[1].LastGiven(ask); got != 0 {
		t.Errorf("without the first deed's key, a borrower waits for deed %d", got)
	}
}
