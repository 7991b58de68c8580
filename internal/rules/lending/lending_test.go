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
	r := a.request(70, 100_000)
	asks := a.asksFor(0, r)
	if len(asks) < 3 {
		t.Fatalf("it asked %d lenders", len(asks))
	}
	if a.deliver(0, asks); !a.submit(0, r) {
		t.Fatal("one round was not enough")
	}
}

func TestManyOrdersShareOneAskAPartner(t *testing.T) {
	a := newAccord(t)
	a.submit(0, a.request(1, shareJ))
	var requests []*ledger.Request
	for range 150 {
		requests = append(requests, a.request(5, 1000))
	}
	a.deliver(0, a.asksFor(0, requests...))
	for i, r := range requests {
		if !a.submit(0, r) {
			t.Fatalf("order %d was refused", i)
		}
	}
}

func TestNobodyIsAskedWhoCannotLend(t *testing.T) {
	a := newAccord(t)
	a.submit(0, a.request(1, shareJ))
	a.nations[1].away = true
	a.submit(2, a.request(1, shareJ))
	for lender, policy := range map[int]*ledger.Policy{3: {ReservePercent: 100}, 4: {RefusedPartners: []int32{0}}, 5: {RefusedSatellites: []int32{0}}} {
		policy.RetentionS = ledger.DefaultPolicy().RetentionS
		a.do(lender, &ledger.Command{Does: &ledger.Command_Policy{Policy: policy}})
	}
	if asks := a.asksFor(0, a.request(1, shareJ)); len(asks) != 1 || asks[6] == nil {
		t.Errorf("it asked %v, and only nation 6 can lend", asks)
	}
	if asks := a.asksFor(0, a.request(1, shareJ+1)); asks != nil {
		t.Errorf("it asked %v for more than anyone has", asks)
	}

	greedy := &msg.Ask{Wants: []*msg.Want{{Hour: a.slot.Hour, EnergyJ: 1 << 40}}}
	for lender := 2; lender <= 5; lender++ {
		if gifts, _ := a.nations[lender].Answer(0, greedy); gifts != nil {
			t.Errorf("nation %d gave %v against its own terms", lender, gifts)
		}
	}
}

func TestQuotaComesAheadOfAHungryNationAndCushionsComeLast(t *testing.T) {
	a := newAccord(t)
	asks := 0
	for order := range 252 { // the whole hour
		if !a.submit(0, a.request(5, 1000)) {
			t.Fatalf("order %d found the nation short", order)
		}
		a.wait(10)
		asks += a.lookAhead(0)
		for lender := 1; lender < len(a.nations) && order < 200; lender++ {
			if a.freeJ(lender) < cushionJ {
				t.Fatalf("after %d orders, nation %d has only %d J left", order, lender, a.freeJ(lender))
			}
		}
	}
	if asks > 252/6 {
		t.Errorf("it took %d asks", asks)
	}
}

func TestNoLastCallTakesAReserve(t *testing.T) {
	a := newAccord(t)
	a.do(1, &ledger.Command{Does: &ledger.Command_Policy{Policy: &ledger.Policy{ReservePercent: 10, RetentionS: ledger.DefaultPolicy().RetentionS}}})
	for range 300 {
		a.submit(0, a.request(5, 1000))
		a.wait(2)
		a.lookAhead(0)
	}
	if a.freeJ(1) != shareJ/10 || a.freeJ(2) != 0 {
		t.Errorf("the nation with a reserve has %d J left, and one without %d", a.freeJ(1), a.freeJ(2))
	}
}

func TestOneOrderLongerThanABlockBringsTheSecondsForTheNext(t *testing.T) {
	a := newAccord(t)
	first := a.request(70, 0)
	a.deliver(0, a.asksFor(0, first))
	later := a.request(70, 0)
	later.NotBefore += 3000
	if !a.submit(0, first) || !a.submit(0, later) {
		t.Error("an order elsewhere in the hour would have had to wait too")
	}
}

func TestAWaitingOrderTakesJustWhatItNeedsOfACushion(t *testing.T) {
	a := newAccord(t)
	for lender := 1; lender < len(a.nations); lender++ {
		keptJ := map[int]int64{2: 2000}[lender]
		a.give(lender, []*ledger.Give{{Hour: a.slot.Hour, EnergyJ: shareJ - keptJ}})
	}
	a.submit(0, a.request(1, a.freeJ(0)))
	r := a.request(5, 1000)
	if a.deliver(1, a.asksFor(1, r)); !a.submit(1, r) || a.freeJ(2) != 1000 {
		t.Errorf("a lender's order should have had half of another's 2000 J, which has %d J left", a.freeJ(2))
	}
	if a.asksFor(0, a.request(5, 1000)) == nil {
		t.Error("the hungry nation left them too")
	}
}

func TestAQuietNationAsksForNothing(t *testing.T) {
	a := newAccord(t)
	for range 10 {
		a.submit(0, a.request(5, 1000))
		if a.wait(300); a.lookAhead(0) > 0 {
			t.Fatal("it asked, with most of its share free")
		}
	}
}

