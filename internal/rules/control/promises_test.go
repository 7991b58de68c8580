package control_test

import (
	"crypto/sha256"
	"encoding/binary"
	"testing"
	"time"

	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/witness"
	"accord.example/boreal/internal/world/msg"
)

// oneTrip is the ask's way, the answer's, and a few commits.
const oneTrip = roundTrip + 5*commitTime

func (a *accord) signed(i int, r msg.Record) *msg.Signed {
	return msg.Accord(a.Charter.Fingerprint()).Sign(a.Keys.Nations[i], r)
}

func (n *leader) asWitness(command *ledger.Command) {
	n.ledger.Apply(n.Nations[n.index].Store, &ledger.Batch{Now: n.Now + n.aheadS, Commands: []*ledger.Command{command}})
}

// countersign has a witness record a plea, and sign all of it but the deeds of shunned slots.
func (n *leader) countersign(a control.Plead) [][]byte {
	command, _, err := witness.OpenPlea(n.Charter, n.ledger.Mandates(), n.signed(n.index, a.Plea))
	if err == nil {
		n.leaders[a.Witness].asWitness(&ledger.Command{Does: &ledger.Command_Witness{Witness: command}})
	}
	signatures := make([][]byte, len(a.Plea.Deeds))
	for i, body := range a.Plea.Deeds {
		if err != nil || !n.shunned[escrow.Slot{Satellite: int(command.Deeds[i].Satellite), Hour: command.Deeds[i].Hour}] {
			signatures[i] = a.Panel.Countersign(n.Keys.Nations[a.Witness], body)
		}
	}
	return signatures
}

// newSettledAccord returns an accord whose leaders have begun their terms.
func newSettledAccord(t *testing.T, nations int) *accord {
	a := newAccordOf(t, nations)
	a.run(2 * roundTrip)
	return a
}

// fromLender is an order for the start of one of nation 1's free blocks.
func (a *accord) fromLender(block int) *ledger.Request {
	return a.requestFor(a.freeTime(1)[block].Start, 5)
}

func (a *accord) expectAtRest() {
	a.T.Helper()
	a.run(time.Second)
	for _, n := range a.leaders {
		if n.ledger.OrdersOnPromises()+len(n.ledger.Pending()) > 0 {
			a.T.Fatalf("nation %d has %d orders on promises and %d pending deeds", n.index, n.ledger.OrdersOnPromises(), len(n.ledger.Pending()))
		}
	}
}

func TestAnOrderIsGrantedAsSoonAsItsDeedCountsAndNoSooner(t *testing.T) {
	for name, c := range map[string]struct {
		nations int
		upset   func(*accord)
	}{
		"four nations":             {4, func(*accord) {}},
		"seven":                    {7, func(*accord) {}},
		"many":                     {many, func(*accord) {}},
		"one is cut off":           {7, func(a *accord) { a.Away(6) }},
		"one is frozen":            {7, func(a *accord) { a.leaders[5].silent = true }},
		"three nations":            {3, func(*accord) {}},
		"one of each":              {7, func(a *accord) { a.Away(6); a.leaders[5].silent = true }},
		"two witnesses are far":    {7, func(a *accord) { a.Partners[5].RoundTrip, a.Partners[6].RoundTrip = time.Second, time.Second }},
		"the lender seems far off": {7, func(a *accord) { a.Partners[1].RoundTrip = time.Second }},
	} {
		a := newSettledAccord(t, c.nations)
		c.upset(a)
		if d := a.order(0, a.fromLender(1)); !d.granted() || d.waited > delivered || len(a.leaders[0].ledger.Book().Deeds(0, a.Slot.Hour)) == 0 {
			t.Errorf("%s: after %v, the order is %v", name, d.waited, d.Order)
		}
		a.expectAtRest()
	}
}

func TestAHungryNationsOrdersInOneSlotEachTakeThreeCrossings(t *testing.T) {
	a := newSettledAccord(t, 7)
	var desks []*desk
	for _, block := range a.freeTime(1)[1:8] {
		desks = append(desks, a.send(0, false, a.requestFor(block.Start, 5))...)
		a.run(30 * time.Millisecond)
	}
	a.expectAtRest()
	for _, d := range desks {
		if !d.granted() || d.waited > delivered {
			t.Errorf("after %v, an order is %v", d.waited, d.Order)
		}
	}
}

func TestALoanBehindAPendingDeedToAnotherTakesThreeCrossings(t *testing.T) {
	a := newSettledAccord(t, 7)
	d := a.send(0, false, a.fromLender(1))[0]
	a.run(roundTrip / 4)
	a.leaders[1].commit(&ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Id: "gift", Receiver: 2, Hour: a.Slot.Hour, EnergyJ: 1}}})
	if a.expectAtRest(); !d.granted() || d.waited > delivered {
		t.Errorf("after %v, the order is %v", d.waited, d.Order)
	}
}

func TestTwoBorrowersInASlotDoNotWaitForEachOther(t *testing.T) {
	for lag := 10 * time.Millisecond; lag < 2*roundTrip; lag += 20 * time.Millisecond {
		a := newSettledAccord(t, 7)
		a.Away(6)
		early, late := a.fromLender(1), a.fromLender(5)
		first := a.send(0, false, early)[0]
		a.run(lag)
		if second := a.order(2, late); first.waited > delivered || !second.granted() || second.waited > delivered {
			t.Errorf("%v apart, one waits %v, and the other %v for %v", lag, first.waited, second.waited, second.Order)
		}
		a.expectAtRest()
	}
}

