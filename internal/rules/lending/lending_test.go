package lending_test

import (
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

const (
	shareJ   = 36_000
	cushionJ = 7 * shareJ * 25 / 1000
)

func TestAnOrderLongerThanABlockBorrowsFromSeveral(t *testing.T) {
	a := newAccord(t)
	r := a.Request(70, 100_000)
	asks := a.asksFor(0, r)
	if len(asks) < 3 {
		t.Fatalf("it asked %d lenders", len(asks))
	}
	if a.deliver(0, asks); !a.Submit(0, r) {
		t.Fatal("one round was not enough")
	}
}

func TestManyOrdersShareOneAskAPartner(t *testing.T) {
	a := newAccord(t)
	a.Submit(0, a.Request(1, shareJ))
	var requests []*ledger.Request
	for range 150 {
		requests = append(requests, a.Request(5, 1000))
	}
	a.deliver(0, a.asksFor(0, requests...))
	for i, r := range requests {
		if !a.Submit(0, r) {
			t.Fatalf("order %d was refused", i)
		}
	}
}

func TestNobodyIsAskedWhoCannotLend(t *testing.T) {
	a := newAccord(t)
	a.Submit(0, a.Request(1, shareJ))
	a.Away(1)
	a.Submit(2, a.Request(1, shareJ))
	for lender, policy := range map[int]*ledger.Policy{3: {ReservePercent: 100}, 4: {RefusedPartners: []int32{0}}, 5: {RefusedSatellites: []int32{0}}} {
		policy.RetentionS = ledger.DefaultPolicy().RetentionS
		a.Do(lender, &ledger.Command{Does: &ledger.Command_Policy{Policy: policy}})
	}
	if asks := a.asksFor(0, a.Request(1, shareJ)); len(asks) != 1 || asks[6] == nil {
		t.Errorf("it asked %v, and only nation 6 can lend", asks)
	}
	if asks := a.asksFor(0, a.Request(1, shareJ+1)); asks != nil {
		t.Errorf("it asked %v for more than anyone has", asks)
	}

	greedy := &msg.Want{Hour: a.Slot.Hour, EnergyJ: 1 << 40}
	for lender := 2; lender <= 5; lender++ {
		if gifts, _ := a.Nations[lender].Lend(0, greedy, escrow.Bundle{}); gifts != nil {
			t.Errorf("nation %d gave %v against its own terms", lender, gifts)
		}
	}
}

func TestQuotaComesAheadOfAHungryNationAndCushionsComeLast(t *testing.T) {
	a := newAccord(t)
	asks := 0
	for order := range 252 { // the whole hour
		if !a.Submit(0, a.Request(5, 1000)) {
			t.Fatalf("order %d found the nation short", order)
		}
		a.Wait(10)
		asks += a.lookAhead(0)
		for lender := 1; lender < len(a.Nations) && order < 200; lender++ {
			if a.FreeJ(lender) < cushionJ {
				t.Fatalf("after %d orders, nation %d has only %d J left", order, lender, a.FreeJ(lender))
			}
		}
	}
	if asks > 252/6 {
		t.Errorf("it took %d asks", asks)
	}
}

func TestNoLastCallTakesAReserve(t *testing.T) {
	a := newAccord(t)
	a.Do(1, &ledger.Command{Does: &ledger.Command_Policy{Policy: &ledger.Policy{ReservePercent: 10, RetentionS: ledger.DefaultPolicy().RetentionS}}})
	for range 300 {
		a.Submit(0, a.Request(5, 1000))
		a.Wait(2)
		a.lookAhead(0)
	}
	if a.FreeJ(1) != shareJ/10 || a.FreeJ(2) != 0 {
		t.Errorf("the nation with a reserve has %d J left, and one without %d", a.FreeJ(1), a.FreeJ(2))
	}
}

func TestALongOrderBorrowsItsWindowAndAtMostAMargin(t *testing.T) {
	const durationS = 70
	for earlierOrders, mostS := range map[int]int64{0: durationS, 10: durationS + 120} {
		a := newAccord(t)
		heldS := func() int64 { return a.Nations[0].Ledger.Book().Held(0, a.Slot.Hour, 0).Len() }
		for range earlierOrders {
			a.Submit(0, a.Request(1, 0))
		}
		r, dealtS := a.Request(durationS, 0), heldS()
		a.deliver(0, a.asksFor(0, r))
		if granted := a.Submit(0, r); !granted || heldS()-dealtS > mostS {
			t.Errorf("after %d orders it is granted: %t, and borrowed %d s", earlierOrders, granted, heldS()-dealtS)
		}
	}
}

func TestAWaitingOrderTakesJustWhatItNeedsOfACushion(t *testing.T) {
	a := newAccord(t)
	for lender := 1; lender < len(a.Nations); lender++ {
		keptJ := map[int]int64{2: 2000}[lender]
		a.Give(lender, []*ledger.Give{{Hour: a.Slot.Hour, EnergyJ: shareJ - keptJ}})
	}
	a.Submit(0, a.Request(1, a.FreeJ(0)))
	r := a.Request(5, 1000)
	if a.deliver(1, a.asksFor(1, r)); !a.Submit(1, r) || a.FreeJ(2) != 1000 {
		t.Errorf("a lender's order should have had half of another's 2000 J, which has %d J left", a.FreeJ(2))
	}
	if a.asksFor(0, a.Request(5, 1000)) == nil {
		t.Error("the hungry nation left them too")
	}
}

func TestAQuietNationAsksForNothing(t *testing.T) {
	a := newAccord(t)
	for range 10 {
		a.Submit(0, a.Request(5, 1000))
		if a.Wait(300); a.lookAhead(0) > 0 {
			t.Fatal("it asked, with most of its share free")
		}
	}
}

func TestALenderKeepsWhatItExpectsToNeedAndIsThenLeftInPeace(t *testing.T) {
	a := newAccord(t)
	for range 10 { // one a minute, so fifteen more in the time that it keeps back for
		a.Submit(1, a.Request(5, 1000))
		a.Wait(60)
	}
	for range 20 {
		a.Submit(0, a.Request(5, 1000))
	}
	a.lookAhead(0)
	if a.FreeJ(1) < 15_000 || a.FreeJ(2) > cushionJ {
		t.Errorf("the busy lender has %d J left, and an idle one %d", a.FreeJ(1), a.FreeJ(2))
	}
	if asks := a.lookAhead(0); asks > 0 {
		t.Errorf("it asked %d more times for what was kept back", asks)
	}
}

func TestALenderCanHaveItsQuotaBack(t *testing.T) {
	a := newAccord(t)
	for range 20 {
		a.Submit(0, a.Request(5, 1000))
	}
	a.lookAhead(0)
	r := a.Request(5, 30_000)
	if a.deliver(1, a.asksFor(1, r)); !a.Submit(1, r) {
		t.Error("the hungry nation kept it")
	}
}

func TestUnusedLoansGoBackButGiftsDoNot(t *testing.T) {
	a := newAccord(t)
	a.Give(1, []*ledger.Give{{Id: "by hand", Hour: a.Slot.Hour, EnergyJ: 500}})
	for range 20 {
		a.Submit(0, a.Request(5, 0))
	}
	a.deliver(0, a.asksFor(0, a.Request(70, 100_000)))
	if gifts := a.Nations[0].Returns(a.Slot); gifts != nil {
		t.Fatalf("it gave back %v while it was busy there", gifts)
	}

	a.Wait(escrow.HourS)
	for range 2 { // the second time must move nothing, either way
		for i, n := range a.Nations {
			a.Give(i, n.Returns(a.Slot))
		}
	}
	for i, wantJ := range []int64{shareJ + 500, shareJ - 500, shareJ, shareJ, shareJ, shareJ, shareJ} {
		if a.FreeJ(i) != wantJ {
			t.Errorf("nation %d has %d J, want %d", i, a.FreeJ(i), wantJ)
		}
	}
	hour := escrow.Hour(a.Slot.Hour)
	for block := range a.Charter.Deal(0, hour.Start, hour.End) {
		if !a.Nations[0].Ledger.Book().Held(0, a.Slot.Hour, block.Nation).Covers(escrow.Run{Start: block.Start, End: block.End}) {
			t.Errorf("%+v has not gone home", block)
		}
	}
}

func FuzzAnswer(f *testing.F) {
	a := newAccord(f)
	hour := escrow.Hour(a.Slot.Hour)
	f.Add(msg.Encode(&msg.Ask{Wants: []*msg.Want{{Hour: a.Slot.Hour, EnergyJ: 1 << 62, Time: []*msg.Span{{Start: hour.Start, End: hour.End}}}}}))
	f.Add(msg.Encode(&msg.Ask{Wants: []*msg.Want{{Satellite: -1}, {Hour: a.Slot.Hour, StorageMb: -5, Time: []*msg.Span{{Start: 1 << 62, End: -1 << 62}}}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		ask := new(msg.Ask)
		if ask.UnmarshalVT(data) != nil {
			return
		}
		for _, want := range ask.Wants {
			if gift, _ := a.Nations[1].Lend(0, want, escrow.Bundle{}); gift.GetEnergyJ() < 0 || gift.GetStorageMb() < 0 || gift.GetEnergyJ() > shareJ {
				t.Errorf("it would give %v", gift)
			}
		}
	})
}

func TestABorrowerKeepsItsLendersCushionsFull(t *testing.T) {
	a := newAccord(t)
	for range 20 {
		a.Submit(0, a.Request(5, 1000))
	}
	a.lookAhead(0)
	for range 3 {
		if !a.Submit(1, a.Request(1, cushionJ)) {
			t.Fatal("the lender had to wait for its own quota")
		}
		a.Give(0, a.Nations[0].TopUps(a.Slot.Satellite))
	}
	if gifts := a.Nations[0].TopUps(a.Slot.Satellite); gifts != nil {
		t.Errorf("it would give %v more", gifts)
	}
}

func TestTopUpsDoNotGoToAndFroForEver(t *testing.T) {
	a := newAccord(t)
	for range 200 {
		if a.FreeJ(1) > 0 {
			a.Give(1, []*ledger.Give{{Hour: a.Slot.Hour, EnergyJ: shareJ}})
		}
		a.Give(0, a.Nations[0].TopUps(a.Slot.Satellite))
	}
	if deeds := len(a.Nations[0].Ledger.Book().Deeds(a.Slot.Satellite, a.Slot.Hour)); deeds < 10 || deeds > 100 {
		t.Errorf("the hour has %d deeds", deeds)
	}
}

func TestAnOrderWaitsForIdleQuotaEvenInAFlood(t *testing.T) {
	a := newAccord(t)
	worthWaiting := func() bool {
		return a.asksFor(0, a.Request(5, 1000)) != nil
	}
	for range 100 {
		a.Submit(0, a.Request(5, 1000))
	}
	if !worthWaiting() {
		t.Error("one plan, sent at once, passed for a flood")
	}
	for range 100 {
		a.Submit(0, a.Request(5, 1000))
		a.Wait(5)
	}
	if !worthWaiting() {
		t.Error("it would be refused beside idle partners, because orders come faster than the satellite can run them")
	}
}

func TestALoanGoesBackAtOnceWhenTheLaneHasPassedItsHour(t *testing.T) {
	a := newAccord(t)
	a.Submit(0, a.Request(5, 0))
	a.deliver(0, a.asksFor(0, a.Request(5, 100_000)))
	later := a.Request(5, 0)
	later.NotBefore, later.NotAfter, later.Acknowledge = later.NotAfter, later.NotAfter+escrow.HourS, ledger.Request_NOW
	if !a.Submit(0, later) || a.FreeJ(0) < 100_000 {
		t.Fatalf("the nation should have borrowed and moved on; it has %d J", a.FreeJ(0))
	}
	if a.Give(0, a.Nations[0].Returns(a.Slot)); a.FreeJ(0) != shareJ {
		t.Errorf("it still has %d J that it can never use", a.FreeJ(0)-shareJ)
	}
}

// place does what a node does for a desk that is alone.
func (a *accord) place(r *ledger.Request) bool {
	n := a.Nations[0]
	a.deliver(0, a.asksFor(0, r))
	granted := a.Submit(0, r)
	a.Give(0, n.TopUps(a.Slot.Satellite))
	a.lookAhead(0)
	return granted
}

func TestALoneDeskCanHaveNearlyAllOfAnHour(t *testing.T) {
	for _, orders := range []int64{1, 2, 7, 19, 60, 240} {
		for _, apartS := range []int64{0, 5, 30, 120} {
			if orders*apartS > escrow.HourS {
				continue
			}
			a := newAccord(t)
			for i := range orders {
				if !a.place(a.Request(3420/orders, 7*shareJ*95/100/orders)) {
					t.Errorf("of %d orders, %d s apart, number %d was refused", orders, apartS, i+1)
					break
				}
				a.Wait(apartS)
			}
		}
	}
}

func TestAPlanThatIsTypedInHourByHourIsNoFlood(t *testing.T) {
	a := newAccord(t)
	for i := range 20 {
		if a.Slot.Hour++; !a.place(a.Request(5, 2*shareJ)) {
			t.Errorf("order %d was refused, in an hour that nobody else wants", i+1)
		}
		a.Wait(60)
	}
}

// Three of seven revoke nobody, but no deed of that nation's is signed for a day. What it didn't use would be lost to all.
func TestANationThatCanGiveNothingBackBorrowsNothingAhead(t *testing.T) {
	a := newAccord(t)
	for voter := 1; voter <= 3; voter++ {
		ballot, err := a.Nations[voter].Ledger.Governance().Ballot(&msg.Motion{Kind: msg.Motion_REVOKE, Mandate: escrow.FirstMandate})
		if err != nil {
			t.Fatal(err)
		}
		a.Do(voter, &ledger.Command{Does: &ledger.Command_Vote{Vote: msg.Accord(a.Charter.Fingerprint()).Sign(a.Keys.Nations[voter], ballot)}})
	}
	for range shareJ / 1000 {
		a.Submit(0, a.Request(5, 1000))
		a.Wait(10)
		a.lookAhead(0)
	}
	if idleJ := a.FreeJ(0); idleJ > 0 {
		t.Errorf("it holds %d J that no order has asked for", idleJ)
	}
	if !a.place(a.Request(5, 1000)) {
		t.Error("an order that waits gets no loan")
	}
}

// The revocation may carry seconds later, or hours, and voids what its voters had not seen.
func TestANationDoesNotBorrowFromOneThatItHasVotedToRevoke(t *testing.T) {
	a := newAccord(t)
	asked := func() bool { return a.asksFor(0, a.Request(1, 6*shareJ+1))[1] != nil }
	vote := func(voter int) {
		ballot, err := a.Nations[voter].Ledger.Governance().Ballot(&msg.Motion{Kind: msg.Motion_REVOKE, Nation: 1, Mandate: escrow.FirstMandate})
		if err != nil {
			t.Fatal(err)
		}
		a.Do(voter, &ledger.Command{Does: &ledger.Command_Vote{Vote: msg.Accord(a.Charter.Fingerprint()).Sign(a.Keys.Nations[voter], ballot)}})
	}
	if vote(2); !asked() {
		t.Fatal("another nation's vote stopped it from borrowing")
	}
	if vote(0); asked() {
		t.Fatal("it asked for quota that its own vote would void")
	}
	reloaded, err := ledger.Load(a.Charter, 0, a.Nations[0].Store)
	if err != nil || !reloaded.Governance().Opposes(1, 0) {
		t.Fatalf("a restart forgets its vote: %v", err)
	}
	if a.Wait(25 * escrow.HourS); a.Nations[0].Ledger.Governance().Opposes(1, 0) {
		t.Error("a vote that nobody joined still costs it a lender after a day")
	}
}
