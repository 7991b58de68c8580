package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// A liarsHour is an hour in which nation 2 spends its share of energy first thing, and lends it to nation 0 too.
type liarsHour struct {
	*world
	hour, shareJ, spentJ int64
}

func newLiarsHour(t *testing.T) *liarsHour {
	w := newWorld(t)
	h := &liarsHour{world: w, hour: w.start/hourS + 2, shareJ: w.charter.Share(0, 0).EnergyJ}
	w.onEntry = func(e onboard.Entry) {
		if e.Event != onboard.Executed {
			return
		}
		if h.spentJ += e.Command.EnergyJ; h.spentJ > nations*h.shareJ {
			t.Errorf("the satellite has spent %d J of %d", h.spentJ, nations*h.shareJ)
		}
	}
	h.orderIn(2, 0, 240, h.shareJ)
	w.pass(2)
	return h
}

func (h *liarsHour) orderIn(n int, fromS, toS, energyJ int64) *ledger.Order {
	o := h.order(n, &ledger.Request{NotBefore: h.hour*hourS + fromS, NotAfter: h.hour*hourS + toS, DurationS: 1, EnergyJ: energyJ})
	if o.Start == 0 {
		h.t.Fatalf("it has no window: %v", o)
	}
	return o
}

func (h *liarsHour) lie() {
	loan := h.bestOf(&msg.Deed{Id: &msg.DeedID{Giver: 2, Mandate: 1, Number: 1}, Hour: h.hour, EnergyJ: h.shareJ, Loan: true})
	h.forge(2, msg.Encode(&msg.Notice{About: &msg.Notice_Deed{Deed: loan}}))
	h.must(h.hear(0, 2, false))
	h.must(h.hear(1, 2, false))
}

func (h *liarsHour) gift(from, to int, energyJ int64) {
	h.must(h.give(from, &ledger.Give{Receiver: int32(to), Hour: h.hour, EnergyJ: energyJ}).Err)
	h.must(h.hear(to, from, false))
}

func (h *liarsHour) passAt(atS int64, n int) {
	h.wait(h.hour*hourS + atS)
	h.pass(n)
}

// restart leaves the satellite its disk, and ends its safe mode with no word from nation 1.
func (h *liarsHour) restart() {
	h.reboot(h.disk)
	h.pass(2)
}

func (h *liarsHour) wantEnding(n int, o *ledger.Order, want string) {
	h.passAt(hourS+60, n)
	if o = h.orders(n)[o.Serial-1]; o.State.Word()+" "+o.Reason.Word() != want {
		h.t.Fatalf("order %d of nation %d is %s %s, want %s", o.Serial, n, o.State.Word(), o.Reason.Word(), want)
	}
	h.compareTwins()
}

// Nation 0 borrows from nation 1, and gives that back. The satellite is shown the loan, and not its return.
func TestALoanThatWasGivenBackIsNotSpentInPlaceOfAFalseOne(t *testing.T) {
	h := newLiarsHour(t)
	h.gift(1, 0, h.shareJ)
	h.must(h.give(0, &ledger.Give{Receiver: 1, Hour: h.hour, EnergyJ: h.shareJ, Back: true}).Err)
	h.must(h.hear(1, 0, false))
	h.lie()
	borrowed, lenders := h.orderIn(0, 600, 1400, 2*h.shareJ), h.orderIn(1, 2400, hourS, h.shareJ)
	h.passAt(300, 0)
	h.passAt(1500, 1)
	h.wantEnding(1, lenders, "executed ")
	h.wantEnding(0, borrowed, "expired over_budget")
}

// Nation 0 gives away half of its share. Its order on the loan goes up first and runs on the other half,
// so that its earlier order has only the gift left.
func TestAGiftIsSetAsideFromOrdersThatComeLater(t *testing.T) {
	for name, befalls := range map[string]func(*liarsHour){"the same boot": func(*liarsHour) {}, "a restart": (*liarsHour).restart} {
		t.Run(name, func(t *testing.T) {
			h := newLiarsHour(t)
			h.gift(0, 1, h.shareJ/2)
			h.orderIn(0, 1900, 2400, h.shareJ/2)
			h.lie()
			h.orderIn(0, 600, 1200, h.shareJ/2)
			onGift := h.orderIn(1, 2700, hourS, h.shareJ*3/2)
			h.wait(h.hour*hourS + 300)
			first := h.nations[0].Draft(0, h.contact())
			first.Segment.Commands = first.Segment.Commands[:1]
			h.downlink(0, h.uplink(0, h.sign(0, first)))
			h.wait(h.hour*hourS + 1300)
			befalls(h)
			h.pass(0)
			h.passAt(2500, 1)
			h.wantEnding(1, onGift, "executed ")
		})
	}
}

// The gift comes out of nation 0's share, but follows the loan's return in its chain of deeds.
func TestAGiftIsGoodThoughItsGiverHadGivenBackAFalseLoan(t *testing.T) {
	h := newLiarsHour(t)
	h.lie()
	h.must(h.give(0, &ledger.Give{Receiver: 2, Hour: h.hour, EnergyJ: h.shareJ, Back: true}).Err)
	h.gift(0, 1, h.shareJ/2)
	own, onGift := h.orderIn(0, 1900, 2400, h.shareJ/2), h.orderIn(1, 2700, hourS, h.shareJ*3/2)
	h.passAt(300, 1)
	h.passAt(1500, 0)
	h.wantEnding(1, onGift, "executed ")
	h.wantEnding(0, own, "executed ")
}

// Nation 1 gets the liar's energy through nation 0, which needs all of its own share.
func TestAFalseLoanThatIsPassedOnPaysForNoOrder(t *testing.T) {
	for name, befalls := range map[string]func(*liarsHour){"the same boot": func(*liarsHour) {}, "a restart": (*liarsHour).restart} {
		t.Run(name, func(t *testing.T) {
			h := newLiarsHour(t)
			own := h.orderIn(0, 2700, hourS, h.shareJ)
			h.lie()
			h.gift(0, 1, h.shareJ)
			onLoan := h.orderIn(1, 1900, 2400, 2*h.shareJ)
			h.wait(h.hour*hourS + 300)
			deeds := h.nations[1].Draft(0, h.contact())
			deeds.Segment.Commands = nil
			h.uplink(1, h.sign(1, deeds))
			befalls(h)
			h.passAt(1400, 0)
			h.passAt(1500, 1)
			h.wantEnding(1, onLoan, "expired over_budget")
			h.wantEnding(0, own, "executed ")
		})
	}
}

// What nation 0 has given back to the liar is set aside from nothing else.
func TestGivingBackAFalseLoanCostsNoneOfATrueOne(t *testing.T) {
	h := newLiarsHour(t)
	h.lie()
	h.must(h.give(0, &ledger.Give{Receiver: 2, Hour: h.hour, EnergyJ: h.shareJ, Back: true}).Err)
	h.gift(1, 0, h.shareJ)
	o := h.orderIn(0, 600, 1400, 2*h.shareJ)
	h.passAt(300, 0)
	h.wantEnding(0, o, "executed ")
}
