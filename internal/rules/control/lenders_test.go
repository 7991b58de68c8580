package control_test

import (
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

func TestAnOrderThatWaitsOnASilentLenderIsToldSoWithinTwoSeconds(t *testing.T) {
	a := newAccordOf(t, 7)
	r := a.requestFor(a.freeTime(1)[3].Start, 5)
	a.cutOff(1)
	if d := a.order(0, r); !slices.Equal(d.Order.Missing.GetPartners(), []int32{1}) || d.waited > 2*time.Second {
		t.Fatalf("after %v, the order is %v", d.waited, d.Order)
	}
	a.heal(1)
	again := r.From(0)
	if again.Attempt++; !a.order(0, again).granted() {
		t.Error("the next attempt fails too")
	}
}

func TestALenderThatIsSilentForAMomentStillLends(t *testing.T) {
	a := newAccordOf(t, 2)
	for range 20 {
		a.cutOff(1)
		a.after(1400*time.Millisecond, func() { a.heal(1) })
		if d := a.order(0, a.beyondShare(1)); !d.granted() {
			t.Fatalf("the order is %v", d.Order)
		}
		a.Slot.Hour++
		a.run(3 * time.Second)
	}
}

// It may have cancelled the order since.
func TestASilentPartnersOldClaimIsNoReasonForAFinalRefusal(t *testing.T) {
	a := newAccordOf(t, 2)
	a.Submit(1, a.Request(1, a.FreeJ(1)))
	if a.Away(1); !a.order(0, a.beyondShare(1)).Order.Retryable() {
		t.Error("the refusal is final")
	}
	if d := a.order(0, a.beyondShare(a.FreeJ(0)+1)); d.Order.Retryable() {
		t.Errorf("an order for more than the satellite has is %v", d.Order)
	}
}

func TestALenderIsAskedWhileTheMirrorOfItIsNotCurrent(t *testing.T) {
	a := newAccordOf(t, 2)
	claim := a.Request(1, a.FreeJ(1))
	a.Submit(1, claim)
	a.Apply(1, &ledger.Command{Does: &ledger.Command_Cancel{Cancel: claim.Id}})
	a.leaders[1].keeps, a.Partners[1].Mirror = true, health.Unknown
	if d := a.order(0, a.beyondShare(1)); !d.granted() {
		t.Errorf("the order is %v", d.Order)
	}
}

// Among three nations a deed needs both witnesses. Only nation 1 would lend.
func TestALenderThatLacksItsWitnessesSaysSoWithinTwoSecondsAndDebitsNoMore(t *testing.T) {
	a := newAccordOf(t, 3)
	a.bar(2)
	a.cutOff(2)
	var desks []*desk
	debited := uint64(0)
	for ; a.wall < 5*time.Second; a.run(100 * time.Millisecond) {
		desks = append(desks, a.send(0, false, a.beyondShare(1))...)
		if a.Slot.Hour++; a.wall <= time.Second {
			debited = a.Nations[1].Ledger.LastDeed(1)
		}
	}
	a.await(desks...)
	for _, d := range desks {
		if !slices.Equal(d.Order.Missing.GetUnwitnessed(), []int32{1}) || d.waited > 2*time.Second || d.sent > 2*time.Second && d.waited > oneLoan {
			t.Fatalf("after %v, the order that came %v into the cut is %v", d.waited, d.sent, d.Order)
		}
	}
	if more := a.Nations[1].Ledger.LastDeed(1) - debited; more > 0 {
		t.Errorf("it debited %d deeds more than a second into the cut", more)
	}
}

// The lender debits the very seconds before it knows of the cut, so it has nothing left that is worth another ask.
func TestAnOrderWhoseLoanIsCaughtByACutIsToldOfTheWitnessesWithinTwoSeconds(t *testing.T) {
	a := newAccordOf(t, 3)
	r := a.requestFor(a.freeTime(1)[3].Start, 5)
	a.cutOff(2)
	if d := a.order(0, r); d.Order.Reason != msg.Reason_WITNESSES_UNREACHABLE || d.waited > 2*time.Second {
		t.Errorf("after %v, the order is %v", d.waited, d.Order)
	}
}

// Its disks may be put back, or it may begin a new life.
func TestAHaltedLendersAnswerIsNoReasonForAFinalRefusal(t *testing.T) {
	a := newAccordOf(t, 2)
	r, lender := a.requestFor(a.freeTime(1)[3].Start, 5), a.Nations[1]
	if err := ledger.MarkRestored(lender.Store); err != nil {
		t.Fatal(err)
	}
	halted, err := ledger.Load(a.Charter, 1, lender.Store)
	if err != nil {
		t.Fatal(err)
	}
	lender.Ledger, a.leaders[1].ledger = halted, halted
	a.after(health.PartnerBeat, func() { a.Away(1) })
	if d := a.order(0, r); !slices.Equal(d.Order.Missing.GetPartners(), []int32{1}) || d.waited > time.Second {
		t.Errorf("after %v, the order is %v", d.waited, d.Order)
	}
}

// The lender has just been reinstated, and no witness has testified yet.
func TestALenderWhoseHourMayYetBeClearedIsNoReasonForAFinalRefusal(t *testing.T) {
	a := newAccordOf(t, 2)
	r := a.requestFor(a.freeTime(1)[3].Start, 5)
	grant, certificate := &msg.Motion{Kind: msg.Motion_GRANT, Nation: 1, Mandate: 2, Key: a.Charter.Nations[1].Key}, new(msg.Certificate)
	for voter, key := range a.Keys.Nations {
		certificate.Votes = append(certificate.Votes, msg.Accord(a.Charter.Fingerprint()).Sign(key, &msg.Vote{Motion: grant, Voter: int32(voter)}))
	}
	a.Apply(1, &ledger.Command{Does: &ledger.Command_Certificate{Certificate: certificate}})
	if d := a.order(0, r); !slices.Equal(d.Order.Missing.GetUnwitnessed(), []int32{1}) || d.waited > oneLoan {
		t.Errorf("after %v, the order is %v", d.waited, d.Order)
	}
}

func TestALenderWhoseTimeIsAheadIsNoReasonForAFinalRefusal(t *testing.T) {
	for _, pastS := range []int64{-30, 60, 24 * 3600} {
		a := newAccordOf(t, 2)
		r := a.requestFor(a.freeTime(1)[3].Start, 5)
		a.leaders[1].aheadS = r.NotAfter + pastS - a.Now
		a.leaders[1].commit(&ledger.Command{Does: &ledger.Command_Publish{Publish: new(ledger.Publish)}})
		if d := a.order(0, r); !d.granted() && !d.Order.Retryable() || d.waited > 11*time.Second {
			t.Errorf("%d s past the window: after %v, the order is %v", pastS, d.waited, d.Order)
		}
	}
}

func TestAQueuedOrderHoldsUpNoOtherWhileLendersGiveNothing(t *testing.T) {
	for _, answer := range []*msg.Answer{{Unwitnessed: true}, {}} {
		a := newAccordOf(t, 3)
		for _, lender := range a.leaders[1:] {
			lender.answers = func(*msg.Ask) *msg.Answer { return answer }
		}
		wide := func(queue bool) *ledger.Request {
			r := a.beyondShare(1)
			r.NotAfter, r.Queue = 0, queue
			return r
		}
		alone := a.order(0, wide(false))
		if alone.waited > 4*roundTrip || alone.Order.Retryable() != answer.Unwitnessed || answer.Unwitnessed && a.asks > 2 {
			t.Errorf("after %v and %d answers {%v}, the order is %v", alone.waited, a.asks, answer, alone.Order)
		}
		a.order(0, wide(true))
		a.run(20 * time.Second)
		if behind := a.order(0, wide(false)); behind.waited > 4*roundTrip {
			t.Errorf("with one order queued, another waits %v for the answers {%v}", behind.waited, answer)
		}
	}
}

func TestAnOrderTurnsToOthersWhenLendersGiveTooLittle(t *testing.T) {
	for name, spare := range map[string]*msg.Spare{
		"no":            nil,
		"has plenty":    {EnergyJ: 1 << 60},
		"later":         {Later: true},
		"is on its way": {LastDeed: 1 << 60},
	} {
		for _, generous := range []int{6, -1} {
			a := newAccordOf(t, 7)
			for _, lender := range a.leaders[1:] {
				if lender.index != generous {
					lender.answers = func(ask *msg.Ask) *msg.Answer {
						return &msg.Answer{Spare: slices.Repeat([]*msg.Spare{spare}, len(ask.Wants))}
					}
				}
			}
			d := a.order(0, a.beyondShare(a.FreeJ(0)/2))
			if generous > 0 && (!d.granted() || d.waited > 2*time.Second) || d.waited > 11*time.Second || generous < 0 && d.Order.Retryable() != (spare != nil) {
				t.Errorf("%s: after %v, the order is %v", name, d.waited, d.Order)
			}
		}
	}
}

// The lender answers before our deed has reached it.
func TestALenderIsAskedAgainIfOurLoanCrossedItsAnswer(t *testing.T) {
	for _, lag := range []time.Duration{0, 3 * time.Second} {
		a := newAccordOf(t, 2)
		r := a.beyondShare(a.FreeJ(1))
		a.leaders[0].lag = lag
		a.Apply(0, &ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Receiver: 1, Hour: a.Slot.Hour, EnergyJ: a.FreeJ(0) / 2}}})
		if d := a.order(0, r); !d.granted() {
			t.Errorf("the order is %v, and the lender has %d J free", d.Order, a.FreeJ(1))
		}
	}
}

