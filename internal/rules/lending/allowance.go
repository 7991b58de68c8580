package lending

import (
	"sync"

	"accord.example/boreal/internal/world/charter"
)

// aheadPace is a rate in asks a wall second, and a store of asks saved up for the start of a crisis.
var aheadPace = pace{perS: 1.2, store: 40}

// usualPartners is the Accord that that rate suits. A larger one gets more.
const usualPartners = 6

// An Allowance rations the asks that are made ahead of need. Those that orders wait for are
// merged, and never rationed. It belongs to the lender: each
// hears so many asks a second from all its partners together, whatever the load and
// however many are hungry. One borrower may have it all, and none can be left with
// less than an equal part.
//
// A lender answers every ask, and says how much is left, and borrowers hold themselves
// back by that. A replica both lends and borrows, so this type keeps both sides' counts.
// It is safe for concurrent use.
type Allowance struct {
	mu          sync.Mutex
	whole, part pace // for all borrowers together, and what each is sure of

	// As a lender:
	heard     bucket
	heardFrom []bucket // by borrower, of its part

	// As a borrower, by lender:
	left []bucket // as it last said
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
	p := pace{aheadPace.perS * max(1, partners/usualPartners), aheadPace.store}
	return &Allowance{
		whole: p, part: pace{p.perS / partners, p.store / partners},
		heardFrom: make([]bucket, nations), left: make([]bucket, nations),
	}
}

// Heard counts a borrower's ask, and returns how many more it could send at once.
func (a *Allowance) Heard(nowMs int64, borrower int) (left float64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return max(a.heard.draw(a.whole, nowMs), a.heardFrom[borrower].draw(a.part, nowMs))
}

// Sent counts an ask of ours.
func (a *Allowance) Sent(nowMs int64, lender int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.left[lender].draw(a.whole, nowMs)
}

// Told notes what a lender's Heard returned.
func (a *Allowance) Told(nowMs int64, lender int, left int32) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.left[lender].lower(a.whole, nowMs, float64(left))
}

// Ahead narrows a view to the lenders that may be asked ahead. It also reports whether
// they have plenty of allowance, so that a small need may use some.
func (a *Allowance) Ahead(nowMs int64, v View) (narrowed View, plenty bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	open, aboveHalf := make([]bool, len(a.left)), 0.0
	for lender := range open {
		level := a.left[lender].level(a.whole, nowMs)
		open[lender] = level >= 1
		if lender != v.Ledger.Nation() && v.Reachable(lender) {
			aboveHalf += level - a.whole.store/2
		}
	}
	return v.only(open), aboveHalf > 0
}

func (v View) only(open []bool) View {
	reachable := v.Reachable
	v.Reachable = func(nation int) bool { return open[nation] && reachable(nation) }
	return v
}
