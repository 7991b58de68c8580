package control

import (
	"fmt"
	"testing"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// ofMany has so many nations, and a fleet in which a floor lets each lend all of one imager.
func ofMany(t *testing.T, nations int) *member {
	return newAccord(t, charter.Size{Nations: nations, Stations: nations, Satellites: 12}, nations).members[0]
}

// place sends an order that is to be acknowledged at once, and reports whether one round trip got it granted.
func (m *member) place(durationS, energyJ int64) bool {
	r := m.wanting(fmt.Sprint(len(m.told)), energyJ)
	r.DurationS, r.Acknowledge = durationS, ledger.Request_NOW
	if m.order(r); m.told[r.Id].Order == nil {
		m.pass(oneTrip)
	}
	return m.told[r.Id].Order.GetStart() != 0
}

// idle lets mission time go by, and enough wall time for every Broker to look for loans to give back.
func (a *accord) idle(seconds int64) {
	a.mission += seconds
	for _, m := range a.members {
		m.commit(&ledger.Command{Does: &ledger.Command_Settle{Settle: new(ledger.Settle)}})
	}
	a.now += returnEvery
	a.pass(aheadEvery + time.Millisecond)
}

func TestAnOrderLongerThanABlockBorrowsFromSeveralInOneRoundTrip(t *testing.T) {
	m := ofMany(t, 7)
	if !m.place(70, 100_000) || len(m.asks) < 3 {
		t.Errorf("after %d asks the order is %v", len(m.asks), m.told["0"].Order.GetState())
	}
}

func TestAQuietNationAsksForNothing(t *testing.T) {
	m := ofMany(t, 7)
	for i := range 10 {
		m.order(m.wanting(fmt.Sprint(i), 1000))
		m.idle(120)
	}
	if len(m.asks) > 0 {
		t.Errorf("with most of its share free, it asked %v", m.asks[0].Ask)
	}
}

func TestALenderCanHaveItsQuotaBack(t *testing.T) {
	m := threeNations(t)
	m.order(m.wanting("all", 3*shareJ))
	m.pass(oneTrip)
	m.expect("all", msg.State_HELD)
	m.must(m.commit(&ledger.Command{Does: &ledger.Command_Cancel{Cancel: "all"}}).Err)
	m.members[1].hear(m.members[2]) // what comes back may rest on that nation's loan
	if !m.members[1].place(5, shareJ) {
		t.Error("the borrower kept it")
	}
}

func TestALoneDeskCanHaveNearlyAllOfAnHour(t *testing.T) {
	for _, orders := range []int64{1, 2, 7, 19, 60, 240} {
		for _, apartS := range []int64{0, 5, 30, 120} {
			if orders*apartS > hourS {
				continue
			}
			m := ofMany(t, 7)
			for i := range orders {
				if !m.place(3420/orders, 3*shareJ*95/100/orders) {
					t.Errorf("of %d orders, %d s apart, number %d was not granted", orders, apartS, i+1)
					break
				}
				m.mission += apartS
			}
		}
	}
}

func TestAmongManyAnHourIsBorrowedInFewDeeds(t *testing.T) {
	const many = 32
	m, granted := ofMany(t, many), 0
	for range 270 {
		if m.place(5, 1000) {
			granted++
		}
		m.mission += 4
		m.pass(aheadEvery)
	}
	if deeds := len(m.ledger.Book().Deeds(0, m.hour(4))); granted < 245 || deeds > 5*(many-1) {
		t.Errorf("%d of the hour's 252 orders were granted, on %d deeds", granted, deeds)
	}
}

func TestUnusedLoansGoBackWithTheirSecondsButGiftsDoNot(t *testing.T) {
	m := threeNations(t)
	gift := &ledger.Give{Id: "by hand", Hour: m.hour(4), EnergyJ: 500}
	m.must(m.members[1].commit(&ledger.Command{Does: &ledger.Command_Give{Give: gift}}).Err)
	m.hear(m.members[1])
	m.idle(0)
	m.idle(lending.ForecastS)
	if !m.place(200, 2*shareJ+1000) {
		t.Fatal("it could not borrow")
	}
	m.must(m.commit(&ledger.Command{Does: &ledger.Command_Cancel{Cancel: "0"}}).Err)
	book := m.ledger.Book()
	if m.idle(lending.ForecastS / 2); book.Balance(0, m.hour(4), 0).EnergyJ < 2*shareJ {
		t.Fatal("it gave quota back while it was busy there")
	}

	for range 2 { // the second time must move nothing, either way
		m.idle(lending.ForecastS)
		for _, lender := range m.members[1:] {
			lender.hear(m)
			m.hear(lender)
		}
	}
	for nation, wantJ := range []int64{shareJ + 500, shareJ - 500, shareJ} {
		if heldJ := book.Balance(0, m.hour(4), nation).EnergyJ; heldJ != wantJ {
			t.Errorf("nation %d has %d J, want %d", nation, heldJ, wantJ)
		}
	}
	for block := range m.charter.Deal(0, m.hour(4)*hourS, m.hour(5)*hourS) {
		if !book.Held(0, m.hour(4), block.Nation).Covers(escrow.Run{Start: block.Start, End: block.End}) {
			t.Errorf("%+v has not gone home", block)
		}
	}
}

// The revocation may carry seconds later, or hours, and voids what its voters had not seen.
func TestANationDoesNotBorrowFromOneThatItHasVotedToRevoke(t *testing.T) {
	m, motion := ofMany(t, 7), &msg.Motion{Nation: 1, Mandate: escrow.FirstMandate}
	shuns := func(m *member) bool { return m.view().Obstacle(1, 0) == ledger.Shortage_REVOKED }
	if m.revoke(motion, 2); shuns(m) {
		t.Fatal("another nation's vote stopped it from borrowing")
	}
	if m.revoke(motion, 0); !shuns(m) || !shuns(m.restarted()) {
		t.Fatal("it would ask for quota that its own vote would void, now or after a restart")
	}
	for range 25 {
		m.idle(hourS)
	}
	if shuns(m) {
		t.Error("a vote that nobody joined still costs it a lender after a day")
	}
}
