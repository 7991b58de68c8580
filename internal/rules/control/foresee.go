package control

// A borrowed grant has three commits in a row: the order's, the debit and the grant. The ask need not wait for the first.
// If the order is then never committed, its loan lies unused and goes back, as after a wrong guess.

import (
	"slices"
	"time"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
)

// Coming tells the leader of a new order for a satellite that it has just proposed. A driver may leave any out.
type Coming struct{ Request *ledger.Request }

func (Coming) event() {}

// foresight has the orders that are on their way into the ledger.
type foresight struct {
	coming []*ledger.Request
	asked  []foreseen // oldest first
}

// foreseen is an order whose loans have been asked for.
type foreseen struct {
	request *ledger.Request
	at      time.Duration
	loans   []*loan
}

// foresee asks for what the coming orders will lack. It ends a pass, and books nothing: each order is planned when it has come, and finds its loans under way.
func (f *foresight) foresee(p *pass) {
	b, coming := p.broker, f.coming[:min(len(f.coming), ordersAtATick)]
	f.coming, f.asked = nil, slices.DeleteFunc(f.asked, func(old foreseen) bool { return p.now > old.at+retryEvery })
	for _, r := range coming {
		if len(b.todo) > 0 || p.Ledger.Ready() != nil || p.Ledger.Waitlist().HasID(r.Id) || f.index(r) >= 0 || r.Replaces != nil || r.MaxBorrowedS != nil {
			continue
		}
		placed := p.Ledger.Place(r, nil)
		if !placed.Short() {
			continue
		}
		p.review(placed.Satellite)
		w, wants := &waiter{request: r, came: p.now}, lending.Wants{}
		if booking, ok := p.find(p.left, w, p.behindBookings(placed.Shortfalls(r)), likely); ok {
			booking = p.nearer(w, booking, placed.Shortfalls(r), likely)
			p.left.Take(booking, p.nearest(booking, p.lenders(w, likely)), wants)
		}
		if len(wants) > 0 {
			f.asked = append(f.asked, foreseen{r, p.now, b.asks.add(nil, wants, awaited)})
		}
	}
}

func (f *foresight) index(r *ledger.Request) int {
	return slices.IndexFunc(f.asked, func(one foreseen) bool {
		return one.request.Id == r.Id && one.request.Attempt == r.Attempt && one.request.SameOrder(r)
	})
}

// adopt makes the asks that went ahead of an order its own, so that its refusal may rest on their answers.
func (f *foresight) adopt(w *waiter, a *asks) {
	i := f.index(w.request)
	if i < 0 {
		return
	}
	a.enlist(w)
	w.came, w.rounds = f.asked[i].at, 1
	for _, ln := range f.asked[i].loans {
		ln.waiters, w.loans = append(ln.waiters, w), append(w.loans, ln)
	}
	f.asked = slices.Delete(f.asked, i, i+1)
}
