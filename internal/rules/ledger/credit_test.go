package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// One order fits the share. The next has the earlier window, and rests on a gift that its giver has spent by then.
// A third needs none of what was given.
func TestAnOrderOnAFalseLoanTakesNothingFromOneWithinTheShare(t *testing.T) {
	for name, need := range map[string]func(w *world, r *ledger.Request) *ledger.Request{
		"energy": func(w *world, r *ledger.Request) *ledger.Request { r.EnergyJ = w.charter.Share(0, 0).EnergyJ; return r },
		"storage": func(w *world, r *ledger.Request) *ledger.Request {
			r.StorageMb = w.charter.Share(0, 0).StorageMB
			return r
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			hour := w.start/hourS + 1
			order := func(n int, fromS, toS int64) *ledger.Order {
				return w.order(n, need(w, &ledger.Request{NotBefore: hour*hourS + fromS, NotAfter: hour*hourS + toS, DurationS: 1}))
			}
			own, spent := order(0, 1800, hourS), order(2, 0, 240).Request
			w.wait(hour*hourS - 600)
			w.pass(2)
			gift := w.bestOf(&msg.Deed{Id: &msg.DeedID{Giver: 2, Mandate: 1, Number: 1}, Hour: hour, EnergyJ: spent.EnergyJ, StorageMb: spent.StorageMb})
			w.forge(2, msg.Encode(&msg.Notice{About: &msg.Notice_Deed{Deed: gift}}))
			w.must(w.hear(0, 2, false))
			if order(0, 1500, 1800).Start == 0 {
				t.Fatal("the order on the gift was not granted")
			}
			other := w.order(0, &ledger.Request{NotBefore: hour*hourS + 2400, DurationS: 1, EnergyJ: min(spent.StorageMb, 1), StorageMb: min(spent.EnergyJ, 1)})
			w.wait(hour*hourS + 300)
			w.pass(0)
			w.wait(w.now + hourS)
			w.pass(0)
			for _, o := range []*ledger.Order{own, other} {
				if o = w.findOrder(0, o.Request.Id); o.State != msg.State_EXECUTED {
					t.Errorf("order %d is within the share, and is %s, %s", o.Serial, o.State.Word(), o.Reason.Word())
				}
			}
		})
	}
}
