package control_test

import (
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// delivered is the ask's way, the plea's, the delivery's, and a few commits.
const delivered = 3*roundTrip/2 + 10*commitTime

func TestALoanTakesThreeCrossingsAndNoLog(t *testing.T) {
	for _, nations := range []int{2, 7, many} {
		a := newAccordOf(t, nations)
		for _, n := range a.leaders {
			n.keeps = true
		}
		if d := a.order(0, a.beyondShare(1)); !d.granted() || d.waited > delivered || a.asks != 1 {
			t.Errorf("among %d, after %v and %d asks, the order is %v", nations, d.waited, a.asks, d.Order)
		}
	}
}

func TestALoanDoesNotWaitForTheLogToBringTheDeedBeforeIt(t *testing.T) {
	a := newAccordOf(t, 7)
	a.leaders[1].keeps = true
	free := a.freeTime(1)
	first := a.send(2, false, a.requestFor(free[1].Start, 5))[0]
	a.run(roundTrip / 4)
	if d := a.order(0, a.requestFor(free[len(free)-1].Start, 5)); !first.granted() || !d.granted() || d.waited > delivered {
		t.Errorf("after %v, the order is %v", d.waited, d.Order)
	}
}

func TestTheLoserOfARaceAsksAgainAfterOneRoundTrip(t *testing.T) {
	a := newAccordOf(t, 7)
	run := a.freeTime(1)[3]
	a.send(2, false, a.requestFor(run.Start, run.Len()))
	a.run(roundTrip / 4)
	r := a.requestFor(run.Start, 5)
	if r.NotAfter = run.End + 5; a.freeTime(0).Covers(escrow.Run{Start: run.End, End: run.End + 5}) {
		t.Fatal("the next block is the borrower's own")
	}
	if d := a.order(0, r); !d.granted() || d.waited < roundTrip+roundTrip || d.waited > roundTrip+delivered {
		t.Errorf("after %v, the order is %v", d.waited, d.Order)
	}
}

func TestALoanIsMadeOnceWhoeverIsAReleaseBehind(t *testing.T) {
	for name, c := range map[string]struct {
		behind []int
		keeps  bool
		within time.Duration
	}{
		"the borrower":                     {[]int{0}, true, oneLoan},
		"the lender":                       {[]int{1}, true, oneLoan},
		"two witnesses":                    {[]int{2, 3}, true, delivered},
		"most witnesses":                   {[]int{2, 3, 4, 5}, false, oneLoan},
		"most witnesses, and no log comes": {[]int{2, 3, 4, 5}, true, 500 * time.Millisecond},
	} {
		a := newAccordOf(t, 7)
		for i := 2; i < 7; i++ {
			a.bar(i)
		}
		for _, i := range c.behind {
			a.leaders[i].behind = true
		}
		a.leaders[1].keeps = c.keeps
		d := a.order(0, a.beyondShare(1))
		if deeds := a.Nations[1].Ledger.LastDeed(1); !d.granted() || d.waited > c.within || deeds != 1 || c.behind[0] < 2 && a.deliveries > 0 {
			t.Errorf("%s: after %v, %d deeds and %d deliveries, the order is %v", name, d.waited, deeds, a.deliveries, d.Order)
		}
	}
}

func TestAnOrderTurnsFromALenderThatSignsButNeverPleads(t *testing.T) {
	a := newAccordOf(t, 7)
	for i := 3; i < 7; i++ {
		a.bar(i)
	}
	a.Submit(2, a.Request(5, 1)) // so the liar has most
	lied := false
	a.leaders[1].answers = func(*msg.Ask) *msg.Answer {
		lied = true
		deed := &msg.Deed{Id: &msg.DeedID{Giver: 1, Mandate: 1, Number: 1}, Hour: a.Slot.Hour, EnergyJ: 100, Loan: true}
		return &msg.Answer{Promised: []*msg.Signed{msg.Accord(a.Charter.Fingerprint()).Sign(a.Keys.Nations[1], deed)}, Spare: []*msg.Spare{{LastDeed: 1}}}
	}
	if d := a.order(0, a.beyondShare(1)); !lied || !d.granted() || d.waited > 1200*time.Millisecond {
		t.Errorf("after %v, the order is %v", d.waited, d.Order)
	}
}

func TestADeliveryCountsOnlyWithItsOwnWitnesssSignatureForThatGiver(t *testing.T) {
	a := newAccordOf(t, 9)
	panel, body := a.Nations[0].Ledger.Mandates().Panel(1), msg.Encode(&msg.Deed{Id: &msg.DeedID{Giver: 1, Mandate: 1, Number: 1}})
	others := msg.Encode(&msg.Deed{Id: &msg.DeedID{Giver: 5, Mandate: 1, Number: 1}})
	for name, c := range map[string]struct {
		caller, signer int
		body           []byte
		good           int
	}{"good": {2, 2, body, 1}, "another's signature": {2, 3, body, 0}, "no witness": {8, 8, body, 0}, "another giver's deed": {2, 2, others, 0}} {
		delivery := &msg.Delivery{Giver: 1, Deeds: []*msg.Signed{{Body: c.body, Signature: panel.Countersign(a.Keys.Nations[c.signer], c.body)}, nil}}
		if got := control.OpenDelivery(panel, c.caller, delivery); len(got.Deeds) != c.good {
			t.Errorf("%s: %d deeds were taken", name, len(got.Deeds))
		}
	}
}

func TestAPlanThatComesInManyCommitsMakesOneAskOfEachLender(t *testing.T) {
	a := newAccordOf(t, 7)
	var desks []*desk
	for block := 1; block <= 10; block++ {
		for lender := 1; lender < 7; lender++ {
			desks = append(desks, a.send(0, false, a.requestFor(a.freeTime(lender)[block].Start, 5))...)
		}
		a.run(commitTime)
	}
	a.await(desks...)
	if last := desks[len(desks)-1]; a.asks != 6 || !last.granted() || last.waited > delivered {
		t.Errorf("after %d asks and %v, the last order is %v", a.asks, last.waited, last.Order)
	}
}

func TestAPlansOrdersShareTheirDeeds(t *testing.T) {
	a := newSettledAccord(t, 7)
	var plan []*ledger.Request
	for block := 1; block <= 10; block++ {
		plan = append(plan, a.fromLender(block), a.requestFor(a.freeTime(2)[block].Start, 5))
	}
	desks := a.send(0, false, plan...)
	a.await(desks...)
	for i, d := range desks {
		if !d.granted() || d.waited > delivered {
			t.Fatalf("after %v, order %d is %v", d.waited, i, d.Order)
		}
	}
	bodies := 0
	for _, command := range slices.Concat(a.leaders[0].commits...) {
		bodies += len(command.GetFetched().GetDeeds())
	}
	if a.expectAtRest(); bodies != 2 {
		t.Errorf("two deeds were proposed %d times in all", bodies)
	}
}

func TestAStalledDeedStopsOnlyItsOwnSlotsLoans(t *testing.T) {
	a := newSettledAccord(t, 7)
	a.shunned = map[escrow.Slot]bool{a.Slot: true}
	a.run(3 * time.Second)
	for block, within := range []time.Duration{control.StalledAfter + time.Second, oneTrip} {
		d := a.order(0, a.fromLender(10+10*block))
		if !d.Order.Retryable() || d.Order.Reason != msg.Reason_WITNESSES_UNREACHABLE || !slices.Equal(d.Order.Missing.Unwitnessed, []int32{1}) || d.waited > within {
			t.Errorf("after %v, order %d is %v", d.waited, block, d.Order)
		}
		a.leaders[1].restart() // only the lender's ledger then knows of the stall
	}
	if pending := len(a.leaders[1].ledger.Pending()); pending != 1 {
		t.Errorf("%d deeds are stranded, and not just the first", pending)
	}
	a.Slot.Hour++
	if d := a.order(0, a.fromLender(1)); !d.granted() || d.waited > delivered {
		t.Errorf("after %v, an order for the next hour is %v", d.waited, d.Order)
	}
}

func TestAnAskIsNotedBeforeItsDeedSharesTheGrantsCommit(t *testing.T) {
	a := newSettledAccord(t, 7)
	a.order(0, a.fromLender(1))
	commits := a.leaders[0].commits
	note, grant := commits[len(commits)-2], commits[len(commits)-1]
	if len(note) != 1 || note[0].GetAsked() == nil || len(grant) != 2 || grant[0].GetFetched() == nil || grant[1].GetDecide() == nil {
		t.Errorf("the last commits are %v and %v", note, grant)
	}
}

// The last release's asks are held for their deeds. This one's slot stalls meanwhile, behind another borrower's deed.
func TestNoRefusalIsFinalForSecondsWhoseLoanHasJustStalled(t *testing.T) {
	a := newSettledAccord(t, 7)
	a.shunned = map[escrow.Slot]bool{a.Slot: true}
	a.run(3 * time.Second)
	a.send(3, false, a.fromLender(10))
	a.run(control.StalledAfter - 200*time.Millisecond)
	a.leaders[0].behind = true
	if d := a.order(0, a.fromLender(20)); !d.Order.Retryable() || len(a.leaders[1].ledger.Pending()) != 2 {
		t.Errorf("with %d deeds pending, the order is %v", len(a.leaders[1].ledger.Pending()), d.Order)
	}
}

// The witnesses deliver nothing, and the lender's log doesn't come.
func TestAReminderDoesNotWaitOutARoundTripThatACutHasInflated(t *testing.T) {
	a := newAccordOf(t, 4)
	a.leaders[1].keeps, a.leaders[2].behind, a.leaders[3].behind = true, true, true
	a.Partners[1].RoundTrip = time.Second
	d := a.send(0, false, a.fromLender(1))[0]
	a.run(2 * roundTrip)
	a.Partners[1].RoundTrip = roundTrip
	if a.await(d); !d.granted() || d.waited > 500*time.Millisecond {
		t.Errorf("after %v, the order is %v", d.waited, d.Order)
	}
}

func TestAnOrderForSecondsInTheNationsOwnStalledGiftIsToldSoAtOnce(t *testing.T) {
	a := newAccordOf(t, 4)
	a.leaders[2].silent, a.leaders[3].silent = true, true // though they seem to be up, like witnesses that have voted against it
	start := a.freeTime(0)[1].Start
	a.leaders[0].commit(&ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Receiver: 1, Hour: a.Slot.Hour, Time: []*msg.Span{{Start: start, End: start + 10}}}}})
	if a.run(8 * time.Second); !a.leaders[0].ledger.Stalled(a.Slot) {
		t.Fatal("the gift has not stalled")
	}
	d := a.order(0, a.requestFor(start, 10))
	if !d.Order.Retryable() || !slices.Equal(d.Order.Missing.Unwitnessed, []int32{0}) || d.waited > time.Second {
		t.Errorf("after %v and %d asks, the order is %v", d.waited, a.leaders[0].asks, d.Order)
	}
}
