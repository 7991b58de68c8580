package control

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func fourMembers(t *testing.T) (a *accord, m []*member) {
	a = newAccord(t, charter.Size{Nations: 4, Stations: 8, Satellites: 2}, 4)
	return a, a.members
}

func (m *member) gift(receiver, satellite int, energyJ int64) *escrow.Deed {
	m.t.Helper()
	give := &ledger.Give{Id: fmt.Sprint(m.ledger.LastDeed()), Receiver: int32(receiver), Satellite: int32(satellite), Hour: m.hour(4), EnergyJ: energyJ}
	result := m.commit(&ledger.Command{Does: &ledger.Command_Give{Give: give}})
	m.must(result.Err)
	return result.Deed
}

func (m *member) committed() (ids []string) {
	for _, signed := range (ledger.Archive{Reader: m.saved}).Deeds(ledger.DeedPosition{}) {
		d, _ := m.ledger.Book().Parse(signed)
		ids = append(ids, d.ID.String())
	}
	return ids
}

func (m *member) gainedJ(holder int) int64 {
	return m.view().Balance(holder, escrow.Slot{Hour: m.hour(4)}).EnergyJ - m.charter.Share(0, holder, 0).EnergyJ
}

func (m *member) signDeed(d *msg.Deed) *msg.Signed {
	d.Id.Giver, d.Id.Mandate, d.Hour = int32(m.nation), max(d.Id.Mandate, escrow.FirstMandate), m.hour(4)
	return m.signed(m.nation, d)
}

// publish puts deeds in the nation's log that its ledger knows nothing of.
func (m *member) publish(deeds ...*msg.Signed) {
	chain.Log{Nation: m.nation, Kind: msg.Log_CLAIMS}.AppendDeeds(m.saved, deeds)
}

func TestALedgerCommitsItsOwnDeedsAndTheirGroundsAndNoOthers(t *testing.T) {
	a, m := fourMembers(t)
	m[1].gift(2, 0, 100)
	m[1].gift(3, 0, 10) // after the one that nation 0 will rest on
	m[1].gift(2, 1, 10) // on another satellite
	m[2].hear(m[1])
	passedOn := m[2].gift(0, 0, a.charter.Share(0, 2, 0).EnergyJ+50)

	if m[0].hear(m[2]); m[0].gainedJ(0) != 0 {
		t.Errorf("it has gained %d J before the credit that funds them has come", m[0].gainedJ(0))
	}
	m[0].hear(m[1])
	if got := fmt.Sprint(m[0].committed()); got != "[2/1/1 1/1/1]" {
		t.Errorf("it has committed %s", got)
	}
	for holder, wantJ := range []int64{passedOn.Budget.EnergyJ, -110, 100 - passedOn.Budget.EnergyJ, 10} {
		if got := m[0].gainedJ(holder); got != wantJ {
			t.Errorf("it believes that nation %d has gained %d J, want %d", holder, got, wantJ)
		}
	}
	if !m[2].view().InTransit(passedOn) {
		t.Error("its giver knows of the arrival unheard")
	}
	if m[2].hear(m[0]); m[2].view().InTransit(passedOn) {
		t.Error("the deed is still in transit")
	}
}

func TestAnEmptyMirrorNeitherLosesNorRepeatsADeed(t *testing.T) {
	_, m := fourMembers(t)
	m[1].gift(0, 0, 1)
	m[0].hear(m[1])
	m[1].gift(0, 0, 20)
	next := m[0].restarted()
	if next.collect(next.collector()) != nil {
		t.Error("it found something in an empty mirror")
	}
	if next.hear(m[1]); next.gainedJ(0) != 21 || len(next.committed()) != 2 {
		t.Errorf("it has gained %d J by %v", next.gainedJ(0), next.committed())
	}
}

func TestAMirrorThatIsReplacedDuringAReadingSaysSo(t *testing.T) {
	_, m := fourMembers(t)
	m[1].gift(2, 0, 1)
	m[0].hear(m[1])
	broken := func(yield func(mirror.Records, error) bool) { yield(mirror.Records{}, errors.New("it broke off")) }
	if !m[0].ReadDeeds(1, func(uint64) {}) || m[0].ReadDeeds(1, func(uint64) { _ = m[0].Replace(1, broken) }) {
		t.Error("a torn reading can't be told from a whole one")
	}
}

