package ledger_test

import (
	"errors"
	"slices"
	"testing"

	"accord.example/boreal/internal/rules/amend"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

func (w *world) shareGift(giver, receiver int, percent, hour int64) *msg.Amendment {
	return &msg.Amendment{Lapses: hour * hourS, Subject: &msg.Amendment_GiveShare{GiveShare: &msg.GiveShare{
		Giver: int32(giver), Receiver: int32(receiver), Percent: percent, FromHour: hour, After: uint32(w.nations[giver].Charter().GiftsOf(giver)),
	}}}
}

func (w *world) signText(n int, text *msg.Amendment) error {
	return w.do(n, control.SignAmendment(w.accord, n, w.keys.Nations[n], text)).Err
}

func (w *world) signAll(text *msg.Amendment) {
	for n := range w.nations {
		w.must(w.signText(n, text))
	}
}

func (w *world) readMinutes(n int, partners ...int) {
	for _, from := range partners {
		if minutes := w.nations[from].Minutes(w.nations[n].Charter().Edition()); minutes != nil {
			w.must(w.do(n, &ledger.Command{Does: &ledger.Command_Minutes{Minutes: minutes}}).Err)
		}
	}
}

func (w *world) assent(n int, moveOn bool) {
	for next := w.nations[n].NextAssent(moveOn); next != nil; next = w.nations[n].NextAssent(false) {
		w.must(w.do(n, &ledger.Command{Does: &ledger.Command_Assent{Assent: &msg.Minutes{Assents: []*msg.Signed{w.accord.Sign(w.keys.Nations[n], next)}}}}).Err)
	}
}

func (w *world) confer() {
	for round := range 12 {
		for n := range w.nations {
			w.readMinutes(n, (n+1)%nations, (n+2)%nations)
			w.assent(n, round == 6)
		}
	}
}

// pledgeOnly has all sign a gift, and its giver pledge it, which nobody has heard yet.
func (w *world) pledgeOnly(text *msg.Amendment) {
	giver := int(text.GetGiveShare().Giver)
	w.signAll(text)
	w.readMinutes(giver, (giver+1)%nations, (giver+2)%nations)
	w.assent(giver, false)
}

func (w *world) wantFreeJ(when string, n int, hour, want int64) {
	if got := w.nations[n].FreeBudget(0, hour).EnergyJ; got != want {
		w.t.Fatalf("%s, nation %d has %d J of hour %d free, want %d", when, n, got, hour-w.start/hourS, want)
	}
}

func TestOnlyAPledgeBindsTheGiverAndAnyRulingEndsIt(t *testing.T) {
	w := newWorld(t)
	hour, shareJ := w.start/hourS+5, w.charter.Share(0, 0, 0).EnergyJ
	w.must(w.signText(0, w.shareGift(0, 2, 100, hour)))
	w.confer()
	w.wantFreeJ("with a gift that nobody else signs", 0, hour, shareJ)

	w.pledgeOnly(w.shareGift(0, 1, 100, hour))
	w.wantFreeJ("once it has pledged", 0, hour, 0)
	w.wantFreeJ("once it has pledged", 0, hour-1, shareJ)
	if o := w.orderAt(0, "pledged", hour*hourS); o.Start != 0 {
		t.Errorf("it granted %s", w.clock(o.Start))
	}
	stale := w.nations[0].Minutes(0)
	w.rule(w.admission(0), 0, 1)
	w.wantFreeJ("after another ruling", 0, hour, shareJ)
	w.must(w.do(1, &ledger.Command{Does: &ledger.Command_Minutes{Minutes: stale}}).Err)
	if len(stale.Pledged) != 1 || w.nations[1].Council().Pledged(0) != nil {
		t.Error("the pledge counts for a later edition")
	}
	w.compareTwins()
}

func TestAGiftCarriesThoughItsGiverWasCutOffUntilTheSignaturesLapsed(t *testing.T) {
	w := newWorld(t)
	hour := w.start/hourS + 2
	w.pledgeOnly(w.shareGift(0, 1, 100, hour))
	w.wait((hour + 2) * hourS)
	w.confer()
	for n, l := range w.nations {
		if l.Charter().Edition() != 1 {
			t.Errorf("nation %d has edition %d", n, l.Charter().Edition())
		}
	}
	w.compareTwins()
}

func TestNoQuorumCarriesAGiftWithoutItsPledge(t *testing.T) {
	w := newWorld(t)
	hour := w.start/hourS + 3
	text := w.shareGift(0, 1, 50, hour)
	w.signAll(text)
	w.orderAt(0, "meanwhile", hour*hourS)
	if w.confer(); w.nations[1].Charter().Edition() != 0 {
		t.Fatal("it carried, though its giver had granted an order since signing")
	}
	ruling := new(msg.Ruling)
	w.must(ruling.UnmarshalVT(amend.Enact(w.charter, text, w.keys.Nations)))
	for name, pledge := range map[string]*msg.Signed{
		"no pledge":      nil,
		"another's":      w.accord.Sign(w.keys.Nations[1], amend.PledgeOf(w.charter, text)),
		"another gift's": w.accord.Sign(w.keys.Nations[0], amend.PledgeOf(w.charter, w.shareGift(0, 1, 1, hour))),
	} {
		ruling.Pledge = pledge
		if _, err := amend.Adopt(w.charter, msg.Encode(ruling)); err == nil {
			t.Errorf("a ruling with %s was adopted", name)
		}
	}
	w.signAll(w.admission(0))
	if w.confer(); len(w.nations[1].Charter().Nations) != nations+1 {
		t.Error("it holds up another amendment")
	}
}

// A next mandate under another key leaves the stolen one in the charter.
func TestThePledgeOfAKeyWithNoMandateCarriesNothingAndHoldsUpNothing(t *testing.T) {
	for _, kind := range []msg.Motion_Kind{msg.Motion_REVOKE, msg.Motion_GRANT} {
		w := newWorld(t)
		w.pledgeOnly(w.shareGift(2, 1, 100, w.start/hourS+3))
		w.carry(w.motion(kind, 0, 2))
		w.confer()
		w.signAll(w.admission(0))
		if w.confer(); len(w.nations[0].Charter().Gifts) > 0 || w.nations[0].Charter().Edition() != 1 {
			t.Errorf("after a %v, edition %d has the gifts %+v", kind, w.nations[0].Charter().Edition(), w.nations[0].Charter().Gifts)
		}
	}
}

func TestAnEmptyRulingEndsAPledgeThatIsTooOldToCarry(t *testing.T) {
	w := newWorld(t)
	text := w.shareGift(0, 1, 100, w.start/hourS+2)
	w.pledgeOnly(text)
	w.wait(text.Lapses + amend.LifeS)
	w.confer()
	giver, hour := w.nations[0], w.now/hourS+1
	w.wantFreeJ("while it is bound", 0, hour, 0)
	if giver.Charter().Edition() != 0 || giver.Council().Proposal(amend.ID(text)) == nil {
		t.Error("it has carried, or is no longer listed")
	}
	w.signAll(&msg.Amendment{Lapses: w.now + hourS, Subject: &msg.Amendment_Uphold{Uphold: giver.Upholding()}})
	w.confer()
	w.wantFreeJ("after the ruling", 0, hour, w.charter.Share(0, 0, 0).EnergyJ)
	if w.wait(w.now + hourS); len(giver.Council().Proposals()) > 0 {
		t.Error("it is still listed")
	}
	w.compareTwins()
}

func TestAShareThatHasComeBackSurvivesRulingsThatGoUpOneByOne(t *testing.T) {
	w := newWorld(t)
	hour := w.start/hourS + 1
	w.rule(w.shareGift(0, 1, 100, hour), 0, 1, 2)
	w.rule(w.shareGift(1, 0, 100, hour), 0, 1, 2)
	second := w.secondOf(0, hour)
	w.must(w.give(0, &ledger.Give{Id: "lent", Receiver: 2, Hour: hour, Time: []*msg.Span{{Start: second, End: second + 5}}}).Err)
	w.nations[2].mirror.Amend(w.nations[2].Charter())
	w.must(w.hear(2, 0, false))
	w.orderSecond(2, second)
	w.orderSecond(0, second+5)
	for rulings := range 2 {
		for _, n := range []int{0, 2} {
			w.tick(n)
			draft := w.nations[n].Draft(0, w.contact())
			draft.Segment.Rulings = draft.Segment.Rulings[:rulings]
			w.downlink(n, w.uplink(n, w.sign(n, draft)))
		}
	}
	w.pass(0)
	w.pass(2)
	if ran := w.runOut(); !slices.Equal(ran, []int{2, 0}) {
		t.Errorf("the orders of nations %v ran", ran)
	}
}

func TestABadGiftIsRefusedAndChangesNothing(t *testing.T) {
	w := newWorld(t)
	now := w.start / hourS
	w.orderAt(0, "booked", (now+3)*hourS)
	w.must(w.give(0, &ledger.Give{Id: "lent", Receiver: 2, Hour: now + 5, EnergyJ: 1}).Err)
	w.orderAt(1, "booked", (now+3)*hourS)
	for name, text := range map[string]*msg.Amendment{"a loan": w.shareGift(0, 1, 10, now+5), "an order": w.shareGift(1, 0, 10, now+3)} {
		if err := w.signText(int(text.GetGiveShare().Giver), text); !errors.Is(err, ledger.ErrCannotGive) {
			t.Errorf("a gift of an hour with %s: %v", name, err)
		}
	}
	first, second := w.shareGift(0, 1, 60, now+6), w.shareGift(0, 2, 60, now+7)
	w.signAll(first)
	w.signAll(second)
	w.confer()
	if l := w.nations[2]; l.Charter().Edition() != 1 || !errors.Is(l.Council().Proposal(amend.ID(second)).Conflict, amend.ErrConflict) {
		t.Errorf("two gifts of one share made edition %d", l.Charter().Edition())
	}
	w.carry(w.motion(msg.Motion_REVOKE, 0, 2))
	if err := w.signText(0, w.shareGift(2, 0, 10, now+9)); !errors.Is(err, ledger.ErrCannotGive) {
		t.Errorf("a revoked nation's gift: %v", err)
	}
	w.compareTwins()
}

// secondOf returns a second that the founding charter deals a nation, late in an hour.
func (w *world) secondOf(n int, hour int64) int64 {
	return slices.Collect(w.charter.Dealt(0, n, hour*hourS+1800, (hour+1)*hourS))[1].Start
}

func TestALoanOutOfAGiftWaitsForItsRulingEverywhere(t *testing.T) {
	w := newWorld(t)
	hour := w.start/hourS + 1
	w.rule(w.shareGift(0, 1, 100, hour), 0, 1)
	w.onOutcome = func(n int, o *ledger.Outcome) {
		if len(o.Incidents) > 0 {
			t.Errorf("nation %d reports %v", n, o.Incidents)
		}
	}
	second, shareJ := w.secondOf(0, hour), w.charter.Share(0, 0, 0).EnergyJ
	w.must(w.give(1, &ledger.Give{Id: "lent", Receiver: 2, Hour: hour, Time: []*msg.Span{{Start: second, End: second + 5}}, EnergyJ: shareJ + 1}).Err)
	chunk := claimsOf(1).Publish(w.nations[1].store, w.nations[1].Charter(), w.keys.Nations[1], 0, 0)
	if _, _, err := w.nations[2].mirror.Accept(1, chunk); !errors.Is(err, chain.ErrAhead) {
		t.Fatalf("without the ruling, reading the lender's log gave %v", err)
	}
	w.bringEarly(2, 1, hour)
	w.wantFreeJ("without the ruling", 2, hour, shareJ)
	w.readMinutes(2, 1)
	w.nations[2].mirror.Amend(w.nations[2].Charter())
	_, _, err := w.nations[2].mirror.Accept(1, chunk)
	w.must(err)
	w.collect(2)
	w.wantFreeJ("with it", 2, hour, 2*shareJ+1)

	w.orderSecond(2, second)
	w.orderSecond(1, second+5)
	for _, n := range []int{1, 2} {
		w.tick(n)
		draft := w.nations[n].Draft(0, w.contact())
		draft.Segment.Rulings = nil // as when there are too many for one contact
		w.downlink(n, w.uplink(n, w.sign(n, draft)))
		if o := w.orders(n)[0]; o.State != msg.State_SEALED {
			t.Errorf("with no ruling on board, nation %d's order is %v %v", n, o.State, o.Reason)
		}
	}
	w.pass(1)
	w.pass(2)
	if ran := w.runOut(); !slices.Equal(ran, []int{2, 1}) {
		t.Errorf("the orders of nations %v ran", ran)
	}
	w.compareTwins()
}

func TestWhatAThiefHasPledgedRunsOnceAndDrainsNobodyElse(t *testing.T) {
	w := newWorld(t)
	hour, shareJ := w.start/hourS+1, w.charter.Share(0, 0, 0).EnergyJ
	w.order(0, &ledger.Request{Id: "spends", NotBefore: hour * hourS, DurationS: 5, EnergyJ: shareJ - 10})
	var second int64
	for block := range w.charter.Dealt(0, 0, hour*hourS+3000, (hour+1)*hourS) {
		second = block.Start
	}
	w.orderSecond(0, second)
	w.orderAt(0, "unsealed", (hour+20)*hourS)
	w.pass(0)
	w.rule(w.shareGift(0, 1, 100, hour), 1)
	w.orderSecond(1, second)
	w.order(1, &ledger.Request{Id: "both shares", NotBefore: second, NotAfter: (hour + 1) * hourS, DurationS: 1, EnergyJ: 2*shareJ - 10})
	w.wait(hour*hourS + 1200)
	var reasons []string
	w.onEntry = func(e onboard.Entry) {
		if e.Event == onboard.Expired || e.Event == onboard.Refused {
			reasons = append(reasons, e.Reason)
		}
	}
	w.pass(1)
	if want := []string{"not_holder", "over_budget"}; !slices.Equal(reasons, want) {
		t.Errorf("on board, orders ended as %q, want %q", reasons, want)
	}
	w.readMinutes(0, 1)
	if o := w.orders(0)[2]; o.Reason != msg.Reason_QUOTA_FELL {
		t.Errorf("the giver has heard, and %s is %v %v", o.Request.Id, o.State, o.Reason)
	}
	w.compareTwins()
}