// Nation 1 lends to nation 2 just before our ask comes, and has it back just after. No other nation has anything.
func TestWhatALenderHadPassedOnIsAskedForAgainOnceItIsBack(t *testing.T) {
	a := newAccordOf(t, 3)
	a.Submit(2, a.Request(1, a.FreeJ(2)))
	allJ := a.FreeJ(1)
	a.after(roundTrip/4, func() { a.Give(1, []*ledger.Give{{Receiver: 2, Hour: a.Slot.Hour, EnergyJ: allJ}}) })
	a.after(roundTrip*3/4, func() { a.Give(2, []*ledger.Give{{Receiver: 1, Hour: a.Slot.Hour, EnergyJ: allJ}}) })
	if d := a.order(0, a.beyondShare(1)); !d.granted() {
		t.Errorf("the order is %v, and the lender has %d J free", d.Order, a.FreeJ(1))
	}
}

// The answer names a deed that reaches us only later. To weigh it now would be to take it for a no.
func TestAnOrderWaitsForADeedThatItsLenderHasNamed(t *testing.T) {
	a := newAccordOf(t, 2)
	a.leaders[1].answers = func(*msg.Ask) *msg.Answer { return &msg.Answer{Spare: []*msg.Spare{{LastDeed: 1}}} }
	a.after(6*time.Second, func() { a.Give(1, []*ledger.Give{{Hour: a.Slot.Hour, EnergyJ: 1}}) })
	if d := a.order(0, a.beyondShare(1)); !d.granted() || a.asks != 1 {
		t.Errorf("after %d asks, the order is %v", a.asks, d.Order)
	}
}

