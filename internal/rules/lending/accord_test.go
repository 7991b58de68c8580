package lending_test

import (
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/rules/lending/lendingtest"
	"accord.example/boreal/internal/world/msg"
)

// An accord carries single asks and answers, in no time. Package control has the tests of whole orders.
type accord struct{ *lendingtest.Accord }

func newAccord(t testing.TB) *accord { return newAccordOf(t, 7) }

func newAccordOf(t testing.TB, nations int) *accord { return &accord{lendingtest.New(t, nations)} }

func (a *accord) present() (nations lending.Nations) {
	for i, partner := range a.Partners {
		if partner.State == health.Up {
			nations.Add(i)
		}
	}
	return nations
}

func asksOf(wants lending.Wants, ahead bool) map[int]*msg.Ask {
	asks := map[int]*msg.Ask{}
	for _, from := range wants.Sources() {
		want := wants[from].Message(from.Slot)
		want.Ahead, asks[from.Lender] = ahead, &msg.Ask{Wants: append(asks[from.Lender].GetWants(), want)}
	}
	return asks
}

// asksFor returns the asks for some orders that are short, or nil if nobody could lend.
func (a *accord) asksFor(i int, requests ...*ledger.Request) map[int]*msg.Ask {
	market, wants := a.Nations[i].Supply(nil).Market(nil), lending.Wants{}
	for _, r := range requests {
		for _, d := range a.Nations[i].Ledger.Place(r, nil).Shortfalls(r) {
			if booking, ok := market.Find(d, a.present()); ok {
				market.Take(booking, a.present(), wants)
				break
			}
		}
	}
	if len(wants) == 0 {
		return nil
	}
	return asksOf(wants, false)
}

func (a *accord) deliver(i int, asks map[int]*msg.Ask) {
	for lender, ask := range asks {
		if asking := a.Nations[i].Ledger.Asking(lender, ask); asking != nil {
			a.Apply(i, asking)
		}
		for _, want := range ask.Wants {
			gift, spent := a.Nations[lender].Lend(i, want, escrow.Bundle{})
			if gift != nil {
				a.Give(lender, []*ledger.Give{gift})
			}
			if spent {
				a.Nations[i].Memory.NoteSpent(a.Now, lending.Source{Lender: lender, Slot: escrow.Slot{Satellite: int(want.Satellite), Hour: want.Hour}}, want.LastCall)
			}
		}
	}
}

// lookAhead asks for what the forecast lacks, and returns how many asks that took.
func (a *accord) lookAhead(i int) int {
	if !a.Nations[i].RunsShort(a.Slot.Satellite, a.present()) {
		return 0
	}
	asks := asksOf(a.Nations[i].Ahead(a.Slot.Satellite, a.present()), true)
	a.deliver(i, asks)
	return len(asks)
}