// A nation that has just come back has heard of none of these.
func TestAnAnswerBringsAllTheGroundsThatTheBorrowerLacksAndNoMore(t *testing.T) {
	a, m := fourMembers(t)
	m[1].gift(2, 0, 100)
	m[2].hear(m[1])
	m[2].gift(3, 0, a.charter.Share(0, 2, 0).EnergyJ)
	for _, want := range []int{3, 1} {
		ask := m[0].broker.writeFor(m[0], 2, escrow.Slot{Hour: m[0].hour(4)}, 30)
		answer := m[2].lend(0, ask)
		m[0].commit(&ledger.Command{Does: &ledger.Command_Settle{Settle: &ledger.Settle{Deeds: answer.Deeds}}})
		if len(answer.Deeds) != want {
			t.Errorf("the answer has %d deeds, want %d", len(answer.Deeds), want)
		}
	}
	if m[0].gainedJ(0) != 60 {
		t.Errorf("it has gained %d J", m[0].gainedJ(0))
	}
	m[0].hear(m[2])
	if m[0].hear(m[1]); len(m[0].committed()) != 4 || len(m[0].incidents) > 0 {
		t.Errorf("once the logs have come, it has %v, and reports %v", m[0].committed(), m[0].incidents)
	}
}

func (b *Broker) writeFor(m *member, lender int, slot escrow.Slot, energyJ int64) *msg.Ask {
	ln := &loan{wanted: escrow.Bundle{Budget: charter.Budget{EnergyJ: energyJ}}}
	ln.Lender, ln.Slot, b.view = lender, slot, m.view()
	return b.write(lender, []*loan{ln})
}

func TestDoubleLendingIsFoundOut(t *testing.T) {
	loan := func(number uint64, receiver int32) *msg.Deed {
		return &msg.Deed{Id: &msg.DeedID{Number: number}, Receiver: receiver, EnergyJ: 60_000}
	}
	reports := func(t *testing.T, m *member) {
		t.Helper()
		if len(m.incidents) == 0 || m.incidents[0].Nation != 1 || !errors.Is(m.incidents[0].Err, escrow.ErrDoubleDealing) {
			t.Errorf("nation %d reports %v", m.nation, m.incidents)
		}
	}
	t.Run("twice in the log", func(t *testing.T) {
		_, m := fourMembers(t)
		m[1].publish(m[1].signDeed(loan(1, 2)), m[1].signDeed(loan(2, 3)))
		for n, wantJ := range map[int]int64{0: 0, 2: 60_000, 3: 0} {
			if m[n].hear(m[1]); m[n].gainedJ(n) != wantJ {
				t.Errorf("nation %d has gained %d J", n, m[n].gainedJ(n))
			}
			reports(t, m[n])
		}
	})
	t.Run("in an answer and in the log", func(t *testing.T) {
		_, m := fourMembers(t)
		m[0].commit(&ledger.Command{Does: &ledger.Command_Settle{Settle: &ledger.Settle{Deeds: []*msg.Signed{m[1].signDeed(loan(1, 0))}}}})
		m[1].publish(m[1].signDeed(loan(1, 2)))
		m[0].hear(m[1])
		reports(t, m[0])
	})
}

func TestGroundsThatTheLedgerRefusesAreProposedOnce(t *testing.T) {
	_, m := fourMembers(t)
	m[1].publish(m[1].signDeed(&msg.Deed{Id: &msg.DeedID{Number: 1}, Receiver: 2, EnergyJ: 200_000}))
	m[2].publish(m[2].signDeed(&msg.Deed{Id: &msg.DeedID{Number: 1}, EnergyJ: 1, FundedBy: []*msg.DeedID{{Giver: 1, Mandate: 1, Number: 1}}}))
	m[0].hear(m[2])
	m[0].hear(m[1])
	if collector := m[0].collector(); m[0].collect(collector) == nil || m[0].collect(collector) != nil {
		t.Error("a new leader should try them, and then let them be")
	}
}

func TestADeedWaitsForItsMandatesCertificate(t *testing.T) {
	a, m := fourMembers(t)
	m[1].publish(m[1].signDeed(&msg.Deed{Id: &msg.DeedID{Mandate: 2, Number: 1}, EnergyJ: 5}))
	if m[0].hear(m[1]); m[0].ledger.Collected(1) != 0 {
		t.Fatal("the deed was passed over")
	}
	a.revoke(&msg.Motion{Kind: msg.Motion_GRANT, Nation: 1, Mandate: 2, Key: a.charter.Nations[1].Key}, 0, 2, 3)
	if m[0].gainedJ(0) != 5 || len(m[0].incidents) > 0 {
		t.Errorf("it has gained %d J, and reports %v", m[0].gainedJ(0), m[0].incidents)
	}
}