// The lender's deed has come, but not its earlier one, which that rests on.
func TestAnAskIsNotSettledWhileItsLoanWaitsForAnotherDeed(t *testing.T) {
	a := newAccordOf(t, 2)
	lender := a.leaders[1]
	gift := &ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Hour: a.Slot.Hour, EnergyJ: 1}}}
	lender.keeps = true
	lender.commit(gift, gift)
	a.run(oneLoan)
	lender.answers = func(*msg.Ask) *msg.Answer {
		return &msg.Answer{Deeds: lender.ledger.DeedsFor(0, 0, &msg.DeedsHeld{Hour: a.Slot.Hour})[1:], Spare: []*msg.Spare{{LastDeed: 2}}}
	}
	a.after(4*time.Second, func() { a.Spread(1) })
	if d := a.order(0, a.beyondShare(1)); !d.granted() {
		t.Errorf("the order is %v", d.Order)
	}
}

func FuzzAnyAnswerLeavesAnOrderToAnHonestLender(f *testing.F) {
	f.Add(msg.Encode(&msg.Answer{Deeds: []*msg.Signed{{Body: []byte{1}}}, Spare: []*msg.Spare{{EnergyJ: -1, Credits: 1 << 31}, {}}}))
	f.Add(msg.Encode(&msg.Answer{Spare: []*msg.Spare{{
		EnergyJ: 1 << 62, Time: []*msg.Span{{Start: -1 << 62, End: 1 << 62}}, Floor: &msg.Floor{Kept: []*msg.Span{{End: 1 << 62}}, Windows: []int64{-1 << 63}},
	}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		answer := new(msg.Answer)
		if answer.UnmarshalVT(data) != nil {
			return
		}
		a := newAccordOf(t, 3)
		a.leaders[1].answers = func(*msg.Ask) *msg.Answer { return answer }
		a.Submit(2, a.Request(1, 1))
		exact, wide := a.requestFor(a.freeTime(1)[3].Start, 5), a.beyondShare(1)
		if granted := a.settle(exact, wide); granted[exact] || !granted[wide] {
			t.Errorf("the order that needs the liar is granted: %t, and the other: %t", granted[exact], granted[wide])
		}
	})
}

func TestALenderThatNeverSettlesHoldsUpRefusalsForLongOnlyPartOfTheTime(t *testing.T) {
	const length = 10 * time.Minute
	a, long := newAccordOf(t, 2), time.Duration(0)
	a.leaders[1].answers = func(*msg.Ask) *msg.Answer { return &msg.Answer{Spare: []*msg.Spare{{Later: true}}} }
	for a.wall < length {
		if d := a.order(0, a.beyondShare(1)); !d.Order.Retryable() {
			t.Fatalf("the order is %v", d.Order)
		} else if d.waited > 3*time.Second {
			long += d.waited
		}
	}
	if long == 0 || long > length/5 {
		t.Errorf("waits of over three seconds took %v of ten minutes", long)
	}
}

// The lender's heartbeats come, and its answers never do.
func TestEachOrderWaitsForASlowLenderButNotForEver(t *testing.T) {
	const slow = 3 * time.Second
	a := newAccordOf(t, 2)
	a.leaders[1].silent, a.Partners[1].RoundTrip = true, slow
	for range 5 {
		if d := a.order(0, a.beyondShare(1)); !d.Order.Retryable() || d.waited < 4*slow || d.waited > 4*slow+11*time.Second {
			t.Fatalf("after %v, the order is %v", d.waited, d.Order)
		}
	}
}

func TestAQueuedOrdersReasonFollowsItsLender(t *testing.T) {
	a := newAccordOf(t, 2)
	a.Submit(1, a.Request(1, a.FreeJ(1)))
	r := a.beyondShare(1)
	r.Queue = true
	expect := func(reason msg.Reason) {
		t.Helper()
		if a.run(2 * time.Second); a.order(0, r).Order.Reason != reason {
			t.Errorf("the order is %v", a.order(0, r).Order)
		}
	}
	expect(msg.Reason_NO_ENERGY)
	a.Away(1)
	expect(msg.Reason_PARTNER_UNREACHABLE)
	a.heal(1)
	expect(msg.Reason_NO_ENERGY)
}

// The lender has had a gift for that hour, and we have yet to hear that it bars us.
func TestALenderThatWouldLendNothingIsBelievedAtOnce(t *testing.T) {
	a := newAccordOf(t, 2)
	a.Give(0, []*ledger.Give{{Receiver: 1, Hour: a.Slot.Hour, EnergyJ: 1}})
	a.Apply(1, &ledger.Command{Does: &ledger.Command_Policy{Policy: &ledger.Policy{RefusedPartners: []int32{0}, RetentionS: ledger.DefaultPolicy().RetentionS}}})
	if d := a.order(0, a.beyondShare(1)); d.Order.Reason != msg.Reason_NO_ENERGY || d.waited > oneLoan {
		t.Errorf("after %v, the order is %v", d.waited, d.Order)
	}
}
