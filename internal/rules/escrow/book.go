// Package escrow works out who holds which of a satellite's seconds, energy
// and storage, from the charter's deal and the deeds, and who may command it, from the rulings. Ground and
// satellite use it alike.
//
// It promises that in one Book every second has at most one holder, and that
// balances never add up to more than the satellite's budget, whatever deeds it
// is shown in whatever order. Books that are shown the same countersigned deeds
// agree, whatever rulings they know of. It has no clock, socket or goroutine.
//
// Start with book.go. A Book has a page for each hour of each satellite, and page.go
// judges the deeds on it. funding.go writes new deeds, proof.go picks those that a
// satellite must be shown, witness.go checks their countersignatures, and mandates.go has the rulings.
package escrow

import (
	"errors"
	"iter"
	"maps"
	"slices"
	"sort"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Nobody stands for no nation.
const Nobody = -1

// These bound the deeds of one mandate for one hour of one satellite. Ground and
// satellite must agree on them, or a grant could rest on a deed that never gets on board.
const (
	MaxDeeds     = 256
	MaxDeedBytes = 256 << 10
)

var (
	// ErrNotYet means that a deed rests on one that has not come. The Book keeps
	// it, and applies it when that one does.
	ErrNotYet = errors.New("the deed rests on one that has not come yet")
	// ErrDoubleDealing means that a giver has signed two deeds for one place in
	// its sequence. The first is kept; the pair is proof.
	ErrDoubleDealing = errors.New("the giver has signed another deed in its place")
	// ErrUnfunded means that a deed gives what its giver does not hold.
	ErrUnfunded = errors.New("the giver does not hold what the deed gives")
	// ErrTooManyDeeds means that the giver has used up MaxDeeds or MaxDeedBytes.
	ErrTooManyDeeds = errors.New("the giver has too many deeds for that hour")
	// ErrStaleEpoch means that a second has moved on since a command was written.
	ErrStaleEpoch = errors.New("stale epoch")
	// ErrNotHolder means that a second is not, or not yet, the nation's.
	ErrNotHolder = errors.New("the nation does not hold that second")
)

// A Tenure is a run of seconds with one holder and one epoch.
type Tenure struct {
	Run
	Holder int
	Epoch  uint32
	via    *Deed // the deed that brought it; nil for the charter's deal
}

// A Slot is one hour of one satellite: the unit that deeds are kept by.
type Slot struct {
	Satellite int
	Hour      int64
}

// A Book holds deeds, and answers who holds what. A slot without deeds costs
// nothing, since the charter's deal is a function of time.
type Book struct {
	charter    *charter.Charter
	mandates   *Mandates
	pages      map[Slot]*page
	keeper     int               // the nation whose own book this is, or Nobody
	lentIn     map[Slot]struct{} // where the keeper has had a loan
	incomplete map[Slot]struct{} // where a deed waits
	weights    map[[2]int]int64  // by giver and receiver: see Weight
}

// NewBook returns an empty book that checks deeds' signatures by the given mandates.
func NewBook(c *charter.Charter, mandates *Mandates) *Book {
	return &Book{charter: c, mandates: mandates, pages: map[Slot]*page{}, keeper: Nobody, lentIn: map[Slot]struct{}{}, incomplete: map[Slot]struct{}{}, weights: map[[2]int]int64{}}
}

// KeepFor makes this a nation's own book, which notes where that nation has had Loans, and what it has Given.
func (b *Book) KeepFor(nation int) { b.keeper = nation }

// Add takes in a deed. It returns the deeds that this lets it apply: none for a
// repeat, and several if others were waiting for this one.
func (b *Book) Add(d *Deed) (applied []*Deed, err error) {
	applied, _, err = b.Take(d)
	return applied, err
}

// Take is Add for a caller that saves waiting deeds. It also returns those that were waiting for
// this one and have now been refused. The caller must delete them.
func (b *Book) Take(d *Deed) (applied, refused []*Deed, err error) {
	slot := Slot{d.Satellite, d.Hour}
	p := b.pages[slot]
	if p == nil {
		p = newPage(b, slot)
	}
	had := p.byID[d.ID] != nil
	applied, refused, err = p.add(d)
	if !had && p.byID[d.ID] != nil {
		b.weigh(d, 1)
	}
	for _, d := range refused {
		b.weigh(d, -1)
	}
	if len(p.byID) > 0 {
		b.pages[slot] = p
	}
	if delete(b.incomplete, slot); len(p.waiting) > 0 {
		b.incomplete[slot] = struct{}{}
	}
	if slices.ContainsFunc(applied, func(d *Deed) bool { return d.Loan && d.Receiver == b.keeper }) {
		b.lentIn[slot] = struct{}{}
	}
	return applied, refused, err
}

// Restore puts back a deed that a book has kept. Given a slot's deeds in the order in which they
// came, it makes the same book again.
func (b *Book) Restore(d *Deed) { _, _ = b.Add(d) }

// Forget drops the deeds of hours before the given one.
func (b *Book) Forget(beforeHour int64) {
	for slot, p := range b.pages {
		if slot.Hour < beforeHour {
			for _, d := range p.byID {
				b.weigh(d, -1)
			}
		}
	}
	maps.DeleteFunc(b.pages, func(slot Slot, _ *page) bool { return slot.Hour < beforeHour })
	maps.DeleteFunc(b.incomplete, func(slot Slot, _ struct{}) bool { return slot.Hour < beforeHour })
	maps.DeleteFunc(b.lentIn, func(slot Slot, _ struct{}) bool { return slot.Hour < beforeHour })
}

// Slots returns those that have deeds, by hour and then satellite.
func (b *Book) Slots() []Slot {
	return slices.SortedFunc(maps.Keys(b.pages), Slot.Compare)
}

// Loans returns the slots in which the book's keeper has had a loan, by hour and then satellite.
// With many nations there are far fewer of these than of Slots.
func (b *Book) Loans() []Slot {
	return slices.SortedFunc(maps.Keys(b.lentIn), Slot.Compare)
}

// Incomplete returns the slots in which a deed waits for another, by hour and then satellite.
func (b *Book) Incomplete() []Slot {
	return slices.SortedFunc(maps.Keys(b.incomplete), Slot.Compare)
}

// Find returns a deed that the book has applied or keeps waiting, or nil.
func (b *Book) Find(slot Slot, id DeedID) *Deed {
	if p := b.pages[slot]; p != nil {
		return p.byID[id]
	}
	return nil
}

// Compare orders slots by hour and then satellite.
func (s Slot) Compare(other Slot) int {
	if s.Hour != other.Hour {
		return int(s.Hour - other.Hour)
	}
	return s.Satellite - other.Satellite
}

// Deeds returns a slot's deeds, waiting ones last. Added in this order to an
// empty book, they give the same holdings.
func (b *Book) Deeds(satellite int, hour int64) []*Deed {
	if p := b.pages[Slot{satellite, hour}]; p != nil {
		return slices.Concat(p.applied, p.waiting)
	}
	return nil
}

// Balance is a nation's energy and storage for an hour, claimed or not.
func (b *Book) Balance(satellite int, hour int64, nation int) charter.Budget {
	share := b.charter.DealtBudget(satellite, nation, hour)
	if p := b.pages[Slot{satellite, hour}]; p != nil {
		account := p.accounts.of(nation)
		return Minus(Plus(share, account.credits), account.debits)
	}
	return share
}

// Unspent is the part of a nation's Balance that deeds brought it, and that it has not passed on.
func (b *Book) Unspent(slot Slot, nation int) charter.Budget {
	if p := b.pages[slot]; p != nil {
		account := p.accounts.of(nation)
		return Minus(account.credits, Minus(account.debits, account.fromShare))
	}
	return charter.Budget{}
}

// Credits is all the budget that deeds have brought a nation in a slot, except those of some givers.
func (b *Book) Credits(slot Slot, nation int, except []int) (credits charter.Budget) {
	for _, d := range b.Deeds(slot.Satellite, slot.Hour) {
		if d.Receiver == nation && d.Standing == Honoured && !slices.Contains(except, d.ID.Giver) {
			credits = Plus(credits, d.Budget)
		}
	}
	return credits
}

// Moved returns the seconds of a part of a slot that have changed hands, even if they have come back, except
// those that last came from some givers.
func (b *Book) Moved(slot Slot, within Run, except []int) (moved Runs) {
	if p := b.pages[slot]; p != nil {
		first := sort.Search(len(p.moved), func(i int) bool { return p.moved[i].End > within.Start })
		for _, t := range p.moved[first:] {
			if t.Start >= within.End {
				break
			}
			if t.via == nil || !slices.Contains(except, t.via.ID.Giver) {
				moved.Add(t.Clip(within))
			}
		}
	}
	return moved
}

// Givers returns the nations from which some seconds last came, or nil if none has changed hands.
func (b *Book) Givers(satellite int, run Run) (givers []int) {
	for t := range b.Tenures(satellite, run) {
		if t.via != nil && !slices.Contains(givers, t.via.ID.Giver) {
			givers = append(givers, t.via.ID.Giver)
		}
	}
	return givers
}

// Held returns a nation's seconds in an hour, claimed or not.
func (b *Book) Held(satellite int, hour int64, nation int) Runs {
	return b.HeldWithin(Slot{satellite, hour}, nation, Hour(hour))
}

// HeldWithin is Held for a part of the hour, and takes that part of the time.
func (b *Book) HeldWithin(slot Slot, nation int, bounds Run) (held Runs) {
	if bounds = bounds.Clip(Hour(slot.Hour)); bounds.Len() == 0 {
		return nil
	}
	var moved []Tenure
	if p := b.pages[slot]; p != nil {
		moved = p.movedIn(bounds)
	}
	from := bounds.Start // the end of the last moved tenure
	// advance adds what the nation holds up to end: the tenures that were moved to it, and
	// whatever has not been moved of dealt, which is the charter's one block for it on the way.
	advance := func(end int64, dealt Run) {
		for ; len(moved) > 0 && moved[0].Start < end; moved = moved[1:] {
			held.Add(dealt.Clip(Run{from, moved[0].Start}))
			if from = moved[0].End; moved[0].Holder == nation {
				held.Add(moved[0].Clip(bounds))
			}
		}
		held.Add(dealt.Clip(Run{from, end}))
	}
	for block := range b.charter.Dealt(slot.Satellite, nation, bounds.Start, bounds.End) {
		advance(block.End, Run{block.Start, block.End})
	}
	advance(bounds.End, Run{})
	return held
}

// Tenures yields who holds each second of a run, in order.
func (b *Book) Tenures(satellite int, run Run) iter.Seq[Tenure] {
	return func(yield func(Tenure) bool) {
		for hour := run.Start / HourS; hour*HourS < run.End; hour++ {
			part := run.Clip(Hour(hour))
			if p := b.pages[Slot{satellite, hour}]; p != nil {
				for t := range p.tenures(part) {
					if !yield(t) {
						return
					}
				}
				continue
			}
			for block := range b.charter.Deal(satellite, part.Start, part.End) {
				if !yield(Tenure{Run: Run{block.Start, block.End}, Holder: block.Nation}) {
					return
				}
			}
		}
	}
}

// Epochs returns the epochs of a window's seconds, as a command carries them. It returns nil if
// none of those seconds has ever changed hands.
func (b *Book) Epochs(satellite int, window Run) (epochs []*msg.Stretch) {
	if !b.moved(satellite, window) {
		return nil
	}
	for t := range b.Tenures(satellite, window) {
		if n := len(epochs); n > 0 && epochs[n-1].Epoch == t.Epoch {
			epochs[n-1].LengthS += t.Len()
		} else {
			epochs = append(epochs, &msg.Stretch{LengthS: t.Len(), Epoch: t.Epoch})
		}
	}
	if len(epochs) == 1 && epochs[0].Epoch == 0 {
		return nil
	}
	return epochs
}

func (b *Book) moved(satellite int, window Run) bool {
	for hour := window.Start / HourS; hour*HourS < window.End; hour++ {
		if b.pages[Slot{satellite, hour}] != nil {
			return true
		}
	}
	return false
}

// Check is what keeps a former holder's command from running. It returns nil only if the nation
// holds every second of the window, at exactly the epochs given. Its work grows with the window, so
// the caller must bound that.
func (b *Book) Check(satellite, nation int, start, durationS int64, epochs []*msg.Stretch) error {
	if len(epochs) == 0 {
		epochs = []*msg.Stretch{{LengthS: durationS}}
	}
	var verdict error
	rest := Run{start, start + durationS}
	for _, stretch := range epochs {
		if stretch.GetLengthS() <= 0 || stretch.LengthS > rest.Len() {
			return ErrMalformed
		}
		for t := range b.Tenures(satellite, Run{rest.Start, rest.Start + stretch.LengthS}) {
			if t.Epoch > stretch.Epoch {
				return ErrStaleEpoch
			}
			if t.Epoch < stretch.Epoch || t.Holder != nation {
				verdict = ErrNotHolder
			}
		}
		rest.Start += stretch.LengthS
	}
	if rest.Len() > 0 {
		return ErrMalformed
	}
	return verdict
}