func TestALenderKeepsWhatItExpectsToNeedAndIsThenLeftInPeace(t *testing.T) {
	a := newAccord(t)
	for range 10 { // one a minute, so fifteen more in the time that it keeps back for
		a.submit(1, a.request(5, 1000))
		a.wait(60)
	}
	for range 20 {
		a.submit(0, a.request(5, 1000))
	}
	a.lookAhead(0)
	if a.freeJ(1) < 15_000 || a.freeJ(2) > cushionJ {
		t.Errorf("the busy lender has %d J left, and an idle one %d", a.freeJ(1), a.freeJ(2))
	}
	if asks := a.lookAhead(0); asks > 0 {
		t.Errorf("it asked %d more times for what was kept back", asks)
	}
}

func TestALenderCanHaveItsQuotaBack(t *testing.T) {
	a := newAccord(t)
	for range 20 {
		a.submit(0, a.request(5, 1000))
	}
	a.lookAhead(0)
	r := a.request(5, 30_000)
	if a.deliver(1, a.asksFor(1, r)); !a.submit(1, r) {
		t.Error("the hungry nation kept it")
	}
}

func TestUnusedLoansGoBackButGiftsDoNot(t *testing.T) {
	a := newAccord(t)
	a.give(1, []*ledger.Give{{Id: "by hand", Hour: a.slot.Hour, EnergyJ: 500}})
	for range 20 {
		a.submit(0, a.request(5, 0))
	}
	a.deliver(0, a.asksFor(0, a.request(70, 100_000)))
	if gifts := a.nations[0].Returns(a.slot); gifts != nil {
		t.Fatalf("it gave back %v while it was busy there", gifts)
	}

	a.wait(escrow.HourS)
	for range 2 { // the second time must move nothing, either way
		for i, n := range a.nations {
			a.give(i, n.Returns(a.slot))
		}
	}
	for i, wantJ := range []int64{shareJ + 500, shareJ - 500, shareJ, shareJ, shareJ, shareJ, shareJ} {
		if a.freeJ(i) != wantJ {
			t.Errorf("nation %d has %d J, want %d", i, a.freeJ(i), wantJ)
		}
	}
	hour := escrow.Hour(a.slot.Hour)
	for block := range a.charter.Deal(0, hour.Start, hour.End) {
		if !a.nations[0].Ledger.Book().Held(0, a.slot.Hour, block.Nation).Covers(escrow.Run{Start: block.Start, End: block.End}) {
			t.Errorf("%+v has not gone home", block)
		}
	}
}

func FuzzAnswer(f *testing.F) {
	a := newAccord(f)
	hour := escrow.Hour(a.slot.Hour)
	f.Add(msg.Encode(&msg.Ask{Wants: []*msg.Want{{Hour: a.slot.Hour, EnergyJ: 1 << 62, Time: []*msg.Span{{Start: hour.Start, End: hour.End}}}}}))
	f.Add(msg.Encode(&msg.Ask{Wants: []*msg.Want{{Satellite: -1}, {Hour: a.slot.Hour, StorageMb: -5, Time: []*msg.Span{{Start: 1 << 62, End: -1 << 62}}}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		ask := new(msg.Ask)
		if ask.UnmarshalVT(data) != nil {
			return
		}
		gifts, _ := a.nations[1].Answer(0, ask)
		for _, gift := range gifts {
			if gift.EnergyJ < 0 || gift.StorageMb < 0 || gift.EnergyJ > shareJ {
				t.Errorf("it would give %v", gift)
			}
		}
	})
}

func TestABorrowerKeepsItsLendersCushionsFull(t *testing.T) {
	a := newAccord(t)
	for range 20 {
		a.submit(0, a.request(5, 1000))
	}
	a.lookAhead(0)
	for range 3 {
		if !a.submit(1, a.request(1, cushionJ)) {
			t.Fatal("the lender had to wait for its own quota")
		}
		a.give(0, a.nations[0].TopUps(a.slot.Satellite))
	}
	if gifts := a.nations[0].TopUps(a.slot.Satellite); gifts != nil {
		t.Errorf("it would give %v more", gifts)
	}
}

func TestTopUpsDoNotGoToAndFroForEver(t *testing.T) {
	a := newAccord(t)
	for range 200 {
		if a.freeJ(1) > 0 {
			a.give(1, []*ledger.Give{{Hour: a.slot.Hour, EnergyJ: shareJ}})
		}
		a.give(0, a.nations[0].TopUps(a.slot.Satellite))
	}
	if deeds := len(a.nations[0].Ledger.Book().Deeds(a.slot.Satellite, a.slot.Hour)); deeds < 10 || deeds > 100 {
		t.Errorf("the hour has %d deeds", deeds)
	}
}

func TestAnOrderWaitsForIdleQuotaEvenInAFlood(t *testing.T) {
	a := newAccord(t)
	worthWaiting := func() bool {
		return a.nations[0].WorthWaiting(a.nations[0].Ledger.Shortfalls(a.request(5, 1000), nil))
	}
	for range 100 {
		a.submit(0, a.request(5, 1000))
	}
	if !worthWaiting() {
		t.Error("one plan, sent at once, passed for a flood")
	}
	for range 100 {
		a.submit(0, a.request(5, 1000))
		a.wait(5)
	}
	if !worthWaiting() {
		t.Error("it would be refused beside idle partners, because orders come faster than the satellite can run them")
	}
}

func TestALoanGoesBackAtOnceWhenTheLaneHasPassedItsHour(t *testing.T) {
	a := newAccord(t)
	a.submit(0, a.request(5, 0))
	a.deliver(0, a.asksFor(0, a.request(5, 100_000)))
	later := a.request(5, 0)
	later.NotBefore, later.NotAfter, later.Acknowledge = later.NotAfter, later.NotAfter+escrow.HourS, ledger.Request_NOW
	if !a.submit(0, later) || a.freeJ(0) < 100_000 {
		t.Fatalf("the nation should have borrowed and moved on; it has %d J", a.freeJ(0))
	}
	if a.give(0, a.nations[0].Returns(a.slot)); a.freeJ(0) != shareJ {
		t.Errorf("it still has %d J that it can never use", a.freeJ(0)-shareJ)
	}
}

// place does what a node does for a desk that is alone.
func (a *accord) place(r *ledger.Request) bool {
	n := a.nations[0]
	if n.WorthWaiting(n.Ledger.Shortfalls(r, nil)) {
		a.deliver(0, a.asksFor(0, r))
	}
	granted := a.submit(0, r)
	a.give(0, n.TopUps(a.slot.Satellite))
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
				if !a.place(a.request(3420/orders, 7*shareJ*95/100/orders)) {
					t.Errorf("of %d orders, %d s apart, number %d was refused", orders, apartS, i+1)
					break
				}
				a.wait(apartS)
			}
		}
	}
}

