package control_test

import (
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// oneLoan is the ask's round trip, the plea's, and a few commits.
const oneLoan = 2*roundTrip + 10*commitTime

// beyondShare returns an order of nation 0's that lacks so many joules.
func (a *accord) beyondShare(lackingJ int64) *ledger.Request {
	return a.Request(5, a.FreeJ(0)+lackingJ)
}

func (a *accord) deeds() int { return len(a.Nations[0].Ledger.Book().Deeds(0, a.Slot.Hour)) }

func TestTheAnswerCarriesTheDeedAndTheGrantSharesItsCommit(t *testing.T) {
	a := newAccordOf(t, 7)
	for _, n := range a.leaders {
		n.keeps = true
	}
	d := a.order(0, a.beyondShare(1))
	last := a.leaders[0].commits[len(a.leaders[0].commits)-1]
	if !d.granted() || d.waited > oneLoan || len(last) != 2 || last[0].GetFetched() == nil || last[1].GetDecide() == nil {
		t.Errorf("after %v, the order is %v, by the commit %v", d.waited, d.Order, last)
	}
}

func TestAnOrderThatNobodyCouldCoverIsRefusedForGoodWithNoAsk(t *testing.T) {
	a := newAccordOf(t, 3)
	d := a.order(0, a.beyondShare(a.FreeJ(1)+a.FreeJ(2)+1))
	if d.Order.Reason != msg.Reason_NO_ENERGY || d.Order.Missing != nil || a.asks > 0 || d.waited > 2*commitTime {
		t.Errorf("after %v and %d asks, the order is %v", d.waited, a.asks, d.Order)
	}
}

func TestAHedgedCopyWaitsOnce(t *testing.T) {
	a := newAccordOf(t, 3)
	r := a.beyondShare(1)
	first := a.send(0, false, r)[0]
	a.run(roundTrip)
	if second := a.order(0, r); !first.granted() || second.Order != first.Order || a.asks != 1 || a.deeds() != 1 {
		t.Errorf("%d asks and %d deeds led to %v and %v", a.asks, a.deeds(), first.Order, second.Order)
	}
}

func TestANewLeaderFindsTheWork(t *testing.T) {
	for at := time.Duration(0); at < oneLoan; at += roundTrip / 4 {
		a := newAccordOf(t, 3)
		desks := a.send(0, true, a.beyondShare(1), a.requestFor(a.freeTime(1)[3].Start, 5))
		a.run(at)
		a.leaders[0].restart()
		a.leaders[1].restart()
		if a.await(desks...); !desks[0].granted() || !desks[1].granted() {
			t.Errorf("with new leaders after %v, the orders are %v and %v", at, desks[0].Order, desks[1].Order)
		}
	}
}

func TestAnOrderWaitsBehindOneThatBorrowsOnlyIfTheLaneRequiresIt(t *testing.T) {
	a := newAccordOf(t, 3)
	own := a.freeTime(0)
	now := func(r *ledger.Request) *ledger.Request { r.Acknowledge = ledger.Request_NOW; return r }
	desks := a.send(0, false, now(a.requestFor(a.freeTime(1)[10].Start, 5)),
		now(a.requestFor(own[2].Start, 5)), a.requestFor(own[30].Start, 5), now(a.requestFor(own[20].Start, 5)))
	a.await(desks...)
	for i, waits := range []bool{true, false, false, true} {
		if d := desks[i]; !d.granted() || waits != (d.waited > 0) || d.waited > oneLoan {
			t.Errorf("after %v, order %d is %v", d.waited, i, d.Order)
		}
	}
}

// The large order needs all of both lenders' energy, and one of them is slow.
func TestNobodyTakesAnothersLoan(t *testing.T) {
	a := newAccordOf(t, 3)
	a.Submit(0, a.Request(1, a.FreeJ(0)))
	a.leaders[2].lag = 4 * roundTrip
	large := a.send(0, false, a.Request(5, a.FreeJ(1)+a.FreeJ(2)))[0]
	a.run(oneLoan + roundTrip)
	if small := a.order(0, a.Request(5, 1000)); !large.granted() || small.granted() || a.asks != 2 {
		t.Errorf("after %d asks, the large order is %v, and the small one %v", a.asks, large.Order, small.Order)
	}
}

func TestASlowLenderHoldsUpOnlyTheOrdersThatNeedIt(t *testing.T) {
	a := newAccordOf(t, 7)
	a.leaders[2].lag, a.Partners[2].RoundTrip = 3*time.Second, 3*time.Second
	desks := a.send(0, false, a.requestFor(a.freeTime(2)[3].Start, 5), a.requestFor(a.freeTime(1)[9].Start, 5))
	if a.await(desks...); !desks[0].granted() || !desks[1].granted() || desks[1].waited > oneLoan || a.asks != 2 {
		t.Errorf("after %d asks, the orders are %v and, after %v, %v", a.asks, desks[0].Order, desks[1].waited, desks[1].Order)
	}
}

func TestABatchBorrowsTogetherAndIsDecidedInOrder(t *testing.T) {
	a := newAccordOf(t, 3)
	var batch []*ledger.Request
	for i := range 40 {
		batch = append(batch, a.Request([]int64{30, 4, 4, 30}[i%4], []int64{0, 0, 1 << 30, 0}[i%4]))
		batch[i].Satellite, batch[i].Acknowledge = int32(i%3), ledger.Request_NOW
	}
	desks := a.send(0, true, batch...)
	a.await(desks...)
	for i, d := range desks {
		if d.granted() == (i%4 == 2) || d.Order.Serial != uint64(i+1) || d.waited > oneLoan {
			t.Fatalf("after %v, order %d is %v", d.waited, i, d.Order)
		}
	}
}

func TestOneOfTwoNationsThatEachHoldHalfOfAWindowGetsIt(t *testing.T) {
	a := newAccordOf(t, 2)
	r := a.requestFor(a.freeTime(0)[5].End-1, 2)
	one, other := a.send(0, false, r)[0], a.send(1, false, r)[0]
	if a.await(one, other); one.granted() == other.granted() || one.Order.Missing != nil || other.Order.Missing != nil || a.deeds() != 1 {
		t.Errorf("after %d deeds, the orders are %v and %v", a.deeds(), one.Order, other.Order)
	}
}

// Each order must ask, since the mirror can't show that the lenders are at their floors.
func TestAFloodMakesLargerAsksAndNotMoreOfThem(t *testing.T) {
	const length = 5 * time.Second
	a := newAccordOf(t, 7)
	for lender := 1; lender < 7; lender++ {
		a.drain(lender, a.Slot.Hour)
	}
	var desks []*desk
	for ; a.wall < length; a.run(2 * time.Millisecond) {
		desks = append(desks, a.send(0, false, a.beyondShare(6*a.FreeJ(1)))...)
	}
	if a.asks > 50*int(length/time.Second) {
		t.Errorf("%d orders made %d asks", len(desks), a.asks)
	}
	a.await(desks...)
	for _, d := range desks {
		if d.Order.Missing != nil || d.waited > 500*time.Millisecond {
			t.Fatalf("after %v, an order is %v", d.waited, d.Order)
		}
	}
}

func TestAQueuedOrderIsBorrowedForWhenItsLenderIsBack(t *testing.T) {
	a := newAccordOf(t, 2)
	a.Away(1)
	r := a.beyondShare(1)
	r.Queue = true
	if d := a.order(0, r); d.Order.State != msg.State_QUEUED {
		t.Fatalf("the order is %v", d.Order)
	}
	a.heal(1)
	if a.run(time.Second + oneLoan); !a.order(0, r).granted() {
		t.Error("it is still queued")
	}
}

// place returns an order for a place, which is seen for a minute of each of some hours, by each of three imagers in turn.
func (a *accord) place(sightings int, energyJ int64) *ledger.Request {
	a.sightings = nil
	for i := range int64(sightings) {
		start := (a.Slot.Hour+i/3)*escrow.HourS + 1300 + 100*(i%3)
		a.sightings = append(a.sightings, &ledger.Sighting{Satellite: int32(i % 3), Start: start, End: start + 90})
	}
	r := a.Request(5, energyJ)
	r.Target, r.NotAfter = new(msg.Point), 0
	return r
}

func (a *accord) useUp(i int, s *ledger.Sighting) {
	r := a.Request(1, a.Charter.Share(int(s.Satellite), i).EnergyJ)
	r.Satellite, r.NotBefore, r.NotAfter = s.Satellite, s.Start, s.End
	if !a.Submit(i, r) {
		a.T.Fatalf("nation %d could not use up %v", i, s)
	}
}

func TestAnOrderForAPlaceFindsTheOneSightingThatCanBeHad(t *testing.T) {
	for _, holder := range []int{0, 1} {
		a := newAccordOf(t, 2)
		r := a.place(200, 1000)
		last := a.sightings[199]
		for _, s := range a.sightings {
			if a.useUp(1-holder, s); s != last {
				a.useUp(holder, s)
			}
		}
		if d := a.order(0, r); d.Order.GetStart() < last.Start || a.asks != holder {
			t.Errorf("after %d asks, the order is %v", a.asks, d.Order)
		}
	}
}

func TestALoneOrderIsSearchedForAheadOfBatchesThatCameFirst(t *testing.T) {
	a := newAccordOf(t, 2)
	var batches []*desk
	for range 8 {
		var batch []*ledger.Request
		for range 100 {
			batch = append(batch, a.place(100, 1<<30))
		}
		batches = append(batches, a.send(0, true, batch...)...)
	}
	lone := a.order(0, a.place(100, 1<<30)).Order
	if before := len(slices.DeleteFunc(batches, func(d *desk) bool { return !d.answered || d.Order.Serial > lone.Serial })); before > 80 {
		t.Errorf("%d of the batches' 800 orders were answered first", before)
	}
}

// The nation is revoked on the first satellite, and lacks its new key on the second, which sees the place last.
func TestSightingsOnARevokedSatelliteDoNotCrowdOutOneThatAwaitsAKey(t *testing.T) {
	a := newAccordOf(t, 3)
	key := a.Charter.Nations[0].Replicas[0].Key
	for _, motion := range []*msg.Motion{
		{Kind: msg.Motion_REVOKE, Mandate: escrow.FirstMandate, Satellites: []int32{0}},
		{Kind: msg.Motion_GRANT, Mandate: escrow.FirstMandate + 1, Satellites: []int32{1}, Key: key},
	} {
		certificate := new(msg.Certificate)
		for voter := int32(1); voter <= 2; voter++ {
			vote := &msg.Vote{Motion: motion, Voter: voter, LastHour: a.Now / escrow.HourS}
			certificate.Votes = append(certificate.Votes, msg.Accord(a.Charter.Fingerprint()).Sign(a.Keys.Nations[voter], vote))
		}
		a.Apply(0, &ledger.Command{Does: &ledger.Command_Certificate{Certificate: certificate}})
	}
	a.Apply(0, &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{MissingKeys: [][]byte{key}}}})
	r := a.place(100, 0)
	for i, s := range a.sightings {
		s.Satellite = int32(i / 99)
	}
	if d := a.order(0, r); d.Order.GetReason() != msg.Reason_NO_KEY {
		t.Errorf("the order is %v (%v)", d.Order, d.Err)
	}
}