// inherit restarts a nation with a record that only ledger 42 could write.
func (n *leader) inherit(prefix byte, number uint64, record msg.Record) {
	nation := n.Nations[n.index]
	nation.Store.Set(binary.BigEndian.AppendUint64([]byte{prefix}, number), msg.Encode(record))
	l, err := ledger.Load(n.Charter, n.index, nation.Store)
	if err != nil {
		n.T.Fatal(err)
	}
	n.Nations[n.index].Ledger, n.ledger = l, l
	n.restart()
}

// inheritAwaiting leaves nation 0 an order that takes its whole share of energy, and a loan of nation 1's that never comes.
func (a *accord) inheritAwaiting(loanJ int64) {
	o := a.order(0, a.beyondShare(0)).Order
	o.Request.EnergyJ += loanJ
	o.Awaits = []*ledger.Awaited{{Lender: 1, Hour: a.Slot.Hour, Mandate: 1, Number: 1, Digest: make([]byte, sha256.Size)}}
	a.leaders[0].inherit('o', o.Serial, o)
}

// energyFromLender is an order that lacks 1 J, which only nation 1 will lend.
func (a *accord) energyFromLender() *ledger.Request {
	for i := 2; i < len(a.leaders); i++ {
		a.bar(i)
	}
	return a.beyondShare(1)
}

func (a *accord) loanOfEnergy(number uint64, receiver int32, energyJ int64) *msg.Deed {
	d := &msg.Deed{Id: &msg.DeedID{Giver: 1, Mandate: 1, Number: number}, Receiver: receiver, Hour: a.Slot.Hour, EnergyJ: energyJ, Loan: true}
	if number > 1 {
		d.After = &msg.DeedID{Giver: 1, Mandate: 1, Number: number - 1}
	}
	return d
}

// promising answers for a nation 1 that never pleads for its promises.
func (a *accord) promising(deeds ...*msg.Deed) func(*msg.Ask) *msg.Answer {
	answer := &msg.Answer{Spare: []*msg.Spare{{LastDeed: deeds[len(deeds)-1].Id.Number}}}
	for _, d := range deeds {
		answer.Promised = append(answer.Promised, a.signed(1, d))
	}
	return func(*msg.Ask) *msg.Answer { return answer }
}

// signers has nation 1 plead for a deed at once, and counts the witnesses that sign.
func (a *accord) signers(d *msg.Deed) (count int) {
	for _, witness := range a.Charter.Witnesses(1) {
		plead := control.Plead{Witness: witness, Plea: &msg.Plea{Giver: 1, Mandate: 1, Deeds: [][]byte{msg.Encode(d)}}, Panel: a.leaders[1].ledger.Mandates().Panel(1)}
		if signatures := a.leaders[1].countersign(plead); signatures[0] != nil {
			count++
		}
	}
	return count
}

func TestNoOrderIsGrantedOnAPromiseWhoseRivalHasBeenCountersigned(t *testing.T) {
	for _, hiddenBy := range []uint64{0, 16} {
		a := newSettledAccord(t, 7)
		a.signers(a.loanOfEnergy(1, 2, a.FreeJ(1)))
		var chain []*msg.Deed
		for number := range hiddenBy + 1 {
			chain = append(chain, a.loanOfEnergy(number+1, 0, 100))
			a.signers(chain[number])
		}
		a.leaders[1].answers = a.promising(chain...)
		if d := a.order(0, a.energyFromLender()); d.granted() {
			t.Errorf("behind %d later deeds, the order is %v", hiddenBy, d.Order)
		}
	}
}

func TestNoLenderIsTakenAtItsWord(t *testing.T) {
	a := newSettledAccord(t, 7)
	a.leaders[1].answers = a.promising(a.loanOfEnergy(1, 0, 100))
	first := a.order(0, a.energyFromLender())
	a.run(time.Second)
	sameHour := a.order(0, a.Request(5, 1))
	a.Slot.Hour--
	a.leaders[1].answers = a.promising(a.loanOfEnergy(1, 0, 100))
	if otherHour := a.order(0, a.energyFromLender()); first.granted() || !sameHour.granted() || otherHour.granted() {
		t.Errorf("the orders are %v, %v and %v", first.Order, sameHour.Order, otherHour.Order)
	}
}

func TestALoanOfEnergyDoesNotWaitForAnothersLoan(t *testing.T) {
	a := newSettledAccord(t, 7)
	for i := 2; i < 7; i++ {
		a.Submit(i, a.Request(5, 1)) // so nation 1 has most
	}
	a.send(2, false, a.fromLender(1))
	a.run(roundTrip * 3 / 4)
	if d := a.order(0, a.beyondShare(1)); !d.granted() || d.waited > delivered {
		t.Errorf("after %v, the order is %v", d.waited, d.Order)
	}
}

func TestAnOrderBesideOneThatAwaitsALargeLoanInVainBorrowsInOneAsk(t *testing.T) {
	a := newSettledAccord(t, 7)
	for i := 2; i < 7; i++ {
		a.Submit(i, a.Request(5, 1)) // so nation 1 has most
	}
	a.inheritAwaiting(a.FreeJ(1) / 2)
	a.run(2 * time.Second)
	if d := a.order(0, a.Request(5, 1)); !d.granted() || d.waited > delivered {
		t.Errorf("after %v, the small order is %v", d.waited, d.Order)
	}
}

func TestAnOrderIsNotPlannedOnPromisedSecondsThatAnotherHasBeenGranted(t *testing.T) {
	a := newSettledAccord(t, 7)
	first, second := a.fromLender(1), a.fromLender(1)
	second.NotAfter += second.DurationS
	a.order(0, first)
	if d := a.order(0, second); !d.granted() || d.waited > delivered {
		t.Errorf("after %v, the second order is %v", d.waited, d.Order)
	}
}