func TestAPlanThatIsTypedInHourByHourIsNoFlood(t *testing.T) {
	a := newAccord(t)
	for i := range 20 {
		if a.slot.Hour++; !a.place(a.request(5, 2*shareJ)) {
			t.Errorf("order %d was refused, in an hour that nobody else wants", i+1)
		}
		a.wait(60)
	}
}

// Three of seven revoke nobody, but no deed of that nation's is signed for a day. What it didn't use would be lost to all.
func TestANationThatCanGiveNothingBackBorrowsNothingAhead(t *testing.T) {
	a := newAccord(t)
	for voter := 1; voter <= 3; voter++ {
		ballot, err := a.nations[voter].Ledger.Ballot(&msg.Motion{Kind: msg.Motion_REVOKE, Mandate: escrow.FirstMandate})
		if err != nil {
			t.Fatal(err)
		}
		a.do(voter, &ledger.Command{Does: &ledger.Command_Vote{Vote: msg.Accord(a.charter.Fingerprint()).Sign(a.keys.Nations[voter], ballot)}})
	}
	for range shareJ / 1000 {
		a.submit(0, a.request(5, 1000))
		a.wait(10)
		a.lookAhead(0)
	}
	if idleJ := a.freeJ(0); idleJ > 0 {
		t.Errorf("it holds %d J that no order has asked for", idleJ)
	}
	if !a.place(a.request(5, 1000)) {
		t.Error("an order that waits gets no loan")
	}
}

// The revocation may carry seconds later, or hours, and voids what its voters had not seen.
func TestANationDoesNotBorrowFromOneThatItHasVotedToRevoke(t *testing.T) {
	a := newAccord(t)
	asked := func() bool { return a.asksFor(0, a.request(1, 6*shareJ+1))[1] != nil }
	vote := func(voter int) {
		ballot, err := a.nations[voter].Ledger.Ballot(&msg.Motion{Kind: msg.Motion_REVOKE, Nation: 1, Mandate: escrow.FirstMandate})
		if err != nil {
			t.Fatal(err)
		}
		a.do(voter, &ledger.Command{Does: &ledger.Command_Vote{Vote: msg.Accord(a.charter.Fingerprint()).Sign(a.keys.Nations[voter], ballot)}})
	}
	if vote(2); !asked() {
		t.Fatal("another nation's vote stopped it from borrowing")
	}
	if vote(0); asked() {
		t.Fatal("it asked for quota that its own vote would void")
	}
	reloaded, err := ledger.Load(a.charter, 0, a.nations[0].store)
	if err != nil || !reloaded.Opposes(1, 0) {
		t.Fatalf("a restart forgets its vote: %v", err)
	}
	if a.wait(25 * escrow.HourS); a.nations[0].Ledger.Opposes(1, 0) {
		t.Error("a vote that nobody joined still costs it a lender after a day")
	}
}
