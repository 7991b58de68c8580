package lending

import (
	"sync"

	"accord.example/boreal/internal/charter"
)

// There is one allowance for asks that orders wait for, and one for asks ahead of need, so that
// neither kind starves the other. Each has a rate in asks a wall second, and a store of asks saved
// up for the start of a crisis.
var (
	waitingPace = pace{perS: 0.35, store: 90}
	aheadPace   = pace{perS: 1.2, store: 40}
)

// usualPartners is the Accord that those rates suit. A larger one gets more.
const usualPartners = 6

// An Allowance keeps a crisis from becoming a storm. It belongs to the lender: each
// hears so many asks a second from all its partners together, whatever the load and
// however many are hungry. One borrower may have it all, and none can be left with
// less than an equal part.
//
// A lender answers every ask, and says how much is left, and borrowers hold themselves
// back by that. A replica both lends and borrows, so this type keeps both sides' counts.
// It is safe for concurrent use.
type Allowance struct {
	mu             sync.Mutex
	waiting, ahead *account
}

// An account counts one kind of ask.
type account struct {
	whole, part pace // for all borrowers together, and what each is sure of

	// As a lender:
	heard     bucket
	heardFrom []bucket // by borrower, of its part

	// As a borrower, by lender:
	left []bucket // as it last said
	sent []bucket // as it would be if nobody else asked
}

type pace struct{ perS, store float64 }

// A bucket is full until it is drawn on, and may be overdrawn by as much as it holds.
type bucket struct {
	drawn float64
	atMs  int64
}

func (b *bucket) level(p pace, nowMs int64) float64 {
	if nowMs > b.atMs {
		b.drawn, b.atMs = max(0, b.drawn-p.perS*float64(nowMs-b.atMs)/1000), nowMs
	}
	return p.store - b.drawn
}

// lower brings the level down to a bound, and never raises it.
func (b *bucket) lower(p pace, nowMs int64, to float64) float64 {
	level := max(min(b.level(p, nowMs), to), -p.store)
	b.drawn = p.store - level
	return level
}

func (b *bucket) draw(p pace, nowMs int64) float64 { return b.lower(p, nowMs, b.level(p, nowMs)-1) }

// NewAllowance returns an allowance of which nothing has been used.
func NewAllowance(c *charter.Charter) *Allowance {
	nations := len(c.Nations)
	partners := float64(max(nations-1, 1))
	open := func(p pace) *account {
		p.perS *= max(1, partners/usualPartners)
		return &account{
			whole: p, part: pace{p.perS / partners, p.store / partners},
			heardFrom: make([]bucket, nations), left: make([]bucket, nations), sent: make([]bucket, nations),
		}
	}
	return &Allowance{waiting: open(waitingPace), ahead: open(aheadPace)}
}

func (a *Allowance) account(ahead bool) *account {
	if ahead {
		return a.ahead
	}
	return a.waiting
}

// Heard counts a borrower's ask, and returns how many more it could send at once.
func (a *Allowance) Heard(nowMs int64, borrower int, ahead bool) (left float64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	k := a.account(ahead)
	return max(k.heard.draw(k.whole, nowMs), k.heardFrom[borrower].draw(k.part, nowMs))
}

// Sent counts an ask of ours.
func (a *Allowance) Sent(nowMs int64, lender int, ahead bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	k := a.account(ahead)
	k.left[lender].draw(k.whole, nowMs)
	k.sent[lender].draw(k.whole, nowMs)
}

// Told notes what a lender's Heard returned.
func (a *Allowance) Told(nowMs int64, lender int, ahead bool, left int32) {
	a.mu.Lock()
	defer a.mu.Unlock()
	k := a.account(ahead)
	k.left[lender].lower(k.whole, nowMs, float64(left))
}

// Ahead narrows a view to the lenders that may be asked ahead. It also reports whether
// they have plenty of allowance, so that a small need may use some.
func (a *Allowance) Ahead(nowMs int64, v View) (narrowed View, plenty bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	k := a.ahead
	open, aboveHalf := make([]bool, len(k.left)), 0.0
	for lender := range open {
		level := k.left[lender].level(k.whole, nowMs)
		open[lender] = level >= 1
		if lender != v.Ledger.Nation() && v.Reachable(lender) {
			aboveHalf += level - k.whole.store/2
		}
	}
	return v.only(open), aboveHalf > 0
}

// Waiting narrows a view to the lenders that an order may wait for. It leaves out those whose
// allowance other nations have used up: their quota is then in demand, and a quick refusal is
// better than a long queue. It keeps one whose allowance we have used up ourselves, and the order
// then waits for WaitMs.
func (a *Allowance) Waiting(nowMs int64, v View) View {
	a.mu.Lock()
	defer a.mu.Unlock()
	k := a.waiting
	open := make([]bool, len(k.left))
	for lender := range open {
		open[lender] = k.left[lender].level(k.whole, nowMs) >= 1 || k.ours(nowMs, lender)
	}
	return v.only(open)
}

// WaitMs is how long the next round for waiting orders must be put off. A nation that
// has worn out a lender by itself may still have a round every second.
func (a *Allowance) WaitMs(nowMs int64) int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	k, overdrawn := a.waiting, 0.0
	for lender := range k.left {
		if k.ours(nowMs, lender) {
			overdrawn = max(overdrawn, -k.left[lender].level(k.whole, nowMs))
		}
	}
	return int64(1000 * min(overdrawn/k.whole.perS, 1))
}

// ours reports whether we alone have used most of a lender's allowance.
func (k *account) ours(nowMs int64, lender int) bool {
	return k.sent[lender].level(k.whole, nowMs) < k.whole.store/2
}

func (v View) only(open []bool) View {
	reachable := v.Reachable
	v.Reachable = func(nation int) bool { return open[nation] && reachable(nation) }
	return v
}