func TestADeedWhoseCertificateNeverComesHoldsUpOthersOnlyUntilItsHourIsOver(t *testing.T) {
	for hoursAhead, wantJ := range map[int64]int64{-1: 7, 1: 0} {
		a, m := fourMembers(t)
		orphan := &msg.Deed{Id: &msg.DeedID{Giver: 1, Mandate: 2, Number: 1}, Hour: a.hour(hoursAhead), EnergyJ: 5}
		m[1].publish(a.signed(1, orphan), m[1].signDeed(&msg.Deed{Id: &msg.DeedID{Mandate: 3, Number: 2}, EnergyJ: 7}))
		a.revoke(&msg.Motion{Kind: msg.Motion_GRANT, Nation: 1, Mandate: 3, Key: a.charter.Nations[1].Key}, 0, 2, 3)
		if m[0].hear(m[1]); m[0].ledger.FreeBudget(0, a.hour(4)).EnergyJ-a.charter.Share(0, 0, 0).EnergyJ != wantJ || len(m[0].incidents) > 0 {
			t.Errorf("behind a deed for %d hours ahead, it has collected %d, and reports %v", hoursAhead, m[0].ledger.Collected(1), m[0].incidents)
		}
	}
}

func TestVotersNameDeedsThatOnlyTheirMirrorsHave(t *testing.T) {
	a, m := fourMembers(t)
	m[1].gift(0, 0, 5)
	for _, n := range []int{0, 2, 3} {
		m[n].hear(m[1])
	}
	m[1].gift(0, 0, 7) // its receiver hears of it only after the votes
	a.revoke(&msg.Motion{Nation: 1, Mandate: 1}, 0, 2, 3)
	m[0].hear(m[1])
	votes := m[0].ledger.Mandates().Concerning(1)[0].Votes()
	if len(m[2].committed()) > 0 || string(votes[0].Inventory) != string(votes[1].Inventory) || m[0].gainedJ(0) != 5 {
		t.Errorf("a bystander has committed %v, the votes are %v, and the receiver has gained %d J", m[2].committed(), votes, m[0].gainedJ(0))
	}
}

func TestADeedThatIsForgedOrTooFarAheadIsReportedAndHoldsUpNoOther(t *testing.T) {
	_, m := fourMembers(t)
	forged := m[1].signDeed(&msg.Deed{Id: &msg.DeedID{Number: 1}, Satellite: 1, EnergyJ: 1})
	forged.Signature[0]++
	far := m[1].signed(1, &msg.Deed{Id: &msg.DeedID{Giver: 1, Mandate: 1, Number: 2}, Hour: m[1].hour(500), EnergyJ: 1})
	for i, deed := range []*msg.Signed{forged, far, m[1].signDeed(&msg.Deed{Id: &msg.DeedID{Number: 3}, EnergyJ: 5})} {
		m[1].publish(deed)
		if m[0].hear(m[1]); len(m[0].incidents) != min(i+1, 2) {
			t.Fatalf("after deed %d it reports %v", i+1, m[0].incidents)
		}
	}
	if got := fmt.Sprint(m[0].committed()); got != "[1/1/3]" {
		t.Errorf("it has committed %s", got)
	}
}

func TestAnOverfullGiversDeedsWaitAndNoneIsLost(t *testing.T) {
	a, m := fourMembers(t)
	const heavy, perSlot = 2400, 100
	for number := range int64(heavy) { // each waits for ever, and takes 20 kB of memory
		m[1].publish(m[1].signed(1, &msg.Deed{
			Id: &msg.DeedID{Giver: 1, Mandate: 1, Number: uint64(number + 1)}, Hour: a.hour(1 + number/perSlot), FundedBy: slices.Repeat([]*msg.DeedID{{}}, 768),
		}))
	}
	last := escrow.Slot{Hour: a.hour(60)}
	m[1].publish(m[1].signed(1, &msg.Deed{Id: &msg.DeedID{Giver: 1, Mandate: 1, Number: heavy + 1}, Hour: last.Hour, EnergyJ: 7}))
	gainedLastJ := func() int64 {
		return m[0].ledger.Book().Balance(0, last.Hour, 0).EnergyJ - a.charter.Share(0, 0, 0).EnergyJ
	}
	if m[0].hear(m[1]); !m[0].ledger.Book().Overfull(1) || m[0].ledger.Collected(1) >= heavy || gainedLastJ() != 0 {
		t.Fatalf("it has collected %d deeds", m[0].ledger.Collected(1))
	}
	m[2].gift(0, 0, 5)
	if m[0].hear(m[2]); m[0].gainedJ(0) != 5 {
		t.Errorf("an honest partner's gift brought %d J", m[0].gainedJ(0))
	}
	for a.mission < a.hour(heavy/perSlot+4)*hourS {
		a.mission += hourS
		m[0].commit(&ledger.Command{Does: &ledger.Command_Tick{Tick: new(ledger.Tick)}})
	}
	if m[0].hear(m[1]); gainedLastJ() != 7 {
		t.Errorf("when the others' hours have passed, the last deed brings %d J", gainedLastJ())
	}
}
